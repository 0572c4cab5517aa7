# A persistent cheater failed the check of quiescence

`--voids` seed 1000239 reported `Quiescence: at 165513 ms, batch 1505 is not settled`. The error was in the check, which waited for an instant without any open batch. A member that keeps submitting can deny that.

The batch was a cheater's (`old-policy`, 3 processes), ordered in the last seconds of the wait. The ledger refuses half of that member's submissions and never orders the others, so its backlog drains in bursts.
The seed's links delay a frame by up to 1.2 s, and its processes took each other's shards over long after the last fault. A takeover at 92 s released the backlog, whose batches then overlapped for the whole 65 s.

Seed 1000879 failed in the same way with `--voids`, `--replicas`, `--upgrade` and `--slow-hosts`. Its cheater (`inconsistent-shares`) was still repeating a submission of 600 payments.

Everything still has to finish within 65 s, except a cheater's batches from the last 15 s and, if it has any, the auditors' last disk syncs. The cheater is then paused, and the whole check must pass within another 15 s. A run that passed before takes the same steps.

| test | shows |
| --- | --- |
| `cheater_that_always_has_an_open_batch_is_no_violation_of_quiescence` | It fails with the old check. |
| `persistent_cheater_hides_no_unsettled_batch_of_its_own` | With corrupted answers, the cheater's first batch is still reported at 65 s. |
