# Official lists lost identifiers (P25)

**Found by** a model tester of the reports from users, with the real UK list: 82 of 573 identifiers in irregular cells passed, among them 7 of 14 BICs, without a warning.

**Cause.** Each kind of identifier had a pattern of labels and separators, and text that no pattern matched was dropped. An en dash, a missing line break or the label `crypto addresses` was enough.

**Fix.** `sanctions/scanner.rs` finds identifiers by their own syntax. IBANs, LEIs and wallets come from the scanner of payments (`list_embedded_identifiers`). Numbers are cut from adjoining labels and
from each other. A BIC needs no label, unless it is spelled like a word and stands in prose. A cell of identifiers that gives none, and each short number, is reported with its entry.

| option | result |
| --- | --- |
| More separators in the label patterns | Not built. That was the fix of the last two rounds. |
| Every word in capitals with the syntax of a BIC | Not built. Lists write family names in capitals, and a listed BIC fails every value that contains its letters. |
| Every run of digits | Not built. `AB1234567` would list `1234567`, which passports of other series have too. Only 3 letters or a known label are cut off. |
| Every number of 7 digits in prose | Built first. Existing tests showed local telephone numbers and the `KPP`, which thousands of companies share, so those are excepted. |

**Wrong guess.** The first version cut a BIC from the front of any long word with digits, and found `SHRIKE00` in an LEI.

**Cost.** An unlabelled BIC of letters that is spelled like a word, or adjoins a capitalized name, is still not loaded from prose. Only extracts of the real lists were available, so the 573 were not counted again.
A UK list of 13 MB loads in 3.6 s of CPU time in the dev profile, and in 0.9 s with the release build of 0.4.0.

**Tests.** `list_cells::identifier_is_listed_beside_any_label_or_separator`, `name_amount_or_date_in_prose_is_no_identifier` and `omitted_value_is_reported_with_its_entry` in `curlew-formats/tests/screening`.
