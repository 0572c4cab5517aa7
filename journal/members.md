# Members that join and leave

## Problem

A flow has one entry for each member, and its authenticator is a polynomial whose degree follows from that width. A
checkpoint adds the flows and authenticators of a date, so a join during a date makes one sum of two degrees.

## Options

| option | result |
| --- | --- |
| Fix each date's width at its first payment, with spare entries for joiners | The first design; not built. 4 spare entries cost every payment 307 bytes sent (1.7%) and 244 stored (5.7%). A fifth joiner would wait for a date without payments, and one member can put a payment on every date of the window. Batches would have to be split by width. |
| Give every authenticator the degree of 256 members | Not built. The totals that release 0.1.0 stored would still have another degree. |
| **Count each sum's flows by width** | Chosen. No spare entry, and any number of joins on a date. |

The bytes are from `cargo bench -p curlew-proof -- N 100000 2`: 17,961 sent and 4,293 stored with 40 members, 18,268 and
4,537 with 44.

The ledger knows the width of every flow, from its policy version. The leading term of a narrower flow's tag is, in the
wider polynomial, the term of one word. So the committee adds the public number of narrower flows to that word, and
checks an ordinary authenticator. The stored totals do not change, and the probability of a forgery is that of the widest flow.

## Eligibility is part of the policy

Holders, gateways and the ledger already agree on a batch's policy version, and a re-audit reads the same policies. So
the policy has each member's first date and removal, and the ledger derives the next version by itself. A second
approval of a policy would have left a window in which the roster and the proof disagree.

The proof omits ineligible entries from the row that sums the flow, which costs no bytes.

## What the simulator found

A daily certificate of a new member did not verify, because its name was looked up in the genesis.
