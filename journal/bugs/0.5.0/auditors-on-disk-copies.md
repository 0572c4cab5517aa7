# Auditors ran on copies of their disks (P4, N28 to N30)

**Found by** a model tester (operator tools and upgrades). N28 to N30 were admitted by release 0.4.0.

**Symptom.** At the upgrade from 0.3.0, 5 of 10 auditors were admitted on old copies, and 45 of 200 payments fell below 4 holders. An auditor also ran on a
snapshot from its latest run, and then refused its intact volume.

**Cause.** The report of a start was sent under protocol version 3, which refuses nothing. The local check knew only the number of the start, which every copy of
the latest run has. The ledger admitted any old disk while at most one other firm had a loss, whether or not the later disk existed. The simulator marked each old
disk as accepted, and so ran none of this.

**Fix.** Each commit writes the store's counter beside the key and into the two directories of shares. At a start, `DiskOrigin` says whether the disk is accepted, is in
place of the latest one, or is separate from it. A separate disk below the recorded counter is refused locally, which needs no ordered report (N28). From version 5 on the
report names the last counter that the auditor knows to be overwritten, and the ledger refuses an old disk if it knows a later one (N29, and snapshots of machines). No disk that is not accepted
is reported under version 3. A former volume is refused in each case, so the runbook's warning (N30) is gone. The simulator starts old disks unaccepted, and its operator accepts one only after a refusal.

| option | result |
| --- | --- |
| Refuse every old disk. | The only rule without a guess. It ends the unattended repair of a restored backup and of a truncated file, which the fault tests require. |
| A further start number at each stop, as the tester proposed. | It misses a kill. |
| Refuse at once if a directory's counter is below the record. | The writes are not synced, so a power loss would refuse an intact disk. A lower counter only makes the disk separate. |
| The counter as the content of a file in each directory. | The first version. A backup of the same run that is copied over the directory overwrites that file, and so looked like a snapshot. The counter is now in the name. |
| A hard link beside the key, whose link count shows that the directory still exists. | It fails across file systems, and across the bind mounts of a systemd unit. |

**Cost.** Two renames and one write of about 130 bytes for each commit, all unsynced and not measured separately. With a read-only key directory, and after a power loss that also damages the intake log, an old disk needs `accept-disk`.

**Still open.** A latest directory that was moved far away on the same file system looks deleted. A snapshot of only the vault, from after its last job, has a valid counter. A snapshot of the whole machine from after its last ordered report
looks current. The other holders repair what such a disk lacks.

**Tests.** `no_start_on_a_copy_gives_up_the_shares_of_its_volume`, `copy_is_refused_although_the_ledger_lacks_the_later_acknowledgements` and `copies_wait_for_a_protocol_version_that_can_refuse_them` in the simulator;
the tests of `directory_history`; `auditor_runs_on_only_one_of_a_volume_and_its_snapshot` and `four_auditors_on_snapshots_of_their_machines_lose_no_payment`, which pinned the admission before.
[The script of the upgrade](old-disks-admitted-at-upgrade.py.txt) now waits for version 4 or later, since a network of 0.3.0 goes straight to version 5.
