# One stalled disk stopped all advices of a member (F20)

**Found by** a model tester of the gateway.

**Cause.** A round waited for every process that sent heartbeats.

**Fix.** After 4 s in one write, a process answers each command with an abstention, and revokes the late write's marks when it ends. Ending a round at the first
majority was the alternative, but the stalled process's queue would grow without a bound. The process stays ready, because it still serves every request through the others.

**Test.** `stalled_disk_of_one_process_stops_no_advice` fails with the timeout disabled. The script exits with 0. It once failed in its set-up, on a build that
synced each confirmation and so held a file name that the script uses.

**Cost.** The first advices of a stall take 4 s. If every write of a majority takes longer, none is accepted; the limit was 10 s.
