# One liar among 7 firms blocks repairs from 5 holders (open)

**Found by** a model tester of the fixes, with `repro_aborted_tag_check_blocks_repair.py`. Promises: R7, B7. R13 requires 7 other firms.

**Symptom.** With 7 firms, 2 empty disks and an auditor that withheld one round, 0 of 300 payments were repaired in 70 s, and no checkpoint finished. `status` can advise declaring the honest holders lost.

**Cause.** It is a regression. Every move from 5 holders now takes a tag check, which any new holder can abort, and with 7 firms the liar must get a seat.

**No fix was tried.** The check stays, because two liars corrupted payments without it. A move that is marked `unverified` after repeated aborts, and keeps its previous shares, could end both.

**Test.** `known_issue_liar_among_seven_firms_blocks_no_repair_from_five_holders`, whose control passes.
