# Tests that depended on delays

## `restarts_under_load_are_never_a_loss`

The test is deterministic, but each change of the protocol redraws its delays. It requires over 10 recorded starts after 40 restarts, and seeds 0 to 15 gave 10 to 14, so 2 of them failed.
A start is recorded after 1.1 to 1.4 s, because [the first report is ignored](testers-leads.md#a-restarted-auditor-was-unready-for-11-to-27-s), and the test's processes run for at most 1.5 s.

Each restart with over 0.9 s is now followed by one that must be recorded within 5 s. These alone meet both counts. The ignored report stays, for the reason in that entry.

## Four consensus tests timed out together

The logs were not kept. That executable runs 4 tests at a time, so all that ran had failed, which suggests a stall of the machine. A preloaded library delayed `fsync` and `fdatasync`, in one run each.

| condition | result |
| --- | --- |
| 8 tests at a time on 2 shared cores | all 30 pass |
| no sync returns in 8 of every 13 s | all 30 pass, so a stall leaves no ledger stuck |
| each sync takes 40, 150 or 400 ms | only `healthy_nodes_send_few_certificates` fails |
| each sync takes 1.5 or 3 s; one test | its first node is not ready within 60 s |

So slow syncs reproduce such timeouts only beyond 400 ms each, and the cause of that run remains unknown. The one test that fails earlier asserted a speed: a certificate is held for 50 ms,
and goes to every peer that has not voted by then. Its nodes now keep their data in memory.
