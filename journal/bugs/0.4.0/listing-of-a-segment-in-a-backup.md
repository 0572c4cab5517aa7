# The simulator panicked on a segment that only a backup had

`--pruning` seed 1000743 panicked with `segment 53 is lost`. The error was in the simulator.

All 10 ledger nodes had crashed with old disks, which exceeds [the bound](../../../docs/reference/security.md#bounds). The simulator then moves a segment's last honest copy to a backup, and restores it when the faults end.
Its reads on behalf of a gateway expected every segment on a ledger node, and a listing in that interval needed one from the backup. A real gateway answers such a listing with 503.

Those reads now include the backups, so the listing is still checked. A backup exists only beyond the bound, so a segment that is lost within it still panics.
`listing_is_checked_while_only_a_backup_has_its_segments` fails without the change.
