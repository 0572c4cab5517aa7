# Reviews of the code's design

Both reviews are a model's, and neither model had written the code that it read.

## First review: custody and membership

Resharing, checkpoints, re-audits and membership changes added about 30,000 lines in one day, written
in parallel by nine authors. Such code tends to repeat itself across authors.

### Method

- A search for runs of 6 or more equal or same-shape lines found 83 pairs with a new side. Those
  inspected were trait signatures, route attributes and lists of constants or fields. It missed every
  repetition in the next table, because each author had written the logic in a different shape.
- A script listed functions over 62 lines, public items without a caller, and unused dependencies.
- Read: the three certificates, the ledger's attempts at checkpoints and re-audits, the custodian,
  the dealing code of all three protocols, the follower, and the new commands.

### Changes

| finding | change |
| --- | --- |
| The cubic check computed its own Lagrange weights. | `compute_lagrange_weights_at`, tested at the points 0 to 7 |
| Each certificate type checked its version, roster and claims itself. | `certificate/checks.rs`; the errors moved to `certificate/error.rs` |
| Resharing and re-audits each counted the firms behind a report. | `round::collect_confirmed` |
| Three jobs tested for a permanent loss with the generation `u64::MAX - 1`. | `Losses::is_permanent` |
| Four places unwrapped a custody event, and two looked up a member by name. | `Event::as_custody`, `Network::find_member` |
| Two commands each timed their progress lines. | `progress::NoticeTimer` |
| The follower both verified blocks and rotated subscriptions. | `follower/sources.rs` |
| A checkpoint's `advance` had 83 lines, and a re-audit's `plan_evaluation` 66. | named steps |
| Auditor and gateway passed the time 0 to get a due time. | they pass the time of the last block, which is all that it depends on |
| Two `allow(dead_code)` covered code in use, and 7 public functions had no caller in another crate. | removed; made private |

Two changes alter behaviour:

- `MemoryVault` revived an erased row when a restart inserted its batch again, and `DiskVault` did
  not. The model test hid this by repeating the insertion on the disk only. It now repeats it on both,
  and both of its tests fail without the fix. Copying the disk's mechanism was the first idea, but that
  needs the set of open batches, which the trait lacks. The model remembers the inserted positions.
  One difference remains: the disk also applies a change that precedes a batch's first insertion, an
  order that `Custodian::handle_input` rules out.
- The ledger no longer verifies the signature of a re-audit vote that it then ignores because the
  auditor is no participant.

### Panics

The `expect` and `assert` calls in the new code of the custody, computation, protocol and node crates
were listed, and none was found that depends on a peer's input. The resharing streams, `PositionSet`,
the mailbox and the Merkle proof of a re-audit vote were read for indices and lengths that a peer
chooses; each is bounded before use.

Two fuzz targets are new: `custody_ledger` executes signed posts from within a checkpoint, a re-audit
or a resharing, and `custody_certificate` reads the two new certificates.
Random byte mutations of their seeds, with overflow checks in `curlew-protocol`, caused no
failure in 33,783 and 467,638 inputs, of which 10,805 decoded and 862 still verified.

### Left as it is

| finding | why |
| --- | --- |
| Resharing, checkpoints and `curlew-mpc` each have a loop that deals cubics. | They share the arithmetic, `extrapolate`. What differs is the layout: no seeds, a seed for each message, or a seed for each peer. |
| `cubic::Fit` and the opening in `curlew-mpc` both test 7 values. | One names an outlier among any seats of one value; the other only accepts or aborts, on vectors. |
| Each of the three jobs has its own way to pick suspects. | Their evidence differs: proof from check values, hints from one committee, and failure rates over many lanes. |
| The resharing streams have 20 lines of varint code that `postcard` could replace. | They run for every entry of every row, and the replacement was not measured. |
| `PositionSet` and the vault's entries pack bits by hand. | No library in the workspace has Rice codes or fields of variable width. |
| Eight `commonware` dependencies are never imported. | They pin transitive versions, as the manifest says. |
| The messages between a job's auditors and the vault's files have no fuzz target. | A target needs a running job or a prepared disk for each input. |

## Second review: the other crates, and the work on speed and progress

### Method

