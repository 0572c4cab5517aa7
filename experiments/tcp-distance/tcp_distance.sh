#!/usr/bin/env bash
# Usage: tcp_distance.sh ROUND_TRIP_MS MTU COMMAND...   such as: tcp_distance.sh 30 1500 benchmarks/measure.sh curlew 1000:20:0
# Needs root, iproute2 and a C compiler. Runs COMMAND in a network namespace that delays the packets between the nodes of
# each local cluster under TMPDIR. Unlike with `--round-trip-ms`, TCP's windows and pacing then see the distance.
# The links inside a firm are delayed too; those of clients and of monitoring are not.
set -euo pipefail
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --net "$0" "$@"
round_trip=$1; mtu=$2; shift 2
TMPDIR=$(mktemp -d); export TMPDIR
trap 'kill $(jobs -pr); rm -rf "$TMPDIR"' EXIT
cc -O2 -pthread -o "$TMPDIR/delay_packets" "$(dirname "$0")/delay_packets.c"
nice -n -15 "$TMPDIR/delay_packets" delay0 $((round_trip / 2)) &
ip link set lo up
until ip link set delay0 up mtu "$mtu" txqueuelen 10000 2>/dev/null; do sleep 0.1; done
sysctl --quiet net.ipv4.conf.delay0.{route_localnet,accept_local}=1 net.ipv4.conf.{all,delay0}.rp_filter=0
ip route add 127.0.0.1 dev delay0 src 127.0.0.1 table 1
ip rule add priority 3 lookup local
ip rule add priority 2 iif lo ipproto tcp lookup 1
ip rule delete priority 0
exempt_client_ports() {
    while sleep 1; do
        find "$TMPDIR" -maxdepth 6 -name config.toml -print0 2>/dev/null |
            xargs -0 -r sed -nE 's/^(api_listen|monitoring)_address = .*:([1-9][0-9]*)"/\2/p' | sort > "$TMPDIR/ports"
        touch "$TMPDIR/exempt"
        comm -23 "$TMPDIR/ports" "$TMPDIR/exempt" |
            sed -E 's/.*/rule add priority 1 sport & lookup local\nrule add priority 1 dport & lookup local/' | ip -force -batch -
        sort --unique --output "$TMPDIR/exempt" "$TMPDIR/ports" "$TMPDIR/exempt"
    done
}
exempt_client_ports &
"$@"
