# What the ledger and the gateways store

## Problem

At 20,000/s the 12 ledger nodes stored 2,591 bytes per payment and the 40 gateway indexes 409, in a run
of 12 s. The target for both together was 1.8 KB.

A ledger node keeps every entry. A payment's own record is about 72 bytes. Most of the rest was reports:
each of 60 auditors names each batch's 32-byte proof root in its acknowledgement and again in its vote.

## Options

| option | outcome |
| --- | --- |
| votes omit the proof root, which the ledger knows | Signatures could no longer be checked before execution, or from a block alone. Not built. |
| drop the reports of settled batches | Certificates are assembled from them. |
| compress each block with zstd at level 1 (chosen) | 1,327 against 2,591 bytes, for about 3.5% of a ledger node's CPU. No protocol change. |

## Result

| load | ledger nodes | gateways |
| --- | --- | --- |
| 20,000/s for 300 s | 1,328 B | 461 B |
| `submit` of 5,000,000 rows, about 41,000/s | 1,135 B | 256 B |

Both depend on the batch size, so low rates cost more. Random
tags and commitments are a floor of 768 bytes for 12 ledger nodes.

The level is now -2, for a third less CPU and 5% more bytes; see [gateway-cost.md](gateway-cost.md).
