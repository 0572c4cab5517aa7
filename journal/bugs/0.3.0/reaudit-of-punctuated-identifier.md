# A re-audit misses an earlier payment's identifier with punctuation

**Found by** a model tester of the operator's tools.

**How it shows.** Release 0.2.0 accepts a payment to `ACCT-18`. After the upgrade `ACCT18` is listed. A new payment fails, and the re-audit of the earlier one is `pass`.

**Cause.** Release 0.2.0 stored only the key of the text with its punctuation, in an identifier field.

**Why it is open.** No node has the text, so the payment cannot get another key. The list would need every placement of every mark, which is exponential in the identifier's length. Only a hyphen between letters and
digits would double the keys of such identifiers and still miss the rest. Neither was built.

**Test.** `known_issue_stored_identifier_matches_without_its_punctuation`.
