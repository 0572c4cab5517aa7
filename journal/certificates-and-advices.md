# Final certificates and advices that send nothing

## Problem

A model's review showed three faults.

- Four holders' keys, each used only after its retirement, signed the opposite verdict, and both
  certificates verified.
- The receiver's gateway asked a ledger node for the one position of an advice, on its authenticated
  link. The sender is public, so that names the receiver. With the ledger nodes stopped, release 0.1.0
  answers 503, which confirms the query.
- Verification ignored the verdict. A payment with a spoiled proof is in no total, and its advice was valid.

## Certificates

| option | result |
| --- | --- |
| Reject votes of retired keys | An offline verifier does not know the latest roster, and honest old certificates would stop verifying. |
| Require the ledger's `voted` event | No certificate while the ledger is stalled, which weakens the 60 s promise, and version 1 would stop verifying. |
| **Include the event when it exists, and derive `provisional` from its absence** | Chosen. The mark follows from the proof, not from the version number, so a forger gains nothing by writing version 1. |

The sender's gateway knows the verdict before the ledger does. Asking the ledger nodes until one has the
event cannot tell "not yet" from a node that withholds it, and asks all 12 each time. So the gateway keeps
the `voted` events of its unsettled batches, waits up to 2 s for one, and accepts only final certificates
from ledger nodes.

Daily and re-audit certificates already take the verdict from a certified event. Retired auditor keys can
change the list of signers of a re-audit certificate, but not its verdict.

Not solved: more than a third of the genesis's *ledger* keys can attest another beacon key, and then forge
every kind of certificate. A verifier that trusts only the genesis cannot exclude that. Advices are not
exposed, because the gateway compares the beacon key with its own and reads the verdict from its index.

## Advices

The advice carries the certificate. The opening also needs the policy, up to a million keys, which is too
large to carry. Fetching it on demand would show the period of the payment, so every gateway keeps all
policies that have a transaction. A damaged file is repaired by the hourly pass, not by the advice that
finds it.

Version 1 advices have no certificate. My first guess was that the index suffices. It does not: a block
result has one root for each batch, and the path to it needs the other transactions' commitments.

| option | why not |
| --- | --- |
| Query the batch, the block or a range around it | It names the sender and the time, and on a quiet network the payment. |
| Add decoy queries | The ledger node narrows the position to the decoys, and repeated advices to the senders. |
| Private information retrieval from 4 ledger nodes | Each query scans the whole history on 4 nodes. |
| Send every commitment to every gateway, always | An estimated 51 MB/s at the peak (32 bytes, 20,000/s, 40 gateways, 2 sources), for ever, for a format that is no longer issued. |
| **One download of all old commitments, started by the first such advice** | Chosen. It costs 40 bytes for each old position, 60 GB for a month at the full rate, and only where such an advice arrives. The sender can avoid it by creating the advice again. |

The download's end is fixed when the gateway is first ready. Otherwise a sender could strip the
certificate from a new advice to fill the receiver's disk, and each extension would show that the position
is recent. For the same reason a damaged slot restarts the download from the beginning.

## Measurements

Development build, 7 firms of 1 auditor, 3 members, idle cluster on a shared machine. Each figure is the
range of 5 runs of the whole command; the two versions ran one after the other.

| | 0.1.0 | now |
| --- | --- | --- |
| `certificate`, right after `submit --wait` | 66 to 92 ms | 56 to 70 ms, all final |
| `advice create` | 60 to 92 ms | 62 to 77 ms |
| `advice verify` (4 runs) | 52 to 90 ms | 60 to 83 ms |
| certificate, compact JSON | 4,899 bytes | 5,569 bytes |
| advice, compact JSON | 1,094 bytes | 6,678 bytes |
