# Any opening balance passed after a missing statement, and a certificate lost the mark (P19, N37, K19, K25)

**Found by** a review by a model, and a model tester of the user's view.

**Cause.** A missing statement replaced the account's closing in the ledger, so the next statement had no predecessor. The mark `missing_statement` came from the plan, which no certificate has.

**Fix.** The ledger keeps the last filed statement of such an account, and the first missed date. The committee tests `opening - last closing - net inflow of the missed dates = 0`.
It reads that inflow from the member vectors of closed dates, which every checkpoint copies anyway, so no row, round or opening is new. The signed verdict of a missing statement says so.

| option | verdict |
| --- | --- |
| A derived row with the carried balance | Has no bound on the gap, but needs a new tagged row, and its recomputation when a checkpoint starts from the older totals. |
| Fail every statement after a gap | Fails an honest member twice. |
| Add the plan's block to a certificate | Needs no new rule, but the index and the segments do not keep that block. |

**Protocol.** `bridges_missing_statements` follows the member version, since gateways decode plans and verdicts. It adds `Predecessor::Bridged`, `Predecessor::Unused` and one encoding of a verdict.

- *Safety.* The new inputs are authenticated slots, and are tested like the date's own vector, so `f` liars change none without a mark. The ledger selects them from its state alone. A write-off of the statement, of the totals, or in the currency of a missed date ends the gap. So does a mark on the member's own verdicts of a missed date, which its vector lacks; a review by a model found that.
  Each digit of a date's inflow is below 2^58. The sum over a gap exceeds that only with over 2^34 payments of one account, and then gives a marked `fail`.
- *Liveness.* A plan has at most one statement for each account, as before. If an input is gone, the check falls back to `Forgotten`.
- *Privacy.* One bit is opened, as before. Whether a check is bridged follows from public events. A sender's changed totals on a missed date would fail only its receivers, and that sender's marks have left the totals, so every bridged `fail` is marked `unverified`, also one of the date's own equation.

**Cost.** A gap longer than the retention of member vectors (32 closed dates, or 4 with 40 members in 7 currencies) still gives a marked pass, after that many public failures. The dry run compares only with the last filed balance, so it warns of a true one too.
`curlew verify` of 0.4.0 rejects the certificates of a close with a missing statement under member version 5.

**Tests.** `checkpoint::opening_balances` of the jobs, and `opening_balance_after_missing_statements_includes_their_flows` for the plaintext rule.
