//! Each payment id has one outcome, while copies of its submission and of its void arrive late and in any order,
//! and gateway processes are killed, paused and lose their disks during a resharing and the cut-off.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::disks::renew_disk;
use crate::harness::{TIMEOUT, TestCluster, wait_until};
use crate::plain_client::PlainClient;
use crate::voids::{DATE, start_cluster};

const SENDERS: [&str; 3] = ["m01", "m01-g2", "m01-g3"];
const INTERVAL: Duration = Duration::from_millis(200);
/// A copy is delayed by up to one of these. The window is 3 s.
const MAX_DELAYS_MS: [u64; 4] = [1, 300, 2000, 8000];

/// A result that must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Refused,
    Voided(u64),
    Final(u64),
}

#[derive(Clone, Copy, PartialEq)]
enum Request {
    Submission,
    Void,
    /// The creation of the advice, and its verification by the receiver.
    Advice,
}

struct History {
    sender: PlainClient,
    receiver: PlainClient,
    random: Mutex<StdRng>,
    /// By the number of a payment, which is also its amount in cents: the outcomes in all responses.
    outcomes: Mutex<BTreeMap<u64, BTreeSet<Outcome>>>,
    final_receipts: Mutex<BTreeSet<u64>>,
    is_stopped: AtomicBool,
}

fn parse_outcome(position: &Value, finality: &Value) -> Option<Outcome> {
    match finality.as_str()? {
        "final" => Some(Outcome::Final(position.as_u64().unwrap())),
        "voided" => Some(position.as_u64().map_or(Outcome::Refused, Outcome::Voided)),
        _ => None,
    }
}

impl History {
    fn draw_number(&self, end: u64) -> u64 {
        self.random.lock().unwrap().random_range(0..end)
    }

    /// Posts `item` to any process of `client`, and returns its result.
    async fn post_item(&self, client: &PlainClient, target: &str, item: Value) -> Option<Value> {
        let replica = self.draw_number(SENDERS.len() as u64) as usize;
        let (status, mut body) =
            client.send_request(replica, target, Some(&json!([item]))).await.ok()?;
        assert!(matches!(status, 200 | 429 | 503), "{target}: {body}");
        (status == 200).then(|| body[0].take())
    }

    /// Sends one copy of `request`, and records and returns the outcome in its response.
    async fn deliver_copy(&self, number: u64, request: Request) -> Option<Outcome> {
        let payment = json!({
            "payment_id": number.to_string(), "member": "m01", "counterparty": "m02", "debtor": "D1",
            "creditor": if number.is_multiple_of(7) { "LISTED1" } else { "C1" }, "currency": "EUR",
            "amount": format!("{}.{:02}", number / 100, number % 100), "settlement_date": DATE,
        });
        let outcome = match request {
            Request::Submission => {
                let target = "/v1/payments?wait=verdict&timeout_ms=2000";
                let state = self.post_item(&self.sender, target, payment).await?;
                let refusal = (state["status"] == "refused").then_some(Outcome::Refused);
                refusal.or(parse_outcome(&state["position"], &state["finality"]))?
            }
            Request::Void => {
                let (target, id) = ("/v1/payments/void?timeout_ms=2000", json!(number.to_string()));
                let state = &self.post_item(&self.sender, target, id).await?["result"];
                parse_outcome(&state["position"], &state["finality"])?
            }
            Request::Advice => {
                let target = format!("/v1/advice?compact={}", number.is_multiple_of(2));
                let advice =
                    self.post_item(&self.sender, &target, payment).await?.get("result")?.clone();
                let target = "/v1/advice/verify?idempotency_key=k";
                let item = self.post_item(&self.receiver, target, advice.clone()).await?;
                let finality = &item.get("result").unwrap_or(&item["problem"])["finality"];
                self.final_receipts.lock().unwrap().extend((finality == "final").then_some(number));
                parse_outcome(&advice["position"], finality)?
            }
        };
        self.outcomes.lock().unwrap().entry(number).or_default().insert(outcome);
        Some(outcome)
    }

    async fn wait_for_outcome(&self, number: u64, request: Request) -> Outcome {
        loop {
            match self.deliver_copy(number, request).await {
                Some(outcome) => return outcome,
                None => sleep(4 * INTERVAL).await,
            }
        }
    }

    /// Sends two delayed copies of each request of a payment, and then repeats them until each has an outcome.
    async fn run_payment(self: Arc<Self>, number: u64) {
        let void = (self.draw_number(2) == 0).then_some(Request::Void);
        let requests = [Request::Submission, Request::Advice].into_iter().chain(void);
        join_all(requests.flat_map(|it| [it; 2]).map(async |request| {
            let max_delay_ms = MAX_DELAYS_MS[self.draw_number(MAX_DELAYS_MS.len() as u64) as usize];
            sleep(Duration::from_millis(self.draw_number(max_delay_ms))).await;
            self.deliver_copy(number, request).await
        }))
        .await;
        if void.is_some() {
            self.wait_for_outcome(number, Request::Void).await;
        }
        if self.wait_for_outcome(number, Request::Submission).await != Outcome::Refused {
            self.wait_for_outcome(number, Request::Advice).await;
        }
    }

