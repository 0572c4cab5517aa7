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

**Limit.** One word before a place of several words without a common term, as in `Exampleflot, Bandar Abbas`, is read as a person.
