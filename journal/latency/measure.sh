#!/usr/bin/env bash
# Prints the latency at each load as CSV, from a fresh local cluster for each. Needs curlew and jq.
set -euo pipefail

directory=$(mktemp --directory)
cluster=$directory/cluster
trap 'curlew cluster down --cluster "$cluster" >/dev/null 2>&1; rm -rf "$directory"' EXIT

echo rate,verdict_p50_ms,verdict_p99_ms,listed_p99_ms,cpu_microseconds,wire_bytes
for rate in ${RATES:-100 5000 10000 20000 40000 60000 80000}; do
    rm -rf "$cluster"
    curlew cluster up --cluster "$cluster" >&2
    curlew bench --cluster "$cluster" --rate "$rate" --duration 2 >/dev/null
    curlew bench --cluster "$cluster" --rate "$rate" --duration 10 |
        jq --raw-output --argjson rate "$rate" '[$rate, .verdict_p50_ms, .verdict_p99_ms,
            .listed_p99_ms, .cpu_microseconds_per_transaction, .wire_bytes_per_transaction]
            | map(round) | @csv'
    curlew cluster down --cluster "$cluster" >&2
done
