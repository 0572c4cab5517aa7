# A leaver stayed after its stranded rows were gone

**Found by** a model tester of the operator's tools, with `repro_leaver_stays_after_rows_return.py`. Promises: R1, R15.

**Symptom.** 4 auditors ran without their disks during `auditor replace`. The disks returned and all 100 payments got 7 other holders. The leaver was never retired, and the
repeated command reported 102 transactions that cannot move. Retention and write-offs retired no leaver either, and a payment that was written off with 3 holders kept every later one.

**Cause.** A drain's `stranded_count` and the leaver's state `Stranded` were final.

**Fix.** The ledger keeps the highest 1,024 stranded positions of a drain. It subtracts each from `stranded_count` when a job moves it, or it is erased or written off, and retires the leavers at 0.
It repeats the drain only if the count is positive and no tracked position remains, or if one of its leavers was declared lost. That covers more rows, and the drains of release 0.2.0.
A repeated drain starts only while its leavers report and have no loss on record, and ends no range without their claims.

**Rejected.** A repetition after every repair or expiry. With a row that stays stranded it would scan all positions for ever, and an absent leaver would be retired with that row.

**The reverse case,** found by reading. A leaver that was down claimed nothing, so it was retired although it held a stranded row. A drain now waits for an absent leaver
while other auditors claim such a row and a census does not refute them. In a first drain, a row of which the absent leaver is the only holder still goes unnoticed.

**Tests.** Each of the 11 tests in `reshare::stranded_leavers` failed without the fix. The script exits with 0.

**Cost.** Up to 1,024 lookups in each block for each such drain. A drain's range with stranded rows takes a census. With more than 1,024 stranded rows, the count is an upper bound until the drain is repeated.
While any row is stranded, a leaver that stays down needs `--lost`.
