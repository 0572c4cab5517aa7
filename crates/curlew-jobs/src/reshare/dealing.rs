//! The first round: dealers share their weighted shares and their masks.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use curlew_crypto::parallel::map_chunks_in_parallel;
use curlew_crypto::sharing::{compute_lagrange_weights, extrapolate};
use curlew_crypto::{
    COMMITTEE_SIZE, Element, Extension, Hasher, Seat, Secret, THRESHOLD, expand_key,
};
use curlew_messages::codec;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::Plan;
use zeroize::Zeroizing;

use super::assignment::{Assignment, Description, OldRow, Seats};
use super::stream::Writers;
use super::{DEALING_ROUND, THREAD_ROW_COUNT};
use crate::job::Job;
use crate::vault::{Columns, Row};

/// From a row's first dealer to its new holders: the encoded description.
pub(super) const DESCRIPTION_STREAM: usize = 0;
/// To a new holder: the description's fingerprint, then its shares of the dealer's elements and mask.
pub(super) const NEW_SEAT_STREAM: usize = 1;
/// To an old holder: its shares of the mask and of any blinding.
pub(super) const OLD_SEAT_STREAM: usize = 2;
pub(super) const DEALING_STREAM_COUNT: usize = 3;

/// The dealt ones among this many rows are shared in one pass of vector operations. Threads take whole
/// chunks, so the dealings do not depend on their number.
const CHUNK_ROW_COUNT: usize = THREAD_ROW_COUNT / 4;

/// The messages of the dealers. Nothing is added once the auditor has posted that they are frozen.
pub(super) struct Inputs(pub(super) BTreeMap<AuditorId, Bytes>);

impl Inputs {
    /// Collects the dealings. A new holder cannot know its dealers, so it waits for every holder.
    pub(super) async fn receive(job: &Job, plan: &Plan, is_involved: bool) -> Self {
        let senders = plan.holders.iter().copied().filter(|_| is_involved);
        Self(job.receive_messages(DEALING_ROUND, senders, plan.receive_timeout_ms).await)
    }
}

/// A row that this auditor deals.
struct DealtRow {
    /// In the list of old rows.
    index: usize,
    /// The old holders that claimed anything in this job.
    holders: Seats,
    /// This auditor's Lagrange weight.
    weight: Element,
}

/// Returns this auditor's rows at the plan's `positions`, and sends its dealings.
pub(super) fn deal_rows(
    job: &Job,
    assignment: &Assignment<'_>,
    positions: &[u64],
    columns: Columns,
) -> io::Result<Vec<OldRow>> {
    if !assignment.plan.holders.contains(&job.auditor) {
        return Ok(Vec::new());
    }
    let mut rows = Vec::new();
    job.vault.read_rows(positions, columns, &mut |row| rows.push(row))?;
    let seed = job.generate_secret();
    let parts =
        map_chunks_in_parallel(rows, THREAD_ROW_COUNT, |rows| deal_part(assignment, &seed, rows));
    let (old_rows, writers): (Vec<_>, _) = parts.into_iter().unzip();
    Writers::send_all(writers, job, DEALING_ROUND);
    Ok(old_rows.into_iter().flatten().collect())
}

fn deal_part(
    assignment: &Assignment<'_>,
    seed: &Secret,
    rows: Vec<Row>,
) -> (Vec<OldRow>, Writers<DEALING_STREAM_COUNT>) {
    // Each holder of a row sends its description with probability 1/7, and deals with 4/7.
    let description_count = assignment.count_seats_per_receiver(rows.len()) / COMMITTEE_SIZE;
    let entry_counts = [1, THRESHOLD, THRESHOLD].map(|factor| factor * description_count);
    let recipients = assignment.plan.holders.iter().chain(&assignment.receivers).copied();
    let mut writers = Writers::new(recipients, entry_counts);
    let (mut old_rows, mut rows) = (Vec::with_capacity(rows.len()), rows.into_iter());
    while rows.len() > 0 {
        let mut chunk = Vec::with_capacity(CHUNK_ROW_COUNT);
        for row in rows.by_ref().take(CHUNK_ROW_COUNT) {
            let Some((old, holders)) = assignment.assign_old_row(row) else { continue };
            if let Some(dealer) = old.dealers.iter().position(|&(_, id)| id == assignment.auditor) {
                let weight = compute_lagrange_weights(old.dealers.map(|(seat, _)| seat))[dealer];
                chunk.push(DealtRow { index: old_rows.len(), holders, weight });
            }
            old_rows.push(old);
        }
        deal_chunk(assignment, seed, &old_rows, &chunk, &mut writers);
    }
    (old_rows, writers)
}

