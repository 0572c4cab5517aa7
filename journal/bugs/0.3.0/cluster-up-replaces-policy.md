# `cluster up` replaced the firms' policy with the synthetic one (F38)

**Found by** a model tester of restoration and interrupted commands.

**How it showed.** The first `cluster up` was killed, the firms set a policy, and the next `cluster up` installed the synthetic one. A listed party then passed.

**Cause.** A missing marker file counted as a network without a policy.

**Fix.** Without the file, the command asks the ledger.

**Test.** `end_to_end interrupted_commands_keep_the_policy_and_the_keys_of_all_replicas` fails without the fix. repro_cluster_up_replaces_policy.py exited with 0.

**Cost.** None.
