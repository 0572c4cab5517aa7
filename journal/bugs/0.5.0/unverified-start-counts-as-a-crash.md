# A gracefully stopped start counted as a crash (regression of P9)

**Found by** a model tester of this round's fixes to disks.

**Symptom.** A cluster was stopped and copied. A gateway started before the auditors and was stopped with SIGTERM. At its next start it refused every earlier advice with `advice-log-incomplete`, although nothing was lost.

**Cause.** Copied auditors erase their counters, which is harmless only after a graceful stop. The log recorded such a stop only for a verified session, and verification needs the auditors. The unverified start had a session on the ledger and no record, like a crash.

**Fix.** A graceful stop also records an unverified start, in a table of its own. The comparison leaves those starts out, since they accepted no advice. The latest remaining start must still be closed, or have enough counters.

| option | result |
| --- | --- |
| Record the unverified start as the latest closed one. | It would excuse a crash before it, and reopen P9. |
| Leave out every start that the log has not verified. | A log that is reverted to a snapshot from before the verification looks the same. So a killed start stays a crash. |

**Cost.** One row for each such start. Release 0.4.0 ignores the table.

**Test.** `closed_unverified_start_is_no_crash_and_excuses_none`.
