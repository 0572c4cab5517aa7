#!/usr/bin/env bash
# Usage: run.sh EXECUTABLE RATE SECONDS SAMPLES_FILE means|effects FACTOR...   A factor that starts with = is always on.
curlew=$(realpath "$1"); rate=$2; seconds=$3; samples=$4; view=$5; shift 5
directory=$(mktemp -d); net=$directory/net
export CURLEW_TRACE=$(mktemp -d -p /dev/shm)
printf '%s\n' "$@" > "$CURLEW_TRACE/knobs"
trap '"$curlew" cluster down --cluster "$net" >/dev/null 2>&1; rm -rf "$directory" "$CURLEW_TRACE"' EXIT
"$curlew" cluster up --cluster "$net" --round-trip-ms 30 ${CLUSTER_OPTIONS:-} >/dev/null 2>&1
seq -f 'LISTED%014.0f' 0 399999 > "$directory/list.txt"
"$curlew" policy set --cluster "$net" --sanctions "$directory/list.txt" >/dev/null 2>&1
start=$(($(date +%s) + 3))
read_steal() { awk '/^cpu /{print $9}' /proc/stat; }
steal=$(read_steal)
python3 -c '
import sys, time
for second in range(int(sys.argv[1]), int(sys.argv[2])):
    time.sleep(max(0, second + 0.12 - time.time()))
    fields = list(map(int, open("/proc/stat").readline().split()[1:]))
    print(second, sum(fields[:3] + fields[5:7]))' $start $((start + seconds)) > "$CURLEW_TRACE/ticks" &
"$curlew" bench --cluster "$net" --rate "$rate" --screening-keys 12 --output json --timeout 30 --duration "$seconds" \
    --timeline --start-at "$(date -u -d @$start +%FT%TZ)" > "$CURLEW_TRACE/report.json" 2>"$directory/errors" || tail -3 "$directory/errors"
wait; sleep 1
echo "stolen_s=$((($(read_steal) - steal) / 100))"
"$curlew" cluster down --cluster "$net" >/dev/null 2>&1
python3 "$(dirname "$0")/report.py" "$CURLEW_TRACE" $start "$samples" "$view"
