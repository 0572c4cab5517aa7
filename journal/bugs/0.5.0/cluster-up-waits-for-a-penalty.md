# `cluster up` waited for an auditor's penalty (regression of P22)

**Found by** a model tester of this round's fixes to disks.

**Symptom.** After 45 s of a blocked port and a restart, `cluster up` took 41 s, although the other firms accepted payments. A penalty can last 600 s, and `cluster up` fails after 180 s.

**Cause.** The fix of P22 made a penalized auditor not ready. `cluster up`, `cluster start` and step 2 of an upgrade took readiness for the end of a start.

**Fix.** An auditor that has been caught up for 5 silence timeouts and is still suspended gives a reason of its own in `/ready`. The two commands take that as started, and print a warning. The upgrade step names it too.

| option | result |
| --- | --- |
| Make a penalized auditor ready again. | It reopens N60: operators are told that all is well. |
| Accept every suspended auditor as started. | Each restarted auditor is suspended until its heartbeats arrive, so the commands would return before it is drawn. |
| End penalties at a restart. | A liar could end its own. |

**Cost.** The commands wait those 5 timeouts for a penalized auditor, as in release 0.4.0, and probe each auditor once more.

**Tests.** `cluster::up_and_start_do_not_wait_for_the_penalty_of_an_auditor` in the end-to-end tests, with a mock of the auditor's `/ready`, and `readmission::auditor_is_not_ready_during_its_penalty` in the simulator's scenarios for the reason.
