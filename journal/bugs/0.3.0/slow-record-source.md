# One slow ledger node delayed a takeover (M33)

**Found by** a model's triage, and [confirmed](../../confirmed-remainders.md) in the simulator: a takeover took 33 s at a block interval of 10 ms.

**Cause.** A replica requested the records of 16 blocks at a time from one ledger node, and left it only after 600 ms without a reply. A node that answered after 550 ms
limited it to 29 blocks a second. The backlog grew, and a new owner admits no payment until it has all earlier records.

**Fix.** The window is now for each node, and the blocks beyond it go to the next nodes, up to a third of them and one more. So one that is not faulty has a window, and no
record is older than the timeouts of the others. A larger window at one node would exceed the 64 requests that it takes from a member. A shorter timeout would fail on long links.

**Test.** `slow_ledger_node_delays_no_takeover_at_a_short_block_interval` was the expected failure. There is no script on processes.

**Cost.** A replica with a backlog loads up to 5 of 12 ledger nodes instead of one.
