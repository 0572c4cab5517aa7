//! Bad requests, overload and outages.

use std::time::Duration;

use curlew_api::{
    MAX_BODY_BYTES, MAX_PAYMENT_COUNT, PaymentResult, PaymentState, ProblemKind, RefusalReason,
};
use curlew_http::Limits;
use futures::{StreamExt, stream};
use reqwest::{Body, Method, Response};
use serde_json::{Value, json};

use crate::support::*;

async fn expect_retry_after(response: Response, expected: ProblemKind) {
    assert_eq!(response.headers()["retry-after"], "1");
    assert_eq!(read_problem(response).await.kind, expected);
}

#[tokio::test]
async fn invalid_item_is_named_without_its_values_and_only_the_others_are_queued() {
    let fixture = Fixture::start().await;
    for (field, value, status) in [
        ("amount", json!(731.25), 400),
        ("amount", Value::Null, 400),
        ("other_names", json!("DE89370400440532013000"), 400),
        ("creditor_nam", json!("DE89370400440532013000"), 400),
        ("amount", json!("731.255"), 422),
        ("currency", json!("USD"), 422),
        ("creditor", json!("#N/A"), 422),
        ("member", json!("m02"), 422),
        ("counterparty", json!("m04"), 422),
        ("settlement_date", json!("2027-02-30"), 422),
    ] {
        let mut body = json!(build_payments(3));
        match value {
            Value::Null => body[1].as_object_mut().unwrap().remove(field),
            value => body[1].as_object_mut().unwrap().insert(field.into(), value),
        };
        let alone = read_problem(fixture.send_post("/v1/payments", &body[1]).await).await;
        let response = fixture.send_post("/v1/payments?wait=none", &body).await;
        assert_eq!(response.status(), 207);
        let results: Vec<PaymentResult> = read_json(response).await;
        let actual = Vec::from_iter(results.iter().map(|it| (&*it.payment_id, it.state)));
        let (pending, invalid) =
            (PaymentState::Pending, PaymentState::Refused(RefusalReason::InvalidPayment));
        assert_eq!(actual, [("0", pending), ("1", invalid), ("2", pending)]);
        let problem = results[1].problem.as_deref().unwrap();
        assert_eq!((problem.kind, &problem.field), (alone.kind, &alone.field));
        let actual = (problem.status, problem.index, problem.field.as_deref());
        assert_eq!(actual, (status, Some(1), Some(field)), "{problem}");
        assert!(problem.detail.starts_with(field), "{problem}");
        assert!(!["731.2", "DE893", "m04"].iter().any(|text| problem.detail.contains(text)));
    }
    assert_eq!(fixture.client.get_payment("1").await.unwrap(), None);
}

#[tokio::test]
async fn malformed_body_gets_400() {
    let fixture = Fixture::start().await;
    let trailing_text = format!("{} x", json!(build_payment("a")));
    let nested = "[".repeat(100_000);
    for body in [b"", &b"[{"[..], b"\xff", b"7", trailing_text.as_bytes(), nested.as_bytes()] {
        let response = fixture.build_post("/v1/payments", body.to_vec()).send().await.unwrap();
        assert_eq!(read_problem(response).await.kind, ProblemKind::MalformedRequest);
    }
}

#[tokio::test]
async fn byte_order_mark_and_charset_are_accepted() {
    let fixture = Fixture::start().await;
    let request = (fixture.build_request(Method::POST, "/v1/payments?wait=none"))
        .header("content-type", "Application/JSON; charset=utf-8")
        .body(format!("\u{feff} {}", json!(build_payments(1))));
    assert_eq!(request.send().await.unwrap().status(), 200);
}

