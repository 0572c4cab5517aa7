//! A client of several gateway processes, and a server that drains.

use curlew_api::{PaymentState, VerdictQuery, VerdictStreamQuery, Wait};
use curlew_client::{Client, ClientConfig};
use curlew_rules::{MemberId, Outcome};
use futures::TryStreamExt;
use tokio::net::TcpListener;

use crate::support::*;

/// Returns a client whose first gateway has `first_url`, and whose second is that of `fixture`.
fn create_client(fixture: &Fixture, first_url: &str) -> Client {
    let (url, config) = (first_url.to_owned(), fixture.client_config.clone());
    let config = ClientConfig { replica_urls: vec![config.url.clone()], url, ..config };
    Client::new(&config).unwrap().with_retry_timeout(std::time::Duration::ZERO)
}

async fn submit_separately(client: &Client, payment_count: usize) {
    for payment in build_payments(payment_count) {
        client.submit_payments([payment], Wait::None, TIMEOUT).await.unwrap();
    }
}

fn count_requests(backend: &TestBackend) -> usize {
    backend.lock_state().request_lengths.len()
}

#[tokio::test]
async fn submissions_alternate_between_the_gateways_that_are_ready() {
    let fixture = Fixture::start().await;
    let (_server, backend, url) = fixture.start_replica().await;
    let client = create_client(&fixture, &url);
    submit_separately(&client, 4).await;
    assert_eq!([count_requests(&backend), count_requests(&fixture.backend)], [2, 2]);

    backend.lock_state().outage = Some("starting");
    submit_separately(&client, 4).await;
    assert_eq!([count_requests(&backend), count_requests(&fixture.backend)], [2, 6]);

    backend.lock_state().outage = None;
    wait_until(async || {
        submit_separately(&client, 1).await;
        count_requests(&backend) > 2
    })
    .await;
}

#[tokio::test]
async fn submission_stays_at_a_gateway_whose_stream_is_incomplete() {
    let fixture = Fixture::start().await;
    let (_server, backend, url) = fixture.start_replica().await;
    let payments = build_payments(2);
    // Each gateway has one accepted payment, so its stream starts while the other is pending.
    for url in [&url, &fixture.client_config.url] {
        let config = ClientConfig { url: url.clone(), ..fixture.client_config.clone() };
        let client = Client::new(&config).unwrap();
        client.submit_payments(payments.clone(), Wait::None, TIMEOUT).await.unwrap();
    }
    for backend in [&backend, &fixture.backend] {
        backend.accept_payments(1);
        backend.lock_state().has_replicas = true;
    }
    let client = create_client(&fixture, &url);
    let mut changes = client.stream_submission(payments, Wait::Accepted, TIMEOUT);
    assert_eq!(changes.try_next().await.unwrap().unwrap().len(), 1);
    assert_eq!(count_requests(&backend) + count_requests(&fixture.backend), 3);
}

#[tokio::test]
async fn read_fails_over_from_a_paused_or_stopped_gateway() {
    let fixture = Fixture::start().await;
    // The kernel accepts its connections, and nothing answers them.
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let paused_url = format!("https://{}", listener.local_addr().unwrap());
    create_client(&fixture, &paused_url).list_members().await.unwrap();

    let (server, _, url) = fixture.start_replica().await;
    let client = create_client(&fixture, &url);
    client.list_members().await.unwrap();
    assert_eq!(client.get_url(), url);
    server.stop().await;
    client.list_members().await.unwrap();
    assert_eq!(client.get_url(), fixture.client_config.url);
}

#[tokio::test]
async fn read_returns_an_incomplete_answer_only_if_no_gateway_is_current() {
    let fixture = Fixture::start().await;
    let (_server, stale, url) = fixture.start_replica().await;
    for backend in [&stale, &fixture.backend, &fixture.backend] {
        backend.add_transaction(MemberId(0), Some(Outcome::PASS));
    }
    stale.lock_state().is_stale = true;
    let list_marks = async |from| {
        let query = VerdictQuery { from, ..VerdictQuery::default() };
        let page = create_client(&fixture, &url).list_verdicts(&query).await;
        page.map(|page| Vec::from_iter(page.transactions.iter().map(|it| it.reaudits.incomplete)))
    };
    assert_eq!(list_marks(0).await.unwrap(), [false, false]);

    fixture.backend.lock_state().is_stale = true;
    assert_eq!(list_marks(0).await.unwrap(), [true]);
    assert_eq!(list_marks(2).await.unwrap(), [true]);
    assert_eq!(expect_problem(list_marks(4).await).status, 503);
}

