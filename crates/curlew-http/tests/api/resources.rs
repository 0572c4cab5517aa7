//! Advice, certificates, the policy and the other documents.

use curlew_api::{Advice, AdviceReceipt, PaymentRecord, ProblemKind, Wait};
use curlew_rules::{MemberId, Outcome};
use serde_json::{Value, json};

use crate::support::*;

#[tokio::test]
async fn advice_needs_accepted_payment_and_verifies_once() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let payment = PaymentRecord { counterparty: "m01".into(), ..build_payment("a") };
    let altered = PaymentRecord { amount: "731.26".into(), ..payment.clone() };
    assert_eq!(expect_problem(client.create_advice(&payment).await).kind, ProblemKind::NotFound);
    client.submit_payments([payment.clone()], Wait::None, TIMEOUT).await.unwrap();
    assert_eq!(expect_problem(client.create_advice(&payment).await).kind, ProblemKind::NotAccepted);
    fixture.backend.accept_payments(1);
    let problem = expect_problem(client.create_advice(&altered).await);
    assert_eq!(problem.kind, ProblemKind::PaymentConflict);

    let advice = client.create_advice(&payment).await.unwrap();
    for (invalid, expected) in [
        (Advice { payment: altered, ..advice.clone() }, ProblemKind::AdviceMismatch),
        // The backend's opening does not cover the counterparty, so the server rejects this one.
        (Advice { payment: build_payment("a"), ..advice.clone() }, ProblemKind::AdviceMismatch),
        (Advice { position: 1, ..advice.clone() }, ProblemKind::NotAccepted),
        (Advice { version: 3, ..advice.clone() }, ProblemKind::MalformedRequest),
        (Advice { version: 1, ..advice.clone() }, ProblemKind::MalformedRequest),
        (Advice { certificate: None, ..advice.clone() }, ProblemKind::MalformedRequest),
    ] {
        assert_eq!(expect_problem(client.verify_advice(&invalid).await).kind, expected);
    }
    let receipt = client.verify_advice(&advice).await.unwrap();
    let (member, verdicts) = ("m01".into(), Some(curlew_rules::Outcome::PASS).into());
    assert_eq!(
        receipt,
        AdviceReceipt {
            finality: curlew_api::Finality::Final,
            position: 0,
            member,
            policy_version: POLICY_VERSION,
            verdicts,
            reaudits: Default::default(),
            sanctions_match: None,
            unbound_id: false
        }
    );
    let problem = expect_problem(client.verify_advice(&advice).await);
    assert_eq!((problem.kind, problem.status), (ProblemKind::AdviceReplayed, 409));
}

#[tokio::test]
async fn certificate_exists_once_verdict_does() {
    let fixture = Fixture::start().await;
    let get_certificate = async || fixture.client.get_certificate::<Value>(0).await;
    assert_eq!(expect_problem(get_certificate().await).kind, ProblemKind::NotFound);
    fixture.backend.add_transaction(MemberId(1), None);
    assert_eq!(expect_problem(get_certificate().await).kind, ProblemKind::VerdictPending);
    fixture.backend.set_outcome(0, Outcome::PASS);
    assert_eq!(get_certificate().await.unwrap()["outcome"], json!([true, true, true]));
}

#[tokio::test]
async fn policy_download_matches_summary() {
    let fixture = Fixture::start().await;
    let (version, policy) = fixture.client.get_policy().await.unwrap();
    assert_eq!((version, policy.digest()), (POLICY_VERSION, fixture.backend.policy.digest()));
    let summary = fixture.client.get_policy_summary().await.unwrap();
    assert_eq!((summary.version, summary.digest), (version, policy.digest().to_string()));
    assert_eq!(summary.currencies, ["EUR"]);
}

#[tokio::test]
async fn network_documents_come_from_backend() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    fixture.backend.add_transaction(MemberId(1), None);
    assert_eq!(client.list_members().await.unwrap(), ["m01", "m02", "m03"]);
    assert_eq!(client.get_genesis::<Value>().await.unwrap(), json!({"network": "test"}));
    assert_eq!(client.get_status().await.unwrap().ledger_height, 2);
    for (names, holder_count) in [(vec![], 7), (vec!["f01-a1".into(), "f02-a1".into()], 5)] {
        let counts = client.count_holders(&names).await.unwrap();
        assert_eq!(counts.transactions_by_live_holder_count, [(holder_count, 1)].into());
    }
    assert!(client.get_holders(0).await.unwrap().unverified);
    assert!(client.get_holders(2).await.is_err());
}

#[tokio::test]
async fn check_queues_nothing_and_starts_no_query_of_the_ledger_nodes() {
    let fixture = Fixture::start().await;
    let listed = PaymentRecord { creditor: LISTED_PARTY.into(), ..build_payment("b") };
    let foreign = PaymentRecord { member: "m02".into(), ..build_payment("c") };
    let payments = [&build_payment("a"), &listed, &foreign];
    let results = fixture.client.check_payments(&payments).await.unwrap();
    let fields =
        results.into_iter().map(|it| it.map(|it| it.matched_fields).map_err(|it| it.field));
    assert!(fields.eq([Ok(vec![]), Ok(vec!["creditor".into()]), Err(Some("member".into()))]));
    let state = fixture.backend.lock_state();
    assert!(state.request_lengths.is_empty());
    assert_eq!(state.recency_queries, [curlew_http::RecencyQuery::Periodic]);
}
