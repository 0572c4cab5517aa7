//! When a node may start without its data.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, lchown, symlink};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};

use curlew::cluster::{LocalCluster, Node, Topology};
use curlew_crypto::SoftwareKeystore;
use curlew_faults::disk::{clear_directory, copy_directory, list_files};
use curlew_messages::maintenance::TOTALS_START;
use curlew_store::{RowStatus, inspect_intake, inspect_vault};
use rustix::process::Signal;

use crate::harness::{BackgroundProcess, EXECUTABLE, Execution, TestCluster, wait_until};

const PAYMENT_COUNT: usize = 20;
const UNPRIVILEGED_USER_ID: u32 = 65534;

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::create();
    cluster.run_command("cluster up --firms 10 --auditors-per-firm 1 --members 3").expect_success();
    cluster.generate_payments("payments.csv", PAYMENT_COUNT, "");
    cluster.run_command("submit payments.csv --wait").expect_success();
    wait_for_holders(&cluster);
    cluster
}

fn wait_for_holders(cluster: &TestCluster) {
    wait_until("every payment has 7 holders", || {
        let holders = cluster.run_command("holders").expect_json();
        (holders["transactions_by_live_holder_count"]["7"] == PAYMENT_COUNT).then_some(())
    });
}

fn stop_node(cluster: &TestCluster, name: &str) -> Node {
    cluster.run_command(&format!("cluster stop {name}")).expect_success();
    cluster.open_cluster().get_node(name).unwrap().clone()
}

fn start_node(cluster: &TestCluster, node: &Node, options: &str) -> Execution {
    cluster.run_command(&format!("cluster start {} {options}", node.name))
}

fn accept_disk(cluster: &TestCluster, node: &Node) -> Execution {
    let (role, config_file) = (node.role.as_str(), node.config_file());
    cluster.run_offline(&format!("{role} accept-disk --config {}", config_file.display()))
}

#[track_caller]
fn check_missing_data_error(execution: Execution, node: &Node) {
    let command = format!("curlew {} accept-disk --config", node.role.as_str());
    let directory = node.data_directory().display().to_string();
    execution.expect_error(&[&directory, "ount its volume", &command, "--disk-lost"]);
}

fn list_entries(directory: &Path) -> Vec<walkdir::DirEntry> {
    walkdir::WalkDir::new(directory).into_iter().flatten().collect()
}

#[test]
fn node_without_its_volume_exits_and_creates_nothing() {
    let cluster = start_cluster();
    cluster.run_command("auditor add --firm f02 --wait").expect_success();
    for name in ["f01-a1", "f02-a2", "f03-ledger", "m01"] {
        let node = stop_node(&cluster, name);
        let (directory, volume) = (node.data_directory(), cluster.get_path("volume"));
        fs::rename(&directory, &volume).unwrap();
        let check_refusal = || {
            let entry_count = list_entries(&directory).len();
            check_missing_data_error(start_node(&cluster, &node, ""), &node);
            assert_eq!(list_entries(&directory).len(), entry_count, "{name}");
        };
        check_refusal();
        check_missing_data_error(cluster.run_command("cluster up"), &node);
        for subdirectory in ["", "lost+found", ".snapshot"] {
            fs::create_dir(directory.join(subdirectory)).unwrap();
            check_refusal();
        }
        // The files of the set-up are copied over the node's directory.
        fs::write(node.directory.join("first-start"), "").unwrap();
        check_refusal();
        // Earlier releases left no record, and only a ledger node had `first-start`.
        fs::remove_file(node.directory.join("node.disk")).unwrap();
        if name != "f03-ledger" {
            fs::remove_file(node.directory.join("first-start")).unwrap();
        }
        check_refusal();

        fs::remove_dir_all(&directory).unwrap();
        fs::rename(&volume, &directory).unwrap();
        accept_disk(&cluster, &node).expect_error(&["is not lost"]);
        start_node(&cluster, &node, "").expect_success();
    }
    wait_for_holders(&cluster);
    let status = cluster.run_command("status").expect_json();
    let campaigns = status["campaigns"].as_array().unwrap();
    assert!(campaigns.iter().all(|it| !it.to_string().contains("loss")), "{campaigns:?}");
}

