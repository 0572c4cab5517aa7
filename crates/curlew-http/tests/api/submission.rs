//! Submissions, their streams and their retries.

use std::time::{Duration, Instant};

use curlew_api::{
    MAX_PAYMENT_COUNT, PaymentRecord, PaymentResult, PaymentState, PaymentUpdate, ProblemKind,
    RefusalReason, Wait,
};
use curlew_client::ClientError;
use curlew_rules::Outcome;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use crate::support::*;

type Changes = BoxStream<'static, Result<Vec<PaymentUpdate>, ClientError>>;

fn build_accepted(position: u64, outcome: Option<Outcome>) -> PaymentState {
    PaymentState::Accepted {
        position,
        policy_version: POLICY_VERSION,
        outcome,
        finality: curlew_api::Finality::Final,
    }
}

fn spawn_submission(
    fixture: &Fixture,
    payments: Vec<PaymentRecord>,
    wait: Wait,
) -> JoinHandle<Result<Vec<PaymentState>, ClientError>> {
    let client = fixture.client.clone();
    tokio::spawn(async move { client.submit_payments(payments, wait, TIMEOUT).await })
}

/// Polls `changes` while `action` runs, and returns the next `count` changes.
async fn read_changes(
    changes: &mut Changes,
    count: usize,
    action: impl Future<Output = ()>,
) -> Vec<(usize, PaymentState)> {
    let read = async {
        let mut updates = Vec::new();
        while updates.len() < count {
            let batch = changes.try_next().await.unwrap().unwrap();
            updates.extend(batch.into_iter().map(|update| (update.index, update.state)));
        }
        updates
    };
    tokio::join!(read, action).0
}

#[tokio::test]
async fn verdicts_arrive_in_request_order() {
    let fixture = Fixture::start().await;
    let mut payments = build_payments(4);
    payments[2].amount = "1000.01".into();
    payments[3].creditor = LISTED_PARTY.into();
    let submission = spawn_submission(&fixture, payments, Wait::Verdict);
    fixture.wait_for_requests(1).await;
    fixture.backend.refuse_payments(1);
    fixture.backend.accept_payments(3);
    fixture.backend.decide_payments(3);
    let expected = [
        PaymentState::Refused(RefusalReason::TooFewAuditors),
        build_accepted(0, Some(Outcome::PASS)),
        build_accepted(2, Some(Outcome::WellFormed { counterparty_limit: false, sanctions: true })),
        build_accepted(4, Some(Outcome::WellFormed { counterparty_limit: true, sanctions: false })),
    ];
    assert_eq!(submission.await.unwrap().unwrap(), expected);
}

#[tokio::test]
async fn one_payment_gets_one_object_after_acceptance() {
    let fixture = Fixture::start().await;
    let payment = build_payment("a");
    let (response, ()) = tokio::join!(fixture.send_post("/v1/payments", &payment), async {
        fixture.wait_for_requests(1).await;
        fixture.backend.accept_payments(1);
    });
    let verdicts =
        json!({"well_formed": "pending", "counterparty_limit": "pending", "sanctions": "pending"});
    let expected = json!({
        "payment_id": "a", "status": "accepted", "position": 0, "policy_version": POLICY_VERSION,
        "verdicts": verdicts, "finality": "final",
    });
    assert_eq!(read_json::<Value>(response).await, expected);
}

#[tokio::test]
async fn wait_ends_with_pending_states() {
    let fixture = Fixture::start().await;
    for query in ["wait=none", "wait=verdict&timeout_ms=20"] {
        let response =
            fixture.send_post(&format!("/v1/payments?{query}"), &build_payments(1)).await;
        let expected = PaymentResult {
            payment_id: "0".into(),
            state: PaymentState::Pending,
            problem: None,
            sanctions_match: None,
            earlier_release: false,
        };
        assert_eq!(read_json::<Vec<PaymentResult>>(response).await, [expected], "{query}");
    }
    let states = fixture.client.submit_payments(build_payments(2), Wait::None, TIMEOUT).await;
    assert_eq!(states.unwrap(), [PaymentState::Pending; 2]);
}

