# A delayed statement replaced balances that were repeated after it

**Found by** a model tester of the fixes, with `delayed_statement.py`.

**Symptom.** A was accepted, a wrong B with `as_of` was delayed, and the member submitted A again. B then became revision 1, and the day failed.

**Cause.** A repetition records nothing on the ledger, so nothing ordered it after B.

**Fix.** The gateway keeps the greatest `as_of` of a repetition, and refuses other balances with a lower one. After a restart or a takeover it assumes a repetition
at the position of its claim. A new revision for each repetition was rejected, because repeated balances must keep their revision.

**Test.** `delayed_statement_does_not_replace_balances_that_were_repeated_after_it`. The script exits with 0.
Each new test failed with its fix disabled.

**Cost.** A correction whose `as_of` precedes a restart gets `statement-outdated`; the Rust client retries it.

## Equal positions

If nothing was ordered between B and the repetition, both had one `as_of`, and B still won. Now B is outdated in a tie, and the gateway then orders a
[placeholder](refusal-without-attempt.md), so that a real correction finds a greater position. I first ordered it at the repetition, which spared that
correction its 409. But the ledger then learned of repetitions, against docs/security.md.

`delayed_statement_with_the_as_of_of_a_later_repetition_is_outdated` failed with the fix disabled. On an idle ledger, a correction with `as_of` after a repetition or a restart takes a second request.

## A late first copy without `as_of`

No client sends a request before its TLS handshake, so the opening of the connection bounds the request's age. The gateway uses that position, with its clock for ties, as it
uses `as_of`. An outdated request gets 503 and loses its connection: a waiting client retries, as release 0.2.0 told it to, and nobody retries an abandoned request.

`statement_without_as_of_on_a_connection_that_precedes_its_correction_is_outdated` failed with the fix disabled, and `statement_order.rs` covers both HTTP versions on processes.
Two existing tests had a correction queued beside an undecided revision, which is now outdated. One retries it, and the other orders its revision 1 directly.

**Still open.** A proxy that terminates TLS can forward an abandoned request A on a new connection, after the correction B. The gateway then receives exactly what it receives
from a client that files B and corrects it to A, which release 0.2.0 documents. See `known_issue_statement_without_as_of_that_a_proxy_sends_on_a_new_connection_is_outdated`.

That release also told clients to send corrections one at a time. A client that gets the result of A before it sends B is safe behind any proxy if A became a revision, but not if it was refused as early.
Otherwise the two requests are concurrent, and no promise orders them.

| option | why not |
| --- | --- |
| Require `as_of` for every correction. | It closes the bug. But no correction by a program of 0.2.0 would count, so its days would fail without any fault. `repro_k3_retries.py` is such a program. |
| Let no statement that contradicts the totals replace one that agrees. | It misses a wrong opening balance, and overrules a member that means to report a discrepancy. |

Ties between connections to different processes rest on their clocks.

## Finds of a model tester of these fixes

| case | result | test, which failed without the fix |
| --- | --- | --- |
| The result of one delayed request reset its connection's age, so a second one behind it replaced a correction. | The age is never reset; a result closes the connection instead. | `delayed_statement_behind_another_on_its_connection_replaces_no_correction` |
| After a takeover on an idle ledger, a delayed request replaced a repetition. | Every request at the position of the claim is retried. | `statement_without_as_of_replaces_no_repetition_that_its_gateway_has_forgotten` |
| A delayed `statement submit` that still waits retries a tie, and so replaces a repetition. | Not changed. The two commands overlap, and the later one to finish prints the revision that counts. This argument has had no second reader. | |

A statement without `as_of` now costs a TLS handshake, and the first correction after a restart on an idle ledger one 503.
