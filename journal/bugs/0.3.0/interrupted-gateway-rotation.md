# A repeated `gateway rotate-key --cluster` left all replicas stopped (F41)

**Found by** a model tester of restoration and interrupted commands.

**How it showed.** The command was killed after the first of 3 replicas had the new key. Its second run failed with "earlier payments need the former key".

**Cause.** It read only the first replica's files, and started a second rotation. The other replicas skipped the key in between.

**Fix.** A rotation is unfinished while any replica has an approved key that it has not installed.

**Test.** `end_to_end interrupted_commands_keep_the_policy_and_the_keys_of_all_replicas` fails without the fix. repro_interrupted_gateway_rotation.py exited with 0.

**Cost.** None.