#[tokio::test]
async fn replica_marks_a_pending_state_that_no_read_barrier_precedes() {
    let fixture = Fixture::start().await;
    let is_incomplete = async |query: &str| {
        let response =
            fixture.send_post(&format!("/v1/payments?{query}"), &build_payments(1)).await;
        assert_eq!(response.status(), 200);
        response.headers().contains_key(curlew_api::INCOMPLETE_HEADER)
    };
    assert!(!is_incomplete("timeout_ms=20").await);
    fixture.backend.lock_state().has_replicas = true;
    assert!(is_incomplete("timeout_ms=20").await);
    assert!(!is_incomplete("wait=none").await);
    fixture.backend.accept_payments(1);
    assert!(!is_incomplete("timeout_ms=20").await);
}

#[tokio::test]
async fn replica_marks_a_stream_that_can_end_without_a_line_for_a_payment() {
    let fixture = Fixture::start().await;
    let body = serde_json::to_vec(&build_payments(2)).unwrap();
    // Returns whether the stream is incomplete, and its line count.
    let read_stream = async |query: &str| {
        let request = fixture.build_post(&format!("/v1/payments?{query}"), body.clone());
        let response = request.header("accept", curlew_api::NDJSON).send().await.unwrap();
        let is_incomplete = response.headers().contains_key(curlew_api::INCOMPLETE_HEADER);
        (is_incomplete, response.text().await.unwrap().lines().count())
    };
    assert_eq!(read_stream("timeout_ms=20").await, (false, 0));
    fixture.backend.lock_state().has_replicas = true;
    assert_eq!(read_stream("timeout_ms=20").await, (true, 0));
    assert_eq!(read_stream("wait=none").await, (false, 2));
    for expected in [(true, 1), (false, 2)] {
        fixture.backend.accept_payments(1);
        assert_eq!(read_stream("timeout_ms=20").await, expected);
    }
}

#[tokio::test]
async fn stream_omits_pending_payments_and_ends_at_timeout() {
    let fixture = Fixture::start().await;
    let body = serde_json::to_vec(&build_payments(2)).unwrap();
    let read_stream = async || {
        let request = fixture.build_post("/v1/payments?timeout_ms=20", body.clone());
        request.header("accept", curlew_api::NDJSON).send().await.unwrap().text().await.unwrap()
    };
    assert_eq!(read_stream().await, "");
    fixture.backend.accept_payments(1);
    let update: PaymentUpdate = serde_json::from_str(&read_stream().await).unwrap();
    assert_eq!(
        update,
        PaymentUpdate {
            index: 0,
            state: build_accepted(0, None),
            problem: None,
            sanctions_match: None,
            earlier_release: false
        }
    );
}

#[tokio::test]
async fn empty_array_gets_empty_array() {
    let fixture = Fixture::start().await;
    let response = fixture.send_post("/v1/payments", &json!([])).await;
    assert_eq!(read_json::<Value>(response).await, json!([]));
    assert!(fixture.backend.lock_state().request_lengths.is_empty());
}

#[tokio::test]
async fn largest_request_is_served_over_both_protocols() {
    let fixture = Fixture::start().await;
    let payments = build_payments(MAX_PAYMENT_COUNT);
    let submission = spawn_submission(&fixture, payments.clone(), Wait::Accepted);
    fixture.wait_for_requests(1).await;
    fixture.backend.accept_payments(usize::MAX);
    let states = submission.await.unwrap().unwrap();
    assert_eq!(states[MAX_PAYMENT_COUNT - 1], build_accepted(8190, None));

    let request = fixture.build_post("/v1/payments", serde_json::to_vec(&payments).unwrap());
    let client = fixture.configure_http_client().http1_only().build().unwrap();
    let response = client.execute(request.build().unwrap()).await.unwrap();
    assert_eq!(response.version(), reqwest::Version::HTTP_11);
    let results: Vec<PaymentResult> = read_json(response).await;
    assert!(results.iter().map(|result| result.state).eq(states));
}

