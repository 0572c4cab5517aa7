//! Neither a check, a void nor a return makes a receiver send more than an uninvolved member sends in the same period.
//!
//! A timeout can make any gateway send further frames, so each test repeats its steps until one trial has none.
//! Frames that the steps cause are in every trial.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use curlew_client::Client;
use curlew_client::api::{Advice, AdviceQuery, Finality, PaymentRecord, Wait};
use tokio::runtime::Runtime;

use crate::harness::{Execution, TIMEOUT, TestCluster, wait_until};
use crate::voids::{DATE, start_cluster};

const LEDGER_NODE_COUNT: usize = 7;
/// How often a trial sends a request, so that one further query for each exceeds the tolerance of the counts.
const REPETITION_COUNT: usize = 12;

type KindCounts = BTreeMap<String, usize>;

/// A gateway that logs its frames and its requests to ledger nodes.
struct TracedGateway {
    client: Client,
    runtime: Runtime,
    log_file: PathBuf,
}

/// Counts the frames in `log` by the role of the recipient and their type, and the requests by their type.
fn count_kinds(log: &str) -> KindCounts {
    let describe_frame = |line: &str| {
        let role = line.split_once("gateway_frames: peer=")?.1.split('(').next()?;
        Some(format!("{role} {}", line.split_once("tag=")?.1.split(' ').next()?))
    };
    let describe_request =
        |line: &str| Some(format!("request {}", line.split_once("ledger_requests: ")?.1.get(..2)?));
    let complete_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    let mut counts = KindCounts::new();
    for kind in complete_lines.filter_map(|it| describe_frame(it).or_else(|| describe_request(it)))
    {
        *counts.entry(kind).or_default() += 1;
    }
    counts
}

/// Restarts the gateways of m01, m02 and m03 with traces.
fn trace_gateways(cluster: &TestCluster) -> [TracedGateway; 3] {
    cluster.run_command("cluster stop m01 m02 m03").expect_success();
    let mut start = cluster.build_cluster_command("cluster start m01 m02 m03");
    let filter = "info,gateway_frames=trace,ledger_requests=trace";
    Execution::from_command(start.env("CURLEW_LOG", filter)).expect_success();
    ["m01", "m02", "m03"].map(|member| {
        let log_file = cluster.get_path(format!("cluster/nodes/{member}/node.log"));
        let (client, runtime) = (cluster.create_client(member), Runtime::new().unwrap());
        TracedGateway { client, runtime, log_file }
    })
}

impl TracedGateway {
    fn read_log(&self) -> String {
        fs::read_to_string(&self.log_file).unwrap()
    }

    /// Returns the kinds from the start of `action` up to a frame or request after its end.
    fn record_kinds(&self, action: impl FnOnce()) -> KindCounts {
        let start = self.read_log().len();
        action();
        let end = self.read_log().len();
        let has_later_frame = |log: &String| log[end..].contains("TRACE");
        let log = wait_until("the trace has a later frame", || {
            Some(self.read_log()).filter(has_later_frame)
        });
        count_kinds(&log[start..])
    }

    /// Whether the gateway sends, during `action`, only kinds that `other` sends meanwhile, and about as many.
    fn sends_no_more_than(&self, other: &Self, action: impl FnOnce()) -> bool {
        let mut actual = KindCounts::new();
        let expected = other.record_kinds(|| actual = self.record_kinds(action));
        println!("{} has sent {actual:?}, expected {expected:?}", self.client.get_member());
        // The two gateways' timers differ in phase and drift.
        let get_limit =
            |kind| expected.get(kind).map_or(0, |it| it + it / 4 + 2 * LEDGER_NODE_COUNT);
        actual.iter().all(|(kind, &count)| count <= get_limit(kind))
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
    let mut send_and_void = || {
        let id = ids.next().unwrap();
        let advice = sender.send_payment(sender.build_payment(&id, "m02", None));
        receiver.wait_for_finality(&advice, Finality::Voidable);
        sender.runtime.block_on(sender.client.void_payments(&[&id], TIMEOUT)).unwrap();
        (0..REPETITION_COUNT).for_each(|_| receiver.wait_for_finality(&advice, Finality::Voided));
    };
    wait_until("the receiver has sent nothing further", || {
        receiver.sends_no_more_than(&uninvolved, &mut send_and_void).then_some(())
    });
    assert!(!sender.sends_no_more_than(&uninvolved, send_and_void), "the trace shows the sender");
}

#[test]
fn return_has_the_traffic_of_a_payment_at_its_sender_and_none_at_its_receiver() {
    let cluster = start_cluster("");
    let [receiver, returner, uninvolved] = trace_gateways(&cluster);
    let advice = receiver.send_payment(receiver.build_payment("a", "m02", None));
    returner.wait_for_finality(&advice, Finality::Final);
    // Every member that has sent a payment fetches its totals after each checkpoint.
    uninvolved.send_payment(uninvolved.build_payment("a", "m01", None));

    let check_and_reject = || {
        let TracedGateway { client, runtime, .. } = &returner;
        let [invalid, valid, ordinary] =
            [Some("b"), Some("a"), None].map(|it| returner.build_payment("r", "m01", it));
        runtime
            .block_on(client.submit_payments(vec![invalid], Wait::Verdict, TIMEOUT))
            .unwrap_err();
        let checks = runtime.block_on(client.check_payments(&[&valid, &ordinary])).unwrap();
        assert!(checks.iter().all(Result::is_ok), "{checks:?}");
    };
    wait_until("checks and a rejected return have sent nothing further", || {
        returner
            .sends_no_more_than(&uninvolved, || {
                (0..REPETITION_COUNT).for_each(|_| check_and_reject())
            })
            .then_some(())
    });

    let mut ids = (0..).map(|it| it.to_string());
    let mut send_payment = |sender: &TracedGateway, original_id| {
        sender.send_payment(sender.build_payment(&ids.next().unwrap(), "m01", original_id))
    };
    wait_until("the receiver has sent nothing further", || {
        let receive = || {
            let advice = send_payment(&returner, Some("a"));
            (0..REPETITION_COUNT)
                .for_each(|_| receiver.wait_for_finality(&advice, Finality::Final));
        };
        receiver.sends_no_more_than(&uninvolved, receive).then_some(())
    });
    wait_until("a return has sent no more than a payment", || {
        let send_both = || {
            send_payment(&returner, Some("a"));
            send_payment(&uninvolved, None);
        };
        returner.sends_no_more_than(&uninvolved, send_both).then_some(())
    });
}
