# An activation counted ledger nodes that had stopped (P7)

Found by a model tester of the operator's tools. With the activation approved and 2 of 10 ledger nodes lagging, 3 upgraded ones failed. The upgrade of one
lagging node then started the version, the other exited, and the ledger had no quorum.

**Cause.** Each node put its attestation into a block, and the others kept it until the roster changed.

| option | result |
| --- | --- |
| Bind an attestation to a height, as the report proposed. | Impossible for version 5: nodes of release 0.4.0 verify that entry, and must get the same result. |
| Count only attestations of the last blocks. | A node that catches up executes old blocks, and takes their attestations for recent. It is the very node whose upgrade completes the count. |
| Ask each peer now. | Chosen. Only the new release creates the entry, so it may be stricter than its verifiers. |

**Fix.** A ledger node requests the attestations over the consensus links in rounds, and submits an entry only if one round of at most 2 s gives enough. Release 0.4.0 answers that
request with no bytes, so a rolled-back node does not count either, and neither does one whose auditors have fallen behind since. The ledger's unreplicated map of attestations is gone.

A lying ledger node can still keep an attestation. What it achieves is an activation at a later time than one at which it was permitted, which it could also get by attesting late.

**Cost.** While an approved activation waits, each attesting node sends each peer 5 small requests a second.

**Test.** The scenario `upgrade/stopped-attesters`, from release 0.4.0 to version 5 and from 5 to the example of version 6.
