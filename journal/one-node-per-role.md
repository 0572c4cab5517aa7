# One node for each role

## Problem

The state machines were shared, but their composition existed once for the processes and once for the simulator.
The simulator's ledger server lacked four requests, the author check and the quotas. Its auditor passed blocks to the job
runner without the store, and had a disk counter of its own.

## The ledger server

| option | verdict |
| --- | --- |
| a state machine that emits reads and takes their results | Not built. Each reply reads several blocks, so each would need its own continuation state. |
| blocking functions over a read trait | Not built. Every feed item would cross to a blocking thread, although most come from a cache. |
| `async` functions that await only the traits `Archive` and `Host` | Chosen. The process spawns the same tokio tasks as before, and the simulator polls them without a runtime, as the job runner does with its tasks. |

A Byzantine node in the simulator now runs the real server and alters its input and output.

## The auditor

`StoreWriter` and `JobQueue` hold what the store thread and the job thread decided. The threads and their channels remain.
The simulator cannot run `ShareStore` itself, which starts threads and reads the clock, so it has a `Store` in memory
with the same `Counter`. The job queue now passes at most 1,024 fragments before another input, as before, but has one bound on
the inputs of a round in place of two.

The gateway needed no move. Its driver and the simulator only pass values in and out of `Gateway`.

After both changes, all 414 simulator tests passed without an edit.

## One ledger client

The gateway dropped a reply after its timeout and asked another node first in each query. An operator's session accepted late
replies and stayed with one node. `LedgerClient` accepts late replies, or a large one on a slow link could never succeed.
The first node stays a parameter: a status cannot be verified, so a gateway must not stay with one node, and a
command must not wait for a stalled node in every twelfth query.

## Operator commands and the local cluster

`Operators` and `Gateways` held an optional `LocalCluster`. A wrapper in the command line would have skipped the
wait for the cluster's roster wherever one method calls another, so both are generic over the trait `Cluster`.

`curlew-faults` contained the whole command line. It still contains the nodes, so that no executable called `curlew` in
`target/release` can lie, and runs operators' commands from the real executable.

## One disk abstraction

| were | are |
| --- | --- |
| a `Disk` trait for the store, and `std::fs` elsewhere | `curlew-disk`, with one simulated disk |
| two atomic replacements | `replace_file` |
| consensus's register, and the vault's mirror | Both remain, on the same trait. The mirror overwrites both copies to destroy the previous key, which takes two syncs. The register is on the path of each vote, and takes one. |
| consensus's log, and the intake log | Both remain, on the same trait. The intake log encrypts, pads to blocks and recycles its files, and both formats are fixed. |

The first run of the register on the simulated disk failed at seed 290. After a failed sync, Linux keeps the written
pages readable but clean. A restarted process took that copy for durable and overwrote the other one, so a power loss
could bring back a value older than a completed write. The register holds a node's votes. It now rewrites its latest copy when it is opened.

The archive's index, the reads of snapshots and `curlew-lsm` still use `std::fs`.