#[tokio::test]
async fn bad_targets_get_problem_documents() {
    let fixture = Fixture::start().await;
    for (method, target, status) in [
        (Method::GET, "/v2/payments", 404),
        (Method::DELETE, "/v1/payments", 405),
        (Method::POST, "/health", 405),
        (Method::POST, "/v1/payments", 415),
        (Method::GET, "/v1/payments", 400),
        (Method::GET, "/v1/certificates/-1", 400),
        (Method::GET, "/v1/verdicts?limit=0", 400),
        (Method::GET, "/v1/verdicts?limit=10001", 400),
        (Method::GET, "/v1/verdicts?form=1", 400),
        (Method::GET, "/v1/verdicts/stream?member=m04", 400),
    ] {
        let response = fixture.build_request(method, target).send().await.unwrap();
        assert_eq!(response.headers().contains_key("allow"), status == 405, "{target}");
        assert_eq!(read_problem(response).await.status, status, "{target}");
    }
    for query in ["wait=forever", "timeout_ms=600001"] {
        let response =
            fixture.send_post(&format!("/v1/payments?{query}"), &build_payments(1)).await;
        assert_eq!(read_problem(response).await.status, 400, "{query}");
    }
}

#[tokio::test]
async fn only_configured_tokens_authenticate() {
    let fixture = Fixture::start().await;
    let client = fixture.configure_http_client().build().unwrap();
    for (authorization, status) in [
        (format!("bearer {}", fixture.token), 200),
        ("Bearer second-token".into(), 200),
        (format!("Bearer {}0", fixture.token), 401),
        (format!("Basic {}", fixture.token), 401),
        (format!("Bearer {}", fixture.config.token_digests[0]), 401),
    ] {
        let request = client.get(fixture.get_url("/v1/members"));
        let response = request.header("authorization", &authorization).send().await.unwrap();
        assert_eq!(response.status(), status, "{authorization}");
        assert_eq!(response.headers().contains_key("www-authenticate"), status == 401);
    }
}

#[tokio::test]
async fn oversized_request_gets_413() {
    let fixture = Fixture::start().await;
    let too_many_rows = serde_json::to_vec(&build_payments(MAX_PAYMENT_COUNT + 1)).unwrap();
    let spaces = vec![b' '; MAX_BODY_BYTES + 1];
    let without_length = Body::wrap_stream(stream::iter([Ok::<_, std::io::Error>(spaces.clone())]));
    for body in [too_many_rows.into(), spaces.into(), without_length] {
        let response = fixture.build_post("/v1/payments", body).send().await.unwrap();
        assert_eq!(read_problem(response).await.kind, ProblemKind::TooLarge);
    }
}

#[tokio::test]
async fn incomplete_body_gets_408() {
    let limits = Limits { body_timeout: Duration::from_millis(50), ..Limits::default() };
    let fixture = Fixture::start_with_limits(limits).await;
    let body =
        Body::wrap_stream(stream::iter([Ok::<_, std::io::Error>("[")]).chain(stream::pending()));
    let response = fixture.build_post("/v1/payments", body).send().await.unwrap();
    assert_eq!(read_problem(response).await.kind, ProblemKind::RequestTimeout);
}

#[tokio::test]
async fn body_that_keeps_arriving_outlasts_the_body_timeout() {
    let body_timeout = Duration::from_secs(3);
    let fixture = Fixture::start_with_limits(Limits { body_timeout, ..Limits::default() }).await;
    let chunks = stream::iter(["["].into_iter().chain([" "; 80]).chain(["]"])).then(
        move |chunk| async move {
            tokio::time::sleep(body_timeout / 60).await;
            Ok::<_, std::io::Error>(chunk)
        },
    );
    let response = fixture.build_post("/v1/payments", Body::wrap_stream(chunks)).send().await;
    assert_eq!(response.unwrap().status(), 200);
}

#[tokio::test]
async fn streams_occupy_limits_until_closed() {
    for limits in [
        Limits { request_count: 1, ..Limits::default() },
        Limits { verdict_stream_count: 1, ..Limits::default() },
    ] {
        let fixture = Fixture::start_with_limits(limits).await;
        let open_stream = async || fixture.send_get("/v1/verdicts/stream").await;
        let first = open_stream().await;
        assert_eq!(first.status(), 200);
        expect_retry_after(open_stream().await, ProblemKind::Overloaded).await;
        fixture.client.check_health().await.unwrap();
        drop(first);
        wait_until(async || open_stream().await.status() == 200).await;
    }
}

