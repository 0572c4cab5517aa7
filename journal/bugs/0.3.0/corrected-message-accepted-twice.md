# A corrected message with `/` in its `MsgId` was accepted again after the upgrade

**Found by** a model tester of the fixes to the input files.

**How it showed.** The same `MsgId` and `EndToEndId` with another creditor got a second position under the escaped id.

**Cause.** A conflict under the former id counted as another payment.

**Fix.** If the ids differ only by escaped slashes, and the member has a payment from before the upgrade under the former one, the message is submitted under that id and conflicts.

**Tests.** `converted_recipient_repeats_and_a_corrected_message_conflicts`. Only the script of the tester was run without the fix. The script passes with the fix.

**Cost.** `PAY/27` with `1` conflicts with an earlier `PAY` with `27/1`, as in release 0.2.0, which stored nothing that distinguishes them. A payment that an earlier `submit` sends after the upgrade is not covered.
