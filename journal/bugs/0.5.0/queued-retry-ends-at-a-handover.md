# A handover made the refusal of a queued retry final (find 2 of `core`; the rest of N51 and N52, part of P24)

**Found by** a model tester of the core promises. With 3 processes on an uplink of 5 Mbit/s, 75 to 112 of 400 payments ended as `too_few_auditors` after one attempt.

**Causes.**

1. At an uplink timeout a process aborts its connections to the auditors. It took that for their loss, and gave its shards away.
2. The next owner continued a refused payment only if its batch had been undecided at the claim. A retry that was already queued ended.
3. It also required that the admitting session was the previous owner's last. So a second change of owner, or an unrelated claim of the first owner, ended the wait.

**Fix.** An aborted connection counts as present until none has been restored for 2.5 s, and the process submits nothing while over a fifth are missing. For the rest, the next owner needs to know that no owner has reported the refusal:

- A process tells the others at each tick which of its ordered attempts are not their payment's last. That precedes the refusal by the acceptance timeout, so a kill rarely loses it. A process that connects gets all such positions.
- An owner that resumes a payment gives the coordinator its session, and the check covers all sessions of one uninterrupted ownership.
- A process that loses a shard without having reported a refusal in it says so.
- An attempt that was undecided at the claim needs none of this.

The parts of a first statement follow the same rules. A correction still ends, because the member may have repeated the current revision since.

With only a fixed 2 s and these notices, 5 Mbit/s passed, but 4 of 160 payments were still refused at 2 Mbit/s, and 1 and 7 of 80 at 1 Mbit/s. Three changes followed, whose effects were not measured separately:
the two rules for reconnections above, a next owner withholds refusals for as long as it defers resumptions, and a coordinator sends no repetition or lookup ahead of the payment's resumption.

**Options.** The tester proposed that `Progress::Returned` carries the position. A killed owner sends none, and a lagging one sends it after the coordinator has resumed the payment.
Counting attempts from the ledger needs no message, but the ledger does not show which were excused. Treating such attempts like orphaned ones is unsafe, because an owner that lacks the notice reports them.

**Limits.** If an owner between is killed before the payment reaches it, nobody knows what it has reported, and the refusal stays. Processes of release 0.4.0 take no part.
A slow shared uplink still causes handovers: 10 to 14 changes of owned shards at 5 Mbit/s, and 32 to 36 at 2 Mbit/s, on a heavily loaded machine.
No payment was refused in 2 runs each at those rates. At 1 Mbit/s, 1 of 160 payments in 2 runs still was; the cause is not isolated.

**Cost.** With replicas, one hash lookup for each ordered payment, and one small frame to each process at each tick with a new batch.

**Tests.** `replicas::handovers`, and `replica_keeps_its_shards_while_it_restores_the_connections_that_it_has_aborted`.
