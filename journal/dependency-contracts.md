# What Curlew assumes of its libraries

A model's review listed mismatches from reading. Paths below start at the dependency's crate.

## One ledger node could exhaust the others' memory: fixed

A channel's queue has peers × burst slots with "no per-peer reservation or fairness"
(`commonware-p2p/src/authenticated/lookup/network.rs`, `register`), each mux subchannel gets as many
(`utils/mux.rs`), and one size limit covers all channels. The review missed the other direction: each connection
has two send queues of 256 messages (`authenticated/relay.rs`), which a peer fills by asking for history and
reading slowly.

| option | judgement |
| --- | --- |
| Drain each channel into queues of our own. | One more task for every message, and the library's queue is bounded only while that task keeps up. |
| Stop reading a peer's connection at a total. | Votes for the next epoch, which nobody reads yet, would stall the current one. |
| Charge each buffer until it is dropped. | Chosen. `Bytes::from_owner` carries the charge through every queue, because the library slices and never copies. |

The charge starts in a wrapper of the public `Upgrader` trait, which reads two bytes of the library's frame. If that
encoding changes, no message passes. Two traps: an empty slice drops its owner
(`commonware-runtime/src/iobuf/buf.rs`, `split_to`), so empty messages are refused; and whatever Simplex keeps of a
vote would keep its charge, so Simplex gets copies. With the charge disabled, the three tests of budgets fail.

## Vote durability: fixed

The voter hands a vote to the batcher before it calls the sender
(`commonware-consensus/src/simplex/actors/voter/actor.rs`, `publish_vote`), and we saved in the sender. Its stated
rule is that the journal's sync comes first (`notify` asserts it). Saving in every sync would add a disk sync
after the notarization and one after the finalization, both on the critical path; I did not measure that. Instead
the sync reads the blob as a restart would, and saves if it finds a new vote or cannot read it. Safety now rests on
the stated rule and on the reader that recovery uses anyway.

12 nodes, 2,000 entries a second, test profile, 6 alternating runs each on a loaded machine:

| | CPU per node and block, ms | p50, ms |
| --- | --- | --- |
| before | 9.4 to 11.2, mean 10.5 | 38 to 54, mean 46 |
| after | 10.0 to 11.5, mean 11.2 | 38 to 63, mean 48 |

Two earlier pairs gave a p50 of 50 and 46 before, and 76 and 81 after, with 3 to 4 times as many runnable threads
after. `read_at_buf` now fills the caller's buffer.

One vote [may skip its sync](deferred-notarize.md). That rests on a second rule: after a replayed vote to nullify, Simplex neither proposes nor
notarizes in that view (`voter/round.rs`, `propose_ready` and `can_construct_notarize`). `leader_that_loses_its_vote_to_notarize_proposes_no_second_block` pins it.

## Network settings: partly fixed, partly refuted

They now start from `Config::recommended`, and each departure has its reason beside it. 128 handshakes a second
with a 5 s timeout let one address hold 768 of 1,024 slots; now it is 112 of 512. One address can still use up its
own subnet's quota, since the listener charges both limiters before it checks either (`lookup/actors/listener.rs`);
its neighbours are then still dialed.

The address check stays off: it compares the source with a registered address, which a node behind NAT or a DNS
name does not have. Timestamps stay unchecked: "A valid Syn can be replayed within the accepted timestamp range.
The final confirmation proves possession" (`commonware-stream`, module `sake`), and the listener reserves a peer's
connection only after that. A replay costs one handshake slot, as any TCP connection does.

## Others

| assumption | result |
| --- | --- |
| `postcard::experimental::serialized_size` | Fixed: `serialize_with_flavor` and `ser_flavors::Size` are stable (`postcard/src/lib.rs:75`). |
| Request heads have at most 64 KiB. | Fixed for HTTP/1.1 with `max_buf_size`. hyper compares after each read (`hyper/src/proto/h1/io.rs:213`), so one read can overshoot; `hyper-util` does not expose the exact limit. |
| Sleeping in `on_thread_park` is safe. | Refuted as a fault. tokio skips the hook when work is pending and checks again after it (`tokio/src/runtime/scheduler/current_thread/mod.rs:426-447`), so no wake-up is lost; a test holds that. A timer is late by at most the interval, which is 19 ms on an auditor and 2 ms on a gateway. The simulator still omits it. |
| `blake3::platform` may be used. | Kept. It is "undocumented and unstable" (`blake3/src/lib.rs:99`), but the version is exact, the call is safe, and a test compares it with `blake3::hash`, which can replace it without a change of format. That would cost about 6% of the proof's time by [an earlier measurement](cryptographic-review.md). |
