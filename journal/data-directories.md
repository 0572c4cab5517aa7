# Who may create a data directory

## Problem

Four of 10 auditors started once without their volumes. Each created an empty directory, the ledger recorded four losses, and the repair
moved rows onto those directories. When the volumes returned, 17 and 20 of 200 payments were left with 3 holders (two runs). Had the four
not started, all would have kept 7. Only the systemd unit's `RequiresMountsFor` guarded against it.

## Options

None of the rejected ones was built.

| option | result |
| --- | --- |
| The node asks the ledger whether it has run before. | It needs no local file, so it would also cover a fresh copy of `init`'s output. But it needs a new query for each role, a ledger node has nobody to ask, and a node could not even report its error during an outage. |
| No committee gets more than 2 unconfirmed empty disks. | It keeps the unattended repair, at the cost of a ledger rule and a confirmation that someone must still give. |
| `run` never creates a directory; a `format` command does. | The simplest rule, but every existing set-up script would stop at its first start. |
| `run --disk-lost`, refused if the directory has data. | It stays armed in a unit file until the next start, which can be the reboot without the volume. |
| **A `first-start` file that the node must be able to use up, and a command that starts nothing.** | Chosen. Ledger nodes already had that file. |

## What the first design missed

- A read-only configuration directory keeps `first-start` for ever. The node therefore rewrites the file before it relies on it, and the
  shipped units now let every role write beside its key.
- The statement alone leaves the loss in place: a volume that returns after `--disk-lost` hides the repaired rows just the same. Disks
  therefore have numbers, and an auditor refuses a lower one. That makes the documented return of a volume, which can rescue stranded
  rows, need a statement too.
- Any subdirectory used to count as data, which `.snapshot` on an empty volume would have satisfied.

A directory that keeps `owner` and has lost `shares` still starts and is repaired: its volume is present, so nothing can return. An empty `shares`
or `shares/vault` can be a second mount point, and [is refused](bugs/0.4.0/empty-mount-point-of-shares.md).

No timer or ledger state was added. Two files were: `disk-number`, and `node.disk` beside the key.

## Earlier copies

A copy under the mount point has the volume's disk number. Four auditors that started on such copies, and later on their volumes, left 30 of
200 payments with 3 holders. The first guess was that something is erased on the word of the old disk. Nothing is: the auditor stores shares in
two directories, and the loss is whichever one is hidden.

| option | result |
| --- | --- |
| Give an old disk no repaired rows. | New payments are stored on the copy too. |
| Refuse every old disk. | It ends their unattended repair. |
| Refuse a store whose incarnation the ledger has replaced. | It misses a copy that equals the volume, for which no loss is recorded, and refuses a backup that is restored twice. |
| Refuse any other file system. | Some file system ids change at a reboot. |
| **Refuse a directory without the latest start's number, if it is on another file system or the auditor has left it.** | Chosen. An old disk has neither property, since its newer state was overwritten. |

The first design knew a directory that the auditor has left only by its inode. The review on paper found that a snapshot of a block device has the same one.
The record therefore also has the start numbers that an earlier copy skipped, and the store's counter at each start. Those cannot replace the inodes, since a copy can equal its
original. A snapshot that equals its volume in all of these is the same disk to the auditor, and so is the volume afterwards: an old one.

With real mounts the copy never runs. On one file system it does, and the volume is then refused unchanged. No timer or ledger state was added.

## Snapshots, and a record that cannot be trusted

That left K7: an equal block snapshot, and any copy with a read-only key directory. A snapshot of the whole machine is worse than both, since
it rolls back the record with the data. Each local rule guesses whether the newer state still exists, and no file on the machine can know.

| option | result |
| --- | --- |
| Require a writable key directory, and refuse every directory that lacks the latest start. | Begun and dropped. It refuses read-only secrets, and misses machine snapshots and snapshots of a running auditor. |
| The ledger refuses every old disk until it is accepted. | Safe, but a truncated intake file, which looks the same, would need a command. |
| The counter also numbers the starts, and the ledger refuses a disk that lacks the latest. | Four snapshots of running auditors still strand rows. |
| **The ledger refuses an old disk while 2 other firms have unrepaired losses.** | Chosen. It asks whether the missing shares can be needed, which the ledger knows, and not whether they exist. |

A row has 6 acknowledgements, so 4 of its shares stay on disks that the ledger treats as current. A refusal changes nothing on the ledger, so the hidden
disk returns without a loss. Corruption whose repair has stranded rows counts as unrepaired: a stranded loss is withdrawn into that state, and the third disk
would otherwise be admitted just when it is needed. The auditor exits and does not wait, so that the supervisor's restart is the only retry.

The local record remains as an early refusal that saves a repair. It now refuses a directory with the recorded id and an older start, which made its lists of
abandoned starts and final counters unnecessary. It is written after the ledger's answer, since a refused copy would otherwise displace the volume in it.

The review on paper asked what a disk changes before its admission, which found a hole: an old vault beside a current intake log applied the events that it had missed,
and its counter was then valid at the next start. The first fix held back only those events, and only for a store without a counter. A tester then lost 20 of 60 payments: the refused start had archived
the intake log's open batches into the old vault. The reverse pair is exposed to the scrub, which removes a chunk whose attachments are missing. Now no archive, event or scrub touches
any vault until the ledger has answered.

The counter is a number, so a copy from after the auditor's last ordered report is not refused. A late report or the comparison of share digests then shows what it lacks.
Those shares stay on the other disk, and count as lost.

No timer or ledger state was added. One finding, one event and the file `disk-refused` came, and two lists went.
