# Records were skipped with exit status 0 (F2)

**Found by** model testers of the input files and of the message formats.

**How it showed.** Payments above the header, after an unclosed quote, in an appended MT103, in CDATA or in a second encoding were never submitted.

**Cause.** A row above the header was data only if a cell was a Rust `f64`. The check for merged rows ignored surplus cells. The XML reader discarded all text outside a message. One encoding was applied to the whole file. Balances, limits, the directory and the lists share these readers.

**Fix.** Rows above the header are tested with the amount parser, under every separator. Separators are counted across a multi-line row. Outside a message, XML may hold only the short values of an envelope and signatures; one `MessageFinder` serves pacs and camt, and counts application headers against messages. Text that was decoded with the wrong encoding is an error. Reading such content was rejected, since each form would need its own reader.

**Tests.** `payment_above_the_header_is_an_error_in_any_spelling`, `balance_above_the_header_is_an_error`, `unclosed_quote_never_merges_two_rows`, `message_in_another_form_is_not_skipped`, `statement_in_another_form_is_not_skipped`, `second_encoding_in_a_file_is_an_error` and `entry_outside_the_layout_is_not_skipped`. Each failed on release 0.2.0. The scripts' cases pass. 755 rewritten copies of 25 sample files show no new refusal.

**Cost.** An envelope field of over 256 bytes that is no credential is refused. So is a title row with five values of which one is a number.
