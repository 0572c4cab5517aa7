# The fixes of the list readers dropped a name and listed other words (P25, P26, P31)

**Found by** a model tester of this round's fixes, who compared them with 0.4.0. No release had these bugs.

| input | result | cause | fix |
| --- | --- | --- | --- |
| A plain line `Acme Ltd IBAN: DE89…` | The name passed. | The early return for a printed IBAN took any text with one label word for a label. | Every word must be a label. |
| A typed cell `HRB 12345, Hamburg` | The address line `Hamburg` failed. | Each part beside a comma or ` / ` was an identifier. | Such a part needs a digit, and is no date, year or group of thousands. |
| A remark `Linked To: KARIMOVA, Gulnara` | `Maria Karimova` failed. | A word with the syntax of a BIC after a colon was one, and the search for a name stopped at a comma. | It is none within a linked name, before `, Given`, after the label of a name, or in a hyphenated name. |

A comparison of 302 generated entries with 0.4.0 found the last two forms, and that both releases dropped a company whose name has a label word (`Plover Inn Ltd IBAN: …`), which is now listed.

**Options.** Splitting a cell only at `;`, `|` and line breaks would lose both values of `48213, 48214`. Treating every word before a comma as a name would lose `Bank code: DEUTDEBE, Berlin`.

**Cost.** A BIC that is spelled like a word, has no label and precedes a comma and a town is not loaded from a remark. `Wife: KARIMOVA (Gulnara)` still lists a BIC, since a bank's town is written the same way.
The six sample lists have the same 2,070 keys before and after. The full lists were not available.

**Tests.** `name_before_the_label_of_an_identifier_is_listed`, `remark_in_a_typed_cell_is_no_identifier` and `name_of_a_related_party_is_no_bic` in `curlew-formats/tests/screening/list_cells.rs`.
