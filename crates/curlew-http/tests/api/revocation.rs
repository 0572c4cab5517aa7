//! What a client without a valid token can do: none, or one that is removed during its request.

use std::time::Duration;

use curlew_http::{Limits, hash_token};
use curlew_rules::{MemberId, Outcome};
use reqwest::Method;
use tokio::sync::oneshot;

use crate::support::*;

const KEPT_TOKEN: &str = "second-token";

fn remove_first_token(fixture: &mut Fixture) {
    fixture.config.token_digests = vec![hash_token(KEPT_TOKEN)];
}

fn build_client(fixture: &Fixture, is_http1: bool) -> reqwest::Client {
    let builder = fixture.configure_http_client();
    if is_http1 { builder.http1_only() } else { builder }.build().unwrap()
}

#[tokio::test]
async fn metrics_need_an_api_token() {
    let fixture = Fixture::start().await;
    let viewer = fixture.client.create_viewer_token(Duration::from_secs(3600)).await.unwrap();
    let client = build_client(&fixture, false);
    let build_request = || client.get(fixture.get_url("/metrics"));
    for (request, expected) in [
        (build_request(), 401),
        (build_request().bearer_auth(&viewer.token), 401),
        (build_request().bearer_auth(&fixture.token), 200),
    ] {
        assert_eq!(request.send().await.unwrap().status(), expected);
    }
}

#[tokio::test]
async fn removal_of_a_token_ends_its_streams_and_no_others() {
    for is_http1 in [false, true] {
        let mut fixture = Fixture::start().await;
        let (client, url) =
            (build_client(&fixture, is_http1), fixture.get_url("/v1/verdicts/stream"));
        let open_stream =
            async |token: &str| client.get(&url).bearer_auth(token).send().await.unwrap();
        let (removed, mut kept) =
            (open_stream(&fixture.token).await, open_stream(KEPT_TOKEN).await);
        assert_eq!([removed.status(), kept.status()], [200; 2]);
        remove_first_token(&mut fixture);
        fixture.reload_credentials().unwrap();
        assert!(!removed.bytes().await.unwrap_err().is_timeout());

        fixture.backend.add_transaction(MemberId(1), Some(Outcome::PASS));
        let mut text = String::new();
        while !text.contains("transaction") {
            text += str::from_utf8(&kept.chunk().await.unwrap().unwrap()).unwrap();
        }
    }
}

#[tokio::test]
async fn body_that_arrives_after_the_removal_of_its_token_is_not_submitted() {
    for is_http1 in [false, true] {
        let mut fixture =
            Fixture::start_with_limits(Limits { request_count: 1, ..Limits::default() }).await;
        let (client, (sender, body)) =
            (build_client(&fixture, is_http1), oneshot::channel::<Vec<u8>>());
        let request = client.post(fixture.get_url("/v1/payments")).bearer_auth(&fixture.token);
        let body =
            reqwest::Body::wrap(http_body_util::StreamBody::new(futures::stream::once(async {
                body.await.map(|bytes| hyper::body::Frame::data(bytes::Bytes::from(bytes)))
            })));
        let response =
            tokio::spawn(request.header("content-type", "application/json").body(body).send());
        // The request is admitted once it occupies the only permit.
        wait_until(async || response.is_finished() || is_overloaded(&fixture).await).await;
        remove_first_token(&mut fixture);
        fixture.reload_credentials().unwrap();
        let _ = sender.send(serde_json::to_vec(&build_payment("a")).unwrap());
        let status = response.await.unwrap().map(|it| it.status());
        assert!(status.as_ref().ok().is_none_or(|it| it.is_client_error()), "{status:?}");
        assert!(fixture.backend.lock_state().request_lengths.is_empty());
    }
}

#[tokio::test]
async fn submission_that_is_queued_before_the_removal_of_its_token_has_an_unknown_outcome() {
    let mut fixture = Fixture::start().await;
    let url = fixture.get_url("/v1/payments?wait=verdict");
    let request = build_client(&fixture, false).post(url).bearer_auth(&fixture.token);
    let body = serde_json::to_vec(&build_payment("a")).unwrap();
    let response =
        tokio::spawn(request.header("content-type", "application/json").body(body).send());
    wait_until(async || !fixture.backend.lock_state().request_lengths.is_empty()).await;
    remove_first_token(&mut fixture);
    fixture.reload_credentials().unwrap();
    assert_eq!(response.await.unwrap().unwrap().status(), 503);
}

async fn is_overloaded(fixture: &Fixture) -> bool {
    fixture.send_get("/v1/genesis").await.status() == 429
}

#[tokio::test]
async fn connection_of_a_removed_token_releases_the_connection_limit() {
    let authentication_timeout = Duration::from_secs(2);
    let limits = Limits { connection_count: 1, authentication_timeout, ..Limits::default() };
    let mut fixture = Fixture::start_with_limits(limits).await;
    let send_get = async |client: &reqwest::Client, url: &str, token: &str| {
        client.get(url).bearer_auth(token).send().await.unwrap().status()
    };
    let builder = fixture.configure_http_client().pool_idle_timeout(None);
    let (idle_client, url) = (builder.build().unwrap(), fixture.get_url("/v1/genesis"));
    assert_eq!(send_get(&idle_client, &url, &fixture.token).await, 200);
    remove_first_token(&mut fixture);
    fixture.reload_credentials().unwrap();
    assert_eq!(send_get(&build_client(&fixture, false), &url, KEPT_TOKEN).await, 200);
}

#[tokio::test]
async fn invalid_certificate_does_not_delay_the_removal_of_a_token() {
    let mut fixture = Fixture::start().await;
    remove_first_token(&mut fixture);
    fixture.config.key_file.set_extension("missing");
    fixture.reload_credentials().unwrap_err();
    assert_eq!(
        fixture.build_request(Method::GET, "/v1/genesis").send().await.unwrap().status(),
        401
    );
}