#[tokio::test]
async fn stream_reports_each_change_once_across_restart() {
    let mut fixture = Fixture::start().await;
    let backend = fixture.backend.clone();
    let mut changes = fixture.client.stream_submission(build_payments(3), Wait::Verdict, TIMEOUT);
    let before_crash = read_changes(&mut changes, 3, async {
        fixture.wait_for_requests(1).await;
        backend.accept_payments(2);
        backend.decide_payments(1);
    });
    let pass = Some(Outcome::PASS);
    let expected =
        [(0, build_accepted(0, None)), (1, build_accepted(2, None)), (0, build_accepted(0, pass))];
    assert_eq!(before_crash.await, expected);

    let after_crash = read_changes(&mut changes, 3, async {
        fixture.stop_server().await;
        backend.lock_state().outage = Some("catching up");
        fixture.restart_server().await;
        let has_declined = async || {
            let metrics = fixture.client.get_metrics().await;
            metrics.is_ok_and(|text| text.contains(r#"responses_total{status="503"}"#))
        };
        wait_until(has_declined).await;
        backend.lock_state().outage = None;
        fixture.wait_for_requests(2).await;
        backend.accept_payments(1);
        backend.decide_payments(2);
    });
    let expected =
        [(2, build_accepted(4, None)), (1, build_accepted(2, pass)), (2, build_accepted(4, pass))];
    assert_eq!(after_crash.await, expected);
    assert!(changes.next().await.is_none());
    assert_eq!(backend.lock_state().request_lengths, [3, 2]);
}

#[tokio::test]
async fn problem_index_refers_to_original_rows_after_retry() {
    let fixture = Fixture::start().await;
    let mut changes = fixture.client.stream_submission(build_payments(3), Wait::Accepted, TIMEOUT);
    read_changes(&mut changes, 1, async {
        fixture.wait_for_requests(1).await;
        fixture.backend.accept_payments(1);
    })
    .await;
    // The stream is not polled, so another caller takes the forgotten identifier first.
    fixture.backend.simulate_crash();
    let other = PaymentRecord { amount: "1.00".into(), ..build_payment(2) };
    fixture.client.submit_payments([other], Wait::None, TIMEOUT).await.unwrap();
    let problem = changes.try_next().await.unwrap().unwrap().remove(0).problem.unwrap();
    assert_eq!((problem.kind, problem.index), (ProblemKind::PaymentConflict, Some(2)));
}

#[tokio::test]
async fn rejected_items_affect_no_other_and_get_no_state_of_their_id() {
    let fixture = Fixture::start().await;
    let mut payments = build_payments(5);
    payments[0].amount = "-1".into();
    payments[2] = PaymentRecord { amount: "1.00".into(), ..payments[1].clone() };
    payments[3] = payments[1].clone();
    let submission = fixture.client.submit_payment_items(payments.clone(), Wait::Verdict, TIMEOUT);
    let (results, ()) = tokio::join!(submission, async {
        fixture.wait_for_requests(1).await;
        fixture.backend.accept_payments(2);
        fixture.backend.decide_payments(2);
    });
    let actual = results.unwrap().into_iter().map(|it| it.map_err(|it| (it.kind, it.index)));
    let [first, second] = [0, 2].map(|position| Ok(build_accepted(position, Some(Outcome::PASS))));
    let invalid = Err((ProblemKind::InvalidPayment, Some(0)));
    let conflict = Err((ProblemKind::PaymentConflict, Some(2)));
    assert_eq!(Vec::from_iter(actual), [invalid, first, conflict, first, second]);
    // A rejection needs no new attempt, so the client has sent one request.
    assert_eq!(fixture.backend.lock_state().request_lengths, [4]);

    // Neither a status of 200 nor an `Ok` of the client's simplest call covers a rejected item.
    let response = fixture.send_post("/v1/payments?wait=none", &payments[1..3].to_vec()).await;
    assert_eq!(response.status(), 207);
    let result = &read_json::<Value>(response).await[1];
    assert_eq!([&result["status"], &result["reason"]], ["refused", "payment_conflict"]);
    assert!(result.get("position").is_none() && result.get("verdicts").is_none(), "{result}");
    let result = fixture.client.submit_payments(&payments[1..], Wait::None, TIMEOUT).await;
    assert_eq!(expect_problem(result).index, Some(1));
}

#[tokio::test]
async fn client_waits_for_retry_after() {
    let fixture = Fixture::start().await;
    fixture.backend.lock_state().overload_count = 1;
    let start = Instant::now();
    fixture.client.submit_payments(build_payments(2), Wait::None, TIMEOUT).await.unwrap();
    assert!(start.elapsed() >= Duration::from_secs(1));
    assert_eq!(fixture.backend.lock_state().request_lengths, [2, 2]);
    assert_eq!(fixture.client.get_overload_count(), 1);
}

#[tokio::test]
async fn submission_times_out_while_payment_is_pending() {
    let fixture = Fixture::start().await;
    let timeout = Duration::from_millis(100);
    let result = fixture.client.submit_payments(build_payments(1), Wait::Accepted, timeout).await;
    assert!(matches!(result, Err(ClientError::Timeout { last_error: None, .. })), "{result:?}");
}

#[tokio::test]
async fn timeout_runs_from_a_start_that_advances() {
    let (fixture, timeout) = (Fixture::start().await, Duration::from_millis(50));
    let last_progress = Instant::now() + 6 * timeout;
    let get_start = move || Instant::now().min(last_progress);
    let mut changes = fixture.client.stream_submission_since(
        build_payments(1),
        Wait::Accepted,
        timeout,
        get_start,
    );
    assert!(matches!(changes.try_next().await, Err(ClientError::Timeout { .. })));
    assert!(Instant::now() >= last_progress + timeout);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn thousands_of_submissions_share_one_connection() {
    const COUNT: usize = 5000;
    let fixture = Fixture::start().await;
    let submissions: Vec<_> = (build_payments(COUNT).into_iter())
        .map(|payment| spawn_submission(&fixture, vec![payment], Wait::Verdict))
        .collect();
    fixture.wait_for_requests(COUNT).await;
    fixture.backend.accept_payments(COUNT);
    fixture.backend.decide_payments(COUNT);
    for submission in submissions {
        assert_eq!(submission.await.unwrap().unwrap()[0].get_outcome(), Some(Outcome::PASS));
    }
    assert_eq!(fixture.backend.lock_state().request_lengths.len(), COUNT);
    let metrics = fixture.client.get_metrics().await.unwrap();
    assert!(metrics.contains("curlew_http_open_connections 1\n"), "{metrics}");
}

#[tokio::test]
async fn payment_id_is_arbitrary_text() {
    let fixture = Fixture::start().await;
    for payment_id in ["..", "a/b?c=d&e#f", "100% +\"x\"  y", "Zahlung-ä-支付"] {
        assert_eq!(fixture.client.get_payment(payment_id).await.unwrap(), None);
        let payments = [build_payment(payment_id)];
        fixture.client.submit_payments(payments, Wait::None, TIMEOUT).await.unwrap();
        let state = fixture.client.get_payment(payment_id).await.unwrap();
        assert_eq!(state, Some(PaymentState::Pending), "{payment_id}");
    }
    // A file would give this id without its padding, and so a second payment.
    let padded_id = " 100% +\"x\"  y ";
    assert_eq!(fixture.client.get_payment(padded_id).await.unwrap(), None);
    let result =
        fixture.client.submit_payments([build_payment(padded_id)], Wait::None, TIMEOUT).await;
    assert_eq!(result.unwrap_err().get_problem().unwrap().field.as_deref(), Some("payment_id"));
}
