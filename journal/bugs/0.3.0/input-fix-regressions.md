# Regressions of the fixes for plain lists and recipients

**Found by** a model tester of those fixes.

| symptom | cause | fix | test, which failed without the fix |
| --- | --- | --- | --- |
| `Plover Workers Party: terrorism` listed nobody. | One word of a label made the whole text a label. | All of its words must be; otherwise both readings are listed. | `name_is_listed_although_one_of_its_words_could_be_a_label_or_a_bic` |
| So did a name with a word that has the syntax of a BIC, beside a BIC. | The name was cut at every such word. | The line without its first or last such word is listed too. | the same |
| A row with a listed `ship_to` got the `pass` of an earlier row without one, on an upgraded network. | The row's former record stood in for it at any position. | Under the same id it does so only before the upgrade. | `payment_from_after_the_upgrade_conflicts_with_a_further_recipient` |

`Bosch, Juan` also failed `Bosch GmbH`, until [a table of given names](one-word-list-entries.md#places-and-given-names) told it from `Exampleflot, Moscow`.
