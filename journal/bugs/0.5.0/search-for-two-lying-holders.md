# A checkpoint searched for two lying holders among firms that held nothing (part of P44)

Found by the simulator, when protocol version 5 redrew the committees of `member_and_two_liars_among_six_or_seven_holders_stop_no_close`. With seed 2, no daily verdict came within 45 s.
The attempts left out 7 firms one by one and then in pairs, and none of them was a liar.

**Cause.** When the runs disagree, the committee names each firm without which they agree. No run reaches a row's seventh holder, and its sixth only if both avoided firms are among the first five.
If a member and two liars put the first five shares on one polynomial, every firm but those five therefore seems to explain the fault. With liars in other seats no firm does, and the committee named all 12.
The ledger tries them in the order of their ids, so the earlier seeds had passed by luck.

| option | result |
| --- | --- |
| Rotate the order of the holders in each attempt. | Most orders give no explaining firm, so the search stays blind. |
| Name the complement of several explaining firms. | Covers only the first case. |
| Name the firms whose absence changes the runs in a way of its own. | Chosen. These are the first five holders of the inconsistent row, in both cases. |

**Fix.** From version 5 on, the committee runs one more zero test for each pair of firms, unless exactly one firm explains the fault. Differences of runs depend only on the errors.

The first version named all firms if that test found none, and so dropped what the earlier tests had shown about a liar that falsifies one run. `mismatch_that_frames_honest_firms_costs_only_attempts` caught it.

**Cost.** 8 more rounds in such a failed attempt, and none in others. A sole liar in the sixth seat now takes the exclusion of one honest holder too, in place of up to 6 futile attempts.

**Test.** That test, now with 42 seeds in place of 6.
