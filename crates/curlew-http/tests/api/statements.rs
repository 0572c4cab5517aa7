//! The submission of balance statements.

use curlew_api::{MAX_STATEMENT_COUNT, PaymentStatus, ProblemKind, StatementRecord};

use crate::support::*;

pub fn build_statement(currency: &str) -> StatementRecord {
    StatementRecord {
        member: "m01".into(),
        currency: currency.into(),
        settlement_date: "2027-01-08".into(),
        opening_balance: "-77".into(),
        closing_balance: "12".into(),
    }
}

#[tokio::test]
async fn statement_is_accepted_only_with_all_its_parts() {
    let fixture = Fixture::start().await;
    let statements = ["EUR", "JPY"].map(build_statement);
    fixture.backend.lock_state().overload_count = 1;
    let (results, ()) =
        tokio::join!(fixture.client.submit_statements(&statements, TIMEOUT), async {
            fixture.wait_for_requests(2).await;
            fixture.backend.accept_payments(7);
            fixture.backend.refuse_payments(1);
        });
    let statuses: Vec<_> = results.unwrap().iter().map(|result| result.status).collect();
    assert_eq!(statuses, [PaymentStatus::Accepted, PaymentStatus::Refused]);
}

#[tokio::test]
async fn invalid_statement_is_named_without_its_balance() {
    let fixture = Fixture::start().await;
    for (statement, field) in [
        (build_statement("EUR"), "currency"),
        (StatementRecord { member: "m02".into(), ..build_statement("USD") }, "member"),
        (
            StatementRecord { closing_balance: "77.5".into(), ..build_statement("JPY") },
            "closing_balance",
        ),
    ] {
        let error = fixture
            .client
            .submit_statements(&[build_statement("EUR"), statement], TIMEOUT)
            .await
            .unwrap_err();
        let problem = error.get_problem().unwrap();
        let actual = (problem.kind, problem.index, problem.field.as_deref());
        assert_eq!(actual, (ProblemKind::InvalidStatement, Some(1), Some(field)));
        assert!(!problem.detail.contains("77"), "{problem}");
    }
    let too_many = vec![build_statement("EUR"); MAX_STATEMENT_COUNT + 1];
    let error = fixture.client.submit_statements(&too_many, TIMEOUT).await.unwrap_err();
    assert_eq!(error.get_problem().unwrap().kind, ProblemKind::TooLarge);
    assert!(fixture.backend.lock_state().request_lengths.is_empty());
}

#[tokio::test]
async fn check_gives_the_discrepancy_and_submits_nothing() {
    let fixture = Fixture::start().await;
    let unchanged = StatementRecord { closing_balance: "-77".into(), ..build_statement("JPY") };
    let checks =
        fixture.client.check_statements(&[build_statement("EUR"), unchanged]).await.unwrap();
    let actual = checks
        .iter()
        .map(|it| (&*it.expected_closing_balance, &*it.discrepancy, it.matches_totals));
    assert_eq!(Vec::from_iter(actual), [("12.01", "-0.01", false), ("-77", "0", true)]);
    assert!(fixture.backend.lock_state().request_lengths.is_empty());
}

#[tokio::test]
async fn totals_are_decimals_or_a_problem_that_names_the_date() {
    let fixture = Fixture::start().await;
    let expected = serde_json::json!({
        "settlement_date": "2027-01-08",
        "totals": [{"counterparty": "m02", "currency": "EUR", "sent": "1.00", "received": "90.01"}],
        "unauthenticated": [{"member": "m02", "currency": "JPY"}],
        "written_off": [],
    });
    assert_eq!(
        read_json::<serde_json::Value>(fixture.send_get("/v1/days/2027-01-08/totals").await).await,
        expected
    );
    for (date, kind) in
        [("2027-01-07", ProblemKind::NotFound), ("2027-01-09", ProblemKind::TotalsNotFixed)]
    {
        let statement = StatementRecord { settlement_date: date.into(), ..build_statement("EUR") };
        for error in [
            fixture.client.get_day_totals(date.parse().unwrap()).await.unwrap_err(),
            fixture.client.check_statements(&[statement]).await.unwrap_err(),
        ] {
            let problem = error.get_problem().unwrap();
            assert!(problem.kind == kind && problem.detail.contains(date), "{problem}");
        }
    }
}

#[tokio::test]
async fn client_retries_an_outdated_statement_only_while_no_later_balances_are_known() {
    let fixture = Fixture::start().await;
    for errors in [&[false][..], &[false, true], &[false, true, true]] {
        fixture.backend.lock_state().outdated_statements = errors.to_vec();
        let result = fixture.client.submit_statements(&[build_statement("EUR")], TIMEOUT).await;
        assert_eq!(result.unwrap_err().get_problem().unwrap().kind, ProblemKind::StatementOutdated);
        assert!(fixture.backend.lock_state().outdated_statements.is_empty());
    }
}

#[tokio::test]
async fn client_takes_no_as_of_from_an_incomplete_status() {
    let fixture = Fixture::start().await;
    fixture.backend.lock_state().is_stale = true;
    let timeout = std::time::Duration::from_secs(1);
    fixture.client.submit_statements(&[build_statement("EUR")], timeout).await.unwrap_err();
    assert!(fixture.backend.lock_state().request_lengths.is_empty());
}

#[tokio::test]
async fn stale_gateway_rejects_no_currency_and_calls_no_statement_early() {
    let fixture = Fixture::start().await;
    fixture.backend.lock_state().is_day_open = true;
    let payment = serde_json::json!({
        "payment_id": "a", "member": "m01", "counterparty": "m02", "debtor": "D", "creditor": "C",
        "amount": "5", "currency": "ISK", "settlement_date": "2027-01-08",
    });
    let statement = serde_json::json!(build_statement("EUR"));
    for (target, body, current_status) in
        [("/v1/payments", payment, 422), ("/v1/statements?as_of=1", statement, 200)]
    {
        for (is_stale, expected) in [(true, 503), (false, current_status)] {
            fixture.backend.lock_state().is_stale = is_stale;
            assert_eq!(fixture.send_post(target, &body).await.status(), expected, "{target}");
        }
    }
}

#[tokio::test]
async fn statement_without_as_of_gets_400_with_the_remedy() {
    let fixture = Fixture::start().await;
    let statement = serde_json::json!(build_statement("EUR"));
    for body in [serde_json::json!([statement]), statement] {
        let response = fixture.send_post("/v1/statements?timeout_ms=0", &body).await;
        assert_eq!(response.status(), 400);
        let problem = read_problem(response).await;
        assert_eq!(problem.field.as_deref(), Some("as_of"));
        assert!(problem.detail.contains("next_position from a GET /v1/status"), "{problem}");
    }
    assert!(fixture.backend.lock_state().request_lengths.is_empty());
}
