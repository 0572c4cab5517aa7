# The main path: batches, sessions, votes and listings

## Problem

The reference design fixes the cryptography and the order of the steps. It leaves open how a gateway
survives a crash without storing payments, how many ledger rounds a verdict takes, and what each of
100 followers downloads. Choices without a figure below were made by reasoning, not measured.

## Baseline

The tag `baseline` is commit `6139ea655ded2a00fcad61e59c541c9a74282086`, the first that audited
1,000,000 skewed payments on 60 auditors, 12 ledger nodes and 40 gateways. `submit --wait` took 48 s on
a busy machine. A separate Python evaluation of the CSV files agreed with every verdict: 245,760 under
policy 1 and 754,240 under policy 2, with 7,764 amounts at a limit and 7,812 one minor unit above.

The build before it had one bug that only the whole cluster showed. The transport wrote a heartbeat
whenever its TLS buffer was empty, also between two fragments of a large deal, and the auditor then
read share bytes as a length (`frame has 3424029042 bytes`). It took a busy gateway and a timer tick in
the middle of a frame.

## Batches

| option | outcome |
| --- | --- |
| one unordered batch per gateway at a time | simplest sequence rule, but a payment waits for the previous batch's whole ledger round |
| every submission is a batch | pipelined, but 2 to 5 batches per member and block, each with its own deals, acknowledgements and events |
| the ledger joins a member's submissions in one block (chosen) | pipelined, and one deal per member, auditor and block; the ledger computes the commitment root |

## Crash recovery of a gateway

The design has the gateway resolve its outstanding batches after a crash, with an expiry on each
batch. That needs either a synced record of what is outstanding or a wait for the longest expiry, and
an expiry needs a clock. A session number on the ledger needs neither: opening one voids every
unordered submission, so the index is a cache that is never synced, and an old or empty disk is the
same case as a crash. The price is one ledger round at each start, plus up to one acceptance deadline
if batches were open.

What this does not give: a verdict that the gateway counted from votes just before a power loss can be
listed as `pending` after the restart, until the ledger records it. One listing showed that in
239,997 payments with five power losses of every node. The certificate stays valid and the verdict
returns unchanged. Closing the gap needs a sync before each round of verdicts, and would not cover a
lost disk.

A gateway with an empty disk replays the whole feed, because its index is the history. Auditors and
ledger nodes do not. A hash chain through the results would let it verify one signature in hundreds;
that is not built.

## Verdicts: two ledger rounds, not three

Holders send votes straight to the sender's gateway as well as to the ledger. At 20,000/s the direct
verdict has a p50 of 280 ms and the ledger's record, as another gateway lists it, 352 ms. The direct
path costs up to 2,400 messages and signature checks per block, about 2 cores, and it is what serves
verdicts while the ledger is stalled.

Rejected:

- **Votes with the acknowledgement.** A cheating member with 3 accomplices could collect two sets of 4
  signatures under two proof roots. Only one would verify, but the promise says that no two exist.
- **No signature check when all 7 votes match.** Sound with at most 3 liars, but it waits for the
  slowest holder, and one straggler forces nearly every check anyway.

## Answers

Holders exchange answers only after acceptance. That puts one hop on the critical path, but a refused
payment's outcome is never computed, an answer almost never overtakes its deal, and one message per
pair of auditors covers a whole block.

The mesh is still 3,540 messages per block, about 160 ms of CPU at 45 µs each, and with 1,000 auditors
nearly every answer would be its own message. [The relay](relay.md) later replaced it. The two ways out
that I first saw:

- The dealer publishes the answer polynomial, and each holder checks its own point before it
  acknowledges. Soundness and privacy look unchanged, and the mesh disappears. But one holder then
  learns the outcome from the dealer, where the brief asks that any 4 compute it and 3 learn nothing.
- Answers verify themselves, so an untrusted relay could carry them in 120 messages, with the mesh as
  the fallback. It adds a hop and a linger.

## Retransmission without requests

[auditor-cost.md](auditor-cost.md) later replaced the repetition of answers with requests.

Every holder repeats its answers and vote until the ledger records the verdict. A returning fourth
holder therefore needs no request protocol. An auditor that skipped blocks sends an empty vote, and the
ledger repeats `Settled`; a low watermark in the header was rejected because one stranded transaction
would pin it.

## Ledger time

A median of the proposers' wall clocks freezes when 4 clocks step forward and back. The sum of capped
intervals has no such state. Daily cut-offs will need a wall clock as well.

## Listings

A position whose acceptance is undecided holds the listing back. With a firm killed and an auditor
withholding acknowledgements at 20,000/s, the senders saw a p99 of 406 ms over 20 s and the listing
3,406 ms, because a few transactions waited for the 3 s deadline. A member that abandons draws can
keep the listing that far behind. Listing undecided positions as entries would fix it, but the
listing is defined as accepted transactions in ledger order.
