# A listing ended too early or never (F28, F17)

**Found by** model testers of governance and of the gateway.

**How it showed.** `certificate --failed` omitted a just-confirmed failure. It and `verdicts` never ended under steady traffic, 150 ms from the gateway.

**Cause.** Each command had its own loop, which ended when a page did not advance.

**Fix.** Both use `Listing`, which fixes its end at the proven `next_position`, waits for undecided positions below it, and fails if it is incomplete.

**Tests.** `listing_has_exactly_the_positions_that_were_ordered_at_its_start` fails without the fixed end. The export script passed 5 of 5 runs, and the latency script twice.

**Cost.** A position that stays undecided gives exit status 1 after 40 s, instead of a notice after 5 s.
