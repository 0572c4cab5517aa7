//! Measures submit-to-certified latency and the cost of a block on a ledger of real processes.
//!
//! `cargo bench -p curlew-consensus --bench latency -- [NAME=VALUE ...]`, with the names in [`DEFAULTS`].

#[path = "../tests/support/mod.rs"]
mod support;

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use rustix::process::Signal;
use support::cluster::Cluster;
use support::node::{Command, Load};

/// `killed` and `paused` nodes fail one second into the load. Each entry goes to two live nodes.
/// `epochs` changes of the epoch follow, one a second, requested at a node that takes no entries.
const DEFAULTS: [(&str, u64); 8] = [
    ("nodes", 12),
    ("interval_ms", 50),
    ("entries_per_second", 5000),
    ("entry_bytes", 2000),
    ("seconds", 10),
    ("killed", 0),
    ("paused", 0),
    ("epochs", 0),
];

/// Returns the sums, over the first `node_count` nodes, of the counters that the report shows.
fn read_counters(cluster: &mut Cluster, node_count: usize) -> [f64; 5] {
    let mut totals = [0.0; 5];
    for index in 0..node_count {
        let read = |name| {
            std::fs::read_to_string(format!("/proc/{}/{name}", cluster.get_process_id(index)))
        };
        let (stat, io) = (read("stat").unwrap(), read("io").unwrap());
        let ticks = stat.rsplit(')').next().unwrap().split(' ').skip(12).take(2);
        let cpu_ticks: u64 = ticks.map(|field| field.parse::<u64>().unwrap()).sum();
        let written = io.lines().find_map(|line| line.strip_prefix("write_bytes: ")).unwrap();
        let counters = [
            cluster.get_status(index).height,
            cpu_ticks * 1000 / rustix::param::clock_ticks_per_second(),
            written.parse().unwrap(),
            cluster.get_metric(index, "runtime_outbound_bandwidth_total"),
            cluster.get_metric(index, "curlew_consensus_nullified_views_total"),
        ];
        totals.iter_mut().zip(counters).for_each(|(total, counter)| *total += counter as f64);
    }
    totals
}

fn main() {
    support::node::run_if_node_process();
    let mut options = BTreeMap::from(DEFAULTS);
    for argument in std::env::args().skip(1).filter(|argument| argument != "--bench") {
        let (name, value) = argument.split_once('=').expect("arguments are NAME=VALUE");
        *options.get_mut(name).expect("unknown option") =
            value.parse().expect("VALUE is an integer");
    }
    let node_count = options["nodes"] as usize;
    let (killed_count, paused_count) = (options["killed"] as usize, options["paused"] as usize);
    let live_count = node_count - killed_count - paused_count;
    let origin_count = live_count - usize::from(options["epochs"] > 0);
    let mut cluster = Cluster::new(node_count);
    cluster
        .specifications
        .iter_mut()
        .for_each(|node| node.min_block_interval_ms = options["interval_ms"]);

    let started_at = Instant::now();
    cluster.start(0..node_count);
    cluster.wait_until_ready(0..node_count);
    let startup_time = started_at.elapsed();

    let counters_before = read_counters(&mut cluster, live_count);
    let (started_at, start_time) = (Instant::now(), SystemTime::now() + Duration::from_millis(100));
    let entry_count =
        (options["entries_per_second"] * options["seconds"] / origin_count as u64) as u32;
    for index in 0..origin_count {
        let entry_interval = Duration::from_secs(options["seconds"]) / entry_count.max(1);
        let streams = vec![index as u64, ((index + 1) % origin_count) as u64];
        let entry_bytes = options["entry_bytes"] as usize;
        let load = Load { streams, start_time, entry_interval, entry_count, entry_bytes };
        cluster.send_command(index, &Command::GenerateLoad(load));
    }
    std::thread::sleep(Duration::from_secs(1));
    cluster.kill(live_count..live_count + killed_count);
    (live_count + killed_count..node_count)
        .for_each(|index| cluster.send_signal(index, Signal::STOP));
    for epoch in 1..=options["epochs"] {
        std::thread::sleep(Duration::from_secs(1));
        let requested_at = Instant::now();
        cluster.request_nodes(origin_count, &Vec::from_iter(0..node_count));
        cluster.wait_until("the epoch starts", |c| c.get_status(origin_count).epoch == epoch);
        println!(
            "epoch {epoch} started {} ms after its request",
            requested_at.elapsed().as_millis()
        );
    }
    std::thread::sleep(
        Duration::from_secs(options["seconds"]).saturating_sub(started_at.elapsed()),
    );
    let mut latencies: Vec<u64> =
        (0..origin_count).flat_map(|i| cluster.receive_reply::<Vec<u64>>(i)).collect();
    let seconds = started_at.elapsed().as_secs_f64();
    let counters = read_counters(&mut cluster, live_count);
    let process_status =
        std::fs::read_to_string(format!("/proc/{}/status", cluster.get_process_id(0))).unwrap();
    let [blocks, cpu_ms, disk_bytes, sent_bytes, nullified] =
        std::array::from_fn(|i| counters[i] - counters_before[i]);

    latencies.sort_unstable();
    let get_latency_ms = |quantile: f64| {
        let index = (latencies.len().saturating_sub(1) as f64 * quantile) as usize;
        latencies.get(index).map_or(f64::NAN, |&microseconds| microseconds as f64 / 1000.0)
    };
    println!("{options:?}");
    println!(
        "start-up {:.1} s; {:.1} blocks/s; {:.0} skipped views; latency p50 {:.0} p99 {:.0} max {:.0} ms; {:.2} cores",
        startup_time.as_secs_f64(),
        blocks / live_count as f64 / seconds,
        nullified / live_count as f64,
        get_latency_ms(0.5),
        get_latency_ms(0.99),
        get_latency_ms(1.0),
        cpu_ms / 1000.0 / seconds,
    );
    println!(
        "per node and block: {:.1} ms CPU, {:.0} KB written, {:.0} KB sent",
        cpu_ms / blocks,
        disk_bytes / blocks / 1000.0,
        sent_bytes / blocks / 1000.0,
    );
    let fields = process_status
        .lines()
        .filter(|line| line.starts_with("VmHWM") || line.starts_with("Threads"));
    println!("node 0: {}", fields.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" "));
}