#[test]
fn auditor_without_the_volume_of_its_store_exits() {
    let cluster = start_cluster();
    for name in ["shares", "shares/vault"] {
        let node = stop_node(&cluster, "f01-a1");
        let (mount_point, volume) = (node.data_directory().join(name), cluster.get_path("volume"));
        fs::rename(&mount_point, &volume).unwrap();
        symlink(cluster.get_path("unmounted"), &mount_point).unwrap();
        check_missing_data_error(start_node(&cluster, &node, ""), &node);
        fs::remove_file(&mount_point).unwrap();
        for subdirectory in ["", "lost+found", ".snapshot"] {
            fs::create_dir(mount_point.join(subdirectory)).unwrap();
            check_missing_data_error(start_node(&cluster, &node, ""), &node);
        }
        fs::remove_dir_all(&mount_point).unwrap();
        fs::rename(&volume, &mount_point).unwrap();
        start_node(&cluster, &node, "").expect_success();

        stop_node(&cluster, &node.name);
        clear_directory(&mount_point).unwrap();
        start_node(&cluster, &node, "--disk-lost").expect_success();
        wait_for_holders(&cluster);
    }
}

fn swap_directories(first: &Path, second: &Path) {
    let temporary = second.with_extension("swap");
    for (source, target) in [(first, &*temporary), (second, first), (&temporary, second)] {
        fs::rename(source, target).unwrap();
    }
}

#[track_caller]
fn check_earlier_copy_error(execution: Execution) {
    execution.expect_error(&["is an earlier copy", "accept-disk"]);
}

/// The rows that are repaired onto the copy would have one holder fewer once the volume is back.
#[test]
fn auditor_runs_on_only_one_of_a_volume_and_its_earlier_copy() {
    let cluster = start_cluster();
    for (index, name) in ["", "shares", "shares/intake", "shares/vault"].into_iter().enumerate() {
        for restarts_on_volume in [true, false] {
            let node = stop_node(&cluster, &format!("f0{}-a1", index + 1));
            let directory = PathBuf::from_iter(node.data_directory().join(name).components());
            let copy = cluster.get_path(format!("copy-{index}-{restarts_on_volume}"));
            copy_directory(&directory, &copy).unwrap();
            if restarts_on_volume {
                start_node(&cluster, &node, "").expect_success();
                stop_node(&cluster, &node.name);
            }
            swap_directories(&directory, &copy);
            start_node(&cluster, &node, "").expect_success();
            stop_node(&cluster, &node.name);
            swap_directories(&directory, &copy);
            check_earlier_copy_error(start_node(&cluster, &node, ""));
            swap_directories(&directory, &copy);
            start_node(&cluster, &node, "").expect_success();
            wait_for_holders(&cluster);
        }
    }
}

/// A link stands for the mount.
#[test]
fn auditor_refuses_the_copy_that_a_move_to_a_volume_has_left() {
    let cluster = start_cluster();
    let node = stop_node(&cluster, "f01-a1");
    let (directory, original) = (node.data_directory(), cluster.get_path("original"));
    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    copy_directory(&directory, volume.path()).unwrap();
    fs::rename(&directory, &original).unwrap();
    symlink(volume.path(), &directory).unwrap();
    start_node(&cluster, &node, "").expect_success();

    // The auditor has never run on this copy, so only its file system tells it from an old disk.
    stop_node(&cluster, &node.name);
    let copy = cluster.get_path("copy");
    copy_directory(&original, &copy).unwrap();
    for path in [&original, &copy] {
        swap_directories(&directory, path);
        check_earlier_copy_error(start_node(&cluster, &node, ""));
        swap_directories(&directory, path);
    }
    accept_disk(&cluster, &node).expect_error(&["is not lost"]);

    swap_directories(&directory, &original);
    accept_disk(&cluster, &node).expect_success();
    start_node(&cluster, &node, "").expect_success();
    wait_for_holders(&cluster);
}

/// Exchanges the content in place, because a snapshot of a block device has the ids of the original.
fn swap_block_devices(directory: &Path, unmounted: &Path) {
    let previous = unmounted.with_extension("swap");
    copy_directory(directory, &previous).unwrap();
    list_files(directory).unwrap().iter().for_each(|path| fs::remove_file(path).unwrap());
    copy_directory(unmounted, directory).unwrap();
    fs::remove_dir_all(unmounted).unwrap();
    fs::rename(previous, unmounted).unwrap();
}

