//! The re-audit circuits, with one lane for each record.

use curlew_crypto::{COMMITTEE_SIZE, Element, Extension};
use curlew_mpc::testing::Messages;
use curlew_mpc::{
    Abort, LimitInput, LimitTable, ScreeningList, evaluate_limit, evaluate_sanctions,
};
use curlew_rules::{MAX_AMOUNT, ScreeningKey};

use crate::support::{SharedRecords, deliver_all};

type SeatResults = [Result<bool, Abort>; COMMITTEE_SIZE];

pub fn create_keys(prefix: &str, count: usize) -> Vec<ScreeningKey> {
    (0..count).map(|index| ScreeningKey::from_identifier(&format!("{prefix}-{index}"))).collect()
}

pub fn share_keys(party_count: usize, records: &[Vec<ScreeningKey>]) -> SharedRecords {
    let encode_key = |key: &ScreeningKey| [key.bucket.into(), key.fingerprint].map(Element::new);
    SharedRecords::new(
        party_count,
        records.iter().map(|keys| keys.iter().flat_map(encode_key).collect()),
    )
}

pub fn run_sanctions(
    records: &SharedRecords,
    list: &[ScreeningKey],
    intercept: impl FnMut(usize, &mut Messages),
) -> Vec<SeatResults> {
    let list = ScreeningList::new(list);
    records.run(
        async |session, _, words| {
            let keys = words.iter().map(|words| Extension::from_words(words).iter().copied());
            evaluate_sanctions(session, &keys.collect(), &list).await
        },
        intercept,
    )
}

/// Shares each (amount, counterparty).
pub fn share_payments(party_count: usize, payments: &[(u64, usize)]) -> SharedRecords {
    let records =
        payments.iter().map(|&(amount, index)| [amount, index as u64].map(Element::new).into());
    SharedRecords::new(party_count, records)
}

/// Record `i` is compared with `tables[i % tables.len()]`.
pub fn run_limit(
    records: &SharedRecords,
    tables: &[Vec<u64>],
    intercept: impl FnMut(usize, &mut Messages),
) -> Vec<SeatResults> {
    let member_count = tables[0].len();
    let tables = Vec::from_iter(tables.iter().map(|limits| LimitTable::new(limits)));
    records.run(
        async |session, indices, words| {
            let inputs =
                Vec::from_iter(indices.iter().zip(words.iter()).map(|(index, words)| LimitInput {
                    amount: words[0],
                    counterparty: words[1],
                    limits: &tables[index % tables.len()],
                }));
            evaluate_limit(session, &inputs, member_count).await
        },
        intercept,
    )
}

#[test]
fn sanctions_flags_each_listed_key_at_each_index_of_each_size_class() {
    for list_length in [0, 1, 2, 3, 8, 9, 17, 63, 100] {
        let list = create_keys("listed", list_length);
        let mut listed_keys = list.iter().cycle();
        let mut records = Vec::new();
        for key_count in [2, 6, 12] {
            let mut keys = create_keys("other", key_count - 1);
            keys.push(ScreeningKey::PADDING);
            records.push(keys.clone());
            for (index, &listed) in (0..key_count).cycle().take(36).zip(&mut listed_keys) {
                records.push(keys.clone());
                records.last_mut().unwrap()[index] = listed;
            }
        }
        let results = run_sanctions(&share_keys(9, &records), &list, deliver_all);
        for (keys, results) in records.iter().zip(results) {
            let expected = !keys.iter().any(|key| list.contains(key));
            assert_eq!(results, [Ok(expected); COMMITTEE_SIZE], "list of {list_length}");
        }
    }
}

#[test]
fn sanctions_needs_bucket_and_fingerprint_of_one_key() {
    let list = create_keys("listed", 10_000);
    let [first, last] = [list[0], list[9_999]];
    let records = [
        vec![
            ScreeningKey { bucket: first.bucket, ..last },
            ScreeningKey { bucket: last.bucket, ..first },
        ],
        vec![ScreeningKey::PADDING, last],
    ];
    let results = run_sanctions(&share_keys(7, &records), &list, deliver_all);
    assert_eq!(results, [[Ok(true); COMMITTEE_SIZE], [Ok(false); COMMITTEE_SIZE]]);
}

#[test]
fn sanctions_tells_apart_keys_with_one_fingerprint() {
    let create_key = |bucket| ScreeningKey { bucket, fingerprint: 77 };
    let list = [create_keys("listed", 20), [0, 5, 4095].map(create_key).into()].concat();
    let buckets = [0, 1, 5, 6, 4095];
    let records = buckets.map(|bucket| vec![create_key(bucket), ScreeningKey::PADDING]);
    let results = run_sanctions(&share_keys(7, &records), &list, deliver_all);
    let expected = [false, true, false, true, false].map(|passes| [Ok(passes); COMMITTEE_SIZE]);
    assert_eq!(results, expected);
}

#[test]
fn limit_passes_at_the_limit_and_fails_one_unit_above() {
    let edge_limits =
        [0, 1, 2, 1 << 24, 123_456_789, MAX_AMOUNT - 1, MAX_AMOUNT, 1 << 48, u64::MAX];
    for member_count in [1, 2, 3, 9, 40] {
        let tables = [0, 4].map(|shift| {
            Vec::from_iter(edge_limits.iter().copied().cycle().skip(shift).take(member_count))
        });
        let mut payments = Vec::new();
        for counterparty in (0..member_count).rev().take(edge_limits.len()) {
            let [first, second] =
                tables.each_ref().map(|limits| limits[counterparty].min(MAX_AMOUNT));
            let amounts = [first, second, first + 1, second + 1, 1, 1, MAX_AMOUNT, MAX_AMOUNT];
            payments.extend(amounts.map(|amount| (amount.clamp(1, MAX_AMOUNT), counterparty)));
        }
        let results = run_limit(&share_payments(10, &payments), &tables, deliver_all);
        for (index, (&(amount, counterparty), results)) in payments.iter().zip(results).enumerate()
        {
            let limit = tables[index % 2][counterparty];
            assert_eq!(results, [Ok(amount <= limit); COMMITTEE_SIZE], "{amount} against {limit}");
        }
    }
}

#[test]
fn faulty_peer_aborts_only_its_own_lanes() {
    const FAULTY_PEER: usize = 3;
    let list = create_keys("listed", 5);
    let records = Vec::from_iter(
        (0..40).map(|index| vec![ScreeningKey::PADDING, create_keys("listed", 10)[index % 10]]),
    );
    let shared = share_keys(12, &records);
    let faults: [fn(&mut Vec<u8>) -> bool; 4] = [
        |_| false,
        |message| message.pop().is_some(),
        |message| {
            message.fill(0xff);
            true
        },
        |message| {
            message.fill(0);
            true
        },
    ];
    for (apply_fault, first_round) in faults.into_iter().flat_map(|fault| [(fault, 0), (fault, 4)])
    {
        let results = run_sanctions(&shared, &list, |round, messages| {
            messages.retain(|&(sender, _), message| {
                sender != FAULTY_PEER || round < first_round || apply_fault(message)
            });
        });
        for (index, (committee, results)) in shared.committees.iter().zip(results).enumerate() {
            if committee.contains(&FAULTY_PEER) {
                assert!(results.iter().all(Result::is_err), "record {index}: {results:?}");
            } else {
                assert_eq!(results, [Ok(index % 10 >= 5); COMMITTEE_SIZE], "record {index}");
            }
        }
    }
}
