# A power loss could link a gateway's files to each other

**Found by** a model tester of the core, as a lead: after a power loss on ext4 without a journal, an index file was a hard link to a file of an advice log.

**Cause.** `curlew-lsm` and the gateway's migrations removed names without [keeping the inode](power-loss-without-journal.md) until the removal was durable. The store also truncated a
temporary name that it found, which would destroy the linked file.

**Fix.** They remove and rename through `SystemDisk`, and a temporary file is always new.

**Tests.** `restored_temporary_name_overwrites_no_other_file` and `directory_is_opened_for_a_sync_before_the_inode_of_a_merged_run_is_released` each failed without the fix.
The power loss itself was not repeated.

**Cost.** One sync of the directory for each input of a merge.
