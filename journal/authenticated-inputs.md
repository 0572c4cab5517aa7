# Authenticated inputs

## Problem

[The custody review](custody-review.md) found that privacy through daily and re-audit verdicts held against
2 firms, not 3. Three liars can add any error to a total, or to a record that moves from 6 holders. The
verdict then compares the secret with their threshold, and an abort repeats the question. The review had
not run that search. It is now the control of two tests: it finds a total's distance from its limit in 6
aborted attempts for 6 bits, and a reshared amount's in 5 re-audits for 5 bits.

With one honest firm down, a row has 3 honest shares and 3 dishonest ones. Every value fits those, so no
check on the shares alone can help.

## Options

Only the last was built. The other rows are reasoning.

| option | cost | why not |
| --- | --- | --- |
| runs that avoid any 3 firms | 220 runs instead of 66 with 12 firms | needs all 7 holders of every row, and resharing still changes a row with 6 |
| 8 seats | a seventh more shares | the committee has 7 |
| a limit on attempts | none | one liar could then stop a checkpoint for good, and each attempt still gives a bit |
| MACs from the first committee | a multiplication on 7 live holders for each payment | the committees differ, so the MACs do not add up |
| the repair tag | no bytes | liars can have its key opened, and a shifted key tests a guess |
| **a tag from the member, under a key that is never opened** | 2 words for each vector | |

The tag is the algebraic manipulation detection code of Cramer, Dodis, Fehr, Padró and Wichs (2008), of
whose paper I opened only the abstract. With a key k and d words it is `k^(d+2) + Σ x_j k^(j+1)`. If the
key is shifted, the difference has degree d + 1; if not, it is the error's own polynomial. Either way at
most d + 1 keys pass, so the result of the check depends on the error alone.

## Decisions

| question | choice | reason |
| --- | --- | --- |
| field of the key | 61 bits | Key and tag then fill one element. An error passes with 2^-54 for 40 members and 2^-52 for 256, and each try is a checkpoint attempt. The MPC's own errors are 2^-55 to 2^-60. |
| the count n that divides the summed key | from the ledger, by group and checkpoint | My first plan let it travel with the totals. Liars could then scale the key by a root of unity: with 40 members, 9 divides both d + 1 and p - 1, and the check becomes a test of a guess. |
| statements | one tag for each part | A stored statement can have parts that a later plan drops, so a summed tag would fail for an honest member. |
| first-generation records | not checked | Their 4 honest holders have the member's own shares. |
| the mark | `unauthenticated`, with `fail` | `curlew day report` prints an `unverified` verdict without its value, so a member could have hidden a breach behind that mark. |
| a record that fails | keeps its lane, aborted | A holder whose check aborted does not know the result, and would disagree with the others about the lanes. |
| the record's check | its own session before the circuits | First generations pay no message. The price is that a silent holder is now noticed after up to 14 s instead of 5 s. |
| changes of the daily limits | 8 in 24 hours, then refused | Deferring them would leave limits in force that no checkpoint uses. |

### The advice

The advice was the seed of the whole sharing, so a receiver with 3 firms would have had the sender's group
key. Hiding the key's shares is not enough: the public cubic U is linear in the vector, and a receiver that
knows the blinding solves it for the key. So the blinding is hidden too.

| hidden randomness from | added bytes for each payment, computed |
| --- | --- |
| a second key for each seat | 224 sent, and 96 stored |
| explicit shares and a salt at all 7 seats | about 290 sent |
| **the seat's key, which expands to the key that the advice reveals** | none; the opening grows from 32 to 448 |

### Repair tags

One liar among 4 holders could have spoiled an authenticator unnoticed and failed an honest member, so the
repair tags must cover it. That makes them hidden, and the proof's masks are known to the receiver, so they
cannot be proved. That proof had no use: a member could always publish a wrong hash of the key. Dropping it
removed 2n words and n + 2 rows, and the receiver no longer knows the repair keys.

### What a member has received

A receiver's conservation reads every sender's totals. It cannot fail with a sender's tag, or one cheating
member would fail everybody. Tags would not help anyway, since a colluding sender gives the liars its key.
So I treated the received limbs as having any error.

- The verdict is an equality. For a correct statement it shows whether the error is zero, and nothing else.
- Liars can move a multiple of 2^24 between limbs, up to the edge of the truncation's range. A sharp edge
  would be a threshold on the secret carry, which roughly counts the payments received. The truncation has
  none: beyond its range it errs with a probability that grows linearly, by 2^-60 a unit. With n payments
  sent and received, two carries differ by about n * 2^-34 in the result's distribution.
- A range check of each sender's totals would have that sharp edge itself, and is a comparison on totals
  whose tag may have failed.

## Cost

With 2 keys, the vector kept its 406 words: 4 words of authenticators replaced 4 of the repair tag's proof.
The 4 seats with explicit shares store 31 bytes more, and keep 15 of them after the flow is dropped.

`cargo bench -p curlew-mpc`, all 7 seats on one core, one run at a load average of 155:

| circuit | rounds | CPU | traffic | beside |
| --- | --- | --- | --- | --- |
| authenticators of 280 groups of 40 totals | 23 | 4.2 ms | 2.4 MB | 680 ms and 191 MB for their comparisons |
| authenticator of a reshared record with 2 keys | 18 | 68 µs | 6.7 KB | 108 µs and 19.4 KB for screening it against 100 keys |

After a refresh every record is reshared, so a sanctions re-audit then computes about 1.6 times as much. I
did not measure that rate on a cluster.

## Tests

Each mutation was run once, behind an environment variable in a temporary build.

| mutation | test that fails |
| --- | --- |
| totals are not checked | `three_firms_find_a_total_only_with_the_key_of_its_group`, with and without a firm down |
| a failed group is compared, and the result discarded | the same |
| a statement, or the previous one, is not checked | `changed_balance_fails_conservation_without_an_evaluation` |
| a sender's tag fails its receivers | `member_with_wrong_authenticators_fails_alone_and_delays_nothing` |
| the group key depends on the session | `authenticators_add_up_across_a_gateways_restart_and_a_refresh` |
| the hidden words, or the blinding alone, follow from the advice | `opening_and_three_shares_reveal_no_hidden_word` |
| records are not checked | `three_firms_find_a_reshared_amount_only_with_the_key_of_its_record` |
| a failed record's outcome is opened, and discarded | the same |
| the daily limits change at any time | `daily_limits_change_eight_times_a_day_and_the_rest_of_a_policy_at_any_time` |

The colluding receiver is tested in `curlew-proof`, on what the opening expands to, and not as a search in
the simulator. Key rotation is tested on real processes. The simulator's random runs have no member with
wrong authenticators.

## What remains

- If a member's statement is wrong, 3 liars can test one guess of the discrepancy in each attempt at the
  close. Closing that needs inputs that stay fixed across attempts: a tag on the sums under a key that no
  member knows, made before the first evaluation.
- Three liars can make an honest member's verdict fail as `unauthenticated`, and the mark does not say who
  cheated. They can also still change a conservation verdict, through what the member has received.
- The argument that every error is additive and known to the liars is mine, a model's. It missed that
  liars could have a whole row left out, which [a second model's review](custody-review.md#second-review-authenticators-and-wide-lanes)
  found and fixed.
