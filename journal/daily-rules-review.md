# A model's review of the day close, the totals and the write-off

A model that wrote none of these parts read them, disabled their rules one at a time, and ran them in the simulator
and on a local cluster. Times in the simulator are virtual.

## Findings

| finding | evidence | fix |
| --- | --- | --- |
| One member that mixed group keys failed every receiver that filed its true balances. Three firms could have an honest sender left out, and see its receivers fail or correct. | A released test failed once the harness counted the true payments again. | The sender is marked, and its totals count. |
| Resharing had 512 weights, and a vector of 40 members in 7 currencies has 554 elements. | The holders of a vector of 641 elements panicked in a refresh. | The weights extend by Horner's rule. |
| With 8 firms, one strike or eviction of an honest auditor left exactly 7, so a liar sat on every committee. | No checkpoint in 300 s, in two tests. | The spare firm is kept for the auditor with the most failed attempts. |
| Strikes for seats never decayed, so after an outage honest members outweighed a later liar. | The random run of seed 1114 was at attempt 30 after 720 s. | Each failed committee takes a quarter off, as for dealers. |
| A cut-off tripled a dealing, which then exceeded the mailbox's fixed budget. | An attempt failed with 255 members, 128 auditors and 750 groups. | A checkpoint reserves the size of its dealing. |
| One payment in an unusual currency made everybody owe a statement, and a dry run did not say so. | Reading. | `statement submit` names the missing currencies. |
| No test failed if conservation was evaluated after a write-off. | Every member that filed in those tests would have failed anyway. | A test with a member that received nothing. |

## Why a marked sender's totals count

Let x be what the sender paid to one member, and e the error that 3 liars add. Leaving the sender out is the error
e = −x, which is zero exactly for those that received nothing. The claims of rows exist to prevent just that.

| option | result |
| --- | --- |
| leave the sender out | A true statement fails if and only if x ≠ 0. A member that adjusts its balance must carry the difference into every later day. |
| do not evaluate the currency | Private, but one member blanks everybody's verdict at will. |
| pass with or without the sender | With e ≠ 0, a true statement again passes if and only if x = 0. |
| count x + e (chosen) | A true statement has the discrepancy −e, and one that follows the totals has 0. The liars know both. |

The sender was first left out because x + e wraps in the field: with e = −T, the reading compares x with T. That
needs a boundary that the liars know. There are two places where a word becomes an integer.

- The gateway read limbs as unsigned, with the boundary 0. A signed reading only moves it to 2^60, and reducing the
  discrepancy modulo p would let a member hide 2^60 units from a dry run. The boundary now follows from the vector's
  secret key, and is uniform in [2^59, 3 · 2^59). It lies between e and x + e with a probability of at most
  n · 2^-36 for each limb of a sum of n payments.
- The circuit's truncation is exact below 2^59. Above, it wraps with a probability that is linear in the value, by its
  secret mask. That was already so, with a statistical distance of about n · 2^-34.

The vector is tagged once, before any statement exists. So liars get one guess of a wrong statement's discrepancy, at the
price of a public mark, and no retry gives another. The total that a member sees can be negative, and a member whose
filing depends on that sign, and not on its books, would show it.

Two tests cover this. One gives the receivers of 0, 499 and 501 the error −500, and expects one discrepancy and one
verdict; it fails with the unsigned reading and with the sender left out. The other puts the error next to four round
boundaries; it fails with the boundary 2^60.

## Tests that had been replaced

The tests of liars had changed from timing the whole close to timing its first checkpoint, which left the final
verdicts without a bound. They time the whole close again, with the same 30 s and seeds. Three cases took 32.1 to 32.6 s.

| change, added in this order | one case, a liar that withholds 5% of its fragments |
| --- | --- |
| the checkpoint that copies the vectors keeps the suspects of the one that tagged them | 30.15 s |
| later committees avoid both sides of a dispute, not only the accuser | 30.15 s; a separate test shows its effect |
| checkpoints use the delay notices of other jobs, so that a liar's victims are not taken for silent | below 30 s |

Of 320 closes with seeds 0 to 15, three still take more than 30 s, and the longest 35.6 s. A close is three checkpoints
and a window of 1 s.

The harness had also begun to count an unauthenticated sender's payments as zero, which hid the first finding. The other
replaced tests assert at least what they did before.

## A slow liar

One committee member that releases its messages every 2 s hits no timeout. The attempt ends at the ledger's timeout
for votes, and nobody is named. With 8 firms, a breach showed after 212 s.

| timeouts | that liar | a close on honest links of up to 150 ms, 1% of them 20 times slower |
| --- | --- | --- |
| 5 s for each round (kept) | 212 s | 108 s, no failed attempt |
| one budget, with 250 ms a round and more in later attempts | 30 s | 229 s, 5 failed attempts |

The shrinking timeouts also made honest members name each other. A fix needs attempts that overlap, or a budget from
measured round trips. [A later change](slow-auditor.md) added such a budget.

## A wrong guess

I expected the comparisons to exceed the mailbox before the dealing does, at 117 bytes each. The test passed without
a fix, because they run in passes of 16,384.

## Checked without a finding

- By reading: requests for totals have no parameter, and their number follows only from authenticators. Owed currencies,
  the early close and all marks follow from public data. No date takes payments and statements at once. A write-off
  between the two fixing checkpoints tags again, and none can follow them.
- A refused position is kept out by the holders and again by the claims. Either check alone passes its test.
- On a default cluster (dev profile, 32 cores at a load average of 97), 20,000 payments of 40 members in 7 currencies gave 280
  passes. `statement submit` with the cut-off took 2.5 s, and `day close` 2.1 s. The README's sequence followed, with a
  close of 6.0 s including the window. After a replacement and a refresh, one member's 273 totals equalled an independent sum.
