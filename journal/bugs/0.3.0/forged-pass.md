# A member and 3 accomplices forged a pass (K12)

**Found by** models that listed the limits in the journal and the documents.

**Symptom.** A sanctioned or excessive payment got a final, certified `pass`.

**Cause.** The ledger required 7 verified seats only if 10 firms had active auditors. Outages and suspensions never lowered
that, but declared losses and removals of auditors did, also in a network of 12.

**Fix.** Seven seats are required if 8 firms have active auditors, or if the network has 10 firms. The draw stores the
requirement with the batch, so open batches of an upgraded ledger keep theirs.

**Tests.** `member_with_three_accomplice_firms_gets_no_forged_pass` (now also 8, 9, and 12 less 3 firms) and
`ten_firms_with_auditors_in_only_seven_give_no_forged_pass` failed before. They replace a test that pinned the forgery at 9 firms.

**Processes.** `curlew-faults run verifiers/forged-pass --firms 9 --auditors-per-firm 1 --members 4 --rate 50` found forged
passes with the rule disabled, and no violation with it. I ran each once.

**Cost.** A network of 8 or 9 firms refuses payments while only 6 firms verify them. It accepts them with one firm down or
withholding. It now uses substitutes, which give 4 colluding firms further shares as in larger networks.

**Open.** With 7 firms, a forger that skips an honest seat leaves the same 6 acknowledgements as an honest member with that firm
down. The 3 honest verifiers have 3 shares, which by design say nothing. A rule that refuses the first therefore stops all
payments in any firm's outage. Closing it needs a publicly verifiable proof. See
`known_issue_seven_firms_give_three_accomplices_no_forged_pass`. Earlier verdicts are final, and are not checked again.

**A model tester of the fix** found two effects.
- The web page kept the old rule, and said "Payments are still audited" with 6 working firms of 8. It now has the ledger's rule (`6 working firms of 8 are an outage`).
- With auditors in only 7 of 10 or more firms, one withholder stopped all payments, and `auditor remove` led there without a word. The ledger now refuses
  every change into that state except a declared loss. `removal_that_would_let_one_withholder_stop_all_payments_is_refused` fails without the check. The cost is that
  such a removal needs a replacement first.

## Review of the open cases

A model that wrote none of the above tried to refute the argument. With auditors in 7 firms, these two runs look the same to the ledger and to 3 honest verifiers: a
forger with 3 accomplices skips the fourth honest seat; or the member is honest, and the holder of that seat falsely says that it got no deal. Three shares are independent
of the payment, so a rule on verified shares accepts both or refuses both.

| candidate | result |
| --- | --- |
| always require 7 seats | Tried. The forgery fails, and so do 6 ordinary scenario tests, among them `six_reachable_holders_accept`: one firm's outage stops all payments. |
| accept 6 only if the seventh holder is suspended, or does not object | A liar that keeps reporting and objects to one member's deals stops that member for good. |
| another auditor of the late seat's firm substitutes | It does not help when the firm is down or lies. |
| an auditor of another committee firm substitutes | Three firms then get 4 shares, and an accomplice can be the substitute. |
| ledger nodes of firms without auditors substitute | It would help only 7 of 10, and gives shares to firms whose auditors the quorum has removed. Not built. |

The argument stands for this proof system. A network of fewer than 10 firms accepts both runs; its ledger does not tolerate 3 whole firms either. A larger one refuses both, which
takes 3 firms' auditors lost and a fourth firm faulty (`known_issue_ten_firms_accept_payments_with_three_lost_and_one_withholder`).

**The promises decide both cases.** Let `k` firms have auditors, and let one of them not answer. No firm may get two seats, since 3 firms would then have 4 shares, so at most `k - 1` firms verify. With `k = 7` and
3 accomplices, 3 of those are honest. Privacy requires that their joint view is independent of the payment, and the accomplices can send whatever honest holders of a passing payment would. So every rule either accepts
the forgery or refuses an honest payment in one firm's outage, unless the proof can be verified without shares.

| network | release 0.2.0 promises | so it must |
| --- | --- | --- |
| 7 to 9 firms | correct verdicts against 2 accomplices, and that one auditor stalls nothing | accept both |
| 10 or more | correct verdicts against 3, and acceptance only with 7 verifying firms; the brief has a submission refused if it reaches too few auditors | refuse both |

Neither known issue breaks a promise. The second also takes faults in 4 firms.
