# What an audit firm runs and reads

## Reading without a member's credentials

Only gateways served verdicts, certificates, holders and daily reports, so an audit firm needed a
member's token to see its own work. The ledger nodes have every block from which a gateway builds its
index.

| option | why not, or why |
| --- | --- |
| Ledger nodes keep the gateway's index and answer queries. | It adds an index write for every block to the consensus machines, and the answer is one node's word. Not built. |
| The command keeps a whole index on disk and catches up at each start. | The first use replays the ledger, and a daily use replays a day: up to a million blocks for one certificate. `verdicts --follow` would lock out every other command. Not built. |
| The command replays only the blocks that it needs into an index in memory. | Chosen. It stores nothing, verifies every block, and calls the gateway's own functions on that index. |

A header did not name its positions, so a binary search over heights could not decide on a block
without batches. Each header now has `next_position`.

Measured once, on a loaded machine with a development build, 7 firms, 80,000 payments and about 700
blocks. Each output equalled the gateway's, also with the reader's windows cut to 7,001 positions and 2
blocks, and after a replacement and a rotation of ledger keys.

| command | time, s | peak memory, MB |
| --- | --- | --- |
| `verdicts`, all | 1.04 | 62 |
| `holders` | 0.97 | 66 |
| `holders --position` | 0.28 | 57 |
| `certificate` | 0.17 | |
| `day report` of a closed day | 0.11 | 48 |

So a replay reads about 700 blocks a second. Two queries grow with the ledger's age: `holders` reads
every retained block, and the report of an open day reads every block with a step of a job. At that rate,
a day of 12 blocks a second takes 25 minutes for `holders`. A cache of the custody events on disk would
fix the second, and only a running index fixes the first.

A ledger node keeps one connection for each key, so two commands with one operator key close each
other's connections. Both finish, with warnings; the end-to-end test runs in that state.

## The systemd units

They ran under systemd 252 in a Debian 12 guest (Linux 6.1, cgroup v2) that QEMU 7.2 emulated, installed
by the commands of the deployment guide.

| units | result |
| --- | --- |
| as first written, 17 nodes | All started, audited payments and stopped cleanly. `systemd-analyze security` gave 4.2. Every node could read every other node's key on its machine, by its path and through `/proc/PID/root`. |
| with a private view of both directories, a user namespace and a system call filter | Both paths fail. The exposure is 1.2. |

The second set ran one node of each role beside 12 nodes outside the guest. It did so again, with the same
results, after the changes to storage and threads:

| step | result |
| --- | --- |
| payments, a day close, a replacement | Done. The new auditor waited for its admission under its unit. |
| SIGKILL of each role | One restart each, and payments were audited again. |
| retirement | The auditor exits with 0 and stays down. Started again, it fails and is restarted without end, so the guide now says to disable its unit. |
| a data disk in `/etc/fstab` is absent | The unit does not start. |
| limits | No core dump, no swap, no capability, 65,536 files. |

Not exercised: a reboot, load, another systemd version, DNS names other than `localhost`, and an auditor's
or a gateway's key rotation.

Checkpoints failed in the first runs, and the guest's shares failed verification outside it. The first
guess was a slow emulator, and the second that the portable and the AVX-512 arithmetic differ. Both
failures ended with `-cpu max,-vaes`, under which the portable arithmetic in the guest agrees with
AVX-512 outside it. The presumed cause is that emulator's VAES.
