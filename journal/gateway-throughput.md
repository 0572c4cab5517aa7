# A gateway's throughput over real links

## Questions for separate machines

One machine has no real TCP at a distance: its kernel has no `netem`, and [a delay in user space](latency-tail.md#tcp) costs too much CPU. The full network on 21 machines, as in [the earlier runs](where-the-time-goes.md#method), is to answer:

1. What does plain TCP carry from the busiest gateway's machine, and which share of it does an overloaded gateway use, also while it is paused?
2. What do a cold start and a round trip of 100 ms wait for: the window, TCP or the tunnel?
3. What did the fixes since 93e67695 cost, and what limits 60,000 payments a second?
4. What stops verdicts when the cut-off firms change, and what does work beside the peak cost?

## Method

Runs have 12 keys, 400,000 listed keys, BBR and a round trip of 30 ms, unless stated. *Plain TCP* is the acknowledged rate of 60 connections from the busiest gateway's machine to the 12 firms.
A *paused* machine runs a real-time loop on every core for 5 to 200 ms at once, half of the time. Commit 4430c5f9 was built without link-time optimization and with 16 code units, and then took 25% more CPU than the release build of 93e67695.

## What the first runs showed (commit 304e22a3)

| observation | figure |
| --- | --- |
| Plain TCP | 424 to 497 MB/s; 236 to 286 paused; 321 at 100 ms. The limit is the tunnel, and about 7% of the bytes are retransmitted at it. |
| An overloaded gateway did not collapse, paused or not. | It filled the link, but with 32 KB for a payment instead of 27.5. Substitutes doubled deals that were only queued. |
| A cold start at 100 ms did collapse. | The window took 6 s to reach 100 MB, and then stayed at 100 to 170. Acceptances took 700 to 1,100 ms, with 11% of the bytes retransmitted, while the link was half idle. |
| A cold start at 30 ms waited for the window, and then for cold connections. | `queue` was 190 to 340 ms in the first second, and `audit` 300 to 530. |

So the controller had two faults. It measured the link only with deals, which need an ordering first and reach a fifth of the connections. And it took any delay above 700 ms for a queue in the uplink.

## Options

| option | verdict |
| --- | --- |
| Padding at start-up | Not built. A link that changes afterwards would get a wrong first window. |
| Padding while the window is in use and the link idle | Built. It takes two round trips, during the first ordering. |
| A third round of padding, to warm TCP further | Built and dropped: a first second of 946 ms against 741, one run each. |
| Only the uplink's own delay counts in full | Built. In the simulator, with reports 1 s late, it raised the link's share from 42 to 56%. |
| A floor from the best recent rate | Built. It gave those 42%. |
| A purely rate-based window | Not built. It needs a second rule for holders that are slower than the link, and the floor reuses the present one. |
| A substitute waits as long as its batch's deals did | Built. Attested shares fell from 10, 4 and 5% of an auditor's to 4, 2 and 1% under overload, with all four changes and a longest wait of 1.5 s. It is now 750 ms. |
| No early substitutes under saturation, with a pacing credit of 250 ms | Built and dropped: 9,617, 11,337 and 10,923 payments a second against 10,177, 10,640 and 10,572, with 12 to 27% stolen. |
| CUBIC | One run each: 15,480 a second against 13,275 at 30 ms, but a collapse at 100 ms, with a p99 of 11.7 s against 2.2. |

**The four built changes have no alternating runs of their own.** Together, switched within one network, they gave those 10,177 to 10,640 payments a second against 11,049, 9,532 and 8,999.

## Results

These are 3 alternating runs of 93e67695 and 4430c5f9, each on a new network.

| load | 93e67695 | 4430c5f9 | stolen from the median and the worst machine |
| --- | --- | --- | --- |
| one overloaded gateway, payments a second | 13,193; 13,458; 12,047 | 14,840; 14,935; 14,106 | 0 to 3% from its own |
| its bytes over plain TCP's | 97; 94; 82% | 106; 94; 93% | |
| the same at 27.5 KB a payment | 79; 75; 69% | 89; 83; 80% | |
| paused, payments a second | 6,569; 6,596; 6,150 | 6,692; 7,133; 6,748 | 0% from its own |
| its bytes over plain TCP's | 74; 87; 88% | 79; 86; 95% | |
| the same at 27.5 KB a payment | 63; 77; 70% | 64; 83; 77% | |
| a cold start at 20,000/s: p99 of the first second, ms | 1,745; 1,229; 1,212 | 893; 1,090; 565 | 6 to 10%; 25 to 54% |
| of the second one | 1,057; 987; 872 | 479; 494; 350 | |
| the same at 100 ms: p99 of 15 s | 8,479; 11,887; 9,593 | 2,509; 1,566; 1,908 | 3 to 5%; 33 to 58% |
| worst second after the third | 9,241; 11,600; 10,748 | 2,785; 2,073; 1,942 | |
| payments without a verdict after 12 s | 818; 2,830; 959 | 0; 0; 0 | |

Without mimalloc's large pages, the first second had 741, 819 and 618 ms against 995, 901 and 750, in 3 alternating runs whose generator lost 40 to 53% of its time. That change followed 4430c5f9.

A model tester's files used 82 to 97% of 20 and 100 Mbit/s, and 67% in one run, against 85 to 100% with 93e67695. At 100 ms and 100 Mbit/s they used 77 to 82%, against 60 to 64%. That machine was overloaded, and the commit was 1dab3dda.

## What stands in the way

- **The first second.** A trace has the last holder's deal after 107 to 223 ms in the first two seconds, and after 43 to 87 later. Padding of 50 KB warms a connection too little for deals of 500 KB.
- **100 ms.** A block's 15 MB leave as one burst, of which the network drops about a tenth. Pacing below the transport was not built. A step from 30 to 100 ms was not run.
- **A paused gateway** is near its CPU limit too: it takes about 380 µs a payment, and its machine was 73 to 76% busy with the loop.
- **A round of padding** took 4.6 s at 1 Mbit/s, and goes to auditors on slow links too.

## Wrong guesses

- I expected pauses to shrink the window to nothing, as on the hosts of the earlier runs. With pauses of up to 200 ms it never fell below 85 MB, in either release. That collapse is therefore not reproduced, and not shown to be fixed.
- I took 91 missing verdicts for a bug. My script had stopped the network too early.
