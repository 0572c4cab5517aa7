# Cost of the fixes after release 0.4.0

Release 0.4.0 against 304e22a3, which has the fixes, at size class 12 with 400,000 listed keys. **Two fixes had a cost that mattered:** the index's write log stopped the gateway's event loop
several times in each block, and the new screening doubled a gateway's time for an ISO 20022 payment with addresses. On 21 machines at 20,000/s the two builds had the same latency, in one run each: a p50 of 281 and 279 ms.

## Method

One machine of 32 Zen 5 vCPUs, which seven other sessions kept at a load average of 60 to 280. The cluster had 12 firms with one auditor each, and 4 members. Payments had two IBANs, two names and two BICs, and in
ISO 20022 also four address lines. **The totals of whole runs differ by 30% between equal builds there**, since a starved cluster makes fewer blocks. So the figures are counts, parts of profiles, and single-threaded timings.

## Each fix

| fix | cost at 304e22a3 | now |
| --- | --- | --- |
| the index's write log | 409 writes in 9 s at 500/s, each with a wait of the event loop; 3,271 futex calls against 1,449; a new thread for each flush | [No wait of the event loop.](#the-write-log) 84 writes and 1,639 futex calls in such a run, which had about a tenth fewer messages. |
| the auditor's counter files | 2 renames and a write for each commit, before its acknowledgement: 4 of the store thread's 52 µs a payment at 5,000/s. No further sync. | The same. |
| screening of parts, numbers and other address lines | see [Screening](#screening) | Named payments of CSV cost a gateway less than in 0.4.0. Those with four address lines still cost it about 15 µs more. |
| bounds on requests | the scan of the JSON takes 0.4 µs a payment on the event loop | The same. |
| timer reports | Under 0.1 µs a payment in the ledger nodes' profile, and no further sync, without voidable payments | The same. Not measured with voids. |
| the client's retry loop | None that shows in `curlew check` of CSV below | The same. |
| the waits of reads | Not measured alone. The event loop took 3 µs more for a payment of `curlew check`. | 1 to 2 µs more than in 0.4.0 |

## The write log

A write waited until the log's thread had appended it. A block, its vote receipts and its verdicts are separate writes, and that of a block precedes its deals. Each wait is two wake-ups, which under
`SCHED_BATCH` on a busy machine each wait for a processor. Those waits also used up the budget of 500 ms that is meant for a slow disk.

The promise is only that a kill loses nothing that was *served*. So writes now stay in a buffer, and each authenticated response, each chunk of a stream and each frame to another replica waits until the log has all earlier writes.
Only the frames block the event loop. One thread serves all logs in order, so a log's end record precedes any confirmation from the next. Only the time inside `write` counts toward the budget.

**Its effect on latency is not measured.** At 3,000/s, the p50 of either build was between 68 and 2,802 ms, with the machine's load.

| rejected | reason |
| --- | --- |
| wait once for each round of the driver | Readers on other threads would see rows that are not logged, and deals would still wait. |
| a shared mapping | A frozen file system blocks its page faults. |
| `RWF_NOWAIT` | ext4 does not support it for buffered writes. |

## Screening

CPU µs for a payment of `curlew check`, in 3 alternating runs of 40,000 and 20,000 payments. Only the last build lacks link-time optimization.

| input | process | 0.4.0 | 304e22a3 | now |
| --- | --- | --- | --- | --- |
| CSV | gateways | 32, 34, 32 | 42, 44, 39 | 32, 29, 29 |
| | the command | 9, 10, 9 | 9, 10, 9 | 10, 9, 11 |
| ISO 20022 | gateways | 33, 38, 35 | 76, 81, 76 | 51, 46, 54 |
| | the command | 80, 79, 82 | 116, 136, 124 | 73, 67, 51 |

µs for a payment on one thread, as the best of 20 passes over 300 payments, in 3 alternating runs without link-time optimization:

| step | 304e22a3 | now |
| --- | --- | --- |
| validate a named payment of CSV or JSON | 19.4, 20.4, 21.1 | 14.9, 14.1, 15.1 |
| validate one of ISO 20022 | 47.1, 45.1, 45.1 | 34.7, 33.1, 32.0 |
| validate one of `bench`, with 12 values | 15.4, 16.3, 15.5 | 15.6, 14.8, 14.4 |
| read one of ISO 20022 | 106, 100, 98 | 48, 42, 41 |

- Scans that need a digit, a label or a separator now end early without one. The keys of over 80,000 values, built from the tests' strings, have the same hash before and after.
- The reader of ISO 20022 derived every key only to report errors, in both passes of a command and again in the gateway. It now does so only for a payment near a limit. The reader is one thread, so this doubles the rate of one file.

## Found in the same profiles

| change | result for a gateway |
| --- | --- |
| A Bloom filter of 1 MiB precedes the search of the list. | 8.0, 7.8 and 7.4 µs a payment of `bench` fell to 0.7, 0.6 and 0.3. `bench` itself searches the list too, and took 44, 46 and 30 µs for 56, 58 and 55. |
| A payment's keys are boxed, which removes 770 of its 1,070 bytes from each copy and from the table of pending payments. | **No measurable gain in CPU:** the event loop's copies took 4.2, 4.4 and 4.5 µs before, and 4.1, 4.5 and 2.6 after. |

**mimalloc's large pages.** It keeps a page of 4 MiB for each thread and each size class from 84 to 512 KiB, and deals have all those sizes. In the first 2 s of a load, zeroing new memory took a quarter of the gateways' CPU.
With `-DMI_ENABLE_LARGE_PAGES=0`, these were the resident MB after 5 s at 8,000/s, in 5 alternating runs. CPU and latency differed by less than the noise. mimalloc 2 saved nothing.

| role | default | without large pages |
| --- | --- | --- |
| 8 gateways | 2,276; 2,501; 1,736; 2,758; 2,445 | 1,587; 1,017; 1,291; 1,958; 1,693 |
| 12 auditors | 1,706; 1,863; 1,703; 1,923; 1,693 | 1,135; 1,096; 1,102; 1,343; 1,142 |
| 12 ledger nodes | 2,522; 2,463; 2,353; 2,593; 2,509 | 2,104; 1,895; 2,037; 2,011; 1,967 |

The crate has no feature for it, so it needs `CFLAGS` under `[env]` in `.cargo/config.toml`.

## Wrong guesses

- A profile on separate machines had 26% of an auditor in `memmove`, and I looked for a quadratic copy. Other profiles of the same code have such a peak in the kernel's page zeroing or nowhere, so it is probably the host, which takes back unused memory.
- Copies were 15% of the busiest gateway's event loop, and I took them for moves of payments. They are probably the deals that it encrypts itself.
- I expected the counter files to add a sync of the directory. They add none.
