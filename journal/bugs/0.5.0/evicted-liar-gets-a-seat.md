# An evicted liar got a new seat in a retry

**Found by** the simulator, when protocol version 5 redrew seed 3 of `retries_exclude_two_liars_that_make_their_victims_suspects`, which is its test.

**Symptom.** One row needed 12 jobs although both liars were evicted.

**Cause.** A retry with `Strategy::IncludeAll` lets evicted auditors take part as holders. Only their exclusion as suspects then kept them from the seats, and that applies to all suspects or none. The liars had made too many.

**Fix.** From version 5 on, the evicted auditors are a group of their own. It comes after the fault table's exclusions, so that evicted honest auditors cannot take the spare firms that excluding the liars needs. It has no cost.

Seed 0 showed a mistake of the test: it required an accuser of each liar in the first job, in which one liar had withheld nothing. The test now requires one of each liar that has withheld a fragment there.
A later draw of that seed showed [another bug](victims-displace-a-liar.md).
