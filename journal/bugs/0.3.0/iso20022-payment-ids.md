# Distinct ISO 20022 payments got one id (F43)

**Found by** a model tester of the message formats.

**How it showed.** Six pacs.009 files with `NONREF` and `NOTPROVIDED` were accepted at one position, and a daily breach passed. `PAY` with `27/1` merged with `PAY/27` and `1`.

**Cause.** The id was `MsgId/EndToEndId`, without escaping and without any other reference.

**Fix.** Separators are percent-encoded, and a constant `MsgId` is followed by the transaction's other references. Adding the UETR to every id was rejected: it would change nearly all documented ids. Within a file, one id with two sets of references is a conflict.

On an upgraded network, the commands first look up the former id. They keep it if it was accepted before the activation with the same content, which creating an advice shows without submitting. The position is needed because one payment's former id may be another's current one.

**Tests.** `separators_in_references_give_no_equal_ids` and `any_other_reference_distinguishes_the_payments_of_a_constant_message_id` failed on release 0.2.0. `transaction_with_another_uetr_is_no_duplicate` and `earlier_payments_keep_their_ids_and_advices_and_new_ones_are_distinct` failed with their fixes disabled. The three cases of the script pass.

**Cost.** Those ids change, and on an upgraded network the commands read a file once more. A reused `MsgId` needed [another fix](reused-message-id.md).
