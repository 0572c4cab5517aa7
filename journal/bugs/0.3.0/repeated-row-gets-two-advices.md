# A repeated row got two advices

**Found by** a model tester of the clients. `submit` takes two equal rows as one payment, but `advice create --all` printed two advices, so the receiver's first `advice verify` reported a replay.

**Cause.** The command printed an advice for each row.

**Fix.** It prints one for each position. A row with other content still gets its error.

**Test.** `repeated_row_gets_one_advice`, seen to fail without the fix.

**Cost.** The command keeps each position in memory.
