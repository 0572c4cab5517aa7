# A member's own totals

## Problem

- One member sent every other a cent without an advice, and all of them failed `daily_conservation`, finally and
  without a way to learn why. A model's review showed that on a real cluster.
- Conservation read the senders' totals whatever their authenticators. Three firms could add a guess, see the
  verdict, abort and repeat, until they had the discrepancy of a wrong statement.
- One `unverified` flag covered both rules and read every sender, so one row marked all members.

So each member needs its column of the totals, for days, from auditors of which 3 may lie.

## Decoding

| option | result |
| --- | --- |
| most shares agree, or the value is in range | 3 liars add a cubic that is zero at 3 honest seats, and 6 of 7 shares agree on the total minus a threshold. A range check then makes the gateway's retry a comparison. |
| all 7 shares on one cubic | Private, but one liar or one stopped auditor denies the totals. |
| the senders' authenticators | A receiver cannot check them without the sender's whole row. |
| a tag that the committee computes (chosen) | Any 4 honest shares suffice, and liars know the result for theirs in advance. |

The tag is the code that members already use, so one circuit creates and checks it. For 40 members in 7 currencies
(40 vectors of 1,106 words) one run of `cargo bench -p curlew-mpc` on a busy machine gave 47 rounds, 3.8 ms and
1.1 MB, against 91 rounds, 376 ms and 191 MB for `daily_exposure`. It runs beside that circuit, so a variant with
logarithmic depth would have gained nothing, and was not built.

The code detects only additive errors. Liars that claim other seats scale the honest share instead, and 4 auditors
of 3 firms can deal a vector of their own. Hence the 4 shares must be of 4 firms and name one committee.

## Storage

These were compared on paper.

| option | why not |
| --- | --- |
| send the shares once, store nothing | A restarted gateway has no totals, since it may not write amounts. |
| serve slices of the senders' rows, store only tags | Resharing gives each row its own committee, so a column spans 40 of them and the subsets to try multiply. |
| rows in a range of their own, written once | The cheapest, but they die with one committee, and resharing and erasure need a second range. |
| compute them again at every checkpoint | Each time, 3 liars can have a sender left out after its receivers have filed, and the receivers then fail in public. |
| slots that every checkpoint copies (chosen) | The fallback covers a lost committee, and nothing else changes. It costs 0.35 MB in a dealing for each held date of 280 groups, which is why only 4 such closed dates are kept. |

A row for each member and currency with a fixed width would let one payment in a new currency cost as much as
80 groups. One row for each member and date, with entries only for the groups that exist, is at most twice the
size of those groups.

## Guesses of a discrepancy

The review proposed to announce the last opening on the ledger and to require a motion after two aborts. That
leaves 2 guesses, and lets liars stop a close. Instead, conservation reads the tagged vector and checks its tag.
Every input is then authenticated, no guess is left, and a statement that matches the served totals passes by construction.

The first design announced the totals after the tagging checkpoint, and tagged again if that committee was lost.
But 3 firms can report a loss at will, so they would get the recomputation, and their guesses, back. A date is
therefore fixed only after a second checkpoint has copied the vectors. That checkpoint compares nothing unless other
dates have new payments. If it has to start from the fallback it tags instead, because otherwise a liar that joins
every tagging committee and skips every copy would keep the date from being fixed.

A sender that is left out counts for no receiver. Counting it would bring back the unannounced cent, and not evaluating
the currency would let one member blank everybody's verdict. The price is that its receivers' stated balances differ
from their books by those payments.

## Formats

`DailyVerdict` is signed, and had a boolean for each mark. In postcard, an enum's first two variants encode like
`false` and `true`, so `RuleMarks` adds "only this rule" as a third variant, and old verdicts and certificates keep their bytes.
