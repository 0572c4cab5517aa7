# The parts of the gateway

## Problem

`Gateway` had 30 fields, and 158 methods in 26 files that could each change any of them. Every feature edited the same type.

## The move

| step | result |
| --- | --- |
| Files into directories, fields into one struct for each part | 12 fields |
| Methods onto the part whose state they use | 10 fields; each part imports only parts below it |

The plan had four parts. Two more appeared. `ledger` holds what every part reads. `admission` could not stay in `submission`: it needs
`reads`, which needs `verdict_durability`, which changes `submission`. `OwnBatch` lost its field of `verdict_durability` for the same reason.

`submission` takes what it needs as parameters. The upper parts have a struct of borrows with the field names of `Gateway`, so their bodies did
not change. `ReplicaContext` borrows nearly everything, because a replica executes whole requests. Cycles remain between the files of `replicas`
and of `verdict_durability`, whose contents were about to be replaced.

Evidence: seeds 0 to 9 at `--log-level trace`, plain, with `--replicas` and with `--pruning`, give 47,608 lines before and after both steps.
They are identical apart from the wall time.

## Timers

`curlew-timers` replaced 7 hand-written doubling delays in 6 crates. The bounds are const parameters, so a struct with a `Backoff` keeps
its derived `Default`. The ledger's delays are replicated state, and were left alone.

The gateway's `TimerTable` has 6 timers. Retransmissions, claims and heartbeats still share the tick of 100 ms, which costs one wake-up for all.
