# A waiting `policy set` uploaded the policy every 5 s (F40)

**Found by** a model tester of governance.

**How it showed.** While 5 firms waited with a million keys, a ledger node grew by 498 MB a minute.

**Cause.** The command had no confirmation from the ledger, so it repeated every entry until the policy was in force.

**Fix.** It uploads once for each version, after the receipt of its approval. It repeats that only if the ledger's status lacks the upload.

**Test.** `end_to_end waiting_command_uploads_its_policy_once` fails if the status is ignored. repro_policy_upload_growth.py exited with 0, with `--allow-large-removal` added.

**Cost.** The upload starts one block later, and a waiting command reads the status every 5 s.
