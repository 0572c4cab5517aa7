use super::*;
use crate::MAX_BLOCK_BYTES;

fn create_entry(id: u32, byte_count: usize) -> Entry {
    let mut bytes = id.to_le_bytes().to_vec();
    bytes.resize(byte_count, 0);
    Entry::new(bytes.into())
}

#[test]
fn entry_is_forwarded_to_each_leader_until_a_block_holds_it() {
    let (mut mempool, entry, now) = (Mempool::default(), create_entry(1, 10), Instant::now());
    mempool.submit(entry.clone(), None, now).unwrap();
    assert_eq!(mempool.poll_forward(1).len(), 1);
    assert!(mempool.poll_forward(1).is_empty());
    mempool.handle_proposal(1, &[]);
    assert_eq!(mempool.poll_forward(2).len(), 1, "the first leader censored it");
    mempool.handle_proposal(2, &[entry.digest]);
    assert!(mempool.poll_forward(3).is_empty());
    mempool.handle_nullification(2);
    assert_eq!(mempool.poll_forward(3).len(), 1, "its block was abandoned");
    mempool.handle_proposal(3, &[entry.digest]);
    mempool.handle_execution(3, &[], now);
    assert_eq!(mempool.poll_forward(4).len(), 1, "another block of that view was finalized");
    mempool.handle_execution(4, &[entry.digest], now);
    assert_eq!(mempool.count_local_entries(), 0);
}

#[test]
fn backlog_is_forwarded_at_twice_the_rate_that_blocks_take_it() {
    let mut mempool = Mempool::default();
    for id in 0..200 {
        mempool.submit(create_entry(id, MAX_SENT_BYTES / 16), None, Instant::now()).unwrap();
    }
    for (view, (expected_count, included_count)) in
        (1..).zip([(4, 4), (8, 8), (16, 16), (16, 3), (6, 0), (4, 0)])
    {
        let digests: Vec<_> = mempool.poll_forward(view).iter().map(|entry| entry.digest).collect();
        assert_eq!(digests.len(), expected_count, "view {view}");
        mempool.handle_proposal(view, &digests[..included_count]);
    }
}

#[test]
fn duplicate_is_dropped_only_within_the_window() {
    let (mut mempool, entry, now) = (Mempool::default(), create_entry(1, 10), Instant::now());
    mempool.handle_execution(1, &[entry.digest], now);
    mempool.submit(entry.clone(), None, now).unwrap();
    assert!(!mempool.has_waiting_entries());
    mempool.submit(entry, None, now + DEDUPLICATION_WINDOW).unwrap();
    assert!(mempool.has_waiting_entries());
}

#[test]
fn flooding_origins_do_not_displace_another_origin() {
    for flood_entry_bytes in [4, MAX_ENTRY_BYTES] {
        let mut mempool = Mempool::default();
        for origin in 0..3 {
            let count = (MAX_SENT_BYTES / flood_entry_bytes).min(MAX_BLOCK_ENTRIES) as u32;
            let flood = (0..count).map(|id| create_entry(origin << 16 | id, flood_entry_bytes));
            mempool.handle_forward(origin as usize, 5, flood.collect());
        }
        let expected: Vec<_> = (0..100).map(|id| create_entry(9 << 16 | id, 1000)).collect();
        mempool.handle_forward(9, 5, expected.clone());
        mempool.handle_forward(10, 5, expected.clone());
        let entries = mempool.take_entries(5, Instant::now(), |_| true);
        for entry in &expected {
            assert_eq!(
                entries.iter().filter(|other| other.entry.digest == entry.digest).count(),
                1
            );
        }
        assert!(entries.len() <= MAX_BLOCK_ENTRIES);
        assert!(entries.iter().map(|it| it.entry.bytes.len()).sum::<usize>() <= MAX_SENT_BYTES);
    }
}

fn create_source(client: u32) -> Option<EntrySource> {
    Some(EntrySource {
        client,
        max_waiting_bytes: 2 * MAX_BLOCK_BYTES,
        is_broadcast: true,
        expires_in_stall: false,
    })
}

