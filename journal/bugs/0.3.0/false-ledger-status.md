# One lying ledger node misstated `status` (K17)

**Found by** a model review of the documents.

**How it showed.** The documents admitted it. It also reached `schedule show`, `--wait` and the web page.

**Cause.** A client took the first status of a sufficient height.

**Fix.** It asks every node up to 8 times, and takes a status that `f + 1` have sent byte for byte. Nodes keep only their latest status, so the repetitions find a common height.

**Tests.** `every_read_gives_the_current_answer_or_an_error` runs two liars among 7 nodes, and fails when `f` equal replies suffice. There is no script.

**Cost.** A status takes at least `n` requests instead of one.
