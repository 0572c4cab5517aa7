# Review of the beacon key, erasure, gateway requests and the upgrade

A model that wrote none of this code read it, and tried each suspected fault on a local cluster of 7
firms or in a test. "By reading" marks what it did not try. It is not an external audit.

## Findings

| finding | evidence | outcome |
| --- | --- | --- |
| After an upgrade, a ledger node with an empty disk can sign a second history. | Three empty nodes and two stopped ones: the three replayed 0.1.0's blocks under the new rules, whose results differ from height 22 on, and certified them among themselves. | Fixed; see below. |
| Advices of 0.1.0 with 7 or 8 screening keys neither verify nor can be created again. | 422 on an upgraded cluster. The commitment binds class 12, and the new class of 8 was recomputed. No fixture had such an advice. | Fixed. `fixtures/0.1.0/openings` has every key count. |
| The advice log names the receiver of each payment to a reader of either copy. | A few lines of Python listed the accepted position from the mirror, without a key. 0.1.0's file did the same. | Fixed: it stores keyed tags. |
| The web page fetched the certificate of any position that it opened, which tells one firm that this member looks at another's payment. | By reading. | Passed to the page's author: fetch it only on request. |
| An upgraded ledger node that has lost its snapshots exits, because it replays its own archive. | `the result for height 22 differs from the certified result` | It signs nothing. The message now names the remedy, an empty directory. |
| The docs said that "more than a third" of the ledger keys give the beacon key. | It takes f + 1, so exactly a third of 12. | A correction of the docs. |
| The shares from before an `unverified` move outlast every refresh. | By reading: a commit keeps superseded rows, and only retention erases them. | Kept, since they can be the only correct generation. docs/storage.md says so. |

### Replaying an earlier release's blocks

A result needs f + 1 shares, which is safe only while an honest node signs nothing but the one right
result. A release that changes the rules breaks that for old blocks. A node replayed whenever the first
quorum of answers had no f + 1 equal snapshots. With 7 or 10 nodes, f liars and honest peers that are
100 ms slower arrange that. Every gateway rebuilds its index from such results.

| option | verdict |
| --- | --- |
| Mark the blocks of each release. | Exact, but the header is frozen. |
| Never replay more than a snapshot interval. | Nodes that are all behind in execution would wait for each other. |
| Replay once n - 2f nodes lack a snapshot. | With n = 3f + 1, the liars and the node itself are that many. |
| From the genesis, replay only if n - f nodes lack a snapshot. | Chosen. The liars then need f further honest nodes without one. Other nodes keep the old rule and its liveness. |

A wrong guess: that timeouts alone cause the replay. Requests are repeated until they are answered.

One case remains. Until 3 snapshots after an upgrade, f liars and one honest peer can give a node an older
snapshot. If that one is idle and work follows it, the node replays the work.

### Tags in the advice log

Encrypting the bitmaps would keep their keys, which are ranges of 2,048 positions. A tag of 16 bytes hides
those too, and needs no nonce. It derives from the first key, which every start checks against the genesis;
under any other key each advice would be new. The log can no longer be pruned by position.

## Checked without a finding

| part | what was checked | how |
| --- | --- | --- |
| key generation | A mask binds the network, the sharing, both indexes and the ephemeral key, so a copied dealing gets no approval. A quorum of approvals includes f + 1 honest ones, so a dealer knows its polynomial and cannot cancel another's. Approvals count only for earlier dealings. Voters check the proposer. | reading, existing tests |
| its resharing | The constant term is the dealer's share, and the degree is exact. An approval names its request. A restarted dealer's second polynomial reveals nothing more. A share follows finality, and a handover has a domain of its own. | reading, existing tests |
| erasure | A crash between the two copies of a header or manifest; staged rows of an interrupted job; a batch that is inserted again; keys of attachments and of punctured trees; replay after a lost root; custody events that an auditor missed. | reading, existing crash tests |
| gateway requests | Every route was traced to the messages that it causes. Only submissions, the certificates of transactions and re-audits, the creation of an advice, the overview and an advice of version 1 send any. | reading |
| gateway files | A gateway after two rotations: 9 faults in each of its 3 keys and 2 TLS files, and 1,564 in its configuration (deletion, every truncation, and 3 bits of each byte outside addresses and most of the token digest). It exited, stayed unready, failed the client, or gave the same positions and refused the accepted advice. | real processes; a part is now a test |
| upgrade | 15 advices of 0.1.0, with 1 to 12 keys, names and placeholders, 13 of them from a twice rotated gateway: each is accepted once. Resubmissions keep their positions, except that placeholders are now refused. | real processes |
| certificates, advices | The recording is bound to the batch, index and outcome. An advice's verdict comes from the receiver's index. An opening of version 1 opens no other payment. | reading |
| index, advice log | Prefetches across flushes and merges, forked chains, superseded sessions, a crash during the import. | reading |
| ledger | The search for policy uploads, backfill, peers' budgets and resumed commands. | reading only |
