# A daily breach could take over 60 s to show (K14)

**Found by** a model's reading of the journal. There is no script.

| case | result |
| --- | --- |
| A network of 0.1.0 kept the checkpoint interval of 30 s, which allows 68 s. | Fixed: the revised rules replace that default by 15 s. Test: `activation_replaces_only_the_default_checkpoint_interval_of_release_0_1`. It doubles such a network's checkpoints. |
| A checkpoint waited for a re-audit. | Fixed; see [the seeds](failing-job-seeds.md). |
| Outliers of 3 s on all links make a checkpoint take up to 109 s. | Fixed; see below. |
| One member's currencies delay a date's totals. | Unchanged: this is the documented limit of 224 owed statements, and delays no intraday verdict. `day cut-off` now names it. |

## Outliers

A checkpoint has about 90 rounds, and each waits for the slowest of 42 messages. With 1% outliers, a third of the rounds has one.
Once any member reports a wait of 400 ms, all now send a second copy through a [tunnel](no-four-connected-holders.md), and the mailbox drops the later one.

| variant | breach shows after, in virtual time, seeds 0 to 99 | seeds over 60 s |
| --- | --- | --- |
| any relay, and an acknowledgement for each chunk | 46 to 69 s | 9 |
| relays outside the committee, and delayed acknowledgements (chosen) | 36 to 56 s | 0 |

In the first variant the copies shared the committee's own connections, and stalled with them.

**Test.** `breach_shows_within_sixty_seconds_despite_outliers_on_all_links`. Its seed 0 also passed with the tunnels alone, only because the run
changed, so it now has four seeds. Without tunnels they take 61 to 90 s.

**Cost.** After such a wait, messages cross three links instead of one for the rest of that computation. One liar can cause that.
Stalls of all of a node's links at once are not bypassed.

## Seed 41085

At `5dea80e` a daily verdict took 80 s. Outliers of up to 1.2 s made each computation take 16 to 21 s. A member crashed late in the first one,
and a policy change after the cut-off gave the date a checkpoint of its own, so the verdict waited for four.

`breach_shows_within_sixty_seconds_despite_a_crash_a_cut_off_and_a_new_policy` scripts that. Of 20 seeds, 16 exceed 60 s without the second
copies, with up to 73 s. With them all take 38 to 47 s.

The members also run the remaining rounds of a step after a peer is silent. Cancelling those saved about 3 s, but a liar that withholds from one member then failed
4 attempts instead of 1 in `firm_that_withheld_from_one_member_is_not_on_the_next_committees`, so that was undone.

## Open in 0.3.0

[Fewer rounds](../../checkpoint-rounds.md) have since changed the figures below.

With outliers of 3 s a computation still takes about 20 s or more. A breach just after the start of a checkpoint waits for two:

| variant | breach shows after | seeds over 60 s |
| --- | --- | --- |
| the copies prefer auditors as relays, of which 8 firms leave one | 48 to 76 s | 11 of 30 |
| they use auditors and ledger nodes alike (chosen) | 44 to 65 s | 2 of 40 |
| the same, with copies from the second round on | 40 to 64 s | 2 of 40 |

A later attempt shortened the computation. The comparisons open only uniform values until their last step, so they now run beside the checks of the totals, and only that step waits.
The [order of checkpoints](second-closing-date-shows-breach-late.md) also removed one of the four computations of seed 41085.

| case, with outliers of 3 s | comparisons after the checks | beside them |
| --- | --- | --- |
| a breach just after the start of a checkpoint | 49 to 66 s, 4 seeds | 37 to 52 s, 8 seeds |
| a member also crashes in that checkpoint | 60 to 86 s; 10 of 10 seeds fail | 55 to 64 s; 3 of 10 fail |

The cost is that an attempt that fails its checks has already spent CPU on comparisons. The second case remains; see
`known_issue_breach_shows_within_sixty_seconds_after_three_computations_with_long_outliers`. Extending a failed checkpoint's range would remove one computation there, but none if the crash is in the
second checkpoint, so it was not built.

### A third path (not kept)

A computation takes about 22 s, and a crash fails an attempt after 3 to 15 s. A crash late in the breach's own checkpoint therefore costs three computations, which no planning avoids:
`known_issue_breach_shows_within_sixty_seconds_after_a_crash_in_its_own_checkpoint`. About 8 s of a computation are rounds in which a connection and its tunnel both stall,
so a prototype sent each fragment through two tunnels with different relays.

| variant, seeds 0 to 19, with a cut-off and a new policy | crash in the previous checkpoint | crash 12 s into the breach's own |
| --- | --- | --- |
| one tunnel (kept) | 53 to 82 s; 12 fail | 54 to 73 s; 16 fail |
| two tunnels after the first outlier | 46 to 58 s; none fails | 50 to 73 s; 7 fail |
| two tunnels from the first round, on every network | not run | 49 to 60 s; 1 fails |
| a simulator in which relayed packets have no outliers, as the limit of further paths | not run | 43 to 51 s; none fails |

Neither prototype removes the issue. With them a fragment crosses five links instead of three, after any wait of 400 ms or always, and the comparisons of 40 members send 191 MB on one path.
A loaded network has such waits without outliers, and the effect there was not measured. A fix needs fewer rounds as well: the comparisons take about 50.

### Auditors that wait for a core

Each of a computation's 90 rounds waits for its slowest member, and no relay bypasses a descheduled process. In the simulator, 11 auditors run in turn for one time slice each:

| wait between an auditor's slices | 0.1 s | 0.3 s | 0.5 s | 0.7 s | 1 s | 1.2 s |
| --- | --- | --- | --- | --- | --- | --- |
| a breach just after the start of a checkpoint shows after, seed 0 | 20 s | 31 s | 48 s | 67 s | 97 s | over 20 minutes |

In the last run at least 4 attempts failed in their computation, and the first checkpoint was stored after 16 minutes. See `known_issue_breach_shows_within_sixty_seconds_if_auditors_wait_a_second_for_a_core`.
No fix was tried: fewer rounds would move the limit, and no protocol keeps a deadline under every shortage of CPU.
