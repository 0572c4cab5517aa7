# Slow links between ledger nodes cut large messages

**Found by** a model's reading of [the fix for TCP's backoff](tcp-backoff-after-partition.md).

**Symptom.** In a unit test, a message of 600 KB never crossed a link of 50 KB/s. It was not run on real processes.

**Cause.** The inactivity timeout of 3 s applied to each 256 KiB, so it required 87 KB/s. The sender had the same mistake since earlier releases:
the runtime's timeout of 10 s covered a whole message, which is 2.8 MB/s for the largest.

**Fix.** The reader's timeout restarts with any byte, and the sender writes 256 KiB at a time.

**Test.** `large_message_crosses_a_link_of_fifty_kilobytes_a_second` fails without either half.

**Cost.** One more copy of a message that is not yet wholly buffered. A link must still take 256 KiB in 10 s.
