# A declared XML encoding was overridden, or its file refused

**Found by** a model tester of the file readers.

**How it showed.** A windows-1250 pacs.008 whose only non-ASCII text was the listed `MATÚŠ EXAMPLOV` got `pass`, also in release 0.2.0. Beside another accented name, `ORLEN SPÓŁKA AKCYJNA` refused the whole file, which was a regression.

**Cause.** Both the choice of the encoding and the check for a second one assumed that other encodings hardly ever form valid UTF-8. An accented capital before a byte from 0x80 to 0xBF does.

**Fix.** Both use `is_plausible_utf8`. One non-Latin letter in an ASCII word, adjacent letters of two alphabets, and a modifier at the start of a word are no evidence of UTF-8. A first version had only the first rule: it misread `毛伟` in GBK and refused `Ні` in windows-1251.

**Tests.** `single_byte_name_that_is_valid_utf8_is_read_as_declared`, and `non_latin_name_that_is_valid_utf8_is_read_as_declared`, which failed on the first version. The script's cases `encoding` and `ignored_declaration` pass.

**Second fix.** `PÄŤ` in windows-1250 is `Pč` in UTF-8, so any choice lets some listed party pass. The XML reader now keeps both readings of each text and attribute. A payment screens the second in `address_lines`, and a list loads it as an alias. The choice only decides which reading is printed. A declared reading is dropped only if it is no spelling of a name, as `MÃ¼ller` or `JosÃ©`. Keeping those too would make nearly every file that an editor saved as UTF-8 conflict with its original, and an error would refuse correct files.

The first fix had also made a `MATÚŠ` file conflict with what release 0.2.0 had accepted from it. The UTF-8 reading is now its former record.

**Tests.** `name_that_is_latin_in_two_encodings_is_read_as_declared` was an expected failure. The first four tests of `screening/encodings.rs` failed with the second reading disabled.

**Cost.** An ambiguous name takes its screening keys twice. Its payment conflicts with that of a copy of the file that is converted and declared as UTF-8.
