#!/usr/bin/env bash
# Usage: commands.sh EXECUTABLE [ROW_COUNT]   with 300,000 rows by default.
# Needs jq. Starts the default cluster, and prints the seconds that each command takes on a small and a large input at 12 keys.
# CLUSTER_OPTIONS goes to `cluster up`, and GENERATE_OPTIONS to `generate`.
set -euo pipefail
curlew=$(realpath "$1"); row_count=${2:-300000}
directory=$(mktemp -d); net=$directory/net
trap '"$curlew" cluster down --cluster "$net" >/dev/null 2>&1; rm -rf "$directory"' EXIT
cd "$directory"
read_steal() { awk '/^cpu /{print $9}' /proc/stat; }
# Runs curlew with the arguments after the label, and writes its output to LABEL.out.
time_command() {
    local label=$1 start_ns exit_code=0; shift
    start_ns=$(date +%s%N)
    "$curlew" "$@" > "$label.out" 2> "$label.err" || exit_code=$?
    echo "$label seconds=$(jq --null-input "($(date +%s%N) - $start_ns) / 1e7 | round / 100") exit=$exit_code lines=$(wc -l < "$label.out")"
}
generate=("$curlew" generate --screening-keys 12 ${GENERATE_OPTIONS:-})
"${generate[@]}" 1 --seed 1 > small.csv
"${generate[@]}" "$row_count" > large.csv
seq -f 'LISTED%014.0f' 0 399999 > list.txt
steal=$(read_steal)
time_command cluster-up cluster up --cluster "$net" ${CLUSTER_OPTIONS:-}
time_command policy-set policy set --cluster "$net" --sanctions list.txt
for size in small large; do
    time_command "check-$size" check "$size.csv" --cluster "$net" --output csv
    time_command "submit-$size" submit "$size.csv" --cluster "$net" --wait --output csv
    time_command "verdicts-$size" verdicts --cluster "$net" --output csv
done
time_command certificate-small certificate 1 --cluster "$net"
time_command verify-small verify certificate-small.out --genesis "$net/genesis.json" --output csv
time_command certificate-large certificate --from 1 --to 1000 --cluster "$net"
time_command verify-large verify certificate-large.out --genesis "$net/genesis.json" --output csv
echo "stolen_s=$((($(read_steal) - steal) / 100))"
