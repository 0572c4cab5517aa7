# Old disks of 4 auditors stranded every earlier payment

**Found by** a model tester of the core, twice, without a script. The fault is beyond the promise of 2 lost holders.

**Symptom.** After 4 or more auditors restarted from copies that were seconds old, 99 of 100 earlier payments were stranded, although the copies had their shares.

**Cause.** The ledger recorded an old disk as the loss of all its shares.

**Fix.** If more than 2 firms would then have an unrepaired loss, the revised rules record corruption at all positions instead. Such an auditor holds the rows that it claims, and
all of them move. Doing so for every old disk was rejected: a loss stays on record while a row is stranded and corruption does not, and within the promise no share of the copy is needed.

**Test.** `many_old_disks_keep_the_shares_that_they_have` failed without the fix. On real processes with 5 of 7 old disks, the 8 earlier payments had 7 holders again, and `status` listed
the one later payment as lost.

**Cost.** The first 2 firms' old disks still count as empty, so 2 empty disks after them strand the rows that all 4 held. `holders` counts no share of an old disk until its repair.
