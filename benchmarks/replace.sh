#!/usr/bin/env bash
# Usage: replace.sh EXECUTABLE VAULT_CHECKSUM CLUSTER   where VAULT_CHECKSUM is that example of curlew-store.
# Needs jq. CLUSTER is a running, idle and filled local cluster with at least 10 firms, which this changes for good.
# Replaces f01-a1 and kills f02-a1 halfway, declares f03 lost, and refreshes. After each step it checks every row on
# the auditors' disks, and after the first it re-audits a sample.
set -euo pipefail
curlew=$(realpath "$1"); vault_checksum=$(realpath "$2"); net=$(realpath "$3")
directory=$(mktemp -d); trap 'rm -rf "$directory"' EXIT
run_curlew() { "$curlew" "$@" --cluster "$net" --output json 2>/dev/null; }
kill_nodes() { run_curlew cluster status | jq ".nodes[] | select($1) | .pid" | xargs kill -KILL; }
wait_until_idle() {
    until run_curlew status | jq --exit-status \
        '.checkpoints.end_position == .stored_positions.end and all(.campaigns[]; .finished)' >/dev/null; do
        sleep 1
    done
}
check_vaults() {
    wait_until_idle; sleep 3
    run_curlew holders | jq --compact-output
    run_curlew auditor list | jq --raw-output --arg net "$net" \
        'to_entries[] | select(.value.status == "active") | "\(.key)=\($net)/nodes/\(.value.name)"' | xargs "$vault_checksum"
}
# Usage: watch_campaign PURPOSE VICTIM COMMAND...   Prints the progress every second, and kills any VICTIM at 50%.
watch_campaign() {
    local purpose=$1 victim=$2 campaign; shift 2
    run_curlew "$@" --wait --timeout 3600 >/dev/null & local command_pid=$!
    until [ "$(jq .finished <<<"${campaign:-null}")" = true ]; do
        sleep 1
        campaign=$(run_curlew status | jq --arg purpose "$purpose" '[.campaigns[] | select(.purpose == $purpose)] | max_by(.id)')
        if [ -n "$victim" ] && jq --exit-status '.percent >= 50' <<<"$campaign" >/dev/null; then
            kill_nodes ".name == \"$victim\""; echo "killed $victim"; victim=
        fi
        run_curlew holders | jq --compact-output --argjson campaign "$campaign" '
            ($campaign | { purpose, percent, moved_transactions, elapsed_seconds, estimated_seconds_left })
            + { holders: .transactions_by_live_holder_count }'
    done
    wait "$command_pid"
}

# The new list has the debtors of every tenth of these payments, and no other party.
{
    echo payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date
    for index in $(seq 1000 2999); do echo "sample-$index,m01,m02,SAMPLE$index,XEXPFRPP,10.00,EUR,$(date --utc +%F)"; done
} > "$directory/payments.csv"
seq --format SAMPLE%g 1000 10 2999 > "$directory/list.txt"
run_curlew submit "$directory/payments.csv" --wait --rate 1000 |
    jq '[.[] | select(.payment_id | endswith("0")) | .position] | sort' > "$directory/expected.json"
check_vaults

watch_campaign drain f02-a1 auditor replace f01-a1
run_curlew cluster start f02-a1 >/dev/null
check_vaults

run_curlew policy set --sanctions "$directory/list.txt" --allow-large-removal --allow-removal 1000000 >/dev/null
end=$(run_curlew status | jq .stored_positions.end); sample_length=$((end / 30 + 2000))
for start in 1 $((end / 2)) $((end - sample_length)); do
    run_curlew reaudit --rule sanctions --from "$start" --to $((start + sample_length - 1)) --wait --timeout 3600 |
        jq --compact-output --argjson start "$start" --slurpfile listed "$directory/expected.json" '
            ($listed[0] | map({ key: tostring, value: "fail" }) | from_entries) as $expected
            | { from: $start, verdicts: length, failed: map(select(.verdict == "fail")) | length,
                wrong: map(select(.verdict != ($expected[.position | tostring] // "pass"))) | length,
                marked: map(select(.unverified or .unauthenticated)) | length }'
done

kill_nodes '.firm == "f03" and .running'
watch_campaign loss "" firm declare-lost f03
check_vaults
watch_campaign refresh "" refresh
check_vaults
