# Bursts on idle connections

A lane uses a gateway's connection to an auditor in a random fifth of the blocks. [An experiment](../experiments/transport-bursts)
times 50 such bursts and their replies, with 1,500-byte packets and a round trip of 30 ms. Cells are p50 / maximum in ms, for two
pairs of machines (four for QUIC, as a range).

| transport | 60 KB | 300 KB |
| --- | --- | --- |
| TCP, BBR | 43 / 47, 47 / 59 | 43 / 54, 43 / 44 |
| the same with a small frame in each block | 43 / 44, 44 / 59 | 43 / 45, 43 / 49 |
| TCP, CUBIC | 34 / 99, 33 / 97 | 31 / 95, 64 / 131 |
| the same with a small frame in each block | 33 / 40, 32 / 36 | 32 / 34, 33 / 37 |
| QUIC (quinn's defaults) | 53-56 / 62-74 | 56-57 / 59-65 |

The wrong guess, from the kernel's window validation, was that small frames would not keep CUBIC's window open. They do, and CUBIC
is the usual default. The transport now sends a heartbeat after 180 ms of idleness for 3 s after a burst, unless the socket uses BBR or
loopback. That interval was not timed by itself; the experiment's is 45 ms. QUIC was the slowest in the median, and is not used.
