# The two clients differed in keys, corrections, URLs and streams (P35)

**Found by** model testers of the clients and of input files, and one that tried other projects' bug reports.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `advice verify` with the key `MSG/17`, and a retry over HTTP, gave a replay. | The command added `/0`, so that the key differed from those of release 0.2.0. | It sends the key unchanged. After a replay it tries the former forms, that of 0.2.0 only for positions of that release. | `command_and_api_share_a_key_that_ends_in_a_number` |
| Python raised 409 for a correction after a restart. | It lacked the second read of `as_of`. | Ported. | `test_correction_gets_a_later_as_of_only_while_no_later_balances_are_known` |
| Python dropped a URL's path, repeated no 408 and stayed at an `incomplete` process. Neither client repeated a 500. | Separate rules. | [One loop](clients-do-not-fail-over.md) with the same rules. | `client_faults` |
| Python failed at a byte order mark. | The encoding. | `utf-8-sig`. | every test of `test_client.py` |
| An idle stream timed out. | The deadline capped each read. | An open stream uses none of the timeout. | `test_open_stream_does_not_use_up_the_timeout` |
| `void_payments("1042")` voided four ids. | A string is a sequence. | `TypeError`. | `test_string_is_no_list_of_ids` |
| `void` skipped the ids above a table's header, with status 0. | A data row was recognized by its currency. | A row with both keys is an error there. | `key_above_the_header_is_an_error_and_a_title_is_not` |

Trying the key of 0.2.0 at every position was wrong once the suffix had gone: the delivery `d` would have got the receipts of the delivery `d/0`.

**Cost.** A replayed advice takes one more request, for the status.

Two more finds of the same testers:

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `check` said `pass` without a warning for a party in an ignored column. | It dropped the reader's warnings. | It prints them. | `check_warns_of_a_column_that_it_does_not_screen` |
| The amount `1.2346e+06`, as `%g` rounds 1234597, was taken as exact. | Only 6 digits counted as rounded, but `%g` drops trailing zeros. | 4 to 6 digits do. `2.5e+06` stays valid, since R and Go write round numbers so. | `payments_csv.rs` |
