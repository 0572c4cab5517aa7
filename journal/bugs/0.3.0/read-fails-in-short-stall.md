# A ledger stall of seconds failed a member's reading command

**Found by** CI on an overloaded machine: `curlew verdicts` in a test of the web page exited with 1, because no quorum confirmed the gateway's block.
The test had just restarted the gateway, but 40 such restarts on a quieter machine gave no failure, so the restart is probably not the cause.

**Cause.** A gateway waits 4 s for the proof that it is current, and the commands asked once.

**Fix.** `verdicts`, `holders`, `policy show`, `day report` and `day exposure` wait up to 15 s for a current gateway. Reads of single certificates do not wait.

**Test.** `listing_outlasts_a_short_ledger_stall` pauses the ledger for 5 s. Without the fix it fails with the same error as CI.

**Cost.** In a long stall those commands take 15 s more to print what they have.
