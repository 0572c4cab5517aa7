# Valid payments exceeded the limit on a request's body

**Found by** a model tester of the clients. `advice create --all --compact` got 413 for accepted payments of over 4 KiB each, and `submit` for those of over 16 KiB.

**Cause.** Both split a file by the number of payments alone.

**Fix.** `RequestSplitter` also ends a request after 4 MiB.

**Test.** `large_payments_are_split_into_requests_below_the_body_limit`, seen to fail without the fix.

**Cost.** The commands encode each payment once more.