fn create_live_snapshot(node: &Node, directory: &Path, snapshot: &Path) {
    node.pid_file().send_signal(Signal::STOP).unwrap();
    wait_until("the snapshot is complete", || copy_directory(directory, snapshot).ok());
    node.pid_file().send_signal(Signal::CONT).unwrap();
}

#[test]
fn auditor_runs_on_only_one_of_a_volume_and_its_snapshot() {
    let cluster = start_cluster();
    for (name, restarts_on_volume) in [("f01-a1", true), ("f02-a1", false)] {
        let node = cluster.open_cluster().get_node(name).unwrap().clone();
        let (directory, unmounted) = (node.data_directory(), cluster.get_path(name));
        create_live_snapshot(&node, &directory, &unmounted);
        if restarts_on_volume {
            stop_node(&cluster, name);
            start_node(&cluster, &node, "").expect_success();
        } else {
            cluster.run_command("refresh --wait").expect_success();
        }
        let start_on_other_device = || {
            stop_node(&cluster, name);
            swap_block_devices(&directory, &unmounted);
            start_node(&cluster, &node, "")
        };
        check_earlier_copy_error(start_on_other_device());
        start_node(&cluster, &node, "--disk-lost").expect_success();
        start_on_other_device().expect_error(&["was stated to be lost", "accept-disk"]);
        accept_disk(&cluster, &node).expect_success();
        start_node(&cluster, &node, "").expect_success();
        wait_for_holders(&cluster);
    }
}

#[test]
fn auditor_runs_on_only_one_of_a_volume_and_its_equal_snapshot() {
    let cluster = start_cluster();
    for (index, name) in ["", "shares", "shares/intake", "shares/vault"].into_iter().enumerate() {
        let node = stop_node(&cluster, &format!("f0{}-a1", index + 1));
        let (directory, volume) = (node.data_directory().join(name), cluster.get_path(&node.name));
        copy_directory(&directory, &volume).unwrap();
        start_node(&cluster, &node, "").expect_success();
        cluster.run_command("refresh --wait").expect_success();
        stop_node(&cluster, &node.name);
        swap_block_devices(&directory, &volume);
        check_earlier_copy_error(start_node(&cluster, &node, ""));
        swap_block_devices(&directory, &volume);
        start_node(&cluster, &node, "").expect_success();
    }
    wait_for_holders(&cluster);
}

/// Starts 4 of 7 auditors on snapshots from before a refresh, and returns them. The ledger refuses all.
/// The snapshots include the files beside the key, which is like having no record there.
fn start_four_auditors_on_machine_snapshots(cluster: &TestCluster) -> [Node; 4] {
    cluster.generate_payments("payments.csv", PAYMENT_COUNT, "");
    cluster.run_command("submit payments.csv --wait").expect_success();
    wait_for_holders(cluster);
    let stop_nodes = || [1, 2, 3, 4].map(|firm| stop_node(cluster, &format!("f0{firm}-a1")));
    for node in stop_nodes() {
        copy_directory(&node.directory, &cluster.get_path(&node.name)).unwrap();
    }
    cluster.run_command("cluster up").expect_success();
    cluster.run_command("refresh --wait").expect_success();
    let nodes = stop_nodes();
    nodes
        .iter()
        .for_each(|node| swap_block_devices(&node.directory, &cluster.get_path(&node.name)));
    for node in nodes.iter().chain(&nodes[2..]) {
        check_earlier_copy_error(start_node(cluster, node, ""));
    }
    nodes
}

#[test]
fn four_auditors_on_snapshots_of_their_machines_lose_no_payment() {
    let cluster = TestCluster::start(1);
    for node in start_four_auditors_on_machine_snapshots(&cluster) {
        swap_block_devices(&node.directory, &cluster.get_path(&node.name));
        start_node(&cluster, &node, "").expect_success();
    }
    wait_for_holders(&cluster);
}