#[tokio::test]
async fn body_memory_is_bounded_and_released() {
    let limits = Limits { buffered_body_bytes: 1000, ..Limits::default() };
    let fixture = Fixture::start_with_limits(limits).await;
    let submit =
        async |count| fixture.send_post("/v1/payments?wait=none", &build_payments(count)).await;
    expect_retry_after(submit(10).await, ProblemKind::Overloaded).await;
    for _ in 0..3 {
        assert_eq!(submit(4).await.status(), 200);
    }
}

#[tokio::test]
async fn outage_gets_503_with_reason() {
    let fixture = Fixture::start().await;
    fixture.client.check_readiness().await.unwrap();
    fixture.backend.lock_state().outage = Some("catching up");
    assert_eq!(expect_problem(fixture.client.check_readiness().await).detail, "catching up");
    fixture.client.check_health().await.unwrap();
    let response = fixture.send_post("/v1/payments", &build_payments(1)).await;
    expect_retry_after(response, ProblemKind::Unavailable).await;
    expect_retry_after(fixture.send_get("/v1/verdicts/stream").await, ProblemKind::Unavailable)
        .await;
}

#[tokio::test]
async fn submission_waits_for_a_backend_that_is_starting() {
    let fixture = Fixture::start().await;
    fixture.backend.lock_state().outage = Some("starting");
    fixture.backend.lock_state().is_starting = true;
    let response = fixture.send_post("/v1/payments?wait=none", &build_payments(1)).await;
    assert!(response.status().is_success(), "{}", response.status());
}

#[tokio::test]
async fn stalled_backend_gets_503() {
    let limits = Limits { backend_timeout: Duration::from_millis(20), ..Limits::default() };
    let fixture = Fixture::start_with_limits(limits).await;
    fixture.backend.lock_state().is_stalled = true;
    expect_retry_after(fixture.send_get("/v1/status").await, ProblemKind::Unavailable).await;
}

#[tokio::test]
async fn oversized_lookup_with_a_malformed_item_is_too_large() {
    let fixture = Fixture::start().await;
    let response = fixture.send_post("/v1/payments/lookup", &json!(vec![Value::Null; 4097])).await;
    assert_eq!(response.status(), 413);
}

#[tokio::test]
async fn malformed_item_of_a_lookup_affects_only_itself() {
    let fixture = Fixture::start().await;
    fixture.send_post("/v1/payments?wait=none", &build_payments(1)).await;
    let response = fixture.send_post("/v1/payments/lookup", &json!([null, "0", 7])).await;
    assert_eq!(response.status(), 200);
    let outcomes: Vec<Value> = read_json(response).await;
    assert_eq!(outcomes[1]["result"]["payment_id"], "0");
    for index in [0, 2] {
        assert_eq!(outcomes[index]["problem"]["type"], "/problems/malformed-request");
    }
}

#[tokio::test]
async fn array_of_values_is_no_object_at_any_endpoint() {
    let fixture = Fixture::start().await;
    let payment = json!(["a", "m01", "m02", "D1", "C1", "731.25", "EUR", "2027-01-08"]);
    let statement = json!(["m01", "EUR", "2027-01-08", "1.00", "2.00"]);
    let nested = json!({"version": 1, "position": 0, "payment": payment, "opening": "00"});
    let advice = json!([1, 0, build_payment("a"), "00"]);
    for (target, item) in [
        ("/v1/payments?wait=none", &payment),
        ("/v1/statements?as_of=1&timeout_ms=0", &statement),
        ("/v1/statements/check", &statement),
        ("/v1/advice", &payment),
        ("/v1/advice/verify", &nested),
        ("/v1/advice/verify", &advice),
    ] {
        let body: Value = read_json(fixture.send_post(target, &[item]).await).await;
        let problem = body.get(0).map_or(&body, |outcome| &outcome["problem"]);
        assert_eq!(problem["type"], "/problems/malformed-request", "{target}: {body}");
        assert!(problem["detail"].as_str().unwrap().contains("expected an object"), "{body}");
    }
    assert!(fixture.backend.lock_state().request_lengths.is_empty());
}
