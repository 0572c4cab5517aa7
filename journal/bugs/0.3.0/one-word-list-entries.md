# Lines of a plain list listed nobody (F3)

**Found by** a model tester of the clients, with `plain_list_lines_list_nobody.py`.

**How it showed.** The parties of `Sberexample SABRRUMM`, `ROSEXAMPLE 7707083893`, `Promexample: DE89…`, `Sovexampleflot, Moscow`, `12345678 / 87654321` and `Example Bank, BIC VTBRRUMM, Russia` got a final `pass`.

**Cause.** One word beside other text always counted as a label, a prefix or a family name, and a BIC without a digit counted only at either end of a line.

**Fix.** Each of these is a further reading. Only known words are labels. A BIC counts anywhere after a label, after punctuation, or in capitals among other words.

A first version took every word with the syntax of a BIC, and the word before any comma. It listed `Ploversky` for `Ploversky, Ivo Petrovich`, which an existing test forbids, and had more false matches. The second split `payer 000000000000001` into two parties, which an end-to-end test showed.

**Test.** `plain_list_loads_a_value_of_one_word_beside_other_text` failed without the fix.

**Cost.** `WANG, Chao` also lists `Wang`. Matches of held-out names, with the primary names of the SDN list as a plain list:

| names | count | before | first version | now |
| --- | --- | --- | --- | --- |
| companies | 100,000 | 49 | 63 | 49 |
| persons | 18,057 | 2 | 2 | 2 |
| frequent names | 102,000 | 93 | 127 | 112 |

## Places and given names

That fix read any two capitalized words as given names, so `Exampleflot, Bandar Abbas` passed, and any one word as a place, so `Bosch, Juan` failed `Bosch GmbH`. The measurement below also showed
that a generic word counted as a legal form, so `Exampleflot, Mali` and `Exampleflot, International City` passed.

**Fix.** A line has both readings unless all words after its comma are among 19,190 given names, or end with a patronymic, and are no known place. A gap in the table then costs a false match with a warning.

| rejected option | reason |
| --- | --- |
| a rule without a table, or an error | Every `Family, Given` has the syntax of `Party, Place`, so each list of persons would be refused. |
| only a table of places | The party before an unknown place or a remark would pass. |
| villages of 500 people as places | `Ivan`, `Maria` and `Thomas` are among them. The word before one given name is listed without variants instead. |

**Tests.** `listed_person_matches_no_company_with_that_family_name` and the first case of `plain_list_loads_a_name_of_one_word_before_any_place_or_remark` were expected failures.

| measurement | count | before | now |
| --- | --- | --- | --- |
| party passes before a town of GeoNames with 15,000 people | 33,934 | 5,126 | 0 |
| before a smaller place | 40,082 | 6,388 | 0 |
| the same, if the payment adds `JSC` | 40,082 | 6,388 | 619 |
| false matches with the SDN list as a plain list: held-out companies | 100,000 | 49 | 49 |
| held-out persons | 18,057 | 2 | 2 |
| frequent names | 102,000 | 112 | 118 |
| Faker's companies, which are mostly family names | 50,000 | 380 | 457 |

The table of places comes from the same data, so the first rows are no held-out estimate. The rates of the official lists were measured again, and are unchanged.

**Cost.** The further false matches above, and 180 KB of tables. `Exampleflot JSC` passes `Exampleflot, Laura`, a village: that line and query cannot be told from `Bosch, Laura` and `Bosch GmbH`.
