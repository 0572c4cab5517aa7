# An empty node after the firms have rotated their keys (D41)

A model's triage took this from docs/deployment.md. A model then tried it on processes, with 7 firms. A gateway, an auditor and a ledger node each got an empty disk and only the genesis.

| firms with rotated keys | result |
| --- | --- |
| 6 | All three became ready (2 runs). One ledger node with its first key suffices. |
| 7 | None was ready after 60 s, and each logged the actual and the expected keys (2 runs). |
| 7, with a copy of another node's `roster` | All three were ready within 7 s (1 run). |

The last two rows are outside the promises, so nothing was changed:

- Release 0.2.0 documents the copy as a step of starting an empty node. It needs no backup, since every node has that public file. Nothing is lost, and the node answers nothing until then.
- It also promises that a peer whose key is not in the roster is disconnected in the handshake. In the second row no reachable ledger node has a key of the node's roster, so the node could
  only continue by breaking that promise.

A connection to an unknown key, with the roster verified against the beacon key, was considered. The genesis binds that key only by the signatures of the firms' first keys, which are the ones that they have
replaced, perhaps after a theft. Whoever has `f + 1` of them and the address could then supply a roster, and the node could not tell it from the true one. Today that works only against a node whose operator has
skipped the copy; it would become the normal case. It would also not help once the firms have moved or left.
