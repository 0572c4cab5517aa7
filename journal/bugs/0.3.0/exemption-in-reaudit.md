# An exemption does not clear an earlier payment to 11 letters

**Found by** a model tester of [the fix of exemptions](exemption-clears-prefix.md), as a lead. Its script confirms it on processes.

**How it shows.** Release 0.2.0 accepts a payment whose `creditor` is `ALI HASANOVA` or `XEVLFRPPKST`. After the upgrade that text is exempted. New payments pass, and the re-audit of the earlier one is `fail`.

**Cause.** Release 0.2.0 read the text as a BIC, and stored the key of its first 8 letters. The exemption keeps that key in the policy.

**Why it is open.** That key is the only one of a payment to `Ali Hasan`, stored or new, and a payment fails if any of its keys is listed. So each key set that clears the earlier payment also passes a listed `Ali Hasan`, which is the worse bug
that the previous fix removed. Stored shares cannot get other keys. A re-audit that tests pairs of keys could tell the two names apart; that is a new circuit, and was not built.

**Remedy.** Exempting the first 8 letters too gives `pass`, on processes and in `exemption_of_the_first_8_letters_clears_a_stored_identifier`.

**Test.** `known_issue_exemption_of_11_letters_clears_a_stored_identifier`.
