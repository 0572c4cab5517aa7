# One liar among 7 firms blocked repairs from 5 holders

**Found by** a model tester of the fixes, with `repro_aborted_tag_check_blocks_repair.py`. Promises: R7, B7. R13 requires 7 other firms.

**Symptom.** With 7 firms, 2 empty disks and an auditor that withheld one round, 0 of 300 payments were repaired in 70 s, and no checkpoint finished. `status` advised declaring the honest holders lost.

**Cause.** It was a regression. Every move from 5 holders takes a tag check, which any new holder can abort or keep from starting, and with 7 firms the liar must get a seat.

**Fix.** New holders post the rows whose 5 values are on a cubic and that have no further holder. While only 7 firms can take seats, the ledger counts a task's attempts in which
such a row gets no result. At the third, which has had the longest timeout, the row moves as `unverified` and keeps its previous shares. With more than 7 auditors it is the tenth, so that each seat can be tried with another.

One liar cannot change such a row, and with 2 it has only 3 honest shares. A row with a sixth holder that is down, evicted or omitted still waits, because
[two liars could destroy it](two-liars-among-five-holders.md) despite 4 honest holders. The commands now advise `--lost` only for a disk that is gone.

**Tests.** In `reshare::seven_firms`, the three tests that end in `blocks_no_repair_from_five_holders` fail without the fix; one was the expected failure.
`two_liars_that_abort_tag_checks_change_no_row_whose_other_holders_are_only_down` fails if further holders are ignored. The simulator's check of `unverified` moves now allows this case.

**Cost.** The simulated repair takes about 80 s, and 340 s with 8 auditors. The mark is permanent, so a liar among 7 firms can mark honest payments that have lost 2 holders, and their later moves from 5 holders skip the tag check.
Three aborts of one range by crashes did the same, until the aborts got [a least duration](restart-lets-liar-mark-rows.md). One post and three fields of the ledger's state are new.

## Open: the liar also falsifies or withholds its old share

See `known_issue_holder_with_wrong_shares_among_seven_firms_blocks_no_repair`. Release 0.2.0 has this limit too. Five values do not show which one is wrong, and any 4 fit a cubic. Only the tags can tell, and their check
needs all 7 seats. A move without it would let one liar destroy a row that has 4 honest holders, so the row waits for an eighth firm.

A holder that claims its rows and posts nothing else has the same effect: see `known_issue_holder_that_withholds_posts_among_seven_firms_blocks_no_repair`. A model tester of the fixes showed it twice
on real processes, where `auditor replace` without `--lost` and `firm add` each ended it. `status` advised only starting that auditor or `--lost`, since it also skips the census.
The advice now names the replacement (`remedy_for_an_absent_holder_covers_one_that_runs`).
