# A stopping gateway answered 500

**Found by** a model tester of the core. Two lookups got "cannot access the gateway's disk: task was cancelled", which no client retries.

**Cause.** The runtime cancels blocking tasks as it stops, and five call sites reported that as an internal error.

**Fix.** One conversion makes it a 503.

**Test.** `read_that_a_shutdown_cancels_is_unavailable`, seen to fail without the fix. It has no cost.
