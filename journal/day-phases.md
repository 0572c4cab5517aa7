# Closing a day in steps, and the date window

## Problem

A model's review reproduced three faults on a stock cluster.

- One instant barred payments and statements. After a late payment, only its receiver failed `daily_conservation`
  or filed a correction. Both are public.
- Dates were unbounded. A member paid six times its daily limit, dated 1970 to 2074. Closing the four future
  dates evicted every real closing balance, since the ledger kept the four latest.
- `day report` printed `unverified` in place of the value, which hid a real breach.

## When a date closes

| option | result |
| --- | --- |
| The end of the statement window closes every date that is cut off. | Rejected. On a local cluster `statement submit` cuts off by itself, and then races a 5 s window. A second file, a correction, or a person reading `day totals` first loses that race. With it switched on, two simulator tests fail. |
| The command extends the window while it submits. | Not built. It fixes one call, not two in a row, and needs another motion. |
| The cut-off and the request to close are separate facts, and the window is the least time that a close waits. | Chosen. There is no race, and a date that nobody closes still closes when it leaves the date window. |

The window counts in confirmed ledger time, which lying proposers cannot speed up. The early close needs a
statement from every member in every active currency. Waiting only for members with activity would name the
receivers.

Separate phases created a new fault: a later date on which everybody had filed could close before an earlier one
that waited, and its opening balances would be compared with the wrong day. Dates whose close is requested
therefore close in ascending order.

On 2 shared cores, with 7 firms, 4 members and the dev profile, one run of the README's sequence took 1.2 s for
`statement submit` including the cut-off. A second submission 7 s later took 0.1 s, and `day close` 0.4 s.
Three concurrent submissions closed each other's ledger connections, since they share an operator key. A file
lock now serializes their cut-offs.

A gateway refuses an early statement itself. Letting the ledger bar it would absorb the gateway's lag, but the
barred revision would stay public, and a different one afterwards would again name a receiver.

## The ledger's date

Ledger nodes attested only the date of a scheduled cut-off. They now attest their time in minutes, and the ledger
derives today and the cut-off from it. One `Calendar`, built from events, decides admission on the ledger and in
the gateways.

Before the first attestation no window applies. Holding submissions back until then was rejected: it protects the
first blocks of a network, before it has a policy, and the first after an upgrade, before which anything was allowed.

The window is a function of the date and the schedule, so widening it takes effect at once. A lower bound that only
rises would be simpler for closing balances, but `--date-window-back unlimited` would then do nothing.

## Closing balances

| option | why not |
| --- | --- |
| Keep the 4 latest, and forbid future dates. | Five closes out of order inside the window still evict a needed one. |
| Keep one for each date of the window. | 16 for each of 180 currencies exceed a block result in a large network, and a local cluster has no lower bound. |

A closing now stays while some unclosed date has it as its predecessor. That is one for each gap, such as a
weekend. The bound of 512 is for each member and counts only its own statements, so nobody evicts another's.

## Formats

`Schedule` is hashed into the network id and signed in motions, so the windows are a separate optional field that
a version 1 genesis omits. Two motions for one `schedule set` would leave the second unapproved while the command
waits for the first. The new motion is a list of settings: later ones append a variant, and firms no longer state
values that they do not change.

| version 1 state | decision |
| --- | --- |
| a statement on an open date | It counts unless replaced. It does not end the window early. Equal balances filed again are a new revision, so that all members can file again without standing out. |
| an open date before the window | It keeps its totals, takes no payments, and closes by a motion or the scheduled cut-off. Closing it at the upgrade would give final failures that nobody asked for. |
| an open date after the window | It keeps its totals until its time comes. |
| a closed future date | It stays closed. Where it has already evicted a balance, the next close is `unverified` once. |

## A wrong guess

I first gave every simulated network a version 2 genesis. That changed its network id and so every draw, and a
re-audit test with three lying firms then did not finish in 300 virtual seconds. Twenty other seeds passed. The
stall has nothing to do with days and was reported for its own fix. Only simulations that close days use the new
genesis.
