# One lagging replica made the others answer 503, and voids were lost (find 4 of `core`)

**Found by** a model tester of the core promises. With one of 3 processes 800 ms behind the ledger, every array at the other two got 503 after 10 s, and 17 to 22 of 60 timely voids ended `final`.

**Cause.** Each round of a request asked the owner for the height of the coordinator's latest proof of recency. That height grew as fast as the owner's. Any change of height counted as progress, so no lag caused a takeover.

**Fix.** A request keeps the height of its first proof, and takes another only after its own read barrier. A process that lacks a block that another had 15 ticks ago is `Degraded`,
and answers 503 while another is available. Advice rounds leave it out if the others are a majority.

**Options.** The owner could queue the call until it has the block. That needs a bounded queue, and saves at most a tick. A threshold of 1 s would make a lag of 800 ms flap on a loaded machine.
The lagging process judges itself, because the others would otherwise take shards that it takes back. So a lagging process of release 0.4.0 keeps its shards.

**Cost.** A process is ready 2 s later after a stall of 1.5 s or more.

**Tests.** `lagging_process_delays_no_request_at_another_by_3_seconds` and `process_is_replaced_and_not_ready_while_it_lags_by_seconds`.
