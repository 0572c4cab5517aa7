#!/usr/bin/env python3
"""Shows where the time of a load goes, by stage and by machine.

Run `sample` on every machine during the load, and then `report` on the files that it wrote.
"""

import argparse
import json
import math
import os
import re
import socket
import sys
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from pathlib import Path

STAGES = (
    "queue",
    "ordering",
    "proof",
    "audit_delivery",
    "audit_storage",
    "audit_acceptance",
    "audit_evaluation",
    "audit",
    "verdict",
)
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
BUCKET = re.compile(
    r"^curlew_(?:stage_duration|verdict_latency)_seconds_bucket\{(.*)\} (\d+)$",
    re.MULTILINE,
)


def read_machine_counters() -> Counter[str]:
    """Returns the machine's CPU and disk times in ms, and the bytes that it has sent."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    tick_ms = 1000 // os.sysconf("SC_CLK_TCK")
    counters = Counter({name: int(it) * tick_ms for name, it in zip(CPU_FIELDS, ticks)})
    for disk in Path("/sys/block").glob("*/device"):
        counters["disk_busy"] += int((disk.parent / "stat").read_text().split()[9])
    for link in Path("/sys/class/net").glob("*/device"):
        counters["sent_bytes"] += int((link.parent / "statistics/tx_bytes").read_text())
    return counters


def read_node_counters(config_file: Path) -> Counter[str]:
    """Returns the node's histogram buckets, and its threads' times on and waiting for a CPU."""
    counters: Counter[str] = Counter()
    address = tomllib.loads(config_file.read_text())["node"]["monitoring_address"]
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=5) as response:
        for label_text, count in BUCKET.findall(response.read().decode()):
            labels = dict(re.findall(r'(\w+)="([^"]*)"', label_text))
            counters[f"{labels.get('stage', 'verdict')}:{labels['le']}"] = int(count)
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if f"run\0--config\0{config_file}\0" in (process / "cmdline").read_text():
                for thread in process.glob("task/*/schedstat"):
                    running_ns, waiting_ns, _ = map(int, thread.read_text().split())
                    counters["running"] += running_ns // 10**6
                    counters["runnable"] += waiting_ns // 10**6
        except (FileNotFoundError, ProcessLookupError):
            continue  # The process or thread has ended.
    return counters


def sample_machine(config_files: list[Path], duration_seconds: float) -> None:
    """Prints the increase of this machine's counters as JSON."""

    def read_counters() -> Counter[str]:
        counters = read_machine_counters()
        for config_file in config_files:
            counters.update(read_node_counters(config_file))
        return counters

    start_counters = read_counters()
    time.sleep(duration_seconds)
    increase = read_counters()
    increase.subtract(start_counters)  # The operator would drop the empty buckets.
    increase["duration"] = round(duration_seconds * 1000)
    json.dump({socket.gethostname(): increase}, sys.stdout)


def compute_quantile_ms(counters: Counter[str], stage: str, quantile: float) -> float:
    """Interpolates within a bucket, as Prometheus does. Returns NaN for an unused stage."""
    buckets = sorted(
        (float(name.partition(":")[2]) * 1000, count)
        for name, count in counters.items()
        if name.startswith(f"{stage}:")
    )
    lower_ms, lower_count = 0.0, 0
    for upper_ms, count in buckets:
        rank = quantile * buckets[-1][1]
        if count >= rank and count > 0:
            fraction = (rank - lower_count) / (count - lower_count)
            return lower_ms + fraction * (upper_ms - lower_ms)
        lower_ms, lower_count = upper_ms, count
    return math.nan


def print_table(header: str, rows: list[str]) -> None:
    print(f"| {header} |\n|{' --- |' * len(header.split('|'))}")
    print("".join(f"| {row} |\n" for row in rows))


def format_stage(stage: str, machines: dict[str, Counter[str]]) -> str:
    total: Counter[str] = Counter()
    by_machine = []
    for name, counters in machines.items():
        total.update(counters)
        if not math.isnan(p99_ms := compute_quantile_ms(counters, stage, 0.99)):
            by_machine.append((p99_ms, name))
    by_machine.sort()
    quantiles = [compute_quantile_ms(total, stage, it) for it in (0.5, 0.9, 0.99)]
    for fraction in (0.5, 0.9, 1.0):
        quantiles.append(by_machine[math.ceil(fraction * len(by_machine)) - 1][0])
    return " | ".join([stage, *(f"{it:.0f}" for it in quantiles), by_machine[-1][1]])


def format_machine(name: str, counters: Counter[str]) -> str:
    cpu_ms = sum(counters[field] for field in CPU_FIELDS)
    busy_ms = cpu_ms - counters["idle"] - counters["iowait"] - counters["steal"]
    duration_ms = counters["duration"]
    return " | ".join(
        [
            name,
            f"{busy_ms / cpu_ms:.0%}",
            f"{counters['steal'] / cpu_ms:.0%}",
            f"{counters['running'] / duration_ms:.2f}",
            f"{counters['runnable'] / duration_ms:.2f}",
            f"{counters['sent_bytes'] / duration_ms / 1000:.0f}",
            f"{counters['disk_busy'] / duration_ms:.0%}",
        ]
    )


def print_report(sample_files: list[Path]) -> None:
    machines: dict[str, Counter[str]] = defaultdict(Counter)
    for sample_file in sample_files:
        for name, counters in json.loads(sample_file.read_text()).items():
            machines[name].update(counters)
    print_table(
        "stage | p50, ms | p90 | p99 | p99 of the median machine"
        " | of the 90th percentile | of the slowest | slowest machine",
        [format_stage(stage, machines) for stage in STAGES],
    )
    print_table(
        "machine | CPU busy | stolen | nodes running, cores"
        " | nodes waiting for a core | sent, MB/s | disk busy",
        [format_machine(name, counters) for name, counters in machines.items()],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    sample = commands.add_parser("sample", help="measure this machine and its nodes")
    sample.add_argument("--duration", type=float, required=True, metavar="SECONDS")
    sample.add_argument("files", nargs="*", type=Path, metavar="NODE_CONFIG")
    report = commands.add_parser("report", help="print the tables as Markdown")
    report.add_argument("files", nargs="+", type=Path, metavar="SAMPLE")
    arguments = parser.parse_args()
    if arguments.command == "sample":
        sample_machine(arguments.files, arguments.duration)
    else:
        print_report(arguments.files)


if __name__ == "__main__":
    main()
