# Listed persons passed if a part of the name had another meaning

**Found by** a model tester of the previous screening fix (the first two rows), a model tester of the clients (the next three), and a measurement.

| how it showed | cause | fix |
| --- | --- | --- |
| `Al Plover, Abdul` passed `Abdul Karim Al Plover`. | `attach_particles` joined the given name to the middle name. | There is a reading for each of the first 4 particles, and titles, as a given name. |
| `Ivo West` passed `Ivo Karl West`. | A generic word or a legal form made the line an organization. | A model-selected table has those that are also personal names. Any last word after several known given names is a family name. |
| `John Whimbrel` passed `John F Whimbrel`, and likewise with `McDUNLIN` or a middle name in Arabic script. | The initial, or the other words, counted as a family name in capitals. | That needs 2 letters with case, beside a word that ends in lower case. |
| `Mark Godwit` passed `Mark Paul Godwit III`. | The suffix counted as the family name. | Two further readings omit and attach it. |
| `Tech24 GmbH` passed `Tech24`. | One word with a digit was only an identifier. | A word with a short number is a name too. |
| `Bo Xu` passed `Bo Yi Xu`. | A name needed a word of 3 letters. | Any words without a digit are one. |

Only the keys of lists change, so stored payments and advices are unaffected.

**Tests.** The last 7 tests of `screening/name_parts.rs` and `person_with_a_generic_family_name_matches_without_the_middle_name` failed without the fixes. Both testers' scripts pass on processes.

**Cost.** By [the usual method](../../../experiments/name-variants/README.md). No query lost a match, and none of 421,423 unrelated names gained one, under the official lists or under the SDN list as a plain list in 3 layouts.

| lists | measure | before | after |
| --- | --- | --- | --- |
| the 4 official lists | keys | 382,808 | 383,401 |
| | bytes of a payment with 2 company names | 30,601 | 30,601 |
| SDN as plain `Given Family` | keys | 110,166 | 111,049 |
| | found without middle names, of 4,777 | 4,744 | 4,764 |
| SDN as plain `Family, Given` | the same | 4,759 | 4,768 |
| 31,500 generated names of 3 frequent parts, some in mixed scripts | the same | 28,663 | 31,452 |

The table was selected from the generated names' source, so the last row is no held-out estimate. The remaining misses of the SDN list include family names of one letter, and parts that are mostly legal forms, as in `Se Gon KIM`.
A company of 3 words such as `Avocet Dunlin Steel` now also matches `Avocet Steel`, as one without a business term did before. An identifier such as `ACCT17` takes the 5 further keys of a name.

**Not a bug.** `Mr Miller` matches `Ivo Plover a.k.a. Miller, John`, as it matches the line `Miller, John`. That is [the documented reading](one-word-list-entries.md#places-and-given-names) of one word before one given name, which may be a village.

## Regression

A model tester of this fix found that `Maria Costa e Silva` passed `Maria Luisa COSTA E SILVA`, because `E` had become an initial. The earlier split of a name is now a reading too, and the official lists take 383,779 keys.
`family_name_in_capitals_may_have_one_letter_or_no_case` failed before. None of that tester's 35,000 generated queries matches only in an earlier build.

It also showed a cost: the vessel `Ocean Glory Star` matches a plain list's `Ocean Glory Star III`, which has the syntax of `Mark Paul Godwit III`. `Ivo Plover` still passes `Ivo Plover III` and `Ivo KL Plover`, which have the syntax of a vessel and of a
family name in capitals. `PAY24` and `tech24` stay identifiers.
