# Unconfirmed leads after the fixes to release 0.2.0

Model testers and the authors of the fixes left these. None has been reproduced twice; confirmed bugs are in the README's known issues.

| area | lead | source |
| --- | --- | --- |
| upgrade | In `upgrade/lost_payments.rs` a day did not close within 120 s of the write-off. The test may have taken a partial remedy while auditors were starting, and now waits for a complete one. | one run on a loaded machine; 11 others passed |
| upgrade | An auditor was not ready 60 s after an upgrade from 0.1.0, at a load average above 300. | 1 of 3 upgrades; no log |
| ledger | The 38 s without verdicts under successive partitions at 20,000 payments a second is unexplained. | not run again |

[triage.md](triage.md) has the older leads and limits, and marks those that are open.

Changed tests that a second reader judged weaker, or has not read; the others are [reviewed](changed-tests-review.md):

| test | change |
| --- | --- |
| `liar_gets_few_findings_recorded_...` | Weaker: it allows 121 records a minute instead of 8, since each loss is recorded at once. It limits repairs to 7. [The earlier bound cannot return](bug-repeated-loss-recorded-late.md). |
| `screening/mixed_text.rs` | Weaker: `GONZALEZ Pedro` no longer matches `GONZALEZXXX`. |
| two tests of delayed statements | They expect a rejection that the Rust client retries. |
| `final_facts.rs` | It verifies the export again, but not the re-audit certificate, which the export no longer has. |
| `balances.rs`, `totals.rs` | The rows with `-` have a descriptive title, since a dash under an unknown one is refused at once. Not reviewed. |
