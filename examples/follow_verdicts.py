"""Print the network's verdicts in ledger order, with Python 3.11's standard library.

Usage: python3 follow_verdicts.py CLIENT_CONFIG [FROM_POSITION]
"""

import argparse
import json
import ssl
import tomllib
import urllib.request
from pathlib import Path


def follow_verdicts(config_file: Path, from_position: int) -> None:
    """Print each transaction of the verdict stream, and the position to resume from."""
    config = tomllib.loads(config_file.read_text("utf-8-sig"))
    token = (config_file.parent / config["token_file"]).read_text("utf-8-sig").strip()
    context = ssl.create_default_context(
        cafile=config_file.parent / config["ca_certificate_file"]
    )
    request = urllib.request.Request(
        f"{config['url'].rstrip('/')}/v1/verdicts/stream?from={from_position}",
        headers={"Authorization": f"Bearer {token}"},
    )
    cursor = from_position
    with urllib.request.urlopen(request, context=context, timeout=30) as response:
        for event in map(json.loads, response):
            cursor = event["cursor"]
            if transaction := event.get("transaction"):
                position, verdicts = transaction["position"], transaction["verdicts"]
                print(position, verdicts, "resume at", cursor, flush=True)
    raise SystemExit(f"the gateway ended the stream; resume at {cursor}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Follow the verdicts of a gateway.")
    parser.add_argument("config_file", type=Path)
    parser.add_argument("from_position", type=int, nargs="?", default=0)
    follow_verdicts(**vars(parser.parse_args()))
