# Listed persons with a particle, a title or a remark passed

**Found by** the author of an earlier fix, a model tester of the clients, and a measurement with the SDN list.

| how it showed | cause | fix |
| --- | --- | --- |
| `Qusai Al Plover` passed a listed `Al Plover, Qusai`. | `al`, `de` and `le` are generic words, and `Ag` is a legal form, so the line was no person. | `may_be_person` disregards particles and a family name of one word. |
| `van der Plover, Ivo` passed `Ivo van der Plover`. | Particles counted as middle names. | A further reading attaches them to the next word. |
| `Ivo Plover` passed `Dr. Ivo Karl Plover`. | The title counted as the first name. | A further reading has no titles. |
| `Plover, Ivo K.` passed. | Initials were listed in one order. | Both are. |
| `Bo Xu` passed `Xu, Bo`, and `Ivo Karl O` passed `O, Ivo Karl`. | Short words counted as codes or initials. | A comma gives the other order. |
| `John Snipe` passed `Ivo Plover a.k.a. John Snipe, DOB 1970`. | Only the start of a line was separated from a remark. | Each declared alias is. |

**Tests.** The last 4 tests of `screening/name_parts.rs`, `family_name_with_an_article_matches_after_its_given_name` and `alias_is_listed_before_a_remark` failed without the fixes.

**Cost.** By [the usual method](../../../experiments/name-variants/README.md); no other count of false matches changed:

| lists | measure | before | after |
| --- | --- | --- | --- |
| the 4 official lists | keys | 355,931 | 382,808 |
| | bytes of a payment with 2 company names | 30,297 | 30,601 |
| | matches of 102,000 frequent names | 245 | 246 |
| SDN as plain `Family, Given` | found of 7,603 persons, given names first | 6,973 | 7,603 |
| | matches of the frequent names | 118 | 122 |
| SDN as plain `Given Family` | found without middle names | 7,104 | 7,570 |
| | matches of the frequent names | 103 | 108 |

## An address after a slash

`Ivo Plover / Madrid, Spain, EU` does match `Madrid, Spain`, as in 0.2.0. That is the documented reading of a slash as the start of another value, and the list loads with a warning that quotes it.
The line has the syntax of `Ivo Plover / Snipe, Qusai, Iraq`, whose second person would otherwise pass. `text_after_a_slash_may_be_a_person_and_has_a_warning` keeps it.
