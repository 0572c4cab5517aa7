//! Pages and streams of verdicts.

use std::collections::BTreeMap;

use curlew_api::{VerdictEvent, VerdictQuery, VerdictStreamQuery, Verdicts};
use curlew_client::ClientError;
use curlew_rules::{MemberId, Outcome};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::*;

type Events = BoxStream<'static, Result<Vec<VerdictEvent>, ClientError>>;

async fn read_batch(events: &mut Events) -> Vec<VerdictEvent> {
    tokio::time::timeout(TIMEOUT, events.try_next()).await.unwrap().unwrap().unwrap()
}

/// Returns the position, outcome and cursor of the next `count` transactions.
async fn read_transactions(events: &mut Events, count: usize) -> Vec<(u64, Option<Outcome>, u64)> {
    let mut rows = Vec::new();
    while rows.len() < count {
        for VerdictEvent { cursor, transaction, .. } in read_batch(events).await {
            rows.extend(transaction.map(|t| (t.position, t.verdicts.to_outcome(), cursor)));
        }
    }
    rows
}

/// Returns the output of `read`, which must not finish before the backend's write log does.
async fn read_after_write_log<T>(fixture: &Fixture, read: impl Future<Output = T>) -> T {
    let (is_log_blocked, mut read) = (&fixture.backend.is_log_blocked, std::pin::pin!(read));
    is_log_blocked.send_replace(true);
    fixture.backend.add_transaction(MemberId(0), Some(Outcome::PASS));
    let wait_until_blocked = async {
        while is_log_blocked.receiver_count() == 0 {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        _ = &mut read => panic!("the answer has preceded the write log"),
        () = wait_until_blocked => is_log_blocked.send_replace(false),
    };
    read.await
}

#[tokio::test]
async fn page_and_each_event_of_a_stream_wait_for_the_write_log() {
    let (fixture, query) = (Fixture::start().await, VerdictQuery::default());
    let page = read_after_write_log(&fixture, fixture.client.list_verdicts(&query)).await;
    assert_eq!(page.unwrap().transactions.len(), 1);
    let query = VerdictStreamQuery::default();
    let mut events = fixture.client.stream_verdicts(query);
    assert_eq!(read_transactions(&mut events, 1).await[0].0, 0);
    assert_eq!(read_after_write_log(&fixture, read_transactions(&mut events, 1)).await[0].0, 2);
}

#[tokio::test]
async fn pages_list_every_transaction_once() {
    let fixture = Fixture::start().await;
    let rows: Vec<_> = (0..100)
        .map(|index| {
            let outcome = (index % 7 != 0).then_some(Outcome::PASS);
            (fixture.backend.add_transaction(MemberId(index % 3), outcome), index % 3, outcome)
        })
        .collect();
    for (member, limit) in [(None, 1), (None, 30), (Some("m02"), 4), (Some("m02"), 1000)] {
        let member_name = member.map(str::to_owned);
        let mut query =
            VerdictQuery { limit: Some(limit), member: member_name, ..Default::default() };
        let mut actual = Vec::new();
        loop {
            let page = fixture.client.list_verdicts(&query).await.unwrap();
            assert!(page.transactions.len() <= limit);
            actual.extend(page.transactions.iter().map(|t| (t.position, t.verdicts.to_outcome())));
            if std::mem::replace(&mut query.from, page.next) == page.next {
                break;
            }
        }
        let expected = rows.iter().filter(|row| member.is_none() || row.1 == 1);
        let expected: Vec<_> = expected.map(|row| (row.0, row.2)).collect();
        assert_eq!(actual, expected, "member {member:?}, limit {limit}");
    }
}

#[tokio::test]
async fn pending_transaction_holds_cursor_but_hides_no_later_verdict() {
    let fixture = Fixture::start().await;
    let (pass, fail) = (Some(Outcome::PASS), Some(Outcome::IllFormed));
    for outcome in [pass, None, pass] {
        fixture.backend.add_transaction(MemberId(1), outcome);
    }
    let mut events = fixture.client.stream_verdicts(VerdictStreamQuery::default());
    assert_eq!(read_transactions(&mut events, 3).await, [(0, pass, 1), (2, None, 2), (4, pass, 2)]);
    fixture.backend.add_transaction(MemberId(2), pass);
    assert_eq!(read_transactions(&mut events, 1).await, [(6, pass, 2)]);
    fixture.backend.set_outcome(2, Outcome::IllFormed);
    assert_eq!(read_transactions(&mut events, 1).await, [(2, fail, 8)]);
}

#[tokio::test]
async fn written_off_transaction_is_sent_again_and_releases_cursor() {
    let fixture = Fixture::start().await;
    for outcome in [None, Some(Outcome::PASS)] {
        fixture.backend.add_transaction(MemberId(1), outcome);
    }
    let open_stream = || fixture.client.stream_verdicts(VerdictStreamQuery::default());
    let mut events = open_stream();
    assert_eq!(read_transactions(&mut events, 2).await[1], (2, Some(Outcome::PASS), 0));
    fixture.backend.write_off_transaction(0);
    for (mut events, expected_cursor) in [(events, 4), (open_stream(), 1)] {
        let mut sent = None;
        while sent.is_none() {
            let mut batch = read_batch(&mut events).await.into_iter();
            sent = batch.find_map(|event| Some((event.transaction?.verdicts, event.cursor)));
        }
        assert_eq!(sent, Some((Verdicts::WRITTEN_OFF, expected_cursor)));
    }
}

#[tokio::test]
async fn keep_alives_advance_cursor_past_filtered_transactions() {
    let fixture = Fixture::start().await;
    let mut response = fixture.send_get("/v1/verdicts/stream?member=m03").await;
    assert_eq!(response.chunk().await.unwrap().unwrap(), "{\"cursor\":0}\n");
    fixture.backend.add_transaction(MemberId(0), None);
    let mut line = response.chunk().await.unwrap().unwrap();
    while line == "{\"cursor\":0}\n" {
        line = response.chunk().await.unwrap().unwrap();
    }
    assert_eq!(line, "{\"cursor\":2}\n");
}

/// What a consumer of the stream has seen.
#[derive(Default)]
struct History {
    outcomes: BTreeMap<u64, Option<Outcome>>,
    cursor: u64,
}

impl History {
    /// Checks `event` against the earlier events and the positions of the selected member.
    fn record_event(&mut self, event: VerdictEvent, expected: &BTreeMap<u64, Outcome>) {
        if let Some(transaction) = event.transaction {
            let (position, outcome) = (transaction.position, transaction.verdicts.to_outcome());
            let last_position = self.outcomes.keys().next_back().copied();
            match self.outcomes.insert(position, outcome) {
                None => assert!(Some(position) > last_position, "{position} is out of order"),
                Some(previous) => assert!(previous.is_none() && outcome.is_some(), "{position}"),
            }
        }
        for (position, outcome) in expected.range(self.cursor..event.cursor) {
            assert_eq!(self.outcomes.get(position), Some(&Some(*outcome)), "{position} is skipped");
        }
        self.cursor = event.cursor;
    }
}

#[tokio::test]
async fn stream_neither_repeats_nor_misses_across_restarts() {
    for seed in 0..4 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut fixture = Fixture::start().await;
        let query = VerdictStreamQuery { from: 0, member: Some("m02".into()) };
        let mut events = fixture.client.stream_verdicts(query);
        let (mut expected, mut pending, mut history) =
            (BTreeMap::new(), vec![], History::default());
        for round in (0..8).rev() {
            // Rounds are longer than a page of the stream, and most leave sparse pending positions.
            for _ in 0..random.random_range(100..5000) {
                let member = MemberId(random.random_range(0..2));
                let position = fixture.backend.add_transaction(member, None);
                let outcome =
                    Outcome::WellFormed { counterparty_limit: random.random(), sanctions: true };
                pending.push((position, outcome));
                expected.extend((member == MemberId(1)).then_some((position, outcome)));
            }
            let probability = if round == 0 { 1.0 } else { random.random_range(0.5..1.0) };
            for (position, outcome) in pending.extract_if(.., |_| random.random_bool(probability)) {
                fixture.backend.set_outcome(position, outcome);
            }
            read_batch(&mut events)
                .await
                .into_iter()
                .for_each(|event| history.record_event(event, &expected));
            if round % 2 == 1 {
                fixture.stop_server().await;
                fixture.restart_server().await;
            }
        }
        while expected.range(history.cursor..).next().is_some() {
            for event in read_batch(&mut events).await {
                history.record_event(event, &expected);
            }
        }
        assert_eq!(history.outcomes.len(), expected.len(), "seed {seed}");
    }
}

#[tokio::test]
async fn only_a_page_with_unknown_verdicts_is_incomplete() {
    let fixture = Fixture::start().await;
    let [unknown, pending] = [(); 2].map(|()| fixture.backend.add_transaction(MemberId(0), None));
    fixture.backend.mark_verdict_unknown(unknown);
    for (from, expected) in [(unknown, true), (pending, false)] {
        let response = fixture.send_get(&format!("/v1/verdicts?from={from}")).await;
        assert_eq!(response.headers().contains_key(curlew_api::INCOMPLETE_HEADER), expected);
    }
}
