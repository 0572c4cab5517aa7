# A payment with 7 intact shares was written off

**Found by** a model tester of the core.

**Symptom.** A partition kept a payment without a verdict. Four holders reported corruption of other shares in a range that covered it, and then stopped. `status` advised the write-off.

**Cause.** [The withdrawal of acknowledgements](lost-acknowledgements.md) also removed those auditors from the holders that a census waits for.

**Fix.** The census waits for every holder that acknowledged, until it answers or is declared lost. That includes one with a recorded loss of its disk, since an old vault leaves the open batches intact.

**Test.** `payment_is_not_lost_while_holders_with_recorded_disk_faults_are_absent` failed without the fix. The script passes: the write-off is refused, and the verdict follows.

**Cost.** A write-off waits for a stopped auditor whose disk was empty at its last start.
