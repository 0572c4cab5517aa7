# `verify` exited with 0 for false claims

**Found by** a model tester of the clients.

**How it showed.** `verify FILE | head` succeeded for an altered certificate. So did a file with false `claims` before the true ones.

**Cause.** Every broken pipe counted as success, and `serde_json::Value` keeps the last of two equal keys.

**Fix.** A broken pipe fails `verify` and `advice verify`, and `verify` rejects a duplicate key at any depth.

**Tests.** `certificate_verifies_offline_and_every_alteration_is_rejected` has both cases, and fails at the first on release 0.2.0. Both scripts pass.

**Cost.** `verify FILE | head` can exit with 1 for a valid file.
