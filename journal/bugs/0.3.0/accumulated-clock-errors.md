# Corrected clock errors added up to a wrong date (F14)

**Found by** a model tester of the ledger nodes, with `ledger/repro_stale_clock_attestations.py`.

**Symptom.** One node after another ran for seconds with its clock 60 days ahead. After the fifth, the attested date was 60 days ahead for good,
and today's payments were refused.

**Cause.** To ignore replayed entries, the ledger kept each node's highest time. A node also attested only when the median was off, so it never reported its correction.

**Fix** (under the revised rules). A `ClockReading` names the block after which the clock was read, and the latest one counts. A node attests whenever the ledger's
record of its own clock is off. Two other ways to collect wrong times are closed too: a reading is void after 64 blocks, so a proposer cannot hold several back,
and a node reads its clock only after a new block, so none accumulate during a stall.

**Tests.** Two in the scenario module `wall_clock`; both fail without the fix. The script exits with 0.

**Cost.** None measured. A date that an earlier release has already moved ahead stays there, because the date never goes back.
