# Signs, pages and days of statements were lost (F4)

**Found by** model testers of the input files and of the message formats.

**How it showed.** A balance with `CdtDbtInd` `DBIT` was filed as a credit. Page 1 of a camt.053 was filed as the day. A day without entries was not filed, and failed.

**Cause.** A sign column was recognized only by the end of its title. Pages were recognized only by `INTM`. Rows existed only for dates with entries.

**Fix.** Ignored cells are checked for debit marks. Each page break that `MsgPgntn` or `StmtPgntn` announces needs a page on both sides. Statements of one day join in the order of their sequence fields, `ITBD` marks a break, and an application header applies to one message. A day without entries has unchanged balances. Filing every weekend would cut off unused dates on a local cluster, so `statement submit` files those only if the network needs them.

**Tests.** `debit_mark_in_an_ignored_column_is_rejected_under_any_title`, `every_announced_page_is_required`, `page_may_end_with_an_interim_balance`, `statements_of_one_day_join_in_the_order_of_their_sequence`, `addressee_applies_only_to_its_own_message` and `day_without_entries_has_unchanged_balances`. Each failed on release 0.2.0. The scripts' cases pass.

**Cost.** An ignored column with the cell `D`, `S` or `-` is refused, unless its title shows a description.
