# An interrupted `advice verify` lost its receipts (F7)

**Found by** model testers of the gateway (Ctrl-C) and of the clients (`| head`).

**Cause.** Only an error message named the random idempotency key. `Client::verify_advice` dropped its key in the same way.

**Fix.** The command prints the key on stderr before its first request, which also covers SIGKILL; a signal handler would not. The client passes the key of a
failed or cancelled call on to its next call for that position.

**Tests.** `receipts_outlast_a_closed_stdout_an_invalid_item_an_index_rebuild_and_pruning` and `client_gets_the_receipt_after_cancelled_calls` fail with the fixes
disabled. Both scripts exit with 0.

**Cost.** One line on stderr.
