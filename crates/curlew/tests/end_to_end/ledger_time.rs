//! The time that a listing gives a transaction.

use std::time::Duration;

use curlew_client::api::Wait;
use jiff::Timestamp;

use crate::harness::TestCluster;

#[tokio::test]
async fn payment_that_waits_through_a_ledger_stall_has_the_time_of_its_ordering() {
    const LEDGER_NODES: &str = "f01-ledger f02-ledger f03-ledger";
    let cluster = TestCluster::start(1);
    cluster.write_payments("payments.csv", &["a,m01,m02,D,C,5.00,EUR,2027-01-08"]);
    let (client, payments) = (cluster.create_client("m01"), cluster.read_payments("payments.csv"));
    cluster.run_command(&format!("cluster stop {LEDGER_NODES}")).expect_success();
    // The ledger nodes notice the stall after 4 s, and the gateway queues payments for 10 s.
    tokio::time::sleep(Duration::from_secs(5)).await;
    drop(client.submit_payments(payments, Wait::Verdict, Duration::from_secs(2)).await);
    tokio::time::sleep(Duration::from_secs(20)).await;
    let resumed_at = Timestamp::now();
    cluster.run_command(&format!("cluster start {LEDGER_NODES}")).expect_success();
    cluster.run_command("submit payments.csv --wait").expect_success();
    let time: Timestamp = cluster.wait_for_listing(1)[0]["time"].as_str().unwrap().parse().unwrap();
    assert!(time.as_second() > resumed_at.as_second() - 15, "{time}, resumed at {resumed_at}");
}
