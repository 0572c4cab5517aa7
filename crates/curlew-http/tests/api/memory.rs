//! The bounds on the memory of requests and responses.

use curlew_api::{MAX_BODY_BYTES, ProblemKind};
use curlew_http::Limits;
use futures::stream::{self, StreamExt};
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn body_that_expands_when_parsed_is_refused() {
    let fixture = Fixture::start().await;
    let names = "\"\",".repeat(MAX_BODY_BYTES / 3 - 100);
    let objects = "{\"a\":0},".repeat(MAX_BODY_BYTES / 64);
    for (target, body) in [
        ("/v1/payments", format!("{{\"other_names\":[{names}\"\"]}}")),
        ("/v1/advice/verify", format!("{{\"certificate\":[{objects}0]}}")),
    ] {
        let response = fixture.build_post(target, body).send().await.unwrap();
        assert_eq!(read_problem(response).await.kind, ProblemKind::TooLarge, "{target}");
    }
}

#[tokio::test]
async fn problem_quotes_only_the_start_of_an_unknown_field() {
    let fixture = Fixture::start().await;
    let response = fixture.send_post("/v1/payments", &json!({"é".repeat(100_000): 1})).await;
    assert_eq!(response.status(), 400);
    assert!(response.bytes().await.unwrap().len() < 4096);
}

#[tokio::test]
async fn large_bodies_leave_memory_for_small_ones() {
    const BODY_BYTES: usize = 1 << 20;
    let limits = Limits { buffered_body_bytes: 4 * BODY_BYTES, ..Limits::default() };
    let fixture = Fixture::start_with_limits(limits).await;
    let start_upload = |_| {
        let body = stream::iter([Ok::<_, std::io::Error>(" ")]).chain(stream::pending());
        let request = fixture.build_post("/v1/payments", reqwest::Body::wrap_stream(body));
        request.header("content-length", BODY_BYTES).send()
    };
    let mut uploads = stream::FuturesUnordered::from_iter((0..5).map(start_upload));
    assert_eq!(uploads.next().await.unwrap().unwrap().status(), 429);
    let response = fixture.send_post("/v1/payments?wait=none", &build_payments(100)).await;
    assert_eq!(response.status(), 200);
}

#[tokio::test]
async fn unread_responses_are_bounded_and_refuse_no_payment() {
    let limits = Limits { buffered_response_bytes: 2 << 20, ..Limits::default() };
    let fixture = Fixture::start_with_limits(limits).await;
    let client = fixture.configure_http_client().http2_initial_stream_window_size(1024);
    let client = client.build().unwrap();
    let request = fixture.build_post("/v1/payments/check", json!(build_payments(2000)).to_string());
    let request = request.build().unwrap();
    let check = async || client.execute(request.try_clone().unwrap()).await.unwrap();
    let mut responses = vec![check().await];
    while responses.last().unwrap().status() == 200 {
        assert!(responses.len() < 20);
        responses.push(check().await);
    }
    assert_eq!(responses[0].status(), 200);
    assert_eq!(read_problem(responses.pop().unwrap()).await.kind, ProblemKind::Overloaded);
    let response = fixture.send_post("/v1/payments?wait=none", &build_payments(4096)).await;
    assert_eq!(response.status(), 200);
    drop(responses);
    wait_until(async || check().await.status() == 200).await;
}

#[tokio::test]
async fn payment_with_excessive_lists_is_refused_alone() {
    let fixture = Fixture::start().await;
    let mut payments = build_payments(3);
    payments[0].other_names = vec![String::new(); 4097];
    payments[1].address_words = vec!["-".repeat(512); 129];
    payments[2].address_words = vec!["-".repeat(16); 4096];
    let response = fixture.send_post("/v1/payments?wait=none", &payments).await;
    let results: serde_json::Value =
        serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
    let fields = [0, 1, 2].map(|index| results[index]["problem"]["field"].as_str());
    assert_eq!(fields, [Some("other_names"), Some("address_words"), None], "{results}");
}

#[tokio::test]
async fn parsed_values_and_derived_keys_count_as_memory() {
    let limits = Limits { buffered_body_bytes: 1 << 20, ..Limits::default() };
    let fixture = Fixture::start_with_limits(limits).await;
    // Each body has under half of the limit, and an ordinary one of that length passes.
    let mut many_values = build_payments(20);
    many_values.iter_mut().for_each(|it| it.other_names = vec!["a".into(); 4000]);
    let mut many_keys = build_payments(200);
    many_keys.iter_mut().for_each(|it| it.address_words = vec!["a".repeat(500); 2]);
    for target in ["/v1/payments?wait=none", "/v1/payments/check", "/v1/advice"] {
        for payments in [&many_values, &many_keys] {
            assert_eq!(fixture.send_post(target, payments).await.status(), 429, "{target}");
        }
    }
    let body = json!(build_payments(20)).to_string() + &" ".repeat(300_000);
    let response = fixture.build_post("/v1/payments/check", body).send().await.unwrap();
    assert_eq!(response.status(), 200);
}
