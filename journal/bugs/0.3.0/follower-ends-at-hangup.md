# Followers ended silently with status 0

**Found by** a model tester of the clients. `nohup curlew verdicts --follow` and `nohup curlew web` ended at SIGHUP, and `examples/follow_verdicts.py` when its gateway stopped.

**Cause.** `wait_for_signal` installs a handler for SIGHUP, which replaces the disposition that `nohup` sets. The example took the end of the response for the end of its work.

**Fix.** The two commands leave SIGHUP alone. `demo` still handles it, because it must stop its nodes. The example exits with 1 and prints the position to resume from.

**Tests.** `operators_follower_takes_a_member_in_capitals_and_outlives_a_hangup_under_nohup` and `examples/tests/test_follow_verdicts.py`, both seen to fail without the fix.

**Cost.** Without `nohup`, a hangup now kills those commands, so a followed JSON array lacks its closing bracket.
