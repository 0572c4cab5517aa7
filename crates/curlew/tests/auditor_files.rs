//! Deletes, truncates and rolls back each file of an auditor, and copies backups over its directories.
//!
//! Each case must be repaired without a command, or lose nothing. The test reads the auditors' disks and
//! re-audits every payment; it does not rely on the reported counts.

#[path = "harness/mod.rs"]
mod harness;

use std::cmp::Reverse;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use curlew::cluster::{Node, Role};
use curlew_crypto::SoftwareKeystore;
use curlew_faults::disk::{copy_directory, list_files};
use curlew_messages::AuditorId;
use curlew_messages::maintenance::TOTALS_START;
use curlew_store::{RowStatus, ShareStore, inspect_vault};
use rustix::process::Signal;
use serde_json::json;

use self::harness::disks::list_nodes;
use self::harness::{TestCluster, select_columns, wait_until};

const SUBMISSION_SIZE: usize = 10;
/// A payment must stay auditable with this many holders lost.
const CASES_PER_ROUND: usize = 2;
/// The ledger allows 24 versions of the sanctions list to be re-audited in a day.
const ROUNDS_PER_REAUDIT: usize = 5;

/// Path prefixes in the data directory, each with the number of its newest files to try.
const FILES: [(&str, usize); 9] = [
    ("owner", 1),
    ("roster", 1),
    ("shares/identity", 1),
    ("shares/intake/0", 4),
    ("shares/vault/root.", 2),
    ("shares/vault/0000/0000000/manifest.", 2),
    ("shares/vault/0000/0000000/data.", 1),
    ("shares/vault/4294967296/4398046511104/manifest.", 1),
    ("shares/vault/4294967296/4398046511104/data.", 1),
];
const DIRECTORIES: [&str; 5] =
    ["shares", "shares/intake", "shares/vault", "shares/vault/0000", "shares/vault/4294967296"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Deletion,
    Truncation,
    /// The backup replaces the file or directory.
    Rollback,
    /// The backup is copied over the directory, whose newer files remain.
    Overlay,
}

