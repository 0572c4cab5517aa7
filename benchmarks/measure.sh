#!/usr/bin/env bash
# Usage: measure.sh EXECUTABLE LOAD...   where LOAD is RATE:SECONDS:ROUND_TRIP_MS, such as 20000:30:0; rate 0 is idle.
# Needs jq. Starts the default cluster with 400,000 listed keys, and prints one line for each load at 12 keys.
# An idle load is measured after IDLE_DELAY_SECONDS, 35 by default.
# CLUSTER_OPTIONS goes to `cluster up`, and BENCH_OPTIONS to `bench`. With REPORT_DIRECTORY, the full reports are kept there.
set -euo pipefail
curlew=$(realpath "$1"); shift
directory=$(mktemp -d); net=$directory/net
trap '"$curlew" cluster down --cluster "$net" >/dev/null 2>&1; rm -rf "$directory"' EXIT
"$curlew" cluster up --cluster "$net" ${CLUSTER_OPTIONS:-} >/dev/null 2>&1
# The list extends the cluster's own, whose parties `bench` pays now and then.
seq -f 'LISTED%014.0f' 0 $((${LIST_KEYS:-400000} - 1)) > "$directory/list.txt"
"$curlew" policy set --cluster "$net" --sanctions "$directory/list.txt" >/dev/null 2>&1
read_steal() { awk '/^cpu /{print $9}' /proc/stat; }
read_ticks() {
    "$curlew" cluster status --cluster "$net" | jq --raw-output '"/proc/\(.nodes[].pid)/stat"' |
        xargs awk '{ ticks += $14 + $15 } END { print ticks }'
}
for load in "$@"; do
    IFS=: read -r rate seconds round_trip <<<"$load"
    "$curlew" cluster up --cluster "$net" --round-trip-ms "$round_trip" >/dev/null 2>&1
    if [ "$rate" = 0 ]; then
        # Gateways slow their periodic work 30 s after the last payment.
        sleep "${IDLE_DELAY_SECONDS:-35}"; ticks=$(read_ticks); sleep "$seconds"
        echo "$load idle_cores=$(jq --null-input "($(read_ticks) - $ticks) / $seconds | round / 100")"; continue
    fi
    bench=("$curlew" bench --cluster "$net" --rate "$rate" --screening-keys 12 --output json --timeout 30 ${BENCH_OPTIONS:-})
    "${bench[@]}" --duration 5 >/dev/null 2>&1 || true
    steal=$(read_steal)
    "${bench[@]}" --duration "$seconds" --timeline > "$directory/report.json" 2>/dev/null || true
    [ -z "${REPORT_DIRECTORY:-}" ] || cp "$directory/report.json" "$REPORT_DIRECTORY/$load.json"
    jq --raw-output --arg load "$load" --argjson ticks $(($(read_steal) - steal)) '{
        p50: .verdict_p50_ms, p99: .verdict_p99_ms, max: .verdict_max_ms,
        cpu_us: .cpu_microseconds_per_transaction, bytes: .wire_bytes_per_transaction,
        audited: .audited_per_second, wrong: .wrong_verdicts, missing: (.missing_verdicts + .unsent),
        refused, stolen_s: ($ticks / 100)
    } | [$load] + (to_entries | map("\(.key)=\(.value // -1 | round)")) | join(" ")' "$directory/report.json"
done
