# Advices at 20,000 a second

A receiver verified about 1,000 advices a second, one to a request, and a retry looked like a replay.

## Speed

Development build, 7 auditors, a loaded 32-core machine, the whole `curlew advice verify` against one gateway:

| option | size | advices a second |
| --- | --- | --- |
| arrays with certificates | 20 KB after a large submission | 660 |
| arrays with a Merkle proof against the receiver's own index | 1.8 KB | 34,000, at 48 µs of the gateway's CPU each |

Arrays alone gain nothing: parsing and verifying the certificate is the cost, although beacon signatures are memoized. At
20,000 a second the certificates would also be 400 MB/s of JSON. The receiver has verified the same blocks already, so it only
needs each batch's commitment root, which adds 33 bytes to a batch's row.

A compact advice cannot verify once the index has dropped the batch, because a request for it would name the receiver. It
convinces no third party either. Certificates therefore remain the default.

## Retries

A cache of responses would be lost in the crash that loses the reply, and another process would not have it. The advice log
instead stores a keyed tag of the idempotency key and the position as the value of the mark. A process answers `Retried` for an
equal tag, which counts toward the majority and is never revoked.

"Any `Repeated` rejects" had to change: a replay can mark the process that missed the acceptance, and would then make the
rightful retry fail. With at least one `Retried`, the majority decides.

Each position keeps a round of its own. Ending a round scanned all open grants, which is quadratic in an array, so the grants
are now indexed by round as well.
