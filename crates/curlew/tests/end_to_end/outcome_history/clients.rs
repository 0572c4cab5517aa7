//! The clients of m02, and the proxy that delays, duplicates and reorders their requests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio::sync::RwLock;
use tokio::time::sleep;

use super::{REPLICAS, STATEMENT_DATE};
use crate::harness::TestCluster;
use crate::plain_client::PlainClient;

const RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_DELAY_MS: u64 = 10_000;

/// Identifies all copies of one request.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Payment(String),
    /// Later statements have greater closing balances.
    Statement(u64),
    /// The position and the idempotency key.
    Advice(u64, char),
}

pub struct Record {
    target: String,
    body: Value,
    /// The distinct final results of the request's copies.
    pub outcomes: BTreeSet<String>,
}

pub struct Proxy {
    client: PlainClient,
    /// The client of m01, which sends the advices.
    sender: PlainClient,
    random: Mutex<StdRng>,
    pub records: Mutex<BTreeMap<Subject, Record>>,
    /// Shared until both keys of an advice have an outcome. A member must know those before it loses a log.
    pub advice_lock: RwLock<()>,
    /// The statements that were accepted before their client sent the next one.
    pub acknowledged_balances: Mutex<BTreeSet<u64>>,
    pub is_stopped: AtomicBool,
}

/// Returns what a response says about `subject`, if that is final.
fn parse_outcome(subject: &Subject, status: u16, body: &Value) -> Option<String> {
    match (subject, status) {
        (_, 429 | 503) => None,
        (Subject::Advice(..), 200) => {
            // This mark describes the gateway at the time of the request, and not the advice.
            let mut receipt = body.as_object()?.clone();
            receipt.retain(|key, value| key != "reaudits" || *value != json!({"incomplete": true}));
            Some(json!(receipt).to_string())
        }
        (Subject::Advice(..), 409) if body["type"] == "/problems/advice-replayed" => {
            Some("replayed".into())
        }
        (Subject::Advice(..) | Subject::Statement(_), 409) => None,
        (Subject::Payment(_), 422) if body["field"] == "currency" => None,
        (_, 200) if body["status"] == "pending" => None,
        (_, 200) if body["status"] == "refused" => Some("refused".into()),
        (Subject::Statement(_), 200) => Some(body["revision"].to_string()),
        (Subject::Payment(_), 200) => {
            matches!(body["verdicts"]["sanctions"].as_str(), Some("pass" | "fail"))
                .then(|| format!("{} {}", body["position"], body["verdicts"]))
        }
        _ => Some(format!("unexpected response {body}")),
    }
}

fn create_payment(payment_id: &str, [member, counterparty]: [&str; 2], currency: &str) -> Value {
    json!({
        "payment_id": payment_id, "member": member, "counterparty": counterparty, "debtor": "D1",
        "creditor": "C1", "amount": "5.00", "currency": currency, "settlement_date": "2027-01-08",
    })
}

impl Proxy {
    pub fn new(cluster: &TestCluster) -> Arc<Self> {
        let [sender, client] =
            ["m01", "m02"].map(|it| PlainClient::new(cluster, it, reqwest::Client::builder()));
        let (records, advice_lock, acknowledged_balances, is_stopped) = Default::default();
        Arc::new(Self {
            client,
            sender,
            random: StdRng::seed_from_u64(0).into(),
            records,
            advice_lock,
            acknowledged_balances,
            is_stopped,
        })
    }

    fn draw_number(&self, end: u64) -> u64 {
        self.random.lock().unwrap().random_range(0..end)
    }

    /// Sends a copy of the request for `subject` to any replica, and records and returns its outcome.
    async fn deliver_copy(&self, subject: &Subject) -> Option<String> {
        let (target, body) = {
            let record = &self.records.lock().unwrap()[subject];
            (record.target.clone(), record.body.clone())
        };
        let replica = self.draw_number(REPLICAS.len() as u64) as usize;
        let (status, response) =
            self.client.send_request(replica, &target, Some(&body)).await.ok()?;
        let outcome = parse_outcome(subject, status, &response)?;
        self.records.lock().unwrap().get_mut(subject).unwrap().outcomes.insert(outcome.clone());
        Some(outcome)
    }

