# The tail at 20,000 payments a second

## Problem

On [separate machines with quiet hosts](where-the-time-goes.md#does-tcp-make-the-tail), the p99 was 430 to 529 ms. The first second of each run had 620 to 740 ms and the others 350 to 430,
so that second, with 5% of the payments, set the p99. A new network had 2.2 to 2.6 s, nearly all of it in the busiest gateway's queue.

## TCP

[`experiments/tcp-distance`](../experiments/tcp-distance) delays packets in a network namespace, for kernels without netem. It works at low rates. At 10,000 payments a second it overloaded a
host that also withheld much CPU time, with BBR and with CUBIC, so it decided nothing. Separate machines then showed that TCP does not make the tail.
