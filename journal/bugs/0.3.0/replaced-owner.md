# A process that had lost its shards reported and filed old content

**Found by** a model tester of the core, with `repro_resumed_statement.py` and `repro_refused_after_accepted.py`.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Wrong balances were pending at a partitioned process, and the member repeated the true ones at another. After the partition the wrong ones became revision 1, and the day failed. | The coordinator resumed the parts, past the checks of a revision. | A correction is resumed only if the owner knows its parts. | `returning_process_files_no_statement_that_a_repetition_has_replaced` |
| For 2 s of a partition, the former owner answered `refused` for a payment whose new attempt was accepted. | Only an unfinished attempt needed a read barrier. | So does a refused one. | `former_owner_reports_no_refusal_of_an_accepted_payment` |
| The tester's lead: it also reported a replaced revision as current. | No statement needed a barrier. | Each does. | `former_owner_reports_no_replaced_revision_as_current` |

Each test failed without its fix. Both scripts exit with 0.

**Cost.** With several processes these requests take a further round trip to the ledger nodes, which learn their times. If an owner fails before a correction is ordered, the client must send it again.