    /// Records a request, and delivers a copy of it after a random delay.
    fn delay_request(self: &Arc<Self>, subject: Subject, target: String, body: Value) {
        let record = Record { target, body, outcomes: BTreeSet::new() };
        self.records.lock().unwrap().insert(subject.clone(), record);
        let proxy = self.clone();
        tokio::spawn(async move {
            sleep(Duration::from_millis(proxy.draw_number(MAX_DELAY_MS))).await;
            proxy.deliver_copy(&subject).await
        });
    }

    pub async fn wait_for_outcome(&self, subject: &Subject) -> String {
        loop {
            match self.deliver_copy(subject).await {
                Some(outcome) => return outcome,
                None => sleep(RETRY_DELAY).await,
            }
        }
    }

    fn iter_request_numbers(&self) -> impl Iterator<Item = u64> {
        (0..).take_while(|_| !self.is_stopped.load(Ordering::Relaxed))
    }

    pub async fn send_payments(self: Arc<Self>, currency: &str) {
        for number in self.iter_request_numbers() {
            let payment_id = format!("{currency}-{number}");
            let (body, subject) = (
                create_payment(&payment_id, ["m02", "m01"], currency),
                Subject::Payment(payment_id),
            );
            self.delay_request(
                subject.clone(),
                "/v1/payments?wait=verdict&timeout_ms=4000".into(),
                body,
            );
            self.wait_for_outcome(&subject).await;
            sleep(RETRY_DELAY).await;
        }
    }

    /// Sends each statement once at most and then its correction, and ends with an accepted one.
    pub async fn send_statements(self: Arc<Self>) {
        for balance in 0.. {
            sleep(2 * RETRY_DELAY).await;
            let Ok((200, status)) = self.client.send_request(0, "/v1/status", None).await else {
                continue;
            };
            let body = json!({
                "member": "m02", "currency": "EUR", "settlement_date": STATEMENT_DATE,
                "opening_balance": "0", "closing_balance": format!("{balance}"),
            });
            let target =
                format!("/v1/statements?timeout_ms=4000&as_of={}", status["next_position"]);
            self.delay_request(Subject::Statement(balance), target, body);
            if self.draw_number(4) > 0
                && self
                    .deliver_copy(&Subject::Statement(balance))
                    .await
                    .is_some_and(|it| it != "refused")
            {
                self.acknowledged_balances.lock().unwrap().insert(balance);
                if self.is_stopped.load(Ordering::Relaxed) {
                    return;
                }
            }
        }
    }

    /// Presents each advice under two keys at once.
    pub async fn send_advices(self: Arc<Self>) {
        for number in self.iter_request_numbers() {
            let payment = create_payment(&number.to_string(), ["m01", "m02"], "EUR");
            let _ = self.sender.send_request(0, "/v1/payments?wait=verdict", Some(&payment)).await;
            let target = format!("/v1/advice?compact={}", number % 2 == 0);
            if let Ok((200, advice)) = self.sender.send_request(0, &target, Some(&payment)).await {
                let _guard = self.advice_lock.read().await;
                let subjects = ['a', 'b'].map(|key| {
                    let subject = Subject::Advice(advice["position"].as_u64().unwrap(), key);
                    let target = format!("/v1/advice/verify?idempotency_key={key}");
                    self.delay_request(subject.clone(), target, advice.clone());
                    subject
                });
                tokio::join!(
                    self.wait_for_outcome(&subjects[0]),
                    self.wait_for_outcome(&subjects[1])
                );
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Delivers every request once more.
    pub async fn repeat_requests(&self) {
        let subjects = Vec::from_iter(self.records.lock().unwrap().keys().cloned());
        for chunk in subjects.chunks(32) {
            join_all(chunk.iter().map(async |subject| match subject {
                // An outdated statement has no outcome.
                Subject::Statement(_) => drop(self.deliver_copy(subject).await),
                _ => drop(self.wait_for_outcome(subject).await),
            }))
            .await;
        }
    }
}
