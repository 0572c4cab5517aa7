# A declared XML encoding was overridden, or its file refused

**Found by** a model tester of the file readers.

**How it showed.** A windows-1250 pacs.008 whose only non-ASCII text was the listed `MATÚŠ EXAMPLOV` got `pass`, also in release 0.2.0. Beside another accented name, `ORLEN SPÓŁKA AKCYJNA` refused the whole file, which was a regression.

**Cause.** Both the choice of the encoding and the check for a second one assumed that other encodings hardly ever form valid UTF-8. An accented capital before a byte from 0x80 to 0xBF does.

**Fix.** Both use `is_plausible_utf8`. One non-Latin letter in an ASCII word, adjacent letters of two alphabets, and a modifier at the start of a word are no evidence of UTF-8. A first version had only the first rule: it misread `毛伟` in GBK and refused `Ні` in windows-1251.

**Tests.** `single_byte_name_that_is_valid_utf8_is_read_as_declared`, and `non_latin_name_that_is_valid_utf8_is_read_as_declared`, which failed on the first version. The script's cases `encoding` and `ignored_declaration` pass.

**Open.** `PÄŤ` in windows-1250 is `Pč` in UTF-8, and the bytes do not show which is meant. Obeying every declaration would garble the files that an editor has saved as UTF-8. `known_issue_name_that_is_latin_in_two_encodings_is_read_as_declared` shows it.

**Cost.** A UTF-8 file with a wrong declaration is read as declared if all of its non-ASCII text is implausible.
