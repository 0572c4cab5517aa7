# One undecodable advice rejected its whole array or file (F22)

**Found by** a model tester of the gateway.

**Cause.** The gateway and the command decoded the array as one value. With several members' gateways, an unknown counterparty also ended the command.

**Fix.** Both decode each element by itself. Invalid JSON still fails the whole input, since it has no elements.

**Tests.** `invalid_element_of_independent_records_is_an_error_only_of_its_item` fails with the fix disabled. The command's half is in
`receipts_outlast_a_closed_stdout_an_invalid_item_an_index_rebuild_and_pruning`. The script exits with 0.

**Cost.** Such an array gets 200 instead of 400.
