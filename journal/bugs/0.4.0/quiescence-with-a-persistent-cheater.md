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

## The auditors' part of the check

Seed 1000879 has the same cause (`inconsistent-shares`), and the change above fixed it with `--voids`, `--replicas` and `--upgrade`. With `--slow-hosts` it then reported `AuditorId(0) keeps a settled batch open`.
The check still required an instant at which no auditor had an unsynced write or a settled batch. With about 4 batches a second from the cheater and syncs of up to 200 ms, some auditor always had one. In the last 7 s, every settled batch on a disk was a deferred one.

A deferred batch may now stay on a disk, and in memory until the auditor has processed the block that settled it. A disk may have an unsynced write only if it was fully synced after the first deferred batch was ordered. The check with the paused cheater has no exceptions.

| test | shows |
| --- | --- |
| `writes_for_a_cheaters_latest_batches_are_no_violation_of_quiescence` | The seed, which fails with the earlier check. |
| `persistent_cheater_hides_no_settled_batch_on_a_disk` | A skipped erasure is still reported at 65 s. |
| `persistent_cheater_hides_no_disk_that_stalls_past_the_timeout` | A sync that takes 70 s is still reported at 65 s. |
