# Review of the proof changes, the seventh verifier and witnessed acceptance

A model's review, by a model that wrote none of the reviewed code. It read the code, extended the simulator and
mutated the rules. Nothing here is machine-checked.

I found no way, within the bounds, to refuse a transaction that has an honest vote, to accept one twice, or to give
a firm two seats. The faults were in liveness and in resource limits.

## Findings

| who | effect | fix |
| --- | --- | --- |
| a member, and a proposer or a race | Honest auditors attest a second root as substitutes. Once that is ordered, none of them can introduce the receipted root. No witness seals, and **the batch stays open for ever**, which stops listings, checkpoints and epochs. | An auditor introduces one root as a holder and one as a substitute. Backing another root costs it nothing. |
| 3 nodes that withhold seals during a key rotation | The rotated node signs with its old key until the epoch, and the epoch waits for 9 seals. **Neither ever comes.** | Seals are verified under the running epoch's keys. |
| lost disks | The ledger dropped votes that preceded the acceptance. A verdict that a gateway had served was then never recorded: 6 of the first 1,000 seeds, and none of them afterwards. | The ledger keeps one merged vote for each auditor of the lane. |
| one auditor | It acknowledges each transaction in an entry of 257 KiB. Witnesses kept all of them, and rewrote all of them after every 4 MiB. | 2 MiB for each author; the log is replaced in amortized linear time. |
| one peer within its rate | It fills the mempool and the single queue of broadcast entries, ahead of all acknowledgements. | A limit and a queue for each client. A witness counts only what the mempool took. |
| one peer | An entry sent only to a node that never leads stayed in its mempool. | It is forwarded after 8 blocks. |
| a quorum that removes a firm before its epoch | The firm counted as a witness, and under load the request that withdraws it could wait for ever. | Witnesses are the running nodes, and a request for those does not wait. |

## Wrong guesses

- I first let no attestation introduce a root. A substitute that is dealt early attests before any holder has synced,
  so its attestation would have been dropped.
- Keeping early votes broke certificates, which are collected from the blocks with a `voted` event. A kept vote now
  causes that event too.
- I expected an entry that a witness takes and consensus rejects for its size. The link's frame limit excludes it.

## Mutation

I disabled or weakened 50 conditions, one at a time. The first run already had 14 new tests; 10 mutants survived
its scenarios. Three of those fail other tests, and 6 needed new ones, among them two with which a substitute
attests a share that it has not verified under that root. The last lets a node that is no witness seal, and is
equivalent: such a node has no key of the running epoch.

The random runs detect a witness that seals too early at seed 0, and one that does not reload its log in 9 of 100
seeds. They did not detect the removal of the exclusivity rule in 600 seeds, or of the seal mark in 100. Only scripted
tests cover those two.

## Sweep

Of seeds 0 to 9,999, 11 failed. The build had all fixes above, the first one in its first form. The final build
passed seeds 0 to 799.

| seeds | cause | state |
| --- | --- | --- |
| 4 | A gateway lost its disk after serving a verdict whose fourth vote never reached the ledger, and listed it as pending 30 s later. | A documented limit. The checker still reports it. |
| 1 | With 8 firms, checkpoints never left out a withholding dealer. | Fixed separately, by the decay of strikes. |
| 3 | With 2 liars in jobs, a repair, a re-audit or a day close had not finished after 5 to 15 minutes. In the repair, the check of the tags aborted again and again. | Open. |
| 2 | Holders were counted before the repair of a liar's missing seat was due. I traced one of the two. | The simulator now waits for that repair. |
| 1 | A client resubmitted in the millisecond of a refusal, and the checker took the acceptance for one without a submission. | No fault of the product; the checker is unchanged. |

## Checked without a finding

| area | why it holds |
| --- | --- |
| pair rows | The factors sum to zero, and the scaling gives all these rows one power of α. Their sum is a polynomial in β with one pair's equation in each coefficient, and β follows the commitment. The largest circuit has at most 488 of 512 rows. |
| proved tags | Horner's steps share the point, and β separates them. The flow's last row divides by the sum of the limbs, which other rows show to be positive, as they show that one block is not zero. |
| zero knowledge | Keys, intermediates, masks and blinding are hidden words, from a key that the opening does not give. The new rows add no message. |
| the check of moved rows | Liars can only add an error that is independent of the key, so they know the result. It needs the reports of 4 firms, and so holds against 2 liars among 6 new holders. |
| fixed placement | A report of corruption keeps a row's firms. Failed jobs and false accusations still change them, as documented. |
| one liar and the totals; wrong tags | A matching authenticator clears the mark, and a wrong tag is ill-formed at once. |
| substitutes | Six acknowledged seats and a lane auditor outside the committee are 7 firms. |
| deals during a gap; a resumed gateway | The deal is dropped, and a batch is dealt only if its records match. |
| seals | A sealed batch gets no receipt even in replayed blocks. A restarted holder acknowledges nothing until it has seen a block after its start. |
| distances | Faulty nodes can make only themselves distant, or lower the quorum's distance to that of the sixth honest node. |

## Limits that remain

- One root for each batch tolerates 3 holders of a committee that acknowledge two roots. A holder that loses its disk
  while the batch is open, and is dealt a second proof, is one of them. Only a cheating member's batches are affected.
- With all 6 acknowledgers of a receipt each introducing another root first, a batch could still stay open.
- A peer's entries are ordered at up to 8 MiB/s for each ledger node whether or not they have an effect, so one faulty
  peer can fill the ledger's disks until the firms remove it. That was so before.
- The exclusivity rule is for the whole batch: one transaction with 3 absent holders sends all of it through the ledger.
