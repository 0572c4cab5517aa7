# Protocol versions

## Problem

Release 0.3.0 told its rules from those of 0.2.0 by one boolean with 94 calls, and its snapshots by another. A third set of rules
had no place. The replay of real ledgers also pinned little: a review forced each of the ledger's 79 checks to `true`, and 60
of those mutants passed the upgrade tests.

## Decisions

| question | options | choice |
| --- | --- | --- |
| where the version lives | a field of the ledger's state; the block header; the roster | The roster. The header's encoding is frozen, and followers and certificates already verify the roster's changes. It also gives each version's first position. |
| the table | a struct literal for each version; one row for each rule | Rows, from a macro. Several developers added rules at once, and a row is one edit. |
| the old checks | one flag; 79 flags; flags by subject | 19 flags by subject. The grouping is by reading, and nothing depends on it, since all start at version 3. |
| fields by version | a copy of each struct for each version; an attribute | The attribute, with the thread-local version that the boolean already used. Copies cost 0.1.0's state 17 modules. |
| a new field that the replay writes by mistake | review; reset it at the switch | The switch encodes and decodes the state in the previous format. A node that restored a snapshot and one that replayed then migrate equal states. |
| new variants of entries | a gate at each use; decoding by version | Decoding by version. One faulty proposer can put the bytes of a future variant into the last blocks before an upgrade. A single receipt for it would then fail the replay at every node. |
| `compat/` in the ledger | make the state's fields visible to the crate; `#[path]` | `#[path]`, so the fields stay private. |

No timer came. One transient state came: the version that awaits its migration until the block's beacon.

## Pins

The tests `jobs` and `scenarios` of commit 05534e60 ran under a recorder, once with each set of rules. 2,743 of the recordings were
candidates. A mutant inverts one call of the version check under one version; the candidates reach 158 of them.

| archive | recordings | xz bytes | mutants that fail |
| --- | --- | --- | --- |
| whole recordings, chosen greedily | 160 | 5.9 MB | 130, in a sampled search |
| their useful prefixes (kept) | 139 | 3.1 MB | 131 |

Of the ledger's 76 reached checks, 61 fail when they are forced to `true` under version 2. The survivors are mostly limits that only
results or jobs of megabytes reach; none was shown to be equivalent. These counts were taken on 05534e60's code.

A second search, on the code of release 0.4.0, inverted each of its 107 reads of a flag under version 2 and under version 3. The recordings and the simulations of earlier versions
then missed both inversions of 22 reads. `earlier_rules.rs` and three unit tests now assert both sides of 11 of those. Left are three in the indexer, whose own tests were not run, and one each in
`checkpoint/inputs.rs`, `reaudit/mod.rs`, `reshare/deferral.rs`, `reshare/planning.rs`, `write_off/census.rs`, `write_off/mod.rs`, `may_repeat_unrecorded_loss` and `wall_clock.rs`. None was
shown to be equivalent. Inversions under version 4 were not searched.

A third search built one executable in which an environment variable forces one check to the value of version 2, or to that of version 4. It covered the reads of the table's
rows that differ between versions, and the comparisons of a network's version. Each test first ran alone to record the checks that it reaches.

| | checks | mutants | without a failing test | checks with neither mutant failing |
| --- | --- | --- | --- | --- |
| before; unit tests, recordings and simulations, up to 145 s for a mutant | 134 | 268 | 63 | 22 |
| after; also some tests on processes | 131 | 262 | 4 | 0 |

The 4 checks whose rows hold only under version 3 also got that value, for which two needed a new test. Most new tests run one step of a new ledger under each version, through `run_under_each_version`. None found a difference from the intended rule. Three reads had the same effect
under every version and are deleted: two in `KeyEncodingStart`, where a compile-time assertion now stops a release with another encoding, and one that saved the copy of an empty map.

| remaining mutant | why no test fails |
| --- | --- |
| `find_unmarked_openings` as under version 2 | By reading, it only scans earlier dates for a pass that version 4 never gives. |
| `attest_time`, `run_proposal` and `resolve_subjects` as under version 4 | They differ only in the few blocks between the start of an upgraded network and its switch, which no test on processes can prolong. They were not run. |

Comparisons of a position with a version's first position, and the versions of stored formats, were not searched.

## Constants

The replicated code has about 200 constants beside the table, of which about 50 are times. Moving the times would have passed the network into small functions such as `Window::record_job`, and
left the counts and sizes, which fork the ledger just as well. A row was not protected either, since only a comment forbade a change.
The test `constants` therefore compares the source text of each constant, and each row's values, with a list. It does not see a literal inside a function, and a renaming needs an edit of the list.

## What failed

- The first fixture killed the gateways too. A copy of an advice log that was not closed is refused by design, so no advice could be tested.
  The script now stops them with SIGTERM, after it has killed all other nodes.
- Decoding by version made the reset at the switch reject the roster change that starts the version. It was on main for 7 minutes, because
  only the new tests had been run.
- The genesis version is part of the network id, so version 4 changed every simulated draw, and two tests that depend on their seeds flipped.

[Rolling upgrades](rolling-upgrades.md) added the digest of the state, and links between releases.
