# Ledger nodes stay behind after a partition (K9)

## Found by

A model tester under load, who suspected TCP's backoff.

## How it showed

With 2 of 7 idle ledger nodes cut off in a network namespace at a round trip of 30 ms, `ss` showed their connections in backoff 3
to 5 at the end of partitions of 2 to 7.5 s. They then stayed behind for 1.7, 4.5, 3.5, 2.1, 3.0 and 3.1 s. The stall of 38 s at
20,000 payments a second was not reproduced.

## Cause

A consensus connection lasted through 10 s of silence, and a dial through 5 s.

## Fix

A connection is replaced after 3 s without 256 KiB or a whole message, and a dial after 2 s. Lowering the runtime's own timeout
would have limited the time for a message of 28 MiB.

## Tests

`silent_stream_fails_and_a_slow_one_does_not` tests the new stream. The same partitions then left the nodes behind for 3.0, 2.1,
1.8, 1.2, 1.6 and 1.8 s. A second pair of runs gave 0.4 to 4.6 s without the fix and 1.3 to 2.2 s with it. The load average was 50
to 200.

## Cost

Pings every 500 ms instead of 2 s. A peer that is paused for 3 s reconnects.
