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
not change. `ReplicaContext` borrows nearly everything, because a replica executes whole requests.

Evidence: seeds 0 to 9 at `--log-level trace`, plain, with `--replicas` and with `--pruning`, give 47,608 lines before and after both steps.
They are identical apart from the wall time.

## Timers

`curlew-timers` replaced 13 hand-written doubling delays. The bounds of `Backoff` are const parameters, so a struct with one keeps
its derived `Default`. The ledger stores counts of failures in replicated state, so it calls `compute_backoff_ms` and keeps its formats.
The frozen rules of release 0.1.0 keep their own shift. Four other doublings are not delays after a failure, and stayed: the pacer's slowdown,
the stagger of repairs, the spacing of retention marks and a checkpoint's budget.

The gateway, the auditor, the follower and the archiver have a `TimerTable`. Retransmissions, claims and heartbeats of the gateway share one tick,
which costs one wake-up for all. A deadline of one batch, tunnel or job stays in that item, so the witness, the tunnels and the job runner have no table.

Only 21 timing constants meant the same as another one. Most others with an equal name or value have a different reason, and a merge would couple them
or change a value. A much lower count needs fewer mechanisms.

## Import cycles

| crate | cause | change |
| --- | --- | --- |
| messages | Identifiers were in the modules that validate them, and the certificates of jobs were beside the events that blocks contain. | `ids`, `tag`, `wall_time` and `schedule` are leaves. All certificates are in `certificate`. |
| consensus | `Node` held the types of its tasks, and the network imported each task's message. | `node` owns the shared state, `messages` the wire types and `peer` the keys. |
| indexer | `Index` held a cache and a summary whose modules read the index. | `batch` and `backlog` are leaves. |
| gateway | Three files of `verdict_durability` shared their leases. | `leases` is a leaf. |

The identifiers keep their public paths, because hundreds of imports name them.

## `ReadView`

`ReadView` replaced `Recovery` and three of the driver's eight watch channels. It has the bounds of served verdicts, the proof of recency and the next position.
The review also wanted one truncation of pages. The HTTP layer still cuts the page of a stale replica, because only it knows whether the request's proof failed,
and its test covers that rule with a stand-in backend. `ReadBarrier` and `StallProbe` answer different questions, and remain.

## Earlier releases

Each crate has at most one `src/compat`. Branches of a few lines stay beside their current form, as do four former readings in `curlew-formats` that share its private parsers.
No code that only serves older programs was left to delete: superseded entries take effect only in replays. `commitment_copy.rs` stays, because
advices of version 1 must still verify.

## Duplicates

A search for runs of 6 equal or same-shaped lines in product code found 288 pairs, 29 of them with equal text. Three groups were logic: the query of all ledger nodes,
the client's retries, and a new campaign's status, each written three times. The rest are signatures, field lists and the frozen rules of release 0.1.0.

## Counts

The review's script was not kept. This one omits tests and gives the review's figures for `Gateway`, but not for the rest, so compare within a row.

| | review | 05534e60 | 5a20d380 | 8e08fb2f |
| --- | --- | --- | --- | --- |
| `Gateway`: fields, methods, files | 30, 158, 26 | 30, 158, 26 | 11, 62, 3 | 11, 64, 3 |
| timing constants | 331 | 342 | 402 | 384 |
| the same with the simulator and the test tools | | 389 | 454 | 442 |
| hand-written backoffs, by reading | 9 | | 7 | 1, frozen |
| files that mention an earlier release | about 170 | 178 | 164 | 169 |
| of those outside `compat` | | 178 | 130 | 130 |
| import cycles; modules in them | 27 | 32; 182 | 33; 192 | 21; 112 |
| the same in the gateway, messages, indexer and consensus | | 6; 69 | 5; 59 | 0; 0 |

A timing constant is a `Duration` or has a unit of time at the end of its name. A file mentions an earlier release if it names 0.1.0 to 0.3.0, version 1, an earlier
release, format or rules, or a `former_` item. A cycle is a strongly connected set of a crate's top-level modules. The largest that remain are in `proof` (15 modules),
`sim` (13), `rules` (9), `auditor`, `http`, `ledger` and `node` (8 each).

Evidence for these steps: seeds 0 to 2 at `--log-level trace`, plain and with `--replicas`, `--pruning`, `--voids` and `--upgrade`, give over 50,000 lines that are identical
before and after each step, apart from the wall time. The simulator does not run the gateway's driver, the clients or the consensus crate. `stale_reads` and the tests of `curlew-http`
and `curlew-consensus` cover those.
