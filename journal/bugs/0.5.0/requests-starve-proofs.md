# Requests took gigabytes, and delayed proofs (P42, N53)

**Found by** two model testers, stress and leads. One payment took 2.7 GB, and 8 hung a gateway. 48 clients that verified advices got its payments refused. 32 requests for advices took 4 GB.

**Cause.** A payment's lists had no bound, and only the text of a body counted as memory. Parsing, validation, index reads and proofs shared one queue of 8 threads, which also ran the work of clients that had gone.

**Fix.**

- Proofs have threads of their own. Disk access waits at a semaphore, where a dropped request does no work.
- Requests compute in slices of 10 ms, in a feedback queue with levels that end at 10 ms, 100 ms and 1 s. Each level has its own threads. One that waits 5 s for a late level gets 429, and one that has used 20 s gets 503.
- A payment's lists have at most 4,096 values and 64 KiB. This is checked before any key is derived.
- A JSON body counts with an estimate of its parsed size, from its commas and brackets. Large responses count until the connection has written them, and certificates while their advices are built.
  Each reservation must leave 3 times its size, so large requests cannot lock small ones out.
- N53: certificates of other members are fetched in 4 lanes, each from its own ledger node. The lane follows from the anonymity set, not from the position.

**Measured** with a debug build on a loaded machine, before the limit of 20 s existed. Six floods of 64 requests at the limits, one after another, refused no other payment. The peak resident size reached 1,011 MB.
With the final code, the 48 clients got 13 requests verified and 222 refused with 429, and no payment was refused. N53's lanes were not measured.

**Options.** Plain round robin of slices would let all requests of an overload time out together. A first version queued a request again for each of its phases, and under the load of 48 clients refused every one halfway. A bound on each list in the decoder would not bound a certificate, which is any JSON value, or the sum over 4,096 payments.

**Cost.** A large submission changes threads once for its parsing and once for each slice, where it did once in all. A JSON body is scanned once more. Neither was measured.

**Tests.** `long_request_delays_no_short_one_and_ends_when_it_is_dropped`, `request_descends_through_the_levels_and_fails_after_its_time`, and those of `curlew-http/tests/api/memory.rs`.
