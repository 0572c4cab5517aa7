//! Neither a void nor a return makes a receiver send a kind of frame that an uninvolved member does not send.
//!
//! A timeout can make any gateway send a further kind, so each test repeats its steps until one repetition has
//! none. A frame that the steps cause is in every repetition.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use curlew_client::Client;
use curlew_client::api::{Advice, AdviceQuery, Finality, PaymentRecord, Wait};
use tokio::runtime::Runtime;

use crate::harness::{Execution, TIMEOUT, TestCluster, wait_until};
use crate::voids::{DATE, start_cluster};

/// A gateway that logs its frames and its requests to ledger nodes.
struct TracedGateway {
    client: Client,
    runtime: Runtime,
    log_file: PathBuf,
    /// The length of the log when the gateway was ready.
    ready_length: usize,
}

/// Returns the role of the recipient and the type of each frame in `log`, and the type of each request.
fn list_kinds(log: &str) -> BTreeSet<String> {
    let describe_frame = |line: &str| {
        let role = line.split_once("gateway_frames: peer=")?.1.split('(').next()?;
        Some(format!("{role} {}", line.split_once("tag=")?.1.split(' ').next()?))
    };
    let describe_request =
        |line: &str| Some(format!("request {}", line.split_once("ledger_requests: ")?.1.get(..2)?));
    let complete_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    complete_lines.filter_map(|it| describe_frame(it).or_else(|| describe_request(it))).collect()
}

/// Restarts the gateways of m01, m02 and m03 with traces.
fn trace_gateways(cluster: &TestCluster) -> [TracedGateway; 3] {
    cluster.run_command("cluster stop m01 m02 m03").expect_success();
    let mut start = cluster.build_cluster_command("cluster start m01 m02 m03");
    let filter = "info,gateway_frames=trace,ledger_requests=trace";
    Execution::from_command(start.env("CURLEW_LOG", filter)).expect_success();
    ["m01", "m02", "m03"].map(|member| {
        let log_file = cluster.get_path(format!("cluster/nodes/{member}/node.log"));
        let ready_length = fs::read(&log_file).unwrap().len();
        let (client, runtime) = (cluster.create_client(member), Runtime::new().unwrap());
        TracedGateway { client, runtime, log_file, ready_length }
    })
}

impl TracedGateway {
    fn read_log(&self) -> String {
        fs::read_to_string(&self.log_file).unwrap()
    }

    /// Returns the kinds from the start of `action` up to a frame after its end.
    fn record_kinds(&self, action: impl FnOnce()) -> BTreeSet<String> {
        let start = self.read_log().len();
        action();
        let end = self.read_log().len();
        let has_later_frame = |log: &String| log[end..].contains("gateway_frames");
        let log = wait_until("the trace has a later frame", || {
            Some(self.read_log()).filter(has_later_frame)
        });
        list_kinds(&log[start..])
    }

    /// Whether the gateway has sent each of `kinds` since it was ready.
    fn has_sent(&self, kinds: &BTreeSet<String>) -> bool {
        let other_kinds = kinds - &list_kinds(&self.read_log()[self.ready_length..]);
        println!("kinds that {} has not sent: {other_kinds:?}", self.client.get_member());
        other_kinds.is_empty()
    }

    fn build_payment(
        &self,
        id: &str,
        counterparty: &str,
        original_id: Option<&str>,
    ) -> PaymentRecord {
        PaymentRecord {
            payment_id: id.into(),
            member: self.client.get_member().into(),
            counterparty: counterparty.into(),
            debtor: "D1".into(),
            creditor: "C1".into(),
            amount: "0.01".into(),
            currency: "EUR".into(),
            settlement_date: DATE.into(),
            original_payment_id: original_id.map(Into::into),
            ..Default::default()
        }
    }

    /// Submits `payment`, and returns its advice.
    fn send_payment(&self, payment: PaymentRecord) -> Advice {
        self.runtime.block_on(async {
            self.client
                .submit_payments(vec![payment.clone()], Wait::Verdict, TIMEOUT)
                .await
                .unwrap();
            let advices = self.client.create_advices(&[&payment], &AdviceQuery::default()).await;
            advices.unwrap().remove(0).unwrap()
        })
    }

    fn wait_for_finality(&self, advice: &Advice, expected: Finality) {
        wait_until("the advice has the expected finality", || {
            let results = self.runtime.block_on(self.client.verify_advices(&[advice], "k")).ok()?;
            let actual = results[0].as_ref().map_or_else(|it| it.finality, |it| Some(it.finality));
            (actual == Some(expected)).then_some(())
        });
    }
}

#[test]
fn receiver_of_a_voided_payment_sends_what_an_uninvolved_member_sends() {
    let cluster = start_cluster("--voidable --void-window 30s");
    let [sender, receiver, uninvolved] = trace_gateways(&cluster);
    let mut ids = (0..).map(|it| it.to_string());
    wait_until("the receiver has sent no further kind", || {
        let id = ids.next().unwrap();
        let kinds = receiver.record_kinds(|| {
            let advice = sender.send_payment(sender.build_payment(&id, "m02", None));
            receiver.wait_for_finality(&advice, Finality::Voidable);
            sender.runtime.block_on(sender.client.void_payments(&[&id], TIMEOUT)).unwrap();
            receiver.wait_for_finality(&advice, Finality::Voided);
        });
        uninvolved.has_sent(&kinds).then_some(())
    });
}

#[test]
fn return_has_the_traffic_of_a_payment_at_its_sender_and_none_at_its_receiver() {
    let cluster = start_cluster("");
    let [receiver, returner, uninvolved] = trace_gateways(&cluster);
    let advice = receiver.send_payment(receiver.build_payment("a", "m02", None));
    returner.wait_for_finality(&advice, Finality::Final);

    wait_until("a rejected return and the check of a valid one have sent no further kind", || {
        let kinds = returner.record_kinds(|| {
            let TracedGateway { client, runtime, .. } = &returner;
            let [invalid, valid] =
                ["b", "a"].map(|it| returner.build_payment("r", "m01", Some(it)));
            runtime
                .block_on(client.submit_payments(vec![invalid], Wait::Verdict, TIMEOUT))
                .unwrap_err();
            runtime.block_on(client.check_payments(&[&valid])).unwrap().remove(0).unwrap();
        });
        uninvolved.has_sent(&kinds).then_some(())
    });

    let mut ids = (0..).map(|it| it.to_string());
    let mut send_return =
        || returner.send_payment(returner.build_payment(&ids.next().unwrap(), "m01", Some("a")));
    wait_until("the receiver has sent no further kind", || {
        let kinds =
            receiver.record_kinds(|| receiver.wait_for_finality(&send_return(), Finality::Final));
        uninvolved.has_sent(&kinds).then_some(())
    });

    let kinds = returner.record_kinds(|| drop(send_return()));
    assert!(!uninvolved.has_sent(&kinds), "the trace shows a submission");
    let mut other_ids = (0..).map(|it| it.to_string());
    wait_until("a return has sent only the kinds of a payment", || {
        uninvolved.send_payment(uninvolved.build_payment(&other_ids.next().unwrap(), "m01", None));
        uninvolved.has_sent(&returner.record_kinds(|| drop(send_return()))).then_some(())
    });
}
