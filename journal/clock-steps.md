# A step of the attested time

## Problem

All ledger nodes read +400 days for 10 s. Today left the date window, so it was cut off for good, and the attested time
stayed 400 days ahead. A rule that ignores such a step would also stop a network that was really down for days.

## Options

The ledger sees the same entries in both cases, also if it knew of restarts: a boot with a wrong clock is a likely cause. So no rule
can tell them apart, and the choice is what may happen in doubt. These were compared on paper.

| option | fault |
| --- | --- |
| keep the old time until a motion | After a long stop, today's payments are refused finally until 9 firms act. |
| catch up at twice the speed of ledger time | A wrong clock of 6 hours cuts today off 6 hours early. |
| accept a step after a fixed 24 hours | Payments go on, so a wrong clock can go unnoticed for a day, and a stop of 26 hours waits as long as one of a year. |
| admit every date between the two times | My first design. The review showed that a member could open groups on 400 dates. |
| accept a step after its own length | My first design too. After a stop of 60 days nothing would close for 59, and groups would reach their limit. |

Chosen: both times admit payments in their own windows, which can be undone, and neither cuts off a date. A step is confirmed by a motion, or
after its excess over a day, but at most 7 days. The rule is symmetric, so a network that 0.3.0 has left ahead takes payments again.
A backward step needs a quorum of clocks below the old time. With the one bound that forward steps use, 3 liars and one stopped node could start one.

What remains: steps of at most a day count at once, also several in a row, and a wrong clock that lasts 7 days closes dates.

## State

One timer, the offset, the step and its window came, with one event and one motion. None went. Retention, pruning and the lifetimes of approvals
already used ledger time.
