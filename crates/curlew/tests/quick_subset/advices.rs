//! The advices of a cheating member, on real processes.

use std::time::Duration;

use curlew_client::api::{ProblemKind, Wait};
use curlew_devnet::Gateways;
use curlew_devnet::cluster::{LocalCluster, Topology};
use curlew_faults::run::ClusterGuard;
use curlew_operator::policy::PolicyUpdate;
use curlew_rules::{MemberId, Outcome, PaymentRecord};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

const TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::test]
async fn receiver_rejects_the_advice_of_a_liars_ill_formed_payment() {
    let _lock = crate::CLUSTER_LOCK.lock().await;
    let directory = tempfile::tempdir().unwrap();
    let topology =
        Topology { firm_count: 8, auditors_per_firm: 1, member_count: 2, gateways_per_member: 1 };
    let mut cluster = LocalCluster::open_or_create(directory.path(), topology).await.unwrap();
    for node in cluster.nodes().to_vec() {
        cluster.set_executable(&node.name, env!("CARGO_BIN_EXE_curlew"));
    }
    let _guard = ClusterGuard(directory.path().into());
    cluster.start_all_nodes(PolicyUpdate::default()).await.unwrap();
    // The member commits honestly, and about 1 batch in 6 is accepted with its spoiled proof.
    let behaviour_file = directory.path().join("nodes/m01/data/behaviour");
    std::fs::write(behaviour_file, "two-proof-roots").unwrap();
    let gateways = Gateways::from_cluster(cluster).unwrap();
    let [sender, receiver] = [0, 1].map(|index| gateways.get_client(MemberId(index)).unwrap());

    let submit_payment = async |index: u32| {
        tokio::time::sleep(Duration::from_millis(100) * index).await;
        let record: PaymentRecord = serde_json::from_value(serde_json::json!({
            "payment_id": index.to_string(), "member": "m01", "counterparty": "m02", "debtor": "D1",
            "creditor": "C1", "amount": "5.00", "currency": "EUR", "settlement_date": "2027-01-08",
        }))
        .unwrap();
        let states = sender.submit_payments([record.clone()], Wait::Verdict, TIMEOUT).await;
        (record, states.unwrap()[0].get_outcome())
    };
    let mut submissions: FuturesUnordered<_> = (0..200).map(submit_payment).collect();
    let record = loop {
        let (record, outcome) = submissions.next().await.expect("no payment is ill-formed");
        if outcome == Some(Outcome::IllFormed) {
            break record;
        }
    };
    drop(submissions);
    let advice = sender.create_advice(&record).await.unwrap();
    let error = receiver.verify_advice(&advice).await.unwrap_err();
    assert_eq!(error.get_problem().unwrap().kind, ProblemKind::VerdictMismatch, "{error}");
}
