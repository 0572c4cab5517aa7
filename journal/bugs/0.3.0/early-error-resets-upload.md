# An early error reached an HTTP/1.1 client as a reset

**Found by** a model tester of the clients, with `early_error_resets_upload.py`.

**Symptom.** A body over 16 MiB, or a large one with a wrong token, gave a connection error instead of 413 or 401.

**Cause.** The server closed a socket with unread input, which resets the connection.

**Fix.** After its shutdown, a socket discards input until the peer closes or is silent for 1 s, for at most 30 s.

**Test.** `http1_client_finishes_its_upload_and_reads_an_early_error` failed with the fix disabled. The script passes.

**Cost.** An idle client that does not close delays a drain by 1 s.
