//! No fault in a gateway's files gives a second acceptance or a changed answer.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use curlew::cluster::{Node, Role};
use curlew_client::api::Wait;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{
    BackgroundProcess, EXECUTABLE, Execution, TIMEOUT, TestCluster, select_columns, wait_until,
};

/// Returns the content of a file after a fault, or `None` if the file is deleted.
type Fault = fn(Vec<u8>) -> Option<Vec<u8>>;

const FAULTS: [Fault; 3] = [
    |_| None,
    |content| Some(content[..content.len() / 2].to_vec()),
    |mut content| {
        let middle = content.len() / 2;
        *content.get_mut(middle)? ^= 1;
        Some(content)
    },
];

fn apply_fault(fault: Fault, path: &Path) {
    println!("modifying {}", path.display());
    let content = fault(fs::read(path).unwrap());
    content.map_or_else(|| fs::remove_file(path), |it| fs::write(path, it)).unwrap();
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(path).sort_by_file_name().into_iter().map(Result::unwrap);
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect()
}

pub fn read_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    list_files(path).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

pub fn replace_files(directory: &Path, files: &BTreeMap<PathBuf, Vec<u8>>) {
    list_files(directory).into_iter().for_each(|path| fs::remove_file(path).unwrap());
    for (path, content) in files {
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, content)).unwrap();
    }
}

/// A cluster whose member `m01` has sent payments and has accepted the advice `first`.
struct Fixture {
    cluster: TestCluster,
    gateway: Node,
    expected_results: Vec<Vec<Value>>,
    expected_listing: Vec<Value>,
}

impl Fixture {
    fn start() -> Self {
        let cluster = TestCluster::start(1);
        let sent = (0..300).map(|id| format!("{id},m01,m02,D,C,5.00,EUR,2027-01-08"));
        cluster.write_payments("sent.csv", &Vec::from_iter(sent));
        let expected_results = Self::submit_payments(&cluster);
        ["first", "second", "third"].into_iter().for_each(|id| Self::create_advice(&cluster, id));
        let expected_listing = cluster.wait_for_listing(303);
        let gateway = cluster.open_cluster().get_node("m01").unwrap().clone();
        let fixture = Self { cluster, gateway, expected_results, expected_listing };
        fixture.verify_advice("first").expect_success();
        fixture
    }

    fn submit_payments(cluster: &TestCluster) -> Vec<Vec<Value>> {
        let rows = cluster.run_command("submit sent.csv --wait").expect_rows();
        select_columns(&rows, &["payment_id", "position", "well_formed", "sanctions"])
    }

    fn create_advice(cluster: &TestCluster, payment_id: &str) {
        cluster.write_payments("p.csv", &[format!("{payment_id},m02,m01,D,C,1.00,EUR,2027-01-08")]);
        cluster.run_command("submit p.csv --wait").expect_success();
        cluster.write_file(payment_id, cluster.run_command("advice create p.csv").expect_success());
    }

    fn verify_advice(&self, payment_id: &str) -> Execution {
        self.cluster.run_command(&format!("advice verify {payment_id}"))
    }

    /// Calls `modify_files` while the gateway is stopped, and then checks its payments and listing.
    fn restart_gateway(&self, modify_files: impl FnOnce()) {
        self.cluster.run_command("cluster stop m01").expect_success();
        modify_files();
        self.cluster.run_command("cluster start m01").expect_success();
        assert!(Self::submit_payments(&self.cluster) == self.expected_results, "results differ");
        // The gateway closes its connections when a read finds corruption.
        let listing = wait_until("the gateway lists its verdicts", || {
            let arguments = "verdicts --config cluster/clients/m01.toml --output json";
            Some(self.cluster.run_offline(arguments)).filter(|it| it.exit_code == Some(0))
        });
        assert!(listing.expect_rows() == self.expected_listing, "listings differ");
    }
}

