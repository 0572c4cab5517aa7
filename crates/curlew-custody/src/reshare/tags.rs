//! The check of rows that came from only 4 holders, with their one-time repair keys.

use std::collections::BTreeSet;

use arrayvec::ArrayVec;
use curlew_crypto::Extension;
use curlew_proof::repair_tag::{TaggedVector, compute_repair_tag, hash_key};
use curlew_protocol::custody::PositionSet;
use curlew_protocol::custody::reshare::TagResults;
use curlew_protocol::{ACCEPTANCE_QUORUM, AuditorId};

use super::stream::{Readers, Writers, decode_elements};
use super::{KEY_ROUND, TAG_ROUND};
use crate::cubic::{Fit, Points};
use crate::job::Job;
use crate::vault::{Row, VECTOR_TRAILER_LENGTH};

/// One value for the record, and one for the flow if the row has it.
type Values = ArrayVec<Extension, 2>;

/// A tagged vector of a row: its kind, its elements and its trailer.
fn list_vectors(
    row: &Row,
) -> impl Iterator<Item = (TaggedVector, &[Extension], [Extension; VECTOR_TRAILER_LENGTH])> {
    TaggedVector::ALL.into_iter().zip([&row.record, &row.flow]).filter_map(|(kind, vector)| {
        let (elements, &trailer) = vector.split_last_chunk()?;
        Some((kind, elements, trailer))
    })
}

/// Checks those of this auditor's `rows` whose keys the ledger has marked as `spent`.
pub(super) async fn check_tags(
    job: &Job,
    mut rows: Vec<Row>,
    spent: &PositionSet,
    participants: &[AuditorId],
    timeout_ms: u64,
) -> TagResults {
    let mut is_spent = spent.to_cursor();
    rows.retain(|row| is_spent(row.info.position));
    let key_shares =
        rows.iter().map(|row| list_vectors(row).map(|(_, _, [_, key, _])| key).collect());
    let keys =
        open_values(job, KEY_ROUND, &rows, key_shares.collect(), participants, timeout_ms).await;

    // With a key that a dealer has shifted, the difference below would reveal the record.
    let mut failed = Vec::new();
    let compute_differences = |(row, keys): (&Row, Values)| {
        let position = row.info.position;
        let differences = list_vectors(row).zip(&keys).map(|((kind, elements, trailer), &key)| {
            let [authenticator, _, tag] = trailer;
            (hash_key(position, kind, key) == row.info.repair_key_hashes[kind as usize])
                .then(|| tag - compute_repair_tag(elements, authenticator, key))
        });
        differences.collect::<Option<Values>>().unwrap_or_else(|| {
            failed.push(position);
            Values::new()
        })
    };
    let shares = rows.iter().zip(keys).map(compute_differences).collect();
    let differences = open_values(job, TAG_ROUND, &rows, shares, participants, timeout_ms).await;

    let mut passed = Vec::new();
    for (row, differences) in rows.iter().zip(differences).filter(|(_, values)| !values.is_empty())
    {
        let is_unchanged = differences.iter().all(|&difference| difference == Extension::ZERO);
        if is_unchanged { &mut passed } else { &mut failed }.push(row.info.position);
    }
    TagResults { passed: passed.into_iter().collect(), failed: failed.into_iter().collect() }
}

/// Opens the values of each row among its new holders. A row with no shares, or whose shares are not
/// those of at least 6 holders on one cubic, gets no values.
async fn open_values(
    job: &Job,
    round: u32,
    rows: &[Row],
    shares: Vec<Values>,
    participants: &[AuditorId],
    timeout_ms: u64,
) -> Vec<Values> {
    let list_holders = |row: &Row| {
        row.info.committee.seats().filter(|(_, id)| participants.binary_search(id).is_ok())
    };
    let (mut writers, mut peers) = (Writers::new([], [0]), BTreeSet::new());
    for (row, shares) in rows.iter().zip(&shares) {
        for (_, holder) in list_holders(row) {
            writers.push(holder, 0, row.info.position, &[], shares);
            peers.insert(holder);
        }
    }
    writers.send(job, round);
    let messages = job.receive_messages(round, peers, timeout_ms).await;
    let mut readers = Readers::<1>::new(&messages);
    let open_row = |(row, own_shares): (&Row, Values)| {
        let mut read_shares = |holder| {
            let mut shares = own_shares.clone();
            decode_elements(readers.find(holder, 0, row.info.position)?, &mut shares)
                .map(|()| shares)
        };
        let received: Vec<_> = list_holders(row)
            .filter_map(|(seat, holder)| Some((seat, read_shares(holder)?)))
            .collect();
        let open = |index: usize| {
            let points: Points =
                received.iter().map(|(seat, shares)| (*seat, Some(shares[index]))).collect();
            Fit::new(&points).get_secret(points.len()).filter(|_| points.len() >= ACCEPTANCE_QUORUM)
        };
        (0..own_shares.len()).map(open).collect::<Option<Values>>().unwrap_or_default()
    };
    rows.iter().zip(shares).map(open_row).collect()
}
