# A payment with a padded id was accepted twice

**Found by** a model tester of the clients.

**How it showed.** `"INV-1   "` was posted to the API. `lookup` of the same cell gave `unknown`, and `submit` accepted it again.

**Cause.** The API kept the padding, and every file reader removed it.

**Fix.** The API refuses a new id that a file would change. Trimming at the gateway was rejected: the retry of an accepted padded id would become a second payment. For payments from before the upgrade, the commands also try the cell as written, like [a former ISO 20022 id](iso20022-payment-ids.md).

**Tests.** `id_that_a_file_would_change_is_refused_only_for_a_new_payment` and `earlier_payments_keep_their_ids_and_advices_and_new_ones_are_distinct` failed with the fixes disabled. The script passes.

**Cost.** A program that posts padded ids must trim them.
