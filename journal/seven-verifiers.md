# Seven verifiers

## Problem

The answers of a proof lie on a cubic, so 3 honest verifiers fix nothing about the outcome: a member
adds the cubic that is zero at their seats. With 3 accomplices and acceptance at 6 acknowledgements, it
skipped the fourth honest seat and got a certified `pass` for any payment. The member behaviour
`forged-pass` with the auditor behaviour `accomplice` does exactly that. It still succeeds with 9 firms,
which a test pins, so the tests with 10 and 12 firms are known to run a real forgery.

## Options

| option | verdict |
| --- | --- |
| accept only at 7 acknowledgements | One slow auditor stalls every committee that it sits on. |
| the substitute stores the share and becomes a holder | Rows, answer routing and certificates would all have to name it. Not built. |
| holders send the gateway their acknowledgements, and the gateway decides when the seventh is late | Not built. Every block without a fault would pay about 2,000 further messages (counted: one for each deal). The gateway needs a timer, must verify the acknowledgements, and must forward them, because a liar can acknowledge to the gateway alone. |
| the ledger names the late seat (406ce0d) | Built first. It costs nothing without a fault, has no timer for lateness, and the ledger already has the 6 acknowledgements that make the missing seat unique. It costs a delayed transaction one more crossing of the ledger. |
| **witnesses name the late seat** | Chosen once ledger nodes saw acknowledgements before ordering them. It saves that crossing. The gateway waits for f + 1 notices, so liars cannot spend its outside firms. |
| **and the gateway guesses for an auditor that was late before** | Added. With a firm down, a liar and a firm delayed by 400 ms, the p99 of single seconds was 520 to 620 ms without it, and 434 to 635 with it (531 over 20 s). These are single runs on different machines with much stolen CPU time. By calculation it saves the witnesses' wait and three one-way delays. |

## Details that mattered

- The proof root is chosen at 6 acknowledgements, as before, not at the acceptance. Otherwise liars
  that back another root without holding a seat could outnumber the real one when the batch closes.
- The early close of a batch with absent holders would have refused transactions that only waited for
  their substitute. It now skips such batches.
- A transaction that is refused with 6 acknowledgements counts as abandoned. Otherwise a member could
  discard draws for free by dealing to 6 seats.
- The requirement follows the roster of the draw, which can change in the ordering block after the
  submissions are ordered. The first version read it too early.
- Wrong guess in the test: that the forger gets nothing accepted. For a payment that does pass, the
  forged proof equals the honest one, and substitutes rightly attest it.
- The first scenario on real processes stopped the accomplices together with the member. Four payments
  that did pass were left with 3 real holders and no verdict, which is beyond the first promise. The
  scenario now stops the member first. Such positions are what a write-off is for.

## A refused transaction in a vault

A holder that skipped blocks, and waited for a policy before applying the block after the gap, still
stored a deal for a batch whose refusal it had skipped. A repeated `settled` event then archived it as a
pass. The holder now drops deals while a gap is queued. Independently, it archives only transactions
whose closing and verdict it saw.
