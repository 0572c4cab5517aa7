# Proved authenticators

## Problem

A member dealt three things that nobody checked at submission: authenticators, repair tags, and the hashes
of the repair keys. A model's review showed what follows, and I reproduced the first two in the simulator.

| who | effect |
| --- | --- |
| one auditor | It leaves the totals with 6 holders and lies in their repair. Every daily verdict is `unverified`. |
| a member with a wrong repair tag, and one auditor | Another member's breach showed after 710 s of virtual time, against 33 to 34 s. |
| a member with a wrong authenticator | Its payments pass, and no re-audit can evaluate them once they have moved. |

Take a row with 6 holders, of which 5 agree. Either the sixth lies, or 2 of the 5 do. If the tag then fails,
either the member cheated and the row must move, or it is honest and the row must stay. The two cases give the
same messages, so no timeout is right for both. Only a proof at submission separates them.

## Options

Only the last was built. The other figures are computed, for 40 members and 2 keys.

| option | sent bytes | why not |
| --- | --- | --- |
| move a row with failed tags after 30 s | 0 | Two liars and one absent firm then change an honest record at once. It does not help re-audits. |
| test each authenticator by computation after the verdict | 6,700 for the record alone | It needs all 7 holders and 18 rounds for every payment. |
| prove the record's tag only | about 180 | The repair key's hash cannot be proved cheaply, so the stall remains. |
| prove both tags by Horner's rule | about 2,150 | The flow takes 80 words. |
| **the same, using that a flow has one entry** | 505, measured | |

- All steps of Horner's rule share the point as a factor, so a random combination makes them one row.
- A flow cut into blocks is the sum of its blocks, shifted. Two short polynomials and a product give its tag in
  26 words. Square-and-multiply on the counterparty's bits came to 23 to 28 words and more rows.
- The proof's messages now depend on the keys, so the masks moved to the hidden section. That costs no byte, but it
  changes the commitment. An opening has a version, and the old sharing remains for old advices.
- The group key is not proved to be the same in all flows. A move tests each flow under its own key, so mixed keys
  fail only that member's daily verdicts.

The new holders test the tags before the commit, with the circuit that re-audits use. That replaces the repair
keys, their tags and hashes, and the states "spent" and "failed" in every vault. Its price is that all 7 new holders
must finish, where the old check tolerated one. [placement.md](placement.md) says how a retry avoids the cause.

## Totals

The review's fix was to leave doubtful totals unmoved and compute them again from the previous ones. A liar can
take a seat from two successive checkpoints, and that fix would then wait 10 minutes; the test has this case.

A row with 6 holders of which 5 agree looks the same whether the sixth lies, or 2 of the 5 do and the member has
given them its key. A rule on the member's tag alone therefore marks both cases or neither.

| option | result |
| --- | --- |
| always mark, as 0.1.0 did | One auditor marks every member's verdicts. |
| clear the mark when the member's tag matches | Built first. A member and 1 liar among 4 then lowered a breach to the limit, and got a final pass without a mark. |
| mark only moves from 4 holders | Not built. It leaves that attack to 2 liars among 6. |
| keep flows until some totals have 7 holders | Not built. A lying dealer can take the seventh seat again in a repair. |
| **the committee tags each stored row under keys of its own** | Chosen. A move tests them, so the first case passes and the second fails. Nothing clears a mark. |

- The tags are the row's record, which totals did not use, so no stored format changed.
- A tag covers 96 words at most. All holders in a job then agree on the number of rounds, whatever the lengths of the rows.
- After the rules, the tags lengthened every checkpoint. They now run beside the comparisons.
- In 600 simulated day closes with a firm down and a liar, the tags raised the mean from 13.3 to 13.7 s, the worst from
  36.1 to 36.3 s, and the number of 30 s or more from 5 to 15. A third concurrent sequence of rounds gained nothing (13.8 s).
- Totals with 4 running holders now move after 30 s instead of 10 minutes.

## The time until a breach shows

I ran 8 kinds of lying and cheating over 40 seeds, with 30 s between checkpoints. The slowest was always a liar among
6 holders that withholds 30% of its messages, and so stretches every job to its timeouts.

| step | worst of 320 runs (virtual s) |
| --- | --- |
| proved tags | 61.8 |
| a checkpoint also preempts the retry of a missing-seat repair | 62.9; the runs near 53 s fell to about 45 s |
| its own repair also omits a running suspect at once, which no longer spends a key | 37.8 |

## Cost

`cargo bench -p curlew-proof -- 40 100000 2`, 20 alternating runs at a load average of 67. The new build also has
the larger size classes.

| | before | after |
| --- | --- | --- |
| µs for the dealer and 7 holders: best, median and worst run | 62, 76, 97 | 69, 88, 107 |
| of the best run: commit, prove, holders | 11.5, 14.7, 34.0 | 13.1, 16.6, 37.7 |
| sent (B) | 16,933 | 17,438 |
| stored before the verdict (B) | 4,761 | 4,293 |
| retained, with the flow (B) | 3,326 | 2,858 |

A reshared record takes 61 bytes in a vault instead of 108. I did not time a whole cluster.

## Wrong guesses

- I expected rows of version 1 to need a flag for "not proved". Without one, such a row with a wrong tag waits as
  it did with a wrong repair tag, so there is none.
- Deleting the hash left totals and seeded flows with no bytes, which the store reads as erased. The test against
  the memory vault found the first. Each now has one zero byte.

## What remains

A member knows its keys. With one liar among 4 holders, or 2 among 6, it can change its own record or unfolded flow without a mark.
The repair tags had the same limit. None of these ways to close it was built then; [omitted-holders.md](omitted-holders.md) builds the last.

| option | why not |
| --- | --- |
| Compare each share with the commitment | That needs the preimage of a hash inside the computation. Opening one share would give 3 firms their fourth. |
| A public linear checksum of each share | The liars choose an error in its kernel. |
| Tags under a key that nobody knows, as totals have | It takes a joint computation for every payment, at about 6,700 bytes and 18 rounds. |
| Mark every row that moved on its member's tags alone | One liar among 6 holders, or an outage, then marks honest members' verdicts, which is the fault that the proved tags removed. |
| Test every candidate | See below. |

With 3 honest holders nothing in the shares determines the row, so the first case lies beyond the threshold. In the second, 4
honest holders take part: the outlier and 3 of the 5 that agree. One of those 10 subsets therefore gives the true row, with a valid
tag. A lone liar cannot make any of them valid without the key, so a second valid candidate proves that the member colluded.
Testing them needs the outlier's share under a sharing that 2 lying dealers or new holders cannot spoil selectively, which
resharing does not provide today. [scaling-review.md](scaling-review.md#a-member-that-changes-its-own-payment) reproduces both cases.

The receiver's [totals](../docs/guides/totals.md) show a changed flow, and its advice opens the commitment to the true amount.
