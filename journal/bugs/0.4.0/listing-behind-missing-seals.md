# The checker took an undecided position for a late verdict (K11)

**Found by** seed 700155 of `--replicas`: a listing from position 21 was empty 60 s after the verdict of position 40.

**Cause,** from the trace. The first guess, a ledger stall, was wrong: blocks went on. 5 of 10 ledger nodes were down from 1.1 to 212.3 s, and the simulated
consensus ignores that. A refusal needs `n - f` seals, so positions 10 to 39 stayed undecided. They closed 13 ms after those nodes had returned. Real nodes would have stalled.

A listing in ledger order cannot pass a position that may yet be accepted, and the manual says so. The checker charged every empty page to the next accepted position,
and excused the sender's gateway by no fault of the ledger.

**Fix.** An empty page from a position that is never accepted is excused if the ledger stalled, or had more than `f` faulty nodes at once, in the last 60 s.
An empty page from the accepted position itself has no new excuse.

**Tests.** `scenarios/listings.rs` scripts both faults, and both tests fail with the earlier check. They assert what the checker now cannot: without a quorum, a page passes
refused positions and ends exactly at the undecided one.

**Left.** `TimelyExposure` has no such excuse, although missing seals hold back checkpoints too. No seed has failed for that, so it is unchanged.
