# Checkpoints abort repeatedly after two auditors' corruption (open)

**Found by** a model's sweep of the simulator: seed 92957 with `--replicas` at 289a214. Promise: D3.

**Symptom.** Two auditors get corrupt rows in overlapping ranges at 8 s, and nobody lies. The checkpoint of those rows starts at 17 s, and finishes at 77 s after about a dozen failed attempts.
In the one that was traced, all 7 members abort because the firms' runs differ.

**Cause.** Not established. The retries exclude other auditors in turn, and the first jobs of the two repairs start only at 55 s and 68 s.

**No fix was tried.**

**Test.** `known_issue_repeated_checkpoint_aborts_delay_no_breach` scripts the corruption.
