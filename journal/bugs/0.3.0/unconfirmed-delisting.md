# A forgotten or truncated sanctions list took effect (K5)

**Found by** a model review of the journal, and shown by a model tester of input files.

**How it showed.** An update lacked 2,000 of 22,000 keys, took effect, and a listed party passed.

**Cause.** Only the removal of over a tenth of 1,000 or more keys needed a confirmation.

**Fix.** Each removed key needs one. `--allow-removal COUNT` takes a number, because a Boolean option would stay in a daily job and confirm the next truncated file too. The
approval names the version of the list that was compared, so it is void if another list comes first. Exemptions name their parties, and need no count.

**Tests.** `each_removed_key_needs_a_confirmation`, and `end_to_end policy`, which fails without the check. The setup of repro_k5_incomplete_inputs.py replaces a list of one key, and is
now refused itself. With `--allow-removal 1` on every update, the script exited with 0.

**Cost.** An official list with delistings needs a second run, or a `--dry-run` first. Tests that replace a list now give the option.
