# Pacing the stores' background work

## Problem

Every gateway indexes the same ledger, so all fill their stores at one rate. Started together, they flushed in the same instant and merged at full speed,
in bursts that double: 80, 140 and 270 MB in the first 32 s at 20,000/s. That second had the worst p99 of a profiled run.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| a random phase alone | It moves a burst by 2 s. A large merge still runs at the disk's speed. |
| a fixed rate | It is too slow for one gateway with the whole load, or too fast for 40 on a disk. |
| a token bucket for the machine | Gateways are separate processes, and in production separate machines. |
| leveled runs of bounded size | It changes the footer chain, and so the stored format. |
| a schedule that follows the store's own writes | Chosen. |

The next merge of size S is due after S more bytes. A merge that processes 4 bytes for each written one ends after a quarter of that, at any rate. Two
floors cover a quiet store: 1 MiB/s, and completion in 15 minutes, because a restart discards a merge. A merge that is behind does not sync each step, so a disk with
slow syncs does not limit it. Nice 19 would give a merge 1.5% of a contested core, so it has nice 5. A flush is not paced: it normally has at most 4 MiB, and answers can wait for it.

Drawing the least input count from 4 to 7 spreads the doubling sequences over an octave. The flush deadline keeps its phase through early flushes and stalls;
it used to restart at each flush, so one stall of the ledger aligned all gateways.

## Numbers

`lsm_bursts DIRECTORY 40 1000 150`, one run each, development profile, on a busy machine. Bytes are those passed to `write`, by all stores.

| | before | after |
| --- | --- | --- |
| worst second, MB | 369 | 68 |
| seconds above 100 MB | 19 | 0 |
| total, MB | 6,155 | 5,353 |
| CPU, s | 44.8 | 40.1 |
| files of a store with merges' outputs, mean; most | 3.4; 8 | 7.5; 17 |

The floor is the mean, 36 MB a second, and the worst second is 1.9 times that. Rows have random keys here, and none is replaced or dropped. The effect on a
cluster's p99 was not measured, nor a run long enough for merges of gigabytes.

The price is the file count: the inputs of a paused merge stay, and a lookup of a new key reads one filter of each. I did not measure that cost. Deleting a large
input is still one call.

One timer came (the poll of a paused job), and one counter (flushed bytes). The files' format is unchanged.

## Not built: one write for another member's batch

A gateway writes a batch's row in each block that changes it, about 3 times. The buffer replaces the earlier versions, so a run gets a second one only if a flush falls
between them, and merges would hardly shrink. At 37 batches a block and 40 gateways, one write would save about 4 encodings and insertions for each payment; I guess 4 µs.
Listings read unsettled rows from the store on other threads, and each flush must hold every row up to its cursor, so it needs a shared overlay that flushes include.
