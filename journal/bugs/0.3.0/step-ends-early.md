# Proposers ended a resharing step early, and an honest auditor was evicted

**Found by** a model's sweep of the simulator: seed 80234 with `--pruning` at 2dbe1341. An honest auditor waited its 8 s for a withheld dealing, and posted 0.2 s after the step had closed, which should have allowed 12 s.

**Cause.** One long honest block confirms the false time claims of `f` proposers, so confirmed time ran 1.5 times too fast.

**Fix.** Under the revised rules, a step also waits for a lower bound of real time: the sum of the proposers' claims, without the `f` that claimed the most.

**Test.** `uneven_blocks_and_false_claims_do_not_time_out_a_holder_that_waits_for_a_liar`.

**Cost.** A step with an absent auditor can last longer, above all while ledger nodes are down. That was not measured.
