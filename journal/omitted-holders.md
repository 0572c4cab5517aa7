# Omitted holders

## Problem

A member and 2 of a payment's 6 holders could [change it in a move](scaling-review.md#a-member-that-changes-its-own-payment).
The liars put their shares on a cubic through 3 honest ones. The fourth honest holder was then the outlier, a retry omitted it,
and the member's keys gave the changed row valid tags. Its share, the only evidence, was never read again.
A fold is not affected: it needs 6 holders that agree.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Move only with 6 consistent holders | One liar among 6, or 2 losses, would make a row unrepairable. |
| Mark every move that omits a holder | One auditor could mark honest members' verdicts. |
| Find the liars by trying subsets | Impossible, also among 7: the code has distance 4, so it detects 2 errors and corrects one. |
| Open the outlier's difference from the other 5 | Two liars can spoil the masked sum, and a lone outlier can claim that they did. That needs dispute control. |
| Let each old holder deal, and test the 10 subsets | A lone liar's inconsistent dealing aborts the computation, and with it the repair. |
| Make those dealings consistent with the session's degree reduction | All 7 seats contribute to it, so a lying new holder adds an error to the true candidate. |
| Broadcast each candidate's difference, and add it as a public value | A lone liar sends shares of zero. The tag then matches, every seat sees a difference, and an honest row is marked. |
| **Deal twice, and reconstruct without each pair of firms in both committees** | Chosen. [The protocol](../docs/internals/resharing.md#omitted-holders) needs no identifiable abort, which had been the obstacle. |

## Why it holds

These arguments are a model's, and had no second reader.

- **No unmarked change.** The candidate that avoids both lying firms is computed from honest dealings alone. It is the true row, whose tags the
  member proved. The moved row was frozen before the challenge, so a change gives a non-zero difference. Lying new holders can only abort, and the row then stays.
- **No mark without the keys.** Every candidate is the true row plus an error that is independent of the key, so its tag fails unless
  the error is zero. A missing dealing becomes random values, because an all-zero vector has a valid tag.
- **No stall.** Honest new holders deal cubics whatever they received. A conflict moves the row at once: a member and one liar can
  cause one, and waiting 10 minutes would delay everyone's verdicts.
- **Privacy.** Both dealings use fresh cubics. The secret cancels in the opened difference, and the liars know each tag's result in advance.

## Cost

Simulated with 12 firms and 40 seeds, with the check disabled and enabled in one binary. Times are virtual seconds.

| | disabled | enabled |
| --- | --- | --- |
| 600 day closes with a firm down and a liar: mean, worst | 13.1, 26.7 | 13.6, 27.9 |
| 320 breaches with a liar among 6 holders: mean, worst | 20.1, 27.4 | 20.5, 31.3 |

A row with 10 candidates takes 11 tag checks and 48 more dealings of its length. I did not measure their CPU time, or run them on real
processes. A job without an ambiguous omission sends no further message. Seeds 0 to 299 of the simulator pass.

My first version dealt at the start of the tag check, and waited a whole receive timeout, which doubles in retries. A silent liar then stretched a day close
to 31.2 s, and failed a test. Dealing at the plan gives the message two more steps, so the wait is a fixed 3 s.

Five of the 6 new tests fail with the check disabled. The sixth, that a lone liar marks nothing, fails if a conflict ignores the tag or the difference.
Reconstructing from fixed new seats fails `two_firms_in_both_committees_cannot_invalidate_the_true_candidate`.

## What remains

[The security model](../docs/reference/security.md#a-member-that-changes-its-own-payment) proves the first two for any rule that reads only the shares.

- A marked row can have the changed value. Two valid cubics can share 3 seats, and nothing tells which is the true one.
- With only 3 honest holders reachable, the change has no mark. All available shares then equal those of an honest payment.
  An attacker who delays the omitted holder's dealing past the timeout gets the same.
- The mark is on the sender's verdicts. A receiver's true statement can still fail, since marking it would name the receiver.

The commitment does determine the value. Using it needs a hash's preimage inside the computation.