#[test]
fn fault_in_any_file_changes_no_answer() {
    let fixture = Fixture::start();
    let data_directory = fixture.gateway.data_directory();
    let entries = data_directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    for entry in Vec::from_iter(entries.chain([fixture.gateway.directory.join("advice-mirror")])) {
        for fault in FAULTS {
            fixture.restart_gateway(|| {
                let files = read_files(&entry).into_iter();
                if let Some((path, _)) = files.max_by_key(|file| file.1.len()) {
                    apply_fault(fault, &path);
                }
            });
            fixture.verify_advice("first").expect_error(&["was presented before"]);
        }
    }
    fixture.verify_advice("second").expect_success();
}

#[test]
fn fault_in_a_former_key_or_in_the_configuration_stops_the_gateway() {
    let mut fixture = Fixture::start();
    let rotate_key = || fixture.cluster.run_command("gateway rotate-key m01").expect_success();
    rotate_key();
    fixture.cluster.write_payments("p.csv", &["rotated,m01,m02,D,C,5.00,EUR,2027-01-08"]);
    fixture.cluster.run_command("submit p.csv --wait").expect_success();
    rotate_key();
    fixture.expected_listing = fixture.cluster.wait_for_listing(304);
    fixture.restart_gateway(|| {
        // A flipped bit can leave a valid certificate or configuration.
        let key_files = ["node.key", "node-1.key"].map(|name| (name, &FAULTS[..]));
        let other_files = ["tls.key", "tls.crt", "config.toml"].map(|name| (name, &FAULTS[..2]));
        for (name, faults) in key_files.into_iter().chain(other_files) {
            let path = fixture.gateway.directory.join(name);
            let content = fs::read(&path).unwrap();
            for &fault in faults {
                apply_fault(fault, &path);
                let arguments = "gateway run --config cluster/nodes/m01/config.toml";
                fixture.cluster.run_offline(arguments).expect_error(&["file"]);
                fs::write(&path, &content).unwrap();
            }
        }
    });
    fixture.verify_advice("first").expect_error(&["was presented before"]);
    fixture.verify_advice("second").expect_success();
}

#[test]
fn loss_of_any_file_of_an_older_index_changes_no_answer() {
    let fixture = Fixture::start();
    let (directory, mut files) = (fixture.gateway.data_directory().join("index"), BTreeMap::new());
    // Each stop flushes, and these flushes lead to a merge.
    (0..8).for_each(|_| fixture.restart_gateway(|| files = read_files(&directory)));
    for path in files.keys() {
        fixture.restart_gateway(|| {
            println!("deleting {}", path.display());
            replace_files(&directory, &files);
            fs::remove_file(path).unwrap();
        });
    }
}

