# A re-audit passed a newly listed party (P28, K1)

**Found by** a review by a model, and measured by model testers of the limits and of a new user's steps. A re-audit missed a BIC or a name within a value if the required keys filled the size class, and missed
a required key that a listed candidate had displaced. Class 12 rejected 30% of cross-border payments with an ultimate debtor.

**Cause.** No candidate counted toward the class, so `pad_screening_keys` stored them only in place of padding, and dropped a required key for a listed one.

**Fix.** From member version 5 on, the class must hold the required keys, the likely candidates, and one more key if there is any other candidate. That key carries a listed one. The count does not depend on the list.
The default class is 24. Before that version, `check` names the payments that will no longer fit.

Payments that exceed a class, of 5,000 for each kind, with Faker's parties in 26 locales and 30% of them in capitals. This generator is harsher than the tester's, which had 0%, 0.8%, 30% and 35% in the first column.

| payments | 0.4.0, class 12 | now, class 12 | now, class 24 |
| --- | --- | --- | --- |
| SEPA pacs.008 with `AdrLine` | 1 | 44 | 0 |
| CBPR+ pacs.008 with LEIs | 726 | 2,891 | 0 |
| the same with an ultimate debtor and an intermediary | 5,000 | 5,000 | 9 (0.2%) |
| CSV with names, agents and 4 `address_lines` | 3,435 | 4,698 | 30 (0.6%) |

| option | result |
| --- | --- |
| Always reserve a key | Not built. Two plain identifiers would no longer fit class 2. |
| Count every candidate | Not built. Over half of those payments would exceed class 24, nearly all by windows of 8 letters. |
| `Mill Lane 12` before a comma as a likely name | Built first. 1.5% of the CSV rows exceeded class 24. |

**Cost.** A payment of class 24 sends 1.4 times the bytes of class 12; the throughput was not measured. Existing members keep their class, and may have to raise it. An identifier with a prefix and 7 or more digits, such as
`ACCT1234567`, takes a second key. The load generator's names and accounts were changed so that they still fill their class exactly. Unlikely candidates still miss a re-audit if they did not fit.

**Tests.** `reaudit_finds_every_likely_reading_in_the_smallest_class`, `listed_candidate_displaces_no_key_and_changes_no_size_class` and `default_class_holds_a_cross_border_payment_with_address_lines` in
`curlew-formats/tests/screening/parts.rs`; `check_shows_the_size_class_and_the_verdict_of_the_member_version` in `curlew-http`.
