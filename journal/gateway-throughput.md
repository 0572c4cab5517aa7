# A gateway's throughput over real links

## Questions for separate machines

One machine has no real TCP at a distance: its kernel has no `netem`, and [a delay in user space](latency-tail.md#tcp) costs too much CPU. The full network on 21 machines, as in [the earlier runs](where-the-time-goes.md#method), is to answer:

1. What does plain TCP carry from the busiest gateway's machine, and which share of it does an overloaded gateway use, also while it is paused?
2. What do a cold start and a round trip of 100 ms wait for: the window, TCP or the tunnel?
3. What did the fixes since 93e67695 cost, and what limits 60,000 payments a second?
4. What stops verdicts when the cut-off firms change, and what does work beside the peak cost?