#[test]
fn exhausted_file_descriptors_delete_nothing() {
    let fixture = Fixture::start();
    fixture.restart_gateway(|| {
        let index_directory = fixture.gateway.data_directory().join("index");
        let expected = list_files(&index_directory);
        for limit in 4..=7 {
            let script = format!(r#"ulimit -n {limit} && exec "$0" gateway run --config "$1""#);
            let mut command = Command::new("sh");
            command.args(["-c", &script, EXECUTABLE]).arg(fixture.gateway.config_file());
            Execution::from_command(&mut command).expect_error(&["Too many open files"]);
            assert_eq!(list_files(&index_directory), expected, "limit {limit}");
        }
    });
}

#[test]
fn advices_survive_the_loss_of_one_copy_and_fail_closed_after_that_of_both() {
    let mut fixture = Fixture::start();
    let directories =
        [fixture.gateway.data_directory(), fixture.gateway.directory.join("advice-mirror")];
    let mut backups = Vec::new();
    fixture.restart_gateway(|| backups.extend(directories.iter().map(|it| read_files(it))));
    let restore_backup = |index: usize| replace_files(&directories[index], &backups[index]);
    fixture.verify_advice("second").expect_success();
    for index in 0..2 {
        fixture.restart_gateway(|| restore_backup(index));
        fixture.verify_advice("second").expect_error(&["was presented before"]);
    }

    fixture.restart_gateway(|| (0..2).for_each(restore_backup));
    for payment_id in ["second", "third"] {
        fixture.verify_advice(payment_id).expect_error(&["409", "restore-advices"]);
    }
    Fixture::create_advice(&fixture.cluster, "later");
    fixture.verify_advice("later").expect_success();
    fixture.expected_listing = fixture.cluster.wait_for_listing(304);

    let restore_advices = |content: &str| {
        fixture.cluster.write_file("accepted.txt", content);
        let arguments =
            "gateway restore-advices accepted.txt --config cluster/nodes/m01/config.toml";
        fixture.cluster.run_offline(arguments)
    };
    restore_advices("301").expect_error(&["another process"]);
    fixture.restart_gateway(|| {
        restore_advices("301\nsecond").expect_error(&["accepted.txt: line 2"]);
        let [first, second] = [300, 301].map(|index| &fixture.expected_listing[index]["position"]);
        restore_advices(&format!("Position\r\n{first}\r\n\r\n{second}\r\n")).expect_success();
    });
    for payment_id in ["first", "second", "later"] {
        fixture.verify_advice(payment_id).expect_error(&["was presented before"]);
    }
    fixture.verify_advice("third").expect_success();
}

/// Without auditors, the ledger cannot record a verdict that it lacked at the kill.
#[tokio::test]
async fn verdict_is_not_pending_again_after_a_kill() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["a,m01,m02,D,C,5.00,EUR,2027-01-08"]);
    let (client, mut nodes) =
        (cluster.create_client("m01"), cluster.open_cluster().nodes().to_vec());
    nodes.sort_by_key(|node| node.role != Role::Ledger);
    let submit = || client.submit_payments(cluster.read_payments("p.csv"), Wait::Verdict, TIMEOUT);
    let expected = submit().await.unwrap();
    nodes.iter().for_each(|node| node.pid_file().send_signal(Signal::KILL).unwrap());
    cluster.run_command("cluster down").expect_success();
    let names = nodes.iter().filter(|node| node.role != Role::Auditor).map(|node| &*node.name);
    cluster
        .run_command(&format!("cluster start {}", Vec::from_iter(names).join(" ")))
        .expect_success();
    assert_eq!(cluster.create_client("m01").get_payment("a").await.unwrap(), Some(expected[0]));
    cluster.run_command("cluster up").expect_success();
    assert_eq!(submit().await.unwrap(), expected);
}

#[tokio::test]
async fn verdict_that_was_served_just_before_a_kill_is_served_again_without_a_ledger_node() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["a,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    let mut nodes = cluster.open_cluster().nodes().to_vec();
    nodes.retain(|node| node.role == Role::Ledger || node.name == "m01");
    nodes.sort_by_key(|node| node.role == Role::Ledger);
    let (client, payments) = (cluster.create_client("m01"), cluster.read_payments("p.csv"));
    let expected = client.submit_payments(payments, Wait::Verdict, TIMEOUT).await.unwrap();
    nodes.iter().for_each(|node| node.pid_file().send_signal(Signal::KILL).unwrap());
    cluster.run_command("cluster down").expect_success();
    let mut command = cluster.build_command("gateway run --config cluster/nodes/m01/config.toml");
    command.stderr(fs::File::create(cluster.get_path("m01.log")).unwrap());
    let _gateway = BackgroundProcess::spawn(&mut command, &cluster.get_path("stdout"));
    let (client, deadline) = (cluster.create_client("m01"), Instant::now() + TIMEOUT);
    while client.check_health().await.is_err() {
        assert!(Instant::now() < deadline, "the gateway has not started");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(client.get_payment("a").await.unwrap(), Some(expected[0]));
}
