# Ordinary files were refused (F45)

**Found by** a model tester of the message formats.

**How it showed.** `EXAMPLOV, Ivan` refused a plain list, and a creditor named only in `AdrLine` its message. One message of 400,000 transactions took 300 MiB.

**Cause.** A family name with the syntax of a BIC counted as a cell of a table. Only the first identifier and the name identified a party. A message was held until its totals were checked.

**Fix.** Such a line is a name, and its first word is also listed alone; a first version listed that word as a BIC with all branches, which matched `Martinez Ana`. A party falls back to a later identifier, then to its first address line. The reader holds 1,024 payments; `submit` already checks the whole file before it sends any.

**Tests.** `plain_list_takes_names_that_resemble_identifiers_or_comments`, `party_is_identified_by_any_of_its_values` and `long_message_is_streamed_and_still_checked`. Each failed on release 0.2.0. The scripts' cases pass, with peaks of 87 and 93 MiB. All 49,472 names of the SDN list load as plain lists.

**Cost.** A listed family name with the syntax of a BIC also matches alone, with a warning.
