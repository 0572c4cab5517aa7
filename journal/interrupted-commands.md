# Interrupted commands

Ctrl-C during `firm rotate-keys --cluster` left keys that the roster had and no configuration used. Reading the
other commands that create keys or nodes showed one cause: on a deployment the arguments name the change, while a
local cluster invents keys and names and kept them only in memory.

| command | after an interruption |
| --- | --- |
| the three rotations | The second run made another key, because the file's name followed the roster's version. A stale operator key broke every command. |
| `auditor add`, `firm add` | The second run added another, and the first was never started. |
| `firm declare-lost --replace` | The second run declared the replacements lost. |
| `auditor remove` or `replace` | The second run could fail with "already retired". |
| any start of a node | A kill between the spawn and the write of the pid left a process that held the lock and could not be found. |
| any new key | A kill could leave an empty key file, which later runs could not open. |
| `init auditor` | Its first file marked the directory as in use. |

I reproduced the rows of `auditor add` and `init auditor` with d993dcc; the others are from reading.

Deferring signals was rejected, because it covers neither SIGKILL nor a timeout. Changes of membership store their
plan before the first approval, and a lock on that file tells a running command from a dead one. I meant to use
the same log for rotations, but a stale plan would rotate a key *back* after a later rotation. Their state is
instead read from the key files and the roster, so any command can finish it, also for files that d993dcc left.

One race is common to all: the first run's approvals can pass the motion between the second run's check and its
own approval, which the ledger then refuses. That refusal used to delete the new auditor's keys. A refusal now
counts only if the roster lacks the change.

The pid is written by the child, through `sh -c 'echo $$ >&0 && exec ...'`. `pre_exec` would need unsafe code.
