# A plan omitted an auditor without a fault (not reproduced)

**Found by** a model, in an intermediate build of the work on [slow firms](../../slow-firms.md): seed 2711 failed `JustifiedBlame` with "a plan omits AuditorId(16)". Its log was not kept.

The mode was most likely the default one, which `update_is_never_older_than_an_earlier_lookup` runs with that seed. `--slow-hosts` marks every auditor as disturbed, which excuses any omission.

| search, on `2cb682b3` | runs | with that violation |
| --- | --- | --- |
| seeds 2612 to 2811, and seed 2711 of `--slow-hosts`; this build also had the history checks of `1bb465e5` | 201 | 0 |
| the schedule of seed 2711 with other delays | 80 | 0 |
| a refresh during 12 restarts of 4 auditors | 180 | 0 |
| a refresh that loses all fragments, during 40 restarts of one auditor; only the plans were checked | 263 | 0 |

**Hypothesis,** not confirmed. The seed restarts 5 auditors, and neither auditor of 16's firm has a fault. A simulated connection's start can take 20 times the
link delay, so a restarted auditor can report one peer as unreachable. A retry then omits [a cover](../../../docs/internals/resharing.md#broken-links), which can be that peer, while `check_omissions`
excuses only the restarted end. In the last search, 2 plans gave no seat to the restarted auditor and to 1 or 2 others, but omitted only the restarted one as a holder.

If so, the ledger acts as documented, and the check should excuse the peers that a restarted auditor has reported.

**Later evidence.** With [a faster disk check](testers-leads.md), `jobs_finish_with_broken_links_and_lost_disks` listed an intact link of a restarted auditor as broken. That is the
hypothesis's first step. No omission was reproduced, so the check is unchanged.
