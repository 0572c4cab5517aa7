# A repeated `firm declare-lost` retired a later auditor (F12)

**Found by** a model tester of the operator's commands.

**How it showed.** The declaration passed, the firm got a new auditor, and a quorum of late and repeated runs retired that one for good.

**Cause.** The command derived the leavers from the current roster, so each run was a different motion, and nothing recorded that the firm had been named.

**Fix.** The motion `DeclareFirmLost` names the firm. The firm and the joiners identify the command, so [the check for repetitions](superseded-approvals.md)
recognizes it whatever its leavers. It exits with 1, since the new auditor may really be lost, and names `--supersede`. Matching the leavers alone would
also have refused a firm's first loss after the loss of one of its auditors.

**Test.** `scenarios repeated_loss_of_a_firm_spares_a_later_auditor` fails without the check. repro_repeated_declare_lost.py exited with 0.

On a local cluster each run of `--replace` creates other joiners, so its repetition still retired the replacement. A declaration that retires an auditor now repeats
any recent one of its firm. `repeated_declaration_of_a_lost_firm_keeps_the_replacement` was an expected failure until then.

**Cost.** A second loss within 30 days needs the option. A declaration from over 30 days ago is not recognized; [one from before the upgrade is](unrecognized-repetitions.md).
