# Changing broken links stopped checkpoints and evicted honest auditors

**Found by** a model tester of the tunnels, with `changing_links.py` and `relay_faults.py`.

**How it showed.** With 5 of 45 links broken and another set every 5 s, no checkpoint completed in 75 s, and 2 honest auditors were evicted. Without
direct links, one paused or restarted relay at a time made 4 to 6 of 8 auditors suspects.

| cause | fix |
| --- | --- |
| A connection or a tunnel loses frames for 5 s before it times out, and one lost fragment fails a job. | The router keeps each fragment until it is acknowledged, and repeats it through a tunnel, another relay, or a new connection. |
| The mailbox dropped a fragment that overtook an earlier one. | It restores the order. |
| After any disconnection a peer had only 1 s for each message of its running jobs. | It has 2.5 s to answer a ping for the job, and then its full timeout. |

The router sends the acknowledgements, since the job thread can compute for seconds. With one after 200 ms, the extra frames added outliers of their own in the
simulator, so they wait 600 ms.

**Tests.** `checkpoint_covers_payments_within_sixty_seconds_while_broken_links_change` was the expected failure, and now also allows no suspect. With seeds 0 to 9
and a change every 2 s, the longest delay is 17 to 18 s of virtual time, against 15 to 16 s with unchanged links and 85 s or more before. The two `fragments_that_a_...` tests cover a relay that drops
packets or forges an acknowledgement, and `reordered_and_repeated_fragments_give_one_message` the mailbox.

The acknowledgements change every simulated run with a job. In seed 0 of `retries_exclude_two_liars_that_make_their_victims_suspects` no row needs a retry any more, so it has a third seed and
requires two runs with retries. Of 200 seeds, that test fails 15 before this change and 20 after it; in 7 and 9 of them the two withholding liars keep the refresh unfinished for 300 s.

**Cost.** Up to two small frames a second for each pair in a job, and up to 512 MiB of retained fragments. A job notices a crash up to 2.5 s later.

The changed runs also gave `member_and_two_liars_among_six_or_seven_holders_stop_no_close` its worst case: 11 failed attempts and the wait of 30 s exceeded its 45 s. A row is now disputed
after 20 s if no auditor is down, since no further holder can return then.

**Scripts.** Before the fix, `changing_links.py` reported 76 s and an eviction. After it, it passes with 35 s and no suspect, at a load average of 600.
`relay_faults.py` had 7 suspects before the fix and none in two runs after it. The first of those, at that load, failed on one submission of 65.6 s, during which the script's status polls paused as well;
it was not traced. The second passed, with 6.8 s.
