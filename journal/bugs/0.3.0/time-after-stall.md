# A payment ordered after a ledger stall had the time of the stall's start

**Found by** a model tester of the clients, at 1e45bee: after a stall of 40 s, a payment's permanent `time` was 40 s too early.
The fix for [accumulated clock errors](accumulated-clock-errors.md) made it worse, because nodes no longer attest before the first block.
An upgrade test then found payments without a time.

**Cause.** The ledger advances the attested clocks by ledger time, which stands still in a stall. Waiting submissions were ordered before the new attestations.

**Fix.** A ledger node that has seen no block for 4 s admits no submission until the ledger's time agrees with its clock, or blocks have run for 12 s.
Gateways retransmit. The second condition keeps a wrong clock from stopping payments.

Rejected: a ledger rule that withholds the time or ignores submissions after a long block, since one Byzantine proposer could trigger it at will; and attesting
during the stall, since only the next leader gets those entries, and it can be a node that was down.

**Tests.** `payment_that_waits_through_a_ledger_stall_has_the_time_of_its_ordering` on real processes, which fails without the fix, and a unit test of `TimeGate`. The tester's script exits with 0.

**Cost.** The first payments after a stall wait for the clock readings: 1.1 s in the script's run.

**Submissions from the first 4 s of a stall** were already in the mempools, and got the time of the stall's start. A mempool now discards submissions after 10 s without a
block. `payment_from_the_start_of_a_stall_has_the_time_of_its_ordering` fails without that. As an expected failure it had submitted at once; it now submits after 2 s,
because an earlier payment can be in the last block that was proposed before the stall, and then rightly has that block's time.

**A slow start** came from the first fix: the task that opens the gate slept for 2 s after each of its clock readings. It no longer sleeps.