#[test]
fn disk_that_the_ledger_has_refused_can_be_accepted_once() {
    let cluster = TestCluster::start(1);
    let [lost, returning @ ..] = start_four_auditors_on_machine_snapshots(&cluster);
    accept_disk(&cluster, &lost).expect_success();
    start_node(&cluster, &lost, "").expect_success();
    accept_disk(&cluster, &lost).expect_error(&["is not lost"]);
    // Only the data volume returns, so the refused start must have left no record against it.
    for node in returning {
        swap_block_devices(&node.data_directory(), &cluster.get_path(&node.name).join("data"));
        start_node(&cluster, &node, "").expect_success();
    }
    wait_for_holders(&cluster);
}

/// The other half of the store is current, so a refused start must not change it.
#[test]
fn refused_start_on_half_of_an_earlier_store_loses_no_payment() {
    for name in ["shares/vault", "shares/intake"] {
        let cluster = TestCluster::start(1);
        // Until a checkpoint, the vault refers to the flows in the intake log.
        cluster.run_command("schedule set --checkpoint-interval 1h").expect_success();
        let nodes = [1, 2, 3, 4].map(|firm| stop_node(&cluster, &format!("f0{firm}-a1")));
        let get_paths = |it: &Node| (it.data_directory().join(name), cluster.get_path(&it.name));
        for (directory, copy) in nodes.iter().map(get_paths) {
            copy_directory(&directory, &copy).unwrap();
        }
        cluster.run_command("cluster up").expect_success();
        // A job raises the vault's height.
        cluster.run_command("refresh --wait").expect_success();
        cluster.generate_payments("payments.csv", PAYMENT_COUNT, "");
        cluster.run_command("submit payments.csv --wait").expect_success();
        if name == "shares/intake" {
            // A batch that is still in the intake log would be inserted again.
            wait_until("only the vaults have the payments", || {
                let is_archived = |it| count_vault_rows(it) == PAYMENT_COUNT && !has_open_batch(it);
                nodes.iter().all(is_archived).then_some(())
            });
        }
        nodes.iter().for_each(|node| node.pid_file().send_signal(Signal::KILL).unwrap());
        let start_on_other_half = |node: &Node| {
            stop_node(&cluster, &node.name);
            let (directory, other) = get_paths(node);
            swap_directories(&directory, &other);
            start_node(&cluster, node, "")
        };
        nodes[..2].iter().for_each(|node| drop(start_on_other_half(node).expect_success()));
        for node in &nodes[2..] {
            start_on_other_half(node).expect_error(&["unrepaired losses"]);
        }
        nodes[2..].iter().for_each(|node| drop(start_on_other_half(node).expect_success()));
        wait_until("every vault has every payment", || {
            nodes.iter().all(|it| count_vault_rows(it) == PAYMENT_COUNT).then_some(())
        });
        wait_for_holders(&cluster);
    }
}

fn has_open_batch(auditor: &Node) -> bool {
    let keystore = SoftwareKeystore::open(&auditor.directory.join("node.key")).unwrap();
    let (directory, mut has_item) = (auditor.data_directory().join("shares"), false);
    inspect_intake(directory, &keystore, |_, _| has_item = true).is_err() || has_item
}

fn count_vault_rows(auditor: &Node) -> usize {
    let keystore = SoftwareKeystore::open(&auditor.directory.join("node.key")).unwrap();
    let (directory, mut row_count) = (auditor.data_directory().join("shares"), 0);
    let result = inspect_vault(directory, &keystore, 0..TOTALS_START, |status, _| {
        row_count += usize::from(status == RowStatus::Current);
    });
    result.map_or(0, |_| row_count)
}

#[test]
fn old_disk_is_repaired_unattended_however_often_it_is_restored() {
    let cluster = start_cluster();
    let node = stop_node(&cluster, "f01-a1");
    let (directory, backup) = (node.data_directory(), cluster.get_path("backup"));
    copy_directory(&directory, &backup).unwrap();
    start_node(&cluster, &node, "").expect_success();
    cluster.run_command("refresh --wait").expect_success();
    // The backup is first copied over the later files.
    stop_node(&cluster, &node.name);
    copy_directory(&backup, &directory).unwrap();
    start_node(&cluster, &node, "").expect_success();
    wait_for_holders(&cluster);
    for keeps_directory in [true, false, false] {
        stop_node(&cluster, &node.name);
        match keeps_directory {
            true => clear_directory(&directory).unwrap(),
            false => fs::remove_dir_all(&directory).unwrap(),
        }
        copy_directory(&backup, &directory).unwrap();
        start_node(&cluster, &node, "").expect_success();
        wait_for_holders(&cluster);
    }
}

