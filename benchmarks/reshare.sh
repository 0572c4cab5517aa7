#!/usr/bin/env bash
# Usage: reshare.sh EXECUTABLE PAYMENT_COUNT MOVE...   where MOVE is KIND:ROUND_TRIP_MS:RATE[:MOVE_RATE], such as refresh:30:0.
# KIND is `refresh`, `replace` (one auditor) or `none` (only the payments), and RATE is the payments a second beside it.
# MOVE_RATE goes to `schedule set --move-rate`. Beside payments, rows_per_s covers only their time.
# Needs jq and curl. Fills the default cluster with payments of 12 keys, and prints one line for each move.
# CLUSTER_OPTIONS goes to `cluster up`. FILL_RATE is 20000 by default, and LOAD_SECONDS 10.
# With CACHE_DIRECTORY, the filled cluster is kept there, and later runs start from a copy of it.
set -euo pipefail
curlew=$(realpath "$1"); payment_count=$2; shift 2
directory=$(mktemp -d); cache=$(realpath "${CACHE_DIRECTORY:-$directory}"); net=$cache/net; fill_rate=${FILL_RATE:-20000}
trap '"$curlew" cluster down --cluster "$net" >/dev/null 2>&1; rm -rf "$directory" "$net"' EXIT
run_curlew() { "$curlew" "$@" --cluster "$net" --output json 2>/dev/null; }
# Release 0.3.0 has 2 keys by default.
run_bench() { run_curlew bench --screening-keys 12 "$@"; }
query_nodes() { run_curlew cluster status | jq --raw-output ".nodes[] | select(.running) | $1"; }
# Prints the CPU ticks and the sent bytes of all nodes, and the host's stolen ticks.
read_counters() {
    query_nodes '"/proc/\(.pid)/stat"' | xargs awk '{ ticks += $14 + $15 } END { print ticks }'
    query_nodes '"http://\(.monitoring_address)/metrics"' | xargs curl --silent |
        awk '/^curlew_transport_sent_bytes_total/ { bytes += $2 } END { printf "%.0f\n", bytes }'
    awk '/^cpu /{print $9}' /proc/stat
}
# Rows lose their flows at a checkpoint, and nearly all rows of a history have none.
wait_for_checkpoint() {
    until run_curlew status | jq --exit-status '.checkpoints.end_position == .stored_positions.end' >/dev/null; do
        sleep 1
    done
}
if [ -d "$cache/filled" ]; then
    cp --archive "$cache/filled" "$net"; sync; run_curlew cluster up >/dev/null
else
    run_curlew cluster up --checkpoint-interval 10s ${CLUSTER_OPTIONS:-} >/dev/null
    run_bench --rate "$fill_rate" --duration $((payment_count / fill_rate)) >/dev/null || true
    if [ -n "${CACHE_DIRECTORY:-}" ]; then
        wait_for_checkpoint; run_curlew cluster down >/dev/null
        cp --archive "$net" "$cache/filled"; run_curlew cluster up >/dev/null
    fi
fi
for move in "$@"; do
    IFS=: read -r kind round_trip rate move_rate <<<"$move"
    wait_for_checkpoint
    run_curlew cluster up --round-trip-ms "$round_trip" >/dev/null
    [ -z "$move_rate" ] || run_curlew schedule set --move-rate "$move_rate" >/dev/null
    echo '{}' > "$directory/load.json"
    [ "$rate" = 0 ] || run_bench --rate "$rate" --duration 3 >/dev/null || true
    before=$(read_counters)
    if [ "$rate" != 0 ]; then
        run_bench --rate "$rate" --duration "${LOAD_SECONDS:-10}" > "$directory/load.json" &
        { sleep "${LOAD_SECONDS:-10}"; run_curlew status > "$directory/status.json"; } &
    fi
    case $kind in
        refresh) run_curlew refresh --wait --timeout 600 ;;
        replace) run_curlew auditor replace "$(query_nodes 'select(.role == "auditor") | .name' | sed -n 1p)" --wait --timeout 600 ;;
    esac >/dev/null
    wait
    [ "$rate" != 0 ] || run_curlew status > "$directory/status.json"
    campaign=$(jq --arg kind "$kind" \
        '[.campaigns[] | select(.purpose == {refresh: "refresh", replace: "drain"}[$kind])] | max_by(.id)' "$directory/status.json")
    jq --raw-output --slurp --arg move "$move" --argjson campaign "$campaign" --slurpfile load "$directory/load.json" '
        . as $counters | [range(3) | $counters[. + 3] - $counters[.]] as [$ticks, $bytes, $stolen]
        | ($campaign.moved_transactions // 0) as $rows
        | (if $rows > 0 then { rows: $rows, rows_per_s: ($rows / $campaign.elapsed_seconds) } else {} end)
        + if $load[0] == {} then { cpu_us: ($ticks * 10000 / $rows), bytes: ($bytes / $rows) }
          else $load[0] | { p50: .verdict_p50_ms, p99: .verdict_p99_ms, wrong: .wrong_verdicts, missing: .missing_verdicts } end
        + { stolen_s: ($stolen / 100) }
        | [$move] + (to_entries | map("\(.key)=\(.value // -1 | round)")) | join(" ")' <<<"$before $(read_counters)"
done
