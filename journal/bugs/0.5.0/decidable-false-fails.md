# False fails and warnings that the input decides (P31, N5, N7)

**Found by** a review by a model, and a model tester of the limits.

| case | cause | state |
| --- | --- | --- |
| A valid IBAN in groups of four was "ambiguous". | Its first groups were also read as a name before a number. | Fixed. A value that starts a checksummed identifier is no reading. |
| A plain list's `ALI HASAN` failed `Ali Hasanova`. | Only capitalized words counted as a name. | Fixed. A space inside a field of the BIC shows a name in any letter case, so the line has no keys of branches or accounts. |
| `TRADERS0001` fails a listed `TRADERS0002`. | Both have only the key of their first 8 characters. | Open. |
| A declared person with an unknown given name fails a company of that family name. | The word before the comma has the keys of any name. | Open. |

**Why two are open.** Each needs a key on both sides in place of a present one. If the payment drops its key, it passes a list that an earlier release loaded. If the list drops its key, every payment from before
member version 5 passes, in its first verdict and in re-audits. Both are false passes. A fix needs a policy that states which release loaded its list; it was not built.

**Tests.** `printed_iban_is_not_ambiguous` and `name_in_capitals_with_the_letters_of_a_bic_is_no_bank` in `curlew-formats/tests/screening/list_cells.rs`. The open cases have `known_issue_*` tests there and in `parts.rs`.
