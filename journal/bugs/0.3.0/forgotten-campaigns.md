# A late command lost its campaign after 32 later ones

**Found by** a model tester of the operator's tools.

**Symptom.** A late `refresh` timed out and left an approval of a further refresh. A late `auditor remove --wait` of a leaver with stranded transactions waited for ever instead of failing.

**Cause.** Both read the list of finished campaigns, which had the latest 32. One run with 4 lost disks had 28 within a minute.

**Fix.** Under the revised rules the list also keeps the latest refresh, and each drain with stranded rows while one of its leavers is not retired.

**Test.** `status_keeps_the_latest_refresh_and_a_stranded_drain_after_many_campaigns` fails without it.

**Cost.** The status has at most one more entry, and one for each leaving auditor.
