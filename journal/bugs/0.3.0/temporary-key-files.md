# A killed `init` left secrets in temporary files

**Found by** a model tester of the operator's commands, in one run.

**Cause.** Keys and tokens are first written under a random name, which no later run knew.

**Fix.** That name now starts with the file's own, and the next write of a secret removes such copies. Of two concurrent writers of one secret, one can fail.

**Test.** `repeated_init_removes_the_secrets_that_killed_runs_were_writing` failed without the fix. It plants the files, and kills no process.
