# Destroyed values passed, and a comment exempted a party

**Found by** a model tester of inputs, commands and clients.

| how it showed | cause | fix |
| --- | --- | --- |
| A Cyrillic name that was saved as `??? ??????` passed, and a list dropped such a line. | Text without letters was a placeholder. | `??` is an error in a new payment and in a typed or plain list. |
| `#REF!` passed in `ship_to` and `address_lines`. | Only party fields were checked. | One function, `find_value_fault`, checks every screened value. |
| `Doe -- not the holder of 40702810` in `--exempt` cleared that account. | Exemptions shared the list's second reading of a line with its comment. | Only a list has that reading. |
| An exemption that was commented out as `#12345678` stayed in force. | `#123` is an identifier. | In exemptions it is an error that names both readings. |

**Options.** A single `?` may be a lost letter too, and is also ordinary punctuation, so it stays valid.

**Cost.** None measured. An accepted payment with such a value is still a repetition.

**Tests.** `value_that_lost_its_letters_is_refused` and `comment_of_an_exemption_clears_nobody` in `curlew-formats/tests/screening/list_cells.rs`.
