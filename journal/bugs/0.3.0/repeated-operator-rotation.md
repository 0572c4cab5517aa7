# The owner's late or repeated rotation of its operator key exited with 1

**Found by** a model tester of the operator's commands.

**Symptom.** Once the rotation had passed, its owner's `firm rotate-operator-key` or `firm rotate-keys --operator-key` failed or timed out.

**Cause.** The configuration still names the replaced key, which no node accepts.

**Fix.** If the configured key has no connection after 1 s, the command looks for the file of the key that it names, in the working directory and beside `key_file`.
If the ledger has that key as the firm's, and the configured one as a former one, the command continues with the new key. Without that file it fails as before.
A model tester of that fix found that `--wait` was still refused; that now applies only while the key is not in force.

Reporting the rotation from a stored `roster` was rejected. A late run has no such file, and after a further rotation the command would exit with 0 for a key that is not in force.

**Test.** `owner_repeats_the_rotation_of_its_operator_key_only_while_that_is_in_force` fails without it.

**Cost.** Such a run takes 1 s longer.
