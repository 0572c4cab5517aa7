# The simulator's final check mixed up two replicas (seed 52127)

**Found by** a model's sweep of the simulator at `fbcfa866`: seed 52127 with `--pruning` ended without the certificate of position 117.

**Cause,** traced at that commit. The check read the first process's coverage to decide whether the certificate comes from a segment, and then asked a random one of 3. That one
had started from a segment, so its record named no blocks. A real gateway then requests the segment's proof, which existed. The product had no fault.

**Fix.** The check reads the coverage of the process that it asks. It still requires one of the two certificates.

**Test.** `final_check_takes_the_certificates_of_a_replica_that_started_from_a_segment_from_that` failed with the same message before.
