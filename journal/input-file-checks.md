# Checks of the fixes to the file readers

## Scripts

Every case of these exits with 0, unchanged: `input_misreads.py`, `repro_iso20022_payments.py`, `repro_camt053_day_without_entries.py`,
`repro_large_message_memory.py`, `repro_k3_retries.py`, `input_regressions.py`, `former_id_accepted_twice.py` (also with `--old-client`),
`padded_payment_id_accepted_twice.py`, `reread_payment_accepted_twice.py`, `former_id_check_times_out.py`, `plain_list_lines_list_nobody.py` and
`weekend_statement_replaces_friday.py`.

Two cannot. Their setup replaces the cluster's list of one party without confirming its removal, which [the fix](bugs/0.3.0/unconfirmed-delisting.md) must refuse.

| script | unchanged | replacement, which exits with 0 |
| --- | --- | --- |
| `repro_sanctions_lists.py` | Exits with 1 in `family_name_with_comma`. Other cases pass without loading their list. | A wrapper adds `--allow-large-removal` to `policy set`, so every list is loaded. |
| `repro_k5_incomplete_inputs.py` | Exits with 2 in the setup of `forgotten_list` and `truncated_list`. | `run_cases(CASES, sanctions="# empty\n")` starts with an empty list. No update is confirmed. |

## Leads of the tester of the formats

| lead | result | test |
| --- | --- | --- |
| A creditor with `NOTPROVIDED` and an IBAN is refused. | fixed | `party_is_identified_by_any_of_its_values` |
| ` -- ` in a listed name starts a comment. | fixed | `plain_list_takes_names_that_resemble_identifiers_or_comments` |
| A decomposed name has other keys. | It has every key of the composed one. | `decomposed_name_has_the_keys_of_the_composed_one` |
| The API accepts the party `1.0277E+12`. | fixed | `placeholder_has_no_key_and_a_rounded_number_is_refused` |
| The directory ignores `ClrSysId`. | fixed | `number_of_another_clearing_system_selects_no_member` |
| A camt.053 inherits an addressee. | fixed | `addressee_applies_only_to_its_own_message` |
| Statements join in the wrong order. | fixed | `statements_of_one_day_join_in_the_order_of_their_sequence` |
| A page with `ITBD` is refused. | fixed | `page_may_end_with_an_interim_balance` |
| `missing_statement` shows who had no entry. | fixed: that day is filed | `day_without_entries_has_unchanged_balances` |

## Rewritten samples

25 sample messages and lists gave 1,449 copies in other encodings, declarations, separators, quoting, prefixes and white space.

| result | copies |
| --- | --- |
| read as the original | 1,103 |
| refused by release 0.2.0 too, as is their original | 330 |
| UTF-8 that declares GBK or Shift_JIS, with [a second reading](bugs/0.3.0/declared-encoding.md) in `address_lines` | 16 |
| newly refused | 0 |

## Rates

Every recall figure of [the experiment](../experiments/name-variants/README.md) is unchanged. False matches, on a new sample for both releases:

| names | count | 0.2.0 | now |
| --- | --- | --- | --- |
| real companies | 40,000 | 81 | 81 |
| real persons | 60,000 | 36 | 38 |
| Faker companies and persons | 100,000 | 151 | 152 |
| held-out companies | 100,000 | 50 | 49 |
| held-out persons | 18,057 | 8 | 9 |
| frequent names | 102,000 | 244 | 245 |

Plain lists have [a larger rise](bugs/0.3.0/one-word-list-entries.md).