#[test]
fn broadcast_entry_is_forwarded_once_several_blocks_have_left_it_out() {
    let (mut mempool, now) = (Mempool::default(), Instant::now());
    mempool.submit(create_entry(1, 10), create_source(0), now).unwrap();
    for view in 1..=BROADCAST_BLOCK_COUNT.into() {
        assert!(mempool.poll_forward(view).is_empty());
        mempool.handle_execution(view, &[], now);
    }
    assert_eq!(mempool.poll_forward(100).len(), 1);
}

#[test]
fn broadcast_entry_is_forwarded_at_once_if_this_node_submits_it_too() {
    let (mut mempool, now) = (Mempool::default(), Instant::now());
    for source in [create_source(0), None] {
        mempool.submit(create_entry(1, 10), source, now).unwrap();
    }
    assert_eq!(mempool.poll_forward(1).len(), 1);
}

#[test]
fn flooding_client_neither_fills_the_mempool_nor_delays_or_reorders_the_others() {
    for flood_entry_bytes in [4, MAX_ENTRY_BYTES] {
        let (mut mempool, now) = (Mempool::default(), Instant::now());
        let flood = (100..).map(|id| create_entry(id, flood_entry_bytes));
        let is_queued =
            |entry: &Entry| mempool.submit(entry.clone(), create_source(0), now).is_ok();
        let flood: Vec<_> = flood.take_while(is_queued).collect();
        let expected = [3, 2, 1].map(|client| {
            let entry = create_entry(client, 1000);
            mempool.submit(entry.clone(), create_source(client), now).unwrap();
            entry.digest
        });
        let proposed = mempool.take_entries(1, now, |_| true).into_iter().map(|it| it.entry.digest);
        assert!(proposed.filter(|digest| expected.contains(digest)).eq(expected));

        mempool.handle_execution(1, &[flood[0].digest], now);
        for (id, expected) in [(10, Ok(())), (11, Err(SubmitError::MempoolFull))] {
            let entry = create_entry(id, flood_entry_bytes);
            assert_eq!(mempool.submit(entry, create_source(0), now), expected);
        }
    }
}

#[test]
fn full_mempool_refuses_entries_until_some_are_executed() {
    let (mut mempool, now) = (Mempool::default(), Instant::now());
    let create = |id| create_entry(id, MAX_ENTRY_BYTES);
    (0..64).for_each(|id| mempool.submit(create(id), None, now).unwrap());
    assert_eq!(mempool.submit(create(64), None, now), Err(SubmitError::MempoolFull));
    mempool.handle_execution(1, &[create(0).digest], now);
    assert_eq!(mempool.submit(create(64), None, now), Ok(()));
    assert_eq!(
        mempool.submit(create_entry(65, MAX_ENTRY_BYTES + 1), None, now),
        Err(SubmitError::EntryTooLarge { byte_count: MAX_ENTRY_BYTES + 1 })
    );
}

#[test]
fn only_referenced_entries_fill_a_block_beyond_the_size_of_a_message() {
    for (may_reference, expected_bytes) in [(true, MAX_BLOCK_BYTES), (false, MAX_SENT_BYTES)] {
        let (mut mempool, now) = (Mempool::default(), Instant::now());
        for id in 0..20 {
            mempool.submit(create_entry(id, MAX_ENTRY_BYTES), create_source(0), now).unwrap();
        }
        let entries = mempool.take_entries(1, now, |_| may_reference);
        assert_eq!(entries.len() * MAX_ENTRY_BYTES, expected_bytes);
        assert!(entries.iter().all(|it| it.referenced_client.is_some() == may_reference));
    }
}

#[test]
fn stall_discards_the_entries_that_expire_in_one_and_a_backlog_discards_none() {
    let (mut mempool, start) = (Mempool::default(), Instant::now());
    for expires_in_stall in [false, true] {
        let source =
            EntrySource { client: 0, max_waiting_bytes: 100, is_broadcast: true, expires_in_stall };
        mempool.submit(create_entry(expires_in_stall.into(), 10), Some(source), start).unwrap();
    }
    for (view, seconds, expected_count) in [(1, 9, 2), (2, 18, 2), (3, 29, 1)] {
        mempool.handle_execution(view, &[], start + Duration::from_secs(seconds));
        assert_eq!(mempool.count_local_entries(), expected_count, "at {seconds} s");
    }
    assert!(mempool.find_local_entry(&create_entry(0, 10).digest).is_some());
}
