# Gateways combine the beacon themselves

## Problem

After a block was final, its beacon took two one-way delays to reach a gateway: the ledger nodes exchanged
their signature shares, and then sent the certified block. A gateway cannot prove or deal before that.
Holders therefore had the block a whole delay before the deal, which `bench` shows as `audit_delivery`.

## Options

| option | CPU at a gateway for each block | |
| --- | --- | --- |
| the feed with `f + 1` confirmations, as before | one hash | two delays |
| `f + 1` shares and a pairing | 1,113 us, and the interpolation | not built |
| `2f + 1` shares on one polynomial | 114 us to decompress 7 shares, 340 us to combine them | chosen |

The times are medians of 500 runs in the test profile, on a machine with a load of about 100 on 32 cores.
The design review had measured 250 us with a prototype. For 40 gateways and 20 blocks a second, 454 us
come to 0.36 cores.

Lagrange coefficients over a common denominator are integers of about 10 bits. Only the division by that
denominator is a full scalar multiplication, and only the result needs a subgroup check: the equations
hold for the shares' components in G1 whatever else the points contain.

## Decisions

- **The outcome is an ordinary block in the follower's queue.** A separate early path for dealing would
  have needed its own guard against proving one commitment under two beacons, and its own `ordered_at`.
  Here a height is yielded once, by the shares or by the feed. The price is that a gateway needs the
  previous block first, which is normally a block interval old.
- **Any doubt means the feed.** That covers a pending epoch, a block with another roster, a session that is
  still opening, and a result over 1 MiB. These are too rare to justify a third way, by pairing.
- **A share names its epoch, index and node count,** and must agree with the roster on all three. An honest
  share then cannot be misplaced even if the roster and consensus disagree about the list.
- **Shares name the hash of the stored result,** so nothing is decoded before a quorum vouches for it.
- **Wrong shares.** With 3 of 12 wrong, a random basis of 4 is right one time in four. The combiner tries 4
  bases whenever a share arrives. The first success identifies the senders of wrong shares, which then go
  last, so later blocks take one attempt. Trying all 495 bases would let 3 nodes multiply the CPU cost.
- **An announcement replaces the confirmation.** On a fast network the feed's copy can overtake the seventh
  share. It then waits for the shares as it would for confirmations, or most such blocks would cost a pairing.

## Gain

`cluster up --firms 10 --auditors-per-firm 1 --members 3 --round-trip-ms 30`, then
`bench --rate 500 --duration 10`, alternately with and without announcements. The build was the test
profile, and other work kept the machine at a load of 60 to 80 on 32 cores. Times are in ms.

| run | announcements | `ordering` | `audit_delivery` | verdict p50 | verdict p99 |
| --- | --- | --- | --- | --- | --- |
| 1 | no | 192 | 30.3 | 360 | 455 |
| 2 | yes | 137 | 6.8 | 245 | 417 |
| 3 | no | 217 | 36.6 | 409 | 541 |
| 4 | yes | 149 | 7.1 | 307 | 407 |
| 5 | no | 175 | 26.4 | 318 | 466 |
| 6 | yes | 123 | 4.9 | 230 | 341 |

The gain is the fall of `audit_delivery`, 21 to 29 ms: the holders' block comes at the same time as before,
and the deal that much earlier. It is the delay of 15 ms, the ledger nodes' pairing and their waits for a
processor. The medians fall by about 100 ms, which this change does not explain: stages that it does not
touch, such as `audit_storage`, were also twice as slow in runs 1, 3 and 5.

Without a simulated round trip, one run each gave medians of 75 ms with announcements and 73 ms without.

## Divided shares

The gateways' share of this work is 40 times the nodes', so a node now does the expensive part once. It announces its share
uncompressed and divided by 363·(n - 1)!. The gateway needs no square root, and multiplies by about 30 bits instead of 255.

It needs no subgroup check either. The cofactor is 3·11²·10177²·859267²·52437899². For a prime above n, the components of the
2f + 1 points lie on one polynomial that is 0 at f + 1 honest nodes. The factor 363 removes the others. This needs all f equations, since a random combination of them
passes a component of order 10,177 too often. It also needs plain double-and-add, because `blst` uses an endomorphism that is wrong outside G1.

| µs, medians of 501 in 3 runs | compressed | divided |
| --- | --- | --- |
| gateway, 7 of 12 shares | 406; 400; 413 | 128; 125; 129 |
| ledger node | 0 | 163; 162; 164 |

That is 9 ms for a block with 40 gateways, and nothing with 7. A node that signed with a divided key would pay nothing, but
every check of the nodes' own exchange would change. Integer combinations of several bases avoid the division without a new format, but keep the other two costs.

I expected a lying node's component of order 3 or 11 to pass without the factor 363. None did, because (n - 1)! already has those primes where they
matter. The factor stays, since it costs 8 doublings and makes the argument one line.
