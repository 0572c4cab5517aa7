#!/usr/bin/env bash
# Usage: tails.sh EXECUTABLE RATE:SECONDS:ROUND_TRIP_MS FAULT...
# Needs jq. Starts the default cluster with 400,000 listed keys, and applies the load once for each FAULT, which begins about
# 2 s into it. Prints the p99 of each second, and `settled_p99`, the median of those in the second half. The faults:
#   none        a healthy network
#   busy:N      each firm is paused at random for 5 to 200 ms, N% of the time
#   stolen      the same for 5 to 50 ms, 30% of the time
#   throttled   one firm runs 20% of the time
#   mixed       that, another firm is killed, and an auditor withholds its acknowledgements (with `--features byzantine`)
#   killed      3 firms are killed together
#   frozen      3 firms stop together, and their connections stay open
#   list        the sanctions list changes
# A suspension outlasts its fault, so give the faults in this order. CLUSTER_OPTIONS goes to `cluster up`.
set -euo pipefail
curlew=$(realpath "$1"); IFS=: read -r rate seconds round_trip <<<"$2"; shift 2
directory=$(mktemp -d); net=$directory/net
trap '"$curlew" cluster down --cluster "$net" >/dev/null 2>&1; rm -rf "$directory"' EXIT
run_quietly() { "$curlew" "$@" --cluster "$net" >/dev/null 2>&1; }
read_status() { "$curlew" cluster status --cluster "$net" | jq --raw-output "$1"; }
signal_firms() { read_status ".nodes[] | select(.firm // \"\" | test(\"$2\")) | .pid // empty" | xargs kill "-$1"; }
set_list() {
    seq -f 'LISTED%014.0f' "$1" $(($1 + ${LIST_KEYS:-400000} - 1)) > "$directory/list.txt"
    run_quietly policy set --sanctions "$directory/list.txt"
}
read_steal() { awk '/^cpu /{print $9}' /proc/stat; }
count_shares() {
    read_status '.nodes[] | select(.role == "auditor" and .running) | "http://\(.monitoring_address)/metrics"' |
        xargs curl --silent --noproxy '*' |
        awk '/^curlew_attested_shares_total/ { attested += $2 } /^curlew_verified_shares_total/ { verified += $2 }
            END { print attested + 0, verified + 0 }'
}
run_quietly cluster up --round-trip-ms "$round_trip" ${CLUSTER_OPTIONS:-}
set_list 0
liar_file=$(read_status '.nodes[] | select(.name == "f01-a1") | .data_directory')/behaviour
begin_fault() {
    local pause=(cluster pause --duration $((seconds - 2)))
    case $1 in
        none) ;;
        busy:*) run_quietly "${pause[@]}" --busy-hosts "${1#busy:}" ;;
        stolen) run_quietly "${pause[@]}" --busy-hosts 30 --max-pause-ms 50 ;;
        throttled) run_quietly "${pause[@]}" --throttle f04 ;;
        mixed) echo -n withheld-acknowledgements > "$liar_file"; signal_firms KILL f08; begin_fault throttled; rm "$liar_file" ;;
        killed) signal_firms KILL 'f0[269]' ;;
        frozen) signal_firms STOP 'f0[269]'; sleep $((seconds - 2)); signal_firms CONT 'f0[269]' ;;
        list) set_list 1000 ;;
        *) echo "unknown fault $1" >&2; exit 2 ;;
    esac
}
bench=("$curlew" bench --cluster "$net" --rate "$rate" --screening-keys 12 --output json --timeout 30)
for fault in "$@"; do
    run_quietly cluster up
    "${bench[@]}" --duration 3 >/dev/null 2>&1 || true
    steal=$(read_steal); read -r attested verified < <(count_shares)
    "${bench[@]}" --duration "$seconds" --timeline > "$directory/report.json" 2>/dev/null &
    # `bench` takes a while to start its load.
    while kill -0 $! 2>/dev/null && [ "$(count_shares)" = "$attested $verified" ]; do sleep 0.2; done
    sleep 2; begin_fault "$fault"; wait || true
    read -r end_attested end_verified < <(count_shares)
    jq --raw-output --arg fault "$fault" --argjson ticks $(($(read_steal) - steal)) \
        --argjson attested $((end_attested - attested)) --argjson verified $((end_verified - verified)) '
        [.timeline[].verdict_p99_ms // empty | round] as $timeline | {
        p50: .verdict_p50_ms, p99: .verdict_p99_ms, settled_p99: ($timeline[$timeline | length / 2 | floor:] | sort | .[length / 2 | floor]),
        worst_second: ($timeline | max), substituted_per_mille: (1000 * $attested / ([$verified, 1] | max)),
        cpu_us: .cpu_microseconds_per_transaction, wrong: .wrong_verdicts, missing: (.missing_verdicts + .unsent),
        refused, stolen_s: ($ticks / 100)
    } | [$fault] + (to_entries | map("\(.key)=\(.value // -1 | round)")) + [$timeline | tojson] | join(" ")' "$directory/report.json"
done
