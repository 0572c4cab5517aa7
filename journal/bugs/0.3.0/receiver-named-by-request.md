# A request about another member's payment named its likely receiver (K4)

**Found by** a model's review of storage and disclosure; the documents listed it as a limit.

**Cause.** The gateway asked a ledger node for the evidence, the segment proof or the re-audit votes of exactly that position. An old listing fetched only its chunk,
which at a low rate has a few payments.

## Options

Only the last was built.

| option | result |
| --- | --- |
| answer from the advice | A compact one has no certificate, and exports have no advice. |
| fetch the batch | It has one sender, and often one payment. |
| random decoys | Repeated requests intersect in the position. |
| every gateway stores all signatures | No leak at all, but it takes a ledger node's disk. |
| a fixed partition of the positions | Chosen. |

The unit of signatures is 256 to 511 consecutive payments of other members. The unit of the segments' tree is 4,096 positions. A short last unit joins the one before, or
the newest payment would be alone in it. The gateway fetches whatever its cache lacks of the unit, in a fixed order, even if it has the position itself.

**What remains.** Ledger nodes learn the unit and the time. Less needs a full copy or private information retrieval, since a node otherwise sees which bytes it serves. A
unit is smaller if the history, or the part of it in segments, has fewer payments, or if the member sent nearly all of a range. A page that scans past the next range shows about where it
ends. Only the requested certificate is verified, so a node that corrupts some parts learns, with the next node, whether it was among them; verifying all would take seconds.

**Test.** `requests_to_ledger_nodes_are_equal_for_all_payments_of_an_anonymity_set` records the queries of a real gateway for three positions in different batches and segments:
certificates before and after pruning, re-audit certificates, listings and holders. It fails with either half of the fix disabled. It has no case with itemized re-audit verdicts, so no test
records those requests; the upgrade tests check their result. A model that wrote none of it made the gateway fetch only the requested position's part, and saw the test fail.

**Cost.** In one run of each development build on a loaded machine, `curlew certificate` of a new unit took 0.2 to 0.6 s instead of 0.2 to 0.3, and an export of 600 took
10.4 s instead of 12.6. A sparse export costs a ledger node a unit for each certificate. The cache has up to 64 MiB.

## Undecided payments filled a unit

**Found by** a model tester of lying nodes, with `repro_open_batches_reveal_receiver.py`.

**Symptom.** While a partitioned member had 512 undecided payments, a receiver's gateway requested only the position of its own payment.

**Cause.** A unit counted every payment that might still be accepted, but only those with a verdict were requested.

**Fix.** Consecutive units merge until each has 256 verdicts. Counting only verdicts would shift all later units with each new one.

**Test.** `undecided_payments_of_another_member_shrink_no_anonymity_set` failed before. The script exits with 0.

**Cost.** A unit can have up to 766 verdicts. A refusal still shifts the later units of its range. That narrows a position only for a ledger node that knows two requests to be for the same one.
