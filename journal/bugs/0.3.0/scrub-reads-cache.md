# A scrub saw no corruption under the page cache

**Found by** a model's reading of the documented limits (D9). Promise: R8.

**Symptom.** On a machine whose memory holds its files, a corrupt block stayed unnoticed until the next reboot, so losses of several holders could add up without a repair.

**Cause.** Every scrub read through the page cache.

**Fix.** `Disk::evict_cached_files` precedes the scrub of a vault partition, of an intake file, of a run of the advice log, and each pass over a ledger node's archive.

**Test.** `scrub_finds_corruption_under_the_page_cache` failed without the vault's call. The other three calls have no test. The scrub of history segments still reads through the cache; every ledger node has a copy of those.

**Cost.** Each pass reads from the device, and later reads may miss the cache once. It was not measured.
