//! Advices that are requested as soon as the sender has the verdict. The round trip makes that about 0.4 s
//! before the ledger records it.

use curlew_client::api::{AdviceQuery, PaymentRecord, Wait};
use curlew_client::{Client, ClientConfig};
use futures::future::try_join_all;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{TIMEOUT, TestCluster};

fn start_distant_cluster(gateway_count: usize) -> TestCluster {
    let (cluster, arguments) = (TestCluster::create(), TestCluster::format_up_arguments(1));
    let options = format!("--round-trip-ms 100 --gateways-per-member {gateway_count}");
    cluster.run_command(&format!("{arguments} {options}")).expect_success();
    cluster
}

async fn complete_payment(cluster: &TestCluster, sender: &Client, id: &str) -> PaymentRecord {
    cluster.write_payments("p.csv", &[format!("{id},m01,m02,D,C,5.00,EUR,2027-01-08")]);
    let payment = cluster.read_payments("p.csv").remove(0);
    sender.submit_payments([payment.clone()], Wait::Verdict, TIMEOUT).await.unwrap();
    payment
}

#[tokio::test]
async fn every_replica_creates_an_advice_at_once_and_the_receiver_accepts_it() {
    let cluster = start_distant_cluster(3);
    let config = ClientConfig::load(cluster.get_path("cluster/clients/m01.toml")).unwrap();
    let replicas =
        Vec::from_iter([&config.url].into_iter().chain(&config.replica_urls).map(|url| {
            let (url, replica_urls) = (url.clone(), Vec::new());
            Client::new(&ClientConfig { url, replica_urls, ..config.clone() }).unwrap()
        }));
    let receiver = cluster.create_client("m02");
    for (index, sender) in replicas.iter().enumerate() {
        for compact in [false, true] {
            let payment = complete_payment(&cluster, sender, &format!("{index}-{compact}")).await;
            let (payments, query) = ([&payment], AdviceQuery { compact });
            let requests = replicas.iter().map(|it| it.create_advices(&payments, &query));
            let results = try_join_all(requests).await.unwrap();
            let advices = Vec::from_iter(results.into_iter().flatten().map(Result::unwrap));
            receiver.verify_advice(&advices[index]).await.unwrap();
        }
    }
}

#[tokio::test]
async fn ledger_has_the_verdict_of_a_compact_advice_even_if_it_then_stalls() {
    let cluster = start_distant_cluster(1);
    let (sender, nodes) = (cluster.create_client("m01"), cluster.open_cluster());
    let paused = nodes.select_nodes(&["f05-ledger", "f06-ledger", "f07-ledger"]).unwrap();
    let payment = complete_payment(&cluster, &sender, "a").await;
    let advices = sender.create_advices(&[&payment], &AdviceQuery { compact: true }).await;
    let position = advices.unwrap().remove(0).unwrap().position;
    paused.iter().for_each(|node| node.pid_file().send_signal(Signal::STOP).unwrap());
    let certificate = sender.get_certificate::<Value>(position).await;
    paused.iter().for_each(|node| node.pid_file().send_signal(Signal::CONT).unwrap());
    assert_eq!(certificate.unwrap()["claims"]["provisional"], false);
}
