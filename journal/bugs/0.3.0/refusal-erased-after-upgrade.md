# Other content erased a refusal of release 0.2.0

**Found by** a model tester of the gateway's fixes, with `repro_refusal_forgotten_after_upgrade.py`.

**Symptom.** After `too_few_auditors` under 0.2.0, the upgrade, an unrelated removal and other content under that id, a copy of the refused request was accepted.

**Cause.** The index of 0.2.0 has no row under the content tag of such an attempt. A rebuilt index has one, but the gateway did not derive the former content tag to find it.

**Fix.** A removal [frees the id](refused-id-not-freed.md) only if that row exists, and the lookup also uses the former tag. Copying each replaced row was rejected, because it needs an index read for every ordered payment.

**Tests.** `removal_does_not_free_the_id_of_a_refusal_that_an_earlier_release_indexed`, and the second case of `refusal_for_too_few_auditors_outlasts_other_content_that_a_removal_admits`.
Both failed without the fix. The script passed 3 of 3 runs.

**Cost.** After a removal, other content under the id of a refusal that 0.2.0 indexed still gets 409, as in that release. It needs a new `payment_id`.