    /// Returns the number of payments once each has its outcome, and has got it again after the last fault.
    async fn send_payments(self: Arc<Self>) -> u64 {
        let mut tasks = Vec::new();
        while !self.is_stopped.load(Ordering::Relaxed) {
            tasks.push(tokio::spawn(self.clone().run_payment(tasks.len() as u64 + 1)));
            sleep(INTERVAL).await;
        }
        let numbers = Vec::from_iter(1..=tasks.len() as u64);
        join_all(tasks).await.into_iter().for_each(Result::unwrap);
        for chunk in numbers.chunks(64) {
            for request in [Request::Submission, Request::Void] {
                join_all(chunk.iter().map(|&number| self.wait_for_outcome(number, request))).await;
            }
        }
        numbers.len() as u64
    }

    /// Waits until further payments are voided, and further ones have a receipt that says `final`.
    fn wait_for_progress(&self) {
        let count_outcomes = || {
            let is_voided = |it: &&Outcome| matches!(it, Outcome::Voided(_));
            let voided_count =
                self.outcomes.lock().unwrap().values().flatten().filter(is_voided).count();
            [voided_count, self.final_receipts.lock().unwrap().len()]
        };
        let initial = count_outcomes();
        wait_until("payments are voided and become final", || {
            count_outcomes()
                .into_iter()
                .zip(initial)
                .all(|(it, initial)| it >= initial + 3)
                .then_some(())
        });
    }
}

fn inject_faults(cluster: &TestCluster, history: &History) {
    let get_node = |name: &str| cluster.open_cluster().get_node(name).unwrap().clone();
    let restart_nodes = |names: &[&str]| {
        names.iter().for_each(|name| get_node(name).pid_file().send_signal(Signal::KILL).unwrap());
        for action in ["stop", "start"] {
            cluster.run_command(&format!("cluster {action} {}", names.join(" "))).expect_success();
        }
    };
    history.wait_for_progress();
    restart_nodes(&["m01-g2", "m02", "f01-ledger", "f02-a1"]);
    get_node("m01").pid_file().send_signal(Signal::STOP).unwrap();
    history.wait_for_progress();
    get_node("m01").pid_file().send_signal(Signal::CONT).unwrap();
    cluster.run_command("refresh --wait").expect_success();
    restart_nodes(&SENDERS);
    history.wait_for_progress();
    for name in ["m01", "m02-g2", "f03-ledger"] {
        renew_disk(cluster, &get_node(name));
    }
    history.wait_for_progress();
    cluster.run_command(&format!("day cut-off {DATE}")).expect_success();
}

#[test]
fn every_id_has_one_outcome_and_the_totals_are_the_sum_of_the_final_payments() {
    let cluster =
        start_cluster("--void-if-failed --voidable --void-window 3s --gateways-per-member 3");
    cluster.run_command("schedule set --checkpoint-interval 2s").expect_success();
    let [sender, receiver] =
        ["m01", "m02"].map(|it| PlainClient::new(&cluster, it, reqwest::Client::builder()));
    let (outcomes, final_receipts, is_stopped) = Default::default();
    let random = StdRng::seed_from_u64(0).into();
    let history =
        Arc::new(History { sender, receiver, random, outcomes, final_receipts, is_stopped });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let clients = runtime.spawn(history.clone().send_payments());
    inject_faults(&cluster, &history);
    history.is_stopped.store(true, Ordering::Relaxed);
    let result = runtime.block_on(async { tokio::time::timeout(TIMEOUT, clients).await });
    let payment_count = result.expect("every request has an outcome").unwrap();

    let outcomes = history.outcomes.lock().unwrap();
    assert_eq!(outcomes.len() as u64, payment_count);
    let (mut finalities, mut final_numbers) = (BTreeMap::new(), BTreeSet::new());
    for (&number, outcomes) in outcomes.iter() {
        match Vec::from_iter(outcomes)[..] {
            [Outcome::Refused] => {}
            [&Outcome::Voided(position)] => assert_eq!(finalities.insert(position, "voided"), None),
            [&Outcome::Final(position)] => {
                assert_eq!(finalities.insert(position, "final"), None);
                final_numbers.insert(number);
            }
            _ => panic!("payment {number} has the outcomes {outcomes:?}"),
        }
    }
    assert!(finalities.len() < outcomes.len(), "no id has ended without a payment");
    assert_eq!(*history.final_receipts.lock().unwrap(), final_numbers);
    let listing = cluster.run_command("verdicts --member m01").expect_rows();
    let listed = listing
        .iter()
        .map(|it| (it["position"].as_u64().unwrap(), it["finality"].as_str().unwrap()));
    assert_eq!(BTreeMap::from_iter(listed), finalities);
    let cents: u64 = final_numbers.iter().sum();
    for (member, counterparty, column) in [("m01", "m02", "sent"), ("m02", "m01", "received")] {
        let rows =
            cluster.run_command(&format!("day totals {DATE} --member {member}")).expect_rows();
        let row = rows.iter().find(|row| row["counterparty"] == counterparty).unwrap();
        assert_eq!(row[column], format!("{}.{:02}", cents / 100, cents % 100));
    }
}
