# One reply of a lying ledger node could take gigabytes

**Found by** a model that sorted the known limits. [fuzzing.md](../../fuzzing.md) had calculated 200 MB for one forged block result.

**Symptom.** A reply with 31 forged results of 1 MiB took 4.8 GB before it was rejected. An operator's commands request such replies. It was not run on
real processes, since no Byzantine behaviour sends one.

**Cause.** All results of a reply were decoded first, to check their signatures with one pairing.

**Fix.** The signatures are checked after each MiB. A limit on the whole reply would not do, since an honest one has 4 MiB and more.

**Test.** `many_forged_results_take_the_memory_of_one` failed without the fix.

**Cost.** About one more pairing for each MiB. A single forged result still takes about 170 MB for a moment, in any follower.