/// The values of random cubics at the points 0 to 7, each point's after the previous one's.
pub(super) struct Sharing {
    words: Zeroizing<Vec<Element>>,
    word_count: usize,
}

impl Sharing {
    /// Draws `element_count` cubics with random values at the points 0 to 3.
    pub(super) fn draw(key: &Secret, element_count: usize) -> Self {
        let word_count = 2 * element_count;
        let mut words = Zeroizing::new(vec![Element::ZERO; (1 + COMMITTEE_SIZE) * word_count]);
        expand_key(key, &mut words[..THRESHOLD * word_count]);
        Self { words, word_count }
    }

    pub(super) fn get_secrets(&mut self) -> &mut [Extension] {
        Extension::from_words_mut(&mut self.words[..self.word_count])
    }

    /// Computes the points 4 to 7 from the points 0 to 3.
    pub(super) fn extend(&mut self) {
        for point in THRESHOLD..=COMMITTEE_SIZE {
            let (known, unknown) = self.words.split_at_mut(point * self.word_count);
            let previous = std::array::from_fn(|index| {
                &known[(point - THRESHOLD + index) * self.word_count..]
            });
            extrapolate(previous, &mut unknown[..self.word_count]);
        }
    }

    pub(super) fn get_shares(&self, seat: Seat) -> &[Extension] {
        Extension::from_words(
            &self.words[(1 + seat.index()) * self.word_count..][..self.word_count],
        )
    }
}

fn deal_chunk(
    assignment: &Assignment<'_>,
    seed: &Secret,
    old_rows: &[OldRow],
    chunk: &[DealtRow],
    writers: &mut Writers<DEALING_STREAM_COUNT>,
) {
    let Some(first) = chunk.first() else { return };
    // `seed` is fresh for the job, in which no two chunks start at one position.
    let position = old_rows[first.index].row.info.position.to_le_bytes();
    let derive_key =
        |domain| Secret::from(Hasher::new(domain).chain(seed.expose()).chain(position).finish().0);
    let random_count = assignment.get_old_share_count();
    let get_length = |row: &Row| row.record.len() + row.flow.len() + 1;
    let lengths = chunk.iter().map(|dealt| get_length(&old_rows[dealt.index].row));
    let mut new = Sharing::draw(&derive_key("reshare/new-sharing"), lengths.sum());
    // A separate draw: the two sharings of a mask have only their secret in common.
    let mut old = Sharing::draw(&derive_key("reshare/old-sharing"), chunk.len() * random_count);
    let mut secrets = new.get_secrets();
    for (dealt, old_secrets) in chunk.iter().zip(old.get_secrets().chunks(random_count)) {
        let row = &old_rows[dealt.index].row;
        let elements = row.record.iter().chain(&row.flow).map(|&element| element * dealt.weight);
        let row_secrets =
            secrets.split_off_mut(..get_length(row)).expect("the lengths were summed");
        row_secrets
            .iter_mut()
            .zip(elements.chain([old_secrets[0]]))
            .for_each(|(secret, value)| *secret = value);
    }
    new.extend();
    old.extend();
    let (mut start, mut description) = (0, Vec::new());
    for (index, dealt) in chunk.iter().enumerate() {
        let OldRow { row, dealers, new_committee } = &old_rows[dealt.index];
        let (position, end) = (row.info.position, start + get_length(row));
        description.clear();
        description = codec::append(&Description::new(row), description);
        let fingerprint = assignment.compute_fingerprint(&description);
        for (seat, receiver) in new_committee.seats() {
            if dealers[0].1 == assignment.auditor {
                writers.push(receiver, DESCRIPTION_STREAM, position, &description, &[]);
            }
            writers.push(
                receiver,
                NEW_SEAT_STREAM,
                position,
                &fingerprint,
                &new.get_shares(seat)[start..end],
            );
        }
        for &(seat, holder) in &dealt.holders {
            let shares = &old.get_shares(seat)[index * random_count..][..random_count];
            writers.push(holder, OLD_SEAT_STREAM, position, &[], shares);
        }
        start = end;
    }
}
