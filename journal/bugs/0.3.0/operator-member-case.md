# An operator's `--member` was case-sensitive

**Found by** a model tester of the clients. `verdicts --member M01` was "not a member" with an operator's configuration, and worked with a member's.

**Cause.** `LedgerReader::find_member` compared the roster's names itself.

**Fix.** It asks the member directory, as gateways do. It has no cost.

**Test.** `operators_follower_takes_a_member_in_capitals_and_outlives_a_hangup_under_nohup`, seen to fail without the fix.
