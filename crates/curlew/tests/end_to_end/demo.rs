//! `curlew demo` runs from nothing and leaves nothing.

use curlew::cluster::LocalCluster;
use rustix::process::Signal;

use crate::harness::{BackgroundProcess, Execution, Workspace, wait_until};

const ARGUMENTS: &str = "demo --firms 7 --auditors-per-firm 1 --members 3 --output json";

fn create_temporary_directory(workspace: &Workspace) -> std::path::PathBuf {
    let directory = workspace.get_path("temporary");
    std::fs::create_dir(&directory).unwrap();
    directory
}

#[test]
fn demo_prints_the_expected_verdicts_and_verifies_a_certificate() {
    let workspace = Workspace::create();
    let directory = create_temporary_directory(&workspace);
    let execution =
        Execution::from_command(workspace.build_command(ARGUMENTS).env("TMPDIR", &directory));
    assert!(execution.stderr.contains("Verified the certificate"), "{execution:?}");
    let notice = "m03 also owes a statement of 2027-01-08 in KWD";
    assert!(execution.stderr.contains(notice), "{execution:?}");
    let day_rows = (execution.stderr.lines())
        .filter(|line| line.contains("2027-01-08") && !line.starts_with(notice));
    let day_rows: Vec<_> =
        day_rows.map(|row| Vec::from_iter(row.split_whitespace()).join(" ")).collect();
    let failures: Vec<_> = day_rows.iter().filter(|row| row.contains("fail")).collect();
    let expected = [
        "m02 EUR 2027-01-08 pass fail",
        "m03 KWD 2027-01-08 pass fail missing_statement",
        "m03 USD 2027-01-08 fail pass",
    ];
    assert_eq!(failures, expected);
    assert_eq!(day_rows.len(), 3 * 4);
    let rows = execution.expect_rows();
    let keys = ["payment_id", "well_formed", "counterparty_limit", "sanctions"];
    let actual: Vec<_> =
        rows.iter().map(|row| keys.map(|key| row[key].as_str().unwrap())).collect();
    let expected = [
        ["ordinary", "pass", "pass", "pass"],
        ["at-limit", "pass", "pass", "pass"],
        ["one-cent-above-limit", "pass", "fail", "pass"],
        ["above-default-limit", "pass", "fail", "pass"],
        ["yen", "pass", "pass", "pass"],
        ["dinar", "pass", "pass", "pass"],
        ["listed-branch", "pass", "pass", "fail"],
        ["listed-name", "pass", "pass", "fail"],
        ["listed-and-above-limit", "pass", "fail", "fail"],
    ];
    assert_eq!(actual, expected);
    assert_eq!(directory.read_dir().unwrap().count(), 0);
}

#[test]
fn interrupted_demo_stops_its_nodes_and_deletes_its_files() {
    let workspace = Workspace::create();
    let directory = create_temporary_directory(&workspace);
    let mut command = workspace.build_command(ARGUMENTS);
    let mut demo =
        BackgroundProcess::spawn(command.env("TMPDIR", &directory), &workspace.get_path("stdout"));
    // A node holds the lock on its pid file for as long as it lives, also after an unlink.
    let pid_file = wait_until("the demo has started a node", || {
        let cluster = LocalCluster::open(&directory.read_dir().ok()?.next()?.ok()?.path()).ok()?;
        let pid_file = cluster.nodes()[0].pid_file();
        pid_file.read_pid().ok()?.and_then(|_| std::fs::File::open(pid_file.0).ok())
    });
    assert_eq!(demo.stop_process(Signal::INT), Some(1));
    assert!(pid_file.try_lock_shared().is_ok());
    assert_eq!(directory.read_dir().unwrap().count(), 0);
}

#[test]
fn demo_completes_when_stderr_is_closed() {
    let workspace = Workspace::create();
    let (_, closed_pipe) = std::io::pipe().unwrap();
    let execution = Execution::from_command(workspace.build_command(ARGUMENTS).stderr(closed_pipe));
    assert_eq!(execution.expect_rows().len(), 9);
}
