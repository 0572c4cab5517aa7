# A file from before the upgrade was accepted twice, or could not be repeated

**Found by** a model tester of the clients. [The new ids](iso20022-payment-ids.md) caused both.

| how it showed | cause | fix |
| --- | --- | --- |
| `reread_payment_accepted_twice.py`: a payment with a `/` in its `MsgId` got a second position if its encoding or its routing number was now read differently. | Its former record had the former id and the new content, so the conflict counted as another payment. | The former record has the former decoding. There is one for each member among the agents, which also holds after the directory is corrected. |
| `former_id_check_times_out.py`: `submit` and `lookup` of 1,500 such payments always failed once their blocks were pruned. | The comparison creates advices, and took one that was deferred for an error. | It repeats them, as `advice create` does. |

The former record also had the new address lines and list cells, such as `CareOf`, whose keys no commitment of release 0.2.0 binds. `advice create` therefore failed for such a payment after a real upgrade. It succeeds with the former ones.

**Tests.** The `InstdAgt` case of `earlier_payments_keep_their_ids_and_advices_and_new_ones_are_distinct` and `comparison_repeats_the_payments_that_a_request_had_no_time_for` failed with their fixes disabled. The `former_record_*` tests cover the other fields.

**Cost.** On an upgraded network, a payment whose agents are different members takes further lookups. A pruned payment with a former id takes one certificate for each command.
