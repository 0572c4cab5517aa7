# A limit of 0 toward a removed member did not apply

Found by a model tester of the operator's tools. After `member remove m03`, the firms approved `*,m03,EUR,0,0`, as the manual suggests. A payment from m01 to m03 passed.

**Cause.** A leaver's rows are kept for its open dates unless the new file has the identical scope. The kept row for the pair then preceded the new one.

**Fix.** A new row for the leaver and `*` also replaces its kept rows in that direction. The tester proposed a refusal, but the file is not ambiguous: without the removal it means the same.
The command applies this at once, and the ledger's amendment of pending limits from version 5 on. While firms use both releases, such a file gives two proposals, and neither passes without its own quorum.

**Test.** `row_for_a_leaver_and_any_member_replaces_its_kept_rows_in_that_direction`.
