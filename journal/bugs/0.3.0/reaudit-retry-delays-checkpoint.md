# The retry of a re-audit delayed a daily verdict

**Found by** a model's sweep of the simulator: seed 70054 with `--replicas` failed `TimelyExposure`. It was not run on processes.

**Cause.** A checkpoint's repair preempted only a re-audit's first attempt. One withholding auditor stretched a retry to 52 s, and the repair waited for its lock.

**Fix.** The repair preempts retries too, until the re-audit has been preempted for 2 minutes without ending a job.

**Test.** `repair_for_a_checkpoint_preempts_the_retry_of_a_reaudit` failed without the fix. The seed has changed its meaning since.

**Cost.** Beside a stuck checkpoint, a slow job on the same range can wait 2 minutes. One added field in the ledger's state.
