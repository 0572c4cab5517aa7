//! The time that a listing gives a transaction.

use std::time::Duration;

use curlew::cluster::Role;
use curlew_client::api::Wait;
use jiff::Timestamp;
use rustix::process::Signal;

use crate::harness::TestCluster;
use crate::harness::disks::list_nodes;

/// Submits a payment `delay` after the start of a ledger stall, and checks its time after the stall.
async fn check_time_after_stall(delay: Duration) {
    let cluster = TestCluster::start(1);
    // A new ledger admits no submission until it knows the time.
    cluster.write_payments("first.csv", &["first,m01,m02,D,C,5.00,EUR,2027-01-08"]);
    cluster.run_command("submit first.csv --wait").expect_success();
    cluster.write_payments("payments.csv", &["a,m01,m02,D,C,5.00,EUR,2027-01-08"]);
    let (client, payments) = (cluster.create_client("m01"), cluster.read_payments("payments.csv"));
    let send_signal = |signal| {
        for node in &list_nodes(&cluster, Role::Ledger)[..3] {
            node.pid_file().send_signal(signal).unwrap();
        }
    };
    send_signal(Signal::STOP);
    tokio::time::sleep(delay).await;
    drop(client.submit_payments(payments, Wait::Verdict, Duration::from_secs(2)).await);
    tokio::time::sleep(Duration::from_secs(20)).await;
    let resumed_at = Timestamp::now();
    send_signal(Signal::CONT);
    cluster.run_command("submit payments.csv --wait").expect_success();
    let time: Timestamp = cluster.wait_for_listing(2)[1]["time"].as_str().unwrap().parse().unwrap();
    assert!(
        time.as_second() > resumed_at.as_second() - 15,
        "the time precedes the end of the stall: {time}, {resumed_at}"
    );
}

#[tokio::test]
async fn payment_that_waits_through_a_ledger_stall_has_the_time_of_its_ordering() {
    // The ledger nodes notice the stall after 4 s, and the gateway queues payments for 10 s.
    check_time_after_stall(Duration::from_secs(6)).await;
}

#[tokio::test]
async fn payment_from_the_start_of_a_stall_has_the_time_of_its_ordering() {
    // The last proposal before the stall is made within 1 s, and a payment in it has that time.
    check_time_after_stall(Duration::from_secs(2)).await;
}

#[test]
fn day_close_outlasts_a_statement_window_that_runs_slowly() {
    let cluster = TestCluster::start(1);
    cluster.run_command("schedule set --statement-window 20s").expect_success();
    cluster.write_payments("payments.csv", &["a,m01,m02,D,C,5.00,EUR,2027-01-08"]);
    cluster.run_command("submit payments.csv --wait").expect_success();
    cluster.run_command("day cut-off 2027-01-08").expect_success();
    let nodes = &list_nodes(&cluster, Role::Ledger)[..3];
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.run_command("day close 2027-01-08 --timeout 45").expect_success());
        // Ledger time stands still in each pause, which is shorter than the timeout.
        for (signal, seconds) in [(Signal::STOP, 4), (Signal::CONT, 20)].repeat(3) {
            std::thread::sleep(Duration::from_secs(seconds));
            nodes.iter().for_each(|node| node.pid_file().send_signal(signal).unwrap());
        }
    });
}
