# Readers dropped parties and list entries (F3)

**Found by** model testers of the input files and of the message formats.

**How it showed.** A listed party passed in a column `beneficiary_wallet_address`, as a grouped IBAN in an ignored column, as a rounded number, in `CareOf`, after a conversion to CSV, from the second OFAC list of a directory, as an email or telephone proxy, and as `2904977 Alberta Limited`.

**Cause.** Each check covered only some columns or spellings. `validate` had its own joining of list cells. The directory reader took the first set. Contacts counted as descriptions, and a line with a number got no name variants.

**Fix.** Ignored cells are searched with the IBAN finder of screening. Rounded numbers are refused in every party field, in JSON too. List cells have one lossless encoding. A directory gives both OFAC sets, and is refused if it holds another list. Every official format loads its contacts. A plain `Doe, Jane` also matches `Jane Doe`, as in the official formats.

**Tests.** `party_in_an_ignored_column_is_found_in_any_spelling`, `rounded_number_is_an_error_in_every_party_column`, `list_values_with_separators_read_back`, `recipient_in_an_address_or_a_wrapped_name_is_screened`, `directory_loses_no_list` and `listed_contact_matches_as_the_proxy_of_an_account`. Each failed on release 0.2.0. The scripts' cases pass.

**Cost.** The four official lists take 355,931 keys instead of 344,772. An ignored memo that quotes an IBAN is refused. A payment of release 0.2.0 whose file now gives a further address line needs its original record for an advice.
