# A power loss destroyed shares on ext4 without a journal

**Found by** a model tester of the core.

**Symptom.** A deleted intake file came back as a hard link to a vault file, on several auditors at once. Recovery erased it, and 2,620 of 3,040 payments
had no holder left. A removed partition directory came back as a file, and its auditor then exited whenever it got totals.

**Cause.** The file system reused an inode before the removal of its name was durable.

**Fix.** `SystemDisk` keeps a removed or replaced inode open until it has synced the directory. For names that an earlier release has left, recovery
deletes an intake file without a header instead of overwriting it, and the vault deletes a file in place of a new partition.

**Test.** `restored_names_that_are_hard_links_destroy_no_row_and_stop_no_write` failed without either change to the store. Only the scripts cover the sync, since it takes a real file system.

| script | result |
| --- | --- |
| overwritten shares | Passes: 10 power losses of 7 auditors, and no repair. |
| exits | No auditor exited in 70 power losses of 14 auditors. The script still fails, because 3 of those 980 restarts started a repair. |

**Remaining repairs.** One of the three was traced. A deleted inode was still on disk, and shared blocks with a live data file. `e2fsck` could not clone that file's extent
block, and deleted it. The auditor found the loss, and it was repaired. Truncating a file before its removal was rejected on paper: scans read removed files.
The other two were not traced.

The traced loss is outside the promises. Release 0.2.0 requires storage that honours `fsync`, and a file system whose check deletes a synced file does not. The manual now names that
file system among the requirements. What is promised for a lost file holds: `fault_of_any_auditor_file_is_repaired_or_loses_nothing` kills an auditor, deletes each kind of its files in turn,
and then requires every share on all 7 disks and a correct re-audit. Such a loss counts toward the 2 holders that a payment may lose.

**Cost.** One sync of the directory for each removal or replacement. It was not measured.