- Read whole: `curlew-consensus` with its tests, `curlew-formats`, the web page's scripts, `curlew-history`,
  `curlew-faults`, and the manual; and most of the vault and of `curlew-sim`.
- Read as a difference: the code from `ac03124` to `1e9df7d`, which added about 15,800 lines with its
  tests and documents. Most new test files were skipped; the changes to existing tests were read.
- The search for equal or same-shape lines found 140 pairs, 114 of them lists of fields, constants or
  signatures. Two of the others were real. Scripts listed uncalled public items, long functions and
  files, the verbs of function names, broken links, and figures that stand on two pages.
- Not read: the web page's styles and tests, and `experiments/`. The cryptography was read for its
  structure only; its soundness had a review of its own.
- The same model wrote [the operator's reads](operator-access.md), so this review does not cover them.

### Changes

| finding | change |
| --- | --- |
| A `block_interval_ms` above 200 stopped a ledger node, with an error about an option that no user can set. | The bound is 1,000. |
| `curlew reaudit` printed a record with a wrong authenticator as a plain `fail` in tables and CSV. | It warns, as `day report` does. No test covers the warning. |
| A member that deals a wrong repair tag could block every checkpoint once 3 holders of that payment were lost. | Reported to the author, who now moves such a row after 10 minutes. |
| Two consensus tests repeated 6 steps, and several repeated their faults and disks. | `assert_wiped_node_abstains`, one `Fault` type, and three files by subject |
| Three consensus options were never set, and `node.rs` held both start-up and shared state. | constants; `startup.rs` |
| Seven places built the member directory from the genesis. | `Genesis::create_member_directory` |
| The simulator and the fuzz targets each had an index in memory. | `gateway::memory_store` |
| `block.rs` held both the content of a block and its certification. | `block/certified.rs` |
| Only tests called the payment readers that take a path, and `Element::from_canonical_slice`. | removed |

Nine fuzz targets whose decoders had changed ran under libFuzzer at `1e9df7d` for 2 minutes each, without a
sanitizer and without a failure: from 40,932 inputs for `gateway` to 4.6 million for `share`.

### Tests that accept more than before

| test | change | assessment |
| --- | --- | --- |
| the simulator's `check_unverified_row` | A row may also move as `unverified` after a plan omitted one of its holders. | It follows a weaker promise: one liar among 6 holders can now cause that mark. |
| the simulator's coverage of a re-audit | A row that once had fewer than 4 honest holders needs no verdict if the re-audit reports a stranded row. | The old check demanded more than the bounds promise. |
| `losing_a_whole_committee_strands_nothing` | It searches for a seed, and allows 10 more minutes. | It no longer declares the loss, which is harder. The promise check later restored the 5 minutes. |
| `false_witness_is_ill_formed_in_every_quorum` | It lost its two wrong repair tags. | The proof no longer covers them, by design. |
| `nobody_is_evicted_from_a_network_of_seven_firms` | Replaced by a test that such an eviction stops no job. | The behaviour changed. |
| the vault's bytes per row | The bound rose from 88 to 93. | Each record gained an authenticator. |

Two tests were added and later removed: `liar_loses_its_seat_although_only_one_firm_can_be_spared` and
`rows_that_cannot_move_starve_no_other_repair`. Both still pass at `387ad26`, so their removal hid no failure.

### Left as it is

| finding | why |
| --- | --- |
| The simulator and the fault tests each reconstruct 4 shares. | It is 5 lines in each, and the product's crates must not have that function. |
| The consensus crate, the node and the keystore each sync a file's directory. | Each is a line or two, in crates with no common dependency for files. |
| `block_hash.rs` calls a function outside the stable interface of `blake3`. | The version is pinned, and a test compares the result with `blake3::hash`. |
| `deal_frame.rs` writes a message's encoding by hand. | It saves a copy of every share, and a test compares it with the derived encoding. |
| The proof, the sanctions circuit and the field each compute a list of powers. | Each loop is shaped for its vector width or its dependencies. |
| `start_network` has 80 lines. | It is one list of settings and channels. |
| The fault tests' scan for plaintext does not decompress the ledger's archive or the gateway's index. | The simulator scans the same entries and rows before compression. |
