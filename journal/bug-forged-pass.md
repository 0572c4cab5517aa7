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
- Open: with auditors in only 7 of 10 or more firms, one withholder stops all payments, and `auditor remove` does not refuse to get there
  (`known_issue_seven_auditing_firms_of_ten_accept_payments_with_one_withholder`).