#[derive(Clone, Copy, Debug)]
enum Case {
    /// A path prefix, and an index among its files by descending modification time.
    File(Fault, &'static str, usize),
    Directory(Fault, &'static str),
}

fn list_cases() -> Vec<Case> {
    let mut cases = Vec::new();
    for fault in [Fault::Deletion, Fault::Truncation, Fault::Rollback] {
        for (prefix, file_count) in FILES {
            cases.extend((0..file_count).map(|index| Case::File(fault, prefix, index)));
        }
    }
    for fault in [Fault::Deletion, Fault::Rollback, Fault::Overlay] {
        cases.extend(DIRECTORIES.map(|name| Case::Directory(fault, name)));
    }
    cases
}

/// Returns the relative path for a [`Case::File`], unless no file has `prefix`.
fn select_file(data_directory: &Path, prefix: &str, index: usize) -> Option<PathBuf> {
    let mut paths = list_files(data_directory).unwrap();
    paths.sort_by_key(|path| Reverse(path.metadata().unwrap().modified().unwrap()));
    let names = paths.iter().map(|path| path.strip_prefix(data_directory).unwrap());
    let matching = names.filter(|name| name.to_str().unwrap().starts_with(prefix));
    matching.cycle().nth(index).map(PathBuf::from)
}

/// Returns whether the file of `case` exists. An auditor that has missed a checkpoint has no totals.
fn apply_case(case: Case, data_directory: &Path, backup_directory: &Path) -> anyhow::Result<bool> {
    match case {
        Case::File(fault, prefix, index) => {
            let Some(name) = select_file(data_directory, prefix, index) else { return Ok(false) };
            let [path, backup] = [data_directory, backup_directory].map(|it| it.join(&name));
            match fault {
                Fault::Truncation => {
                    let length = path.metadata()?.len();
                    // The content of a short file is followed by padding.
                    let new_length = if length > 8192 { length / 2 } else { 20 };
                    File::options().write(true).open(path)?.set_len(new_length)?;
                }
                Fault::Rollback if backup.exists() => drop(fs::copy(backup, path)?),
                _ => fs::remove_file(path)?,
            }
        }
        Case::Directory(fault, name) => {
            if fault != Fault::Overlay {
                fs::remove_dir_all(data_directory.join(name))?;
            }
            if fault != Fault::Deletion {
                copy_directory(&backup_directory.join(name), &data_directory.join(name))?;
            }
        }
    }
    Ok(true)
}

/// Returns the sorted positions and generations of the payments that `auditor` can decrypt.
fn read_shares(auditor: &Node) -> Option<Vec<(u64, u64)>> {
    let keystore = SoftwareKeystore::open(&auditor.directory.join("node.key")).unwrap();
    let (directory, mut shares) = (auditor.data_directory().join("shares"), Vec::new());
    inspect_vault(directory, &keystore, 0..TOTALS_START, |status, row| {
        let share = (row.info.position, row.info.generation);
        shares.extend((status == RowStatus::Current).then_some(share));
    })
    .ok()?;
    shares.sort_unstable();
    Some(shares)
}

fn create_backup(auditor: &Node, backup_directory: &Path) {
    auditor.pid_file().send_signal(Signal::STOP).unwrap();
    // The signal is asynchronous, so a file can still be removed during the first attempt.
    wait_until("the backup is complete", || {
        copy_directory(&auditor.data_directory(), backup_directory).ok()
    });
    auditor.pid_file().send_signal(Signal::CONT).unwrap();
}

/// Returns whether the intake log of `auditor` has no batch that a restart would insert again.
fn has_empty_intake_log(auditor: &Node) -> bool {
    let backup = tempfile::tempdir().unwrap();
    create_backup(auditor, backup.path());
    let keystore = SoftwareKeystore::open(&auditor.directory.join("node.key")).unwrap();
    ShareStore::open(backup.path().join("shares"), &keystore, AuditorId(0))
        .is_ok_and(|(_, recovery)| recovery.open_items.is_empty())
}

/// A cluster of 7 auditors, each of which therefore holds every payment.
struct Sweep {
    cluster: TestCluster,
    auditors: Vec<Node>,
    /// Payment `index` has the creditor `C{index}`.
    positions: Vec<u64>,
    /// Whether each round has one case, and some payments that only the vault holds. A repair gives all 7
    /// auditors new shares, so it would hide the unnoticed loss of a second case.
    isolates_cases: bool,
}

impl Sweep {
    fn submit_payments(&mut self) {
        let indices = (self.positions.len()..).take(SUBMISSION_SIZE);
        let rows = indices.map(|index| format!("p{index},m01,m02,D,C{index},1.00,EUR,2027-01-08"));
        self.cluster.write_payments("payments.csv", &Vec::from_iter(rows));
        let results = self.cluster.run_command("submit payments.csv --wait").expect_rows();
        self.positions.extend(results.iter().map(|row| row["position"].as_u64().unwrap()));
    }

    fn wait_for_shares(&self, cases: &[Case]) {
        wait_until(&format!("every disk has every payment after {cases:?}"), || {
            let disks: Vec<_> = self.auditors.iter().map(read_shares).collect::<Option<_>>()?;
            let are_equal = disks.iter().all(|shares| *shares == disks[0]);
            (are_equal && disks[0].len() == self.positions.len()).then_some(())
        });
    }

    /// A checkpoint needs the flows and the previous totals. No further one may start, because its repairs
    /// would hide a loss that the auditor has not noticed.
    fn run_checkpoint(&self) {
        self.cluster.run_command("schedule set --checkpoint-interval 2s").expect_success();
        wait_until("a checkpoint covers every payment", || {
            let status = self.cluster.run_command("status").expect_json();
            let end = status["checkpoints"]["end_position"].as_u64()?;
            self.positions.iter().all(|&position| position < end).then_some(())
        });
        self.cluster.run_command("schedule set --checkpoint-interval 1h").expect_success();
        // A job raises the vault's height, by which the disk counter recognizes an earlier backup.
        wait_until("no checkpoint is running", || {
            let status = self.cluster.run_command("status").expect_json();
            (!self.isolates_cases || status["checkpoints"]["running_attempt"] == 0).then_some(())
        });
    }

    /// Applies each of `cases` to another auditor, and returns whether all of them had their file.
    fn run_round(&mut self, round_index: usize, cases: &[Case]) -> bool {
        let auditors = self.auditors.iter().cycle().skip(round_index * CASES_PER_ROUND);
        let nodes = Vec::from_iter(auditors.take(cases.len()).cloned());
        let backups = tempfile::tempdir_in(self.cluster.get_path("")).unwrap();
        for node in &nodes {
            create_backup(node, &backups.path().join(&node.name));
        }
        self.submit_payments();
        self.wait_for_shares(&[]);
        if self.isolates_cases {
            wait_until("the intake log is empty", || has_empty_intake_log(&nodes[0]).then_some(()));
        }
        // These shares are still in the intake log at the kill, unless a round has just archived them.
        self.submit_payments();
        nodes.iter().for_each(|node| node.pid_file().send_signal(Signal::KILL).unwrap());
        let mut are_applied = true;
        for (node, &case) in nodes.iter().zip(cases) {
            let has_exited = || node.pid_file().read_pid().unwrap().is_none();
            wait_until("the auditor has exited", || has_exited().then_some(()));
            are_applied &=
                apply_case(case, &node.data_directory(), &backups.path().join(&node.name)).unwrap();
        }
        let names = Vec::from_iter(nodes.iter().map(|node| &*node.name)).join(" ");
        self.cluster.run_command(&format!("cluster start {names}")).expect_success();
        self.wait_for_shares(cases);
        self.run_checkpoint();
        are_applied
    }

    /// Lists the creditors of the even payments, and checks every payment's new verdict.
    fn check_reaudit(&self) {
        let listed = (0..self.positions.len()).step_by(2).map(|index| format!("C{index}\n"));
        self.cluster.write_file("list.txt", listed.collect::<String>());
        self.cluster.run_command("policy set --sanctions list.txt").expect_success();
        let rows = self.cluster.run_command("reaudit --rule sanctions --wait").expect_rows();
        let mut expected =
            Vec::from_iter(self.positions.iter().zip(["fail", "pass"].iter().cycle()));
        expected.sort_unstable();
        assert_eq!(json!(select_columns(&rows, &["position", "verdict"])), json!(expected));
        assert!(rows.iter().all(|row| row["unverified"] == false), "{rows:?}");
    }
}

fn run_sweep(cases: &[Case], cases_per_round: usize) {
    let cluster = TestCluster::start(1);
    // A node has the file `roster` only after a change of the roster.
    cluster.run_command("member add --wait").expect_success();
    let auditors = list_nodes(&cluster, Role::Auditor);
    let mut sweep =
        Sweep { cluster, auditors, positions: Vec::new(), isolates_cases: cases_per_round == 1 };
    sweep.submit_payments();
    sweep.run_checkpoint();
    let rounds = Vec::from_iter(cases.chunks(cases_per_round).enumerate());
    for rounds in rounds.chunks(ROUNDS_PER_REAUDIT) {
        for &(round_index, cases) in rounds {
            wait_until(&format!("the files of {cases:?} exist"), || {
                sweep.run_round(round_index, cases).then_some(())
            });
        }
        sweep.check_reaudit();
    }
    sweep.run_checkpoint();
}

#[test]
fn fault_of_any_auditor_file_is_repaired_or_loses_nothing() {
    run_sweep(&list_cases(), CASES_PER_ROUND);
}

/// Every file of an old vault is valid and agrees with the others, and its height is current. Only the
/// comparison of share digests with the ledger shows that it lacks payments.
#[test]
fn old_copy_of_a_vault_is_repaired_without_another_fault() {
    let faults = [Fault::Rollback, Fault::Overlay];
    run_sweep(&faults.map(|fault| Case::Directory(fault, "shares/vault")), 1);
}