#[test]
fn four_auditors_on_earlier_copies_lose_no_payment() {
    let cluster = start_cluster();
    let nodes = [1, 2, 3, 4].map(|firm| stop_node(&cluster, &format!("f0{firm}-a1")));
    let get_copy = |node: &Node| cluster.get_path(format!("copy-{}", node.name));
    let swap_disks = |node: &Node| swap_directories(&node.data_directory(), &get_copy(node));
    let start_nodes = || cluster.run_command("cluster up").expect_success();
    let stop_nodes = || nodes.iter().for_each(|node| drop(stop_node(&cluster, &node.name)));
    nodes.iter().for_each(|it| copy_directory(&it.data_directory(), &get_copy(it)).unwrap());
    start_nodes();
    stop_nodes();
    nodes.iter().for_each(swap_disks);
    start_nodes();
    // From here on, only the copies have these auditors' shares.
    cluster.run_command("refresh --wait").expect_success();
    stop_nodes();
    for node in &nodes {
        swap_disks(node);
        check_earlier_copy_error(start_node(&cluster, node, ""));
        swap_disks(node);
    }
    start_nodes();
    wait_for_holders(&cluster);
}

#[test]
fn unused_statement_of_a_loss_ends_with_a_start_on_the_volume() {
    let cluster = start_cluster();
    let node = stop_node(&cluster, "f01-a1");
    let directory = node.data_directory();
    let [volume, mount_point] = ["volume", "mount-point"].map(|it| cluster.get_path(it));
    fs::rename(&directory, &volume).unwrap();
    accept_disk(&cluster, &node).expect_success();
    fs::rename(&directory, &mount_point).unwrap();
    fs::rename(&volume, &directory).unwrap();
    start_node(&cluster, &node, "").expect_success();

    stop_node(&cluster, &node.name);
    fs::rename(&directory, &volume).unwrap();
    fs::rename(&mount_point, &directory).unwrap();
    start_node(&cluster, &node, "");
    assert_eq!(node.pid_file().read_pid().unwrap(), None, "the auditor runs without its volume");
    start_node(&cluster, &node, "--disk-lost").expect_success();
}

#[test]
fn statement_of_a_loss_counts_once() {
    let cluster = start_cluster();
    for name in ["f01-a1", "f03-ledger", "m01"] {
        for uses_cluster_command in [true, false] {
            let node = stop_node(&cluster, name);
            fs::remove_dir_all(node.data_directory()).unwrap();
            check_missing_data_error(start_node(&cluster, &node, ""), &node);
            if !uses_cluster_command {
                accept_disk(&cluster, &node).expect_success();
            }
            let options = if uses_cluster_command { "--disk-lost" } else { "" };
            start_node(&cluster, &node, options).expect_success();
            wait_for_holders(&cluster);
        }
    }
    // A statement about an intact disk is not kept for a later start.
    let node = stop_node(&cluster, "f02-a1");
    start_node(&cluster, &node, "--disk-lost").expect_success();
    fs::remove_dir_all(stop_node(&cluster, "f02-a1").data_directory()).unwrap();
    check_missing_data_error(start_node(&cluster, &node, ""), &node);
}

#[test]
fn first_start_resumes_after_a_crash_at_each_step() {
    let cluster = start_cluster();
    let node = stop_node(&cluster, "f01-a1");
    for has_record in [false, true] {
        fs::write(node.directory.join("first-start"), "").unwrap();
        if !has_record {
            fs::remove_file(node.directory.join("node.disk")).unwrap();
        }
        start_node(&cluster, &node, "").expect_success();
        assert!(node.directory.join("node.disk").exists());
        assert!(!node.directory.join("first-start").exists());
        stop_node(&cluster, &node.name);
    }
}

#[test]
fn lost_or_corrupt_disk_number_is_written_again() {
    let cluster = start_cluster();
    let path = stop_node(&cluster, "f01-a1").data_directory().join("disk-number");
    let expected = fs::read(&path).unwrap();
    for content in [None, Some("corrupt")] {
        let node = stop_node(&cluster, "f01-a1");
        content.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it)).unwrap();
        start_node(&cluster, &node, "").expect_success();
        assert_eq!(fs::read(&path).unwrap(), expected);
    }
}

