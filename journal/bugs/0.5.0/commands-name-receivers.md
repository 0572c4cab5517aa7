# Commands showed receivers to the ledger nodes (P36)

**Found by** a model tester, in the part "privacy and access".

**Symptoms.** One firm named 46 of 48 receivers from the queries that `advice verify --config` caused at its ledger node. `exposure`, `day totals`, the dry run and a repeated `submit` sent queries too.
`advice create --counterparty` made the gateway request exactly the positions of one receiver.

**Causes.** The endpoints behind these commands were silent, but each command first read the members, the status, the policy or a day's report, with an immediate query. The tests used `--cluster`, which skips the first read.
Only other members' payments had anonymity sets, because an own position seemed to be no secret. Which own positions are requested together is one.

**Fix.**

| traffic | now |
| --- | --- |
| the members, the status, the policy, a day's report, and the lookup of an array, which `submit` sends for invalid rows | They wait for the periodic query, so every client is silent, also one that a member wrote. |
| own certificates and the leaves of compact advices | They are fetched by anonymity sets of own payments, and cached. Leaves are checked against the index's commitment root, which saves a signature check for each block. |
| `advice create --all --counterparty` | It creates the advice of every row, and prints the selected ones. |

**Options.**

- Making every query periodic would remove a row of the security model, but adds up to 500 ms to each page of a listing.
- Changing only the commands would leave the Python client's `as_of`, which reads the status.
- Anonymity sets alone do not hide the receivers of a long file: a rare receiver touches few sets, and the time between two sets shows how many advices the first had. So the command also requests all.
- Keeping all own evidence in the index would send nothing, at over 1 KB for each batch, and still needs the fetch after a lost disk.

A program that requests advices by receiver through the API reveals the sets that have them, and no longer the positions.

**Cost.** Each of these reads waits up to 100 ms, or 500 ms on an idle network. `submit` makes three in turn; `advice verify`, `exposure` and `day totals` now make none.
`--counterparty` takes as long as the whole file. The first own certificate of a set fetches the signatures of at least 256 payments.

**Tests.** `request_traffic` is the test of the kind. It runs each command of the member guide with `--config`, the Python client and each operation of the OpenAPI document. An undeclared one must send only the advice counters of an idle gateway,
and a declared command the same frames for other receivers, amounts and parties. `receiver_privacy::requests_for_own_advices_do_not_depend_on_their_receivers` compares the requested positions.
