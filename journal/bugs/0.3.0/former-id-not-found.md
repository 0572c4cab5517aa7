# An unchanged file was accepted twice after a byte order mark or a lost key

**Found by** a model tester of the operator's tools, with `repro_file_accepted_twice.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| A row that starts with a byte order mark got a second position after the upgrade. | The reader now removes the mark. Earlier releases kept it in the id, with any quotes after it. | That id is a former id, also in a conversion by `validate`. |
| So did a message with a `/` in its `MsgId`, once its key was in `lost_keys`. | The command took a conflict under the former id as proof of another payment, but the gateway could not compare them. | That conflict has the field `lost_keys`. The payment keeps its former id, and is a conflict as documented. |

Only ISO 20022 payments can share a former id, so any other row now keeps an accepted one whatever its content. That covers the tester's lead of a misread amount under a padded id.

**Test.** `payment_keeps_its_former_id_after_a_byte_order_mark_or_the_loss_of_its_key` failed at its first case without the fixes. Both cases of the script exit with 0.

**Cost.** A new message with the former id and the date of a payment under a lost key is a conflict too, and needs another `MsgId`. The date is public, so a constant `MsgId` blocks no other day.

## A rounded party

The tester's other lead was right: the reader refused a party such as `1.5E+3` before any lookup, although earlier releases had accepted it. It now refuses only the spelling that they refused, and
validation refuses the others for a new payment. `rounded_party_that_an_earlier_release_accepted_can_be_repeated` failed without that. The same holds for [a rounded `payment_id`](valid-files-refused.md).