#[test]
fn auditor_refuses_a_volume_that_returns_after_its_loss() {
    let cluster = start_cluster();
    let node = stop_node(&cluster, "f01-a1");
    let (directory, other_disk) = (node.data_directory(), cluster.get_path("other-disk"));
    fs::rename(&directory, &other_disk).unwrap();
    start_node(&cluster, &node, "--disk-lost").expect_success();
    let swap_disks = || {
        wait_for_holders(&cluster);
        stop_node(&cluster, &node.name);
        fs::rename(&directory, cluster.get_path("swap")).unwrap();
        fs::rename(&other_disk, &directory).unwrap();
        fs::rename(cluster.get_path("swap"), &other_disk).unwrap();
    };
    for _ in 0..2 {
        swap_disks();
        start_node(&cluster, &node, "").expect_error(&["was stated to be lost", "accept-disk"]);
        start_node(&cluster, &node, "--disk-lost").expect_success();
    }
    wait_for_holders(&cluster);
}

/// Only the superuser can give a directory away, so for any other user the command must merely succeed.
#[test]
fn acceptance_gives_no_target_of_a_link_to_the_node_user() {
    let cluster = TestCluster::create();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (directory, target) = (cluster.get_path("cluster"), cluster.get_path("target"));
    let creation = LocalCluster::open_or_create(&directory, Topology::default());
    let node = runtime.block_on(creation).unwrap().get_node("f01-a1").unwrap().clone();
    fs::create_dir(&target).unwrap();
    symlink(&target, node.data_directory()).unwrap();
    let expected = target.metadata().unwrap().uid();
    if rustix::process::geteuid().is_root() {
        for entry in list_entries(&node.directory) {
            lchown(entry.path(), Some(UNPRIVILEGED_USER_ID), None).unwrap();
        }
        accept_disk(&cluster, &node).expect_error(&["is a symbolic link of user"]);
        assert_eq!(list_entries(&target).len(), 1);
    } else {
        accept_disk(&cluster, &node).expect_success();
    }
    assert_eq!(target.metadata().unwrap().uid(), expected);
}

#[test]
fn read_only_configuration_creates_no_data_directory() {
    let cluster = TestCluster::create();
    // The auditor opens its store without any other node.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let topology = Topology::default();
    let directory = cluster.get_path("cluster");
    let creation = LocalCluster::open_or_create(&directory, topology);
    let node = runtime.block_on(creation).unwrap().get_node("f01-a1").unwrap().clone();
    fs::create_dir(node.data_directory()).unwrap();
    // Permissions do not bind the superuser, and another user may be unable to reach the executable.
    let is_superuser = rustix::process::geteuid().is_root();
    let executable = cluster.get_path("curlew");
    fs::hard_link(EXECUTABLE, &executable)
        .or_else(|_| fs::copy(EXECUTABLE, &executable).map(drop))
        .unwrap();
    if is_superuser {
        for entry in list_entries(&cluster.get_path("")).iter().filter(|it| it.path() != executable)
        {
            chown(entry.path(), Some(UNPRIVILEGED_USER_ID), None).unwrap();
        }
    }
    let build_command = || {
        let mut command = std::process::Command::new(&executable);
        command.args(["auditor", "run", "--config"]).arg(node.config_file());
        if is_superuser {
            command.uid(UNPRIVILEGED_USER_ID);
        }
        command
    };
    let set_mode = |mode| fs::set_permissions(&node.directory, PermissionsExt::from_mode(mode));
    set_mode(0o500).unwrap();

    for _ in 0..2 {
        check_missing_data_error(Execution::from_command(&mut build_command()), &node);
        accept_disk(&cluster, &node).expect_success();
        let process = BackgroundProcess::spawn(&mut build_command(), "/dev/null".as_ref());
        let identity_file = node.data_directory().join("shares/identity");
        wait_until("the auditor opens its store", || identity_file.exists().then_some(()));
        drop(process);
        clear_directory(&node.data_directory()).unwrap();
    }
    set_mode(0o700).unwrap();
}
