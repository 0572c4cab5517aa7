# A listed party passed by its column, its case or the number of parties (F3, F44)

**Found by** a model tester of the message formats.

**How it showed.** `Kestrel-7` passed in `creditor` and failed in `creditor_name`. `example bank (xblkgb2l)` passed. A payment with over 48 keys lost the one that matched. `N/A` matched a listed `N/A`.

**Cause.** Keys depended on the field's kind. Only the first BIC or IBAN of a value was found, and a BIC only in upper case. On overflow each value kept two keys.

**Fix.** `derive_party_keys` takes only the text, and `screen` calls it too. It finds every BIC and IBAN, in any case and width. A payment that needs over 48 keys is refused; the proof's 512 rows hold at most 52, so a larger class would gain little.

Commitments of release 0.2.0 bind the earlier keys. A new policy encoding would have changed the replay of stored blocks and delayed the fix until the next policy. Instead an advice may open with the earlier keys, and only for a position before the activation, so a sender cannot use them later.

Two attempts lost matches on the official lists. Treating every placeholder as absent passed OFAC's name `NAN`, which is now screened. Unifying the characters of listed names and folding full-width brackets lost three names, so lists keep the published form too, and those brackets stay.

**Tests.** `column_makes_no_difference`, `identifier_beside_other_text_matches_in_any_case_width_and_position`, `decomposed_name_has_the_keys_of_the_composed_one`, `payment_has_every_key_of_each_party_or_is_refused` and `placeholder_has_no_key_and_a_rounded_number_is_refused`. Each failed on release 0.2.0. The scripts' cases pass.

**Cost.** An identifier with a digit and punctuation takes two keys, so a payment between two such accounts has size class 6 instead of 2: 25,699 bytes of shares instead of 18,808. `ACCT-17` now matches a listed `ACCT17` in every column. Over 16 names that each have a digit, punctuation and a legal form are refused. Gateways derive both sets of keys.

No recall rate of [the experiment](../../../experiments/name-variants/README.md) fell. False matches, on one sample for both releases and with [the list changes](unscreened-parties.md):

| names | count | 0.2.0 | now |
| --- | --- | --- | --- |
| real companies | 40,000 | 82 | 82 |
| real persons | 60,000 | 38 | 40 |
| Faker companies and persons | 100,000 | 151 | 152 |
| held-out companies | 100,000 | 56 | 56 |
| held-out persons | 19,423 | 8 | 9 |
| frequent names | 102,000 | 239 | 245 |
