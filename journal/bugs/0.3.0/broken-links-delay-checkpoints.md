# Several broken links delayed a checkpoint beyond 60 s

**Found by** a model tester of the fixes, with `repro_broken_links_delay_checkpoints.py`.

**Symptom.** Among 12 firms, a checkpoint covered 500 payments after 84 s with 3 disjoint broken links, and after 104 s with 4.
Three seeds of the simulator take 47 to 50 s with 3 links, and 55 to 63 s with 4.

**Cause.** Fewer than 7 firms have no broken link, so the checkpoint excludes a vertex cover and requests a resharing. In a simulator trace with 4 links,
the cover leaves about 70 rows with 4 holders, and those wait 30 s for a fifth. The remaining rows then need other covers, one in each retry.
The first attempt, which omits no holder, takes only 2 s.

**Fix.** [Tunnels](no-four-connected-holders.md). A link that has one is in no cover, so nothing is reshared. Skipping the wait instead
would have let one liar's false link reports force the weaker check of 4 holders at once.

**Test.** `checkpoint_covers_payments_within_sixty_seconds_despite_broken_links` was an expected failure before.
The script exits with 0, and its checkpoint takes 7 s.
