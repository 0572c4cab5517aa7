# `void FILE` voided another payment, and a closed stdout meant success (P2)

**Found by** a model tester of the user's view (the wrong payment), and one that tried other projects' bug reports (stdout).

**Symptoms.** A bulk pacs.008 had three transactions with the `EndToEndId` `NOTPROVIDED`. A void of the same message with only the
third ended the first for good, and `lookup` printed the first one's result. `void FILE | head -1` left 7,616 of 24,000 payments
unvoided. All exited with 0.

**Cause.** Such an id ends with the transaction's index in its file, and both commands sent only ids. `main` mapped every broken pipe to success.

**Fix.** An item of a lookup or a void may be a whole payment, which the gateway compares as a submission would. A process with replicas
asks the shard's owner through a submission that can only repeat, so no new message passes between replicas of two releases.
`void` prints only after its last request. A broken pipe gives status 1 in every command, and only a listing omits the message.

| option for the comparison | result |
| --- | --- |
| Create an advice, as the search for former ids does | Waits up to 8 s for a verdict, which is missing exactly when a bank voids. It cannot compare a pending payment. |
| Submit the payment again | Exact for an accepted one. A pending one that a crash has just dropped would become a new payment. It remains the way to ask a gateway of release 0.4.0, for accepted payments only. |
| Search the ids `//2`, `//3` and so on for the content | Quadratic in the size of a bulk message, and `submit` would still call the row a conflict. |
| Compare in the gateway | Chosen. |

A first version let the repetition replace the coordinator's copy of a pending payment, which the next owner then could not have resumed.

**Cost.** Both commands upload whole payments instead of ids, and the gateway derives their tags. `void` holds its results in memory until the end.
A payment under a lost key cannot be compared, so it needs `--ids` or a table of ids. `verdicts | head` fails under `pipefail`, as other programs do.

**Tests.** `voids::void_and_lookup_of_a_file_concern_only_payments_with_its_content` and `voids::closed_stdout_prevents_no_void_and_is_no_success`.
