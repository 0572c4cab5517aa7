# An owner that restarted without its coordinator split an array

**Found by** a model tester of the gateway's fixes, with `repro_returning_owner_lacks_lock.py`.

**Symptom.** An owner with pending parts restarted while the coordinator was partitioned for 12 s. Other content took up to 7 of 12 ids, in 2 of 3 runs.

**Cause.** Only the coordinator sent locks, and only those that it had not abandoned.

**Fix.** Every process relays all its locks to a process that connects. A relayed lock keeps the sender's remaining time, so reconnections do not extend it.

**Test.** `array_is_queued_atomically_although_an_owner_restarts_without_its_coordinator` failed without the fix. The script passed 3 of 3 runs.

**Cost.** One new message between gateway processes. If it arrives after the coordinator's unlock, other content under those ids can get 503 for 30 s.

**Open.** A restarted process that reaches no holder of the lock [still lacks it](conflict-queues-part.md#what-stays-open). The tester's `soak_arrays.py` showed the symptom once in
14,447 arrays without a fault of a coordinator. An abandoned lock that a restarted owner lacked would explain that, but the run was not traced. One run of 19,249 arrays passed after the fix.