#[tokio::test]
async fn stale_replica_lists_no_pending_verdict_of_another_member() {
    let fixture = Fixture::start().await;
    let (backend, client) = (&fixture.backend, &fixture.client);
    // Member 0 runs the gateway. The positions are 0, 2, 4 and 6.
    for (member, outcome) in [(1, Some(Outcome::PASS)), (0, None), (1, None), (0, None)] {
        backend.add_transaction(MemberId(member), outcome);
    }
    let list_positions = async |from| {
        let page = client.list_verdicts(&VerdictQuery { from, ..VerdictQuery::default() }).await;
        page.map(|page| Vec::from_iter(page.transactions.iter().map(|it| it.position)))
    };
    for (has_replicas, is_stale, expected) in
        [(false, true, &[0, 2, 4, 6][..]), (true, false, &[0, 2, 4, 6]), (true, true, &[0, 2])]
    {
        backend.lock_state().has_replicas = has_replicas;
        backend.lock_state().is_stale = is_stale;
        assert_eq!(list_positions(0).await.unwrap(), expected, "{has_replicas}, {is_stale}");
    }
    let page = client.list_verdicts(&VerdictQuery::default()).await.unwrap();
    assert_eq!(page.next, 4);
    assert_eq!(expect_problem(list_positions(4).await).status, 503);

    backend.set_outcome(4, Outcome::PASS);
    assert_eq!(list_positions(4).await.unwrap(), [4, 6]);
}

#[tokio::test]
async fn stale_replica_streams_no_pending_verdict_of_another_member() {
    let fixture = Fixture::start().await;
    fixture.backend.add_transaction(MemberId(1), None);
    fixture.backend.lock_state().has_replicas = true;
    for (is_stale, expected) in [(true, 503), (false, 200)] {
        fixture.backend.lock_state().is_stale = is_stale;
        assert_eq!(fixture.send_get("/v1/verdicts/stream?from=0").await.status(), expected);
    }
}

#[tokio::test]
async fn certificate_is_pending_only_if_no_gateway_has_its_verdict() {
    let fixture = Fixture::start().await;
    let (_server, stale, url) = fixture.start_replica().await;
    for backend in [&stale, &fixture.backend] {
        backend.add_transaction(MemberId(0), None);
    }
    let fetch_certificate =
        async || create_client(&fixture, &url).get_certificate::<serde_json::Value>(0).await;
    assert_eq!(expect_problem(fetch_certificate().await).status, 409);
    fixture.backend.set_outcome(0, Outcome::PASS);
    assert_eq!(fetch_certificate().await.unwrap()["position"], 0);
}

#[tokio::test]
async fn only_a_current_gateway_rejects_an_unknown_counterparty() {
    let (fixture, mut payment) = (Fixture::start().await, build_payment(0));
    payment.counterparty = "m09".into();
    for (is_stale, expected) in [(true, 503), (false, 422)] {
        fixture.backend.lock_state().is_stale = is_stale;
        assert_eq!(fixture.send_post("/v1/payments", &payment).await.status(), expected);
    }
}

#[tokio::test]
async fn stream_leaves_a_gateway_that_loses_the_ledger() {
    let fixture = Fixture::start().await;
    let (_server, stale, url) = fixture.start_replica().await;
    for backend in [&stale, &fixture.backend, &fixture.backend] {
        backend.add_transaction(MemberId(0), Some(Outcome::PASS));
    }
    let query = VerdictStreamQuery { from: 0, member: None };
    let mut batches = create_client(&fixture, &url).stream_verdicts(query);
    for expected_position in [0, 2] {
        let batch = tokio::time::timeout(TIMEOUT, batches.try_next()).await;
        let event = batch.unwrap().unwrap().unwrap().remove(0);
        assert_eq!(event.transaction.unwrap().position, expected_position);
        stale.lock_state().is_stale = true;
    }
}

#[tokio::test]
async fn stream_continues_at_another_client_after_its_gateway_has_stopped() {
    let fixture = Fixture::start().await;
    let (server, first, url) = fixture.start_replica().await;
    for backend in [&first, &fixture.backend, &fixture.backend] {
        backend.add_transaction(MemberId(0), Some(Outcome::PASS));
    }
    let client = Client::new(&ClientConfig { url, ..fixture.client_config.clone() }).unwrap();
    let query = VerdictStreamQuery { from: 0, member: None };
    let mut batches = client.stream_verdicts_with_failover([&fixture.client], query, false);
    let mut read_position = async || {
        let batch = tokio::time::timeout(TIMEOUT, batches.try_next()).await;
        batch.unwrap().unwrap().unwrap().remove(0).transaction.unwrap().position
    };
    assert_eq!(read_position().await, 0);
    server.stop().await;
    assert_eq!(read_position().await, 2);
}

#[tokio::test]
async fn draining_server_finishes_submissions_and_ends_verdict_streams() {
    let fixture = Fixture::start().await;
    let (server, backend, url) = fixture.start_replica().await;
    let client = Client::new(&ClientConfig { url, ..fixture.client_config.clone() }).unwrap();
    let mut verdicts = client.stream_verdicts(VerdictStreamQuery { from: 1, member: None });
    let follower = tokio::spawn(async move { while verdicts.try_next().await.is_ok() {} });
    let drain = async {
        wait_until(async || count_requests(&backend) == 1).await;
        let accept = async {
            wait_until(async || client.check_health().await.is_err()).await;
            backend.accept_payments(1);
        };
        tokio::join!(server.drain(), accept);
    };
    let submit = client.submit_payments(build_payments(1), Wait::Accepted, TIMEOUT);
    let states = tokio::join!(submit, drain).0.unwrap();
    assert!(matches!(states[..], [PaymentState::Accepted { .. }]));
    follower.abort();
}
