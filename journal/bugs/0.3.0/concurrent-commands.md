# Concurrent commands with one operator key failed or hung

**Found by** model testers of the fixes, as two leads: 8 of 12 concurrent commands failed with 3 firms down, and `reaudit --wait` failed with
"no ledger node supplied segment" beside other commands.

**Cause.** A ledger node had one connection for each operator key. Each command replaced that of the others, which lost their replies and dialed again.

**Fix.** A ledger node lists 32 instances of an operator key. A command dials with `ANY_INSTANCE`, and gets one without a connection. Quotas stay with the key.
A random instance, chosen by the command, was rejected: 2 of 8 commands would usually collide for good.

**Tests.** `concurrent_commands_with_one_key_succeed_with_a_bare_quorum` failed with the testers' error without the fix. A first version, without distance and
without commands that keep running, did not. `dialers_of_any_instance_get_those_without_a_connection` covers the transport.

**Cost.** 31 idle tasks for each firm on a ledger node. An operator key can hold 32 feeds instead of one.
