//! The first round: dealers share their weighted shares and their masks.
//!
//! A cubic has 3 random values besides its secret. Those of the new seats 1 to 3 come from a seed that
//! the dealer sends to each recipient, so only 4 of the 7 shares travel.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use curlew_crypto::parallel::map_chunks_in_parallel;
use curlew_crypto::sharing::{extrapolate, get_quorum_weights};
use curlew_crypto::{
    COMMITTEE_SIZE, Element, Extension, Hasher, IndexedPrg, Seat, Secret, SecretWords, THRESHOLD,
    expand_key,
};
use curlew_messages::codec;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::Plan;

use super::assignment::{Assignment, Description, FINGERPRINT_BYTES, OldRow};
use super::stream::{Readers, Writers};
use super::{DEALING_ROUND, THREAD_ROW_COUNT};
use crate::job::Job;
use crate::vault::{Columns, Row};

/// From a row's first dealer to its new holders: the encoded description.
pub(super) const DESCRIPTION_STREAM: usize = 0;
/// To a new holder: the description's fingerprint, then its shares of the dealer's elements and mask, or
/// only their number if they follow from the seed.
pub(super) const NEW_SEAT_STREAM: usize = 1;
/// To an old holder: its shares of the mask and of any blinding.
pub(super) const OLD_SEAT_STREAM: usize = 2;
/// To a receiver, at position 0: the seed of its shares, which are indexed by position.
const SEED_STREAM: usize = 3;
pub(super) const DEALING_STREAM_COUNT: usize = 4;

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

/// The generator of each peer's seed.
#[derive(Default)]
pub(super) struct Seeds(Vec<Option<IndexedPrg>>);

impl Seeds {
    /// Draws a seed for each receiver, and returns the messages that carry them.
    fn draw(job: &Job, assignment: &Assignment<'_>) -> (Self, Writers<DEALING_STREAM_COUNT>) {
        let (mut seeds, mut writers) = (Self::default(), Writers::new([], [0; _]));
        for &receiver in &assignment.receivers {
            let seed = job.generate_secret();
            writers.push(receiver, SEED_STREAM, 0, seed.expose(), &[]);
            seeds.insert(receiver, &seed);
        }
        (seeds, writers)
    }

    pub(super) fn read(Inputs(messages): &Inputs) -> Self {
        let (mut seeds, mut readers) =
            (Self::default(), Readers::<DEALING_STREAM_COUNT>::new(messages));
        for &dealer in messages.keys() {
            let entry = readers.find(dealer, SEED_STREAM, 0);
            if let Some(seed) = entry.and_then(|entry| <[u8; 32]>::try_from(entry).ok()) {
                seeds.insert(dealer, &Secret::from(seed));
            }
        }
        seeds
    }

    fn insert(&mut self, peer: AuditorId, seed: &Secret) {
        let index = usize::from(peer.0);
        self.0.resize_with(self.0.len().max(index + 1), || None);
        self.0[index] = Some(IndexedPrg::new(seed));
    }

    /// Fills `shares` with those of `position`, if there is a seed for `peer`.
    pub(super) fn expand(
        &self,
        peer: AuditorId,
        position: u64,
        shares: &mut [Extension],
    ) -> Option<()> {
        let generator = self.0.get(usize::from(peer.0))?.as_ref()?;
        generator.expand(position, Extension::as_words_mut(shares));
        Some(())
    }
}

/// A row that this auditor deals.
struct DealtRow {
    /// In the list of old rows.
    index: usize,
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
    let (mask_seed, (seeds, seed_writers)) = (job.generate_secret(), Seeds::draw(job, assignment));
    let parts = map_chunks_in_parallel(rows, THREAD_ROW_COUNT, |rows| {
        deal_part(assignment, (&mask_seed, &seeds), rows)
    });
    let (old_rows, mut writers): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
    writers.push(seed_writers);
    Writers::send_all(writers, job, DEALING_ROUND);
    Ok(old_rows.into_iter().flatten().collect())
}

fn deal_part(
    assignment: &Assignment<'_>,
    seeds: (&Secret, &Seeds),
    rows: Vec<Row>,
) -> (Vec<OldRow>, Writers<DEALING_STREAM_COUNT>) {
    // Each holder of a row sends its description with probability 1/7, and deals with 4/7.
    let description_count = assignment.count_seats_per_receiver(rows.len()) / COMMITTEE_SIZE;
    let entry_counts = [1, THRESHOLD, THRESHOLD, 0].map(|factor| factor * description_count);
    let recipients = assignment.plan.holders.iter().chain(&assignment.receivers).copied();
    let mut writers = Writers::new(recipients, entry_counts);
    // A recipient gets the shares of 4 in 7 entries, each with its mask.
    let element_count = rows.first().map_or(0, |row| row.record.len() + row.flow.len() + 1);
    let share_bytes = size_of::<Extension>() * element_count * THRESHOLD / COMMITTEE_SIZE;
    writers.set_mean_entry_length(NEW_SEAT_STREAM, FINGERPRINT_BYTES + share_bytes);
    let (mut old_rows, mut rows) = (Vec::with_capacity(rows.len()), rows.into_iter());
    while rows.len() > 0 {
        let mut chunk = Vec::with_capacity(CHUNK_ROW_COUNT);
        for row in rows.by_ref().take(CHUNK_ROW_COUNT) {
            let Some(old) = assignment.assign_old_row(row) else { continue };
            if let Some((seat, _)) = old.dealers.iter().find(|it| it.1 == assignment.auditor) {
                let mask = old.dealers.iter().map(|(seat, _)| 1 << seat.index()).sum();
                let weight = get_quorum_weights(mask)[seat.index()];
                chunk.push(DealtRow { index: old_rows.len(), weight });
            }
            old_rows.push(old);
        }
        deal_chunk(assignment, seeds, &old_rows, &chunk, &mut writers);
    }
    (old_rows, writers)
}

/// The values of random cubics at the points 0 to 7, each point's after the previous one's.
pub(super) struct Sharing {
    words: SecretWords,
    word_count: usize,
}

impl Sharing {
    /// Draws `element_count` cubics with random values at the points 0 to 3.
    pub(super) fn draw(key: &Secret, element_count: usize) -> Self {
        let mut sharing = Self::allocate(element_count);
        expand_key(key, &mut sharing.words[..THRESHOLD * sharing.word_count]);
        sharing
    }

    fn allocate(element_count: usize) -> Self {
        let word_count = 2 * element_count;
        let words = SecretWords::zeroed((1 + COMMITTEE_SIZE) * word_count);
        Self { words, word_count }
    }

    pub(super) fn get_secrets(&mut self) -> &mut [Extension] {
        self.get_values(0)
    }

    fn get_values(&mut self, point: usize) -> &mut [Extension] {
        Extension::from_words_mut(&mut self.words[point * self.word_count..][..self.word_count])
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

/// Whether the share of `seat` is one of the 3 random values that determine its cubic.
fn is_seeded(seat: Seat) -> bool {
    seat.index() < THRESHOLD - 1
}

fn deal_chunk(
    assignment: &Assignment<'_>,
    (mask_seed, seeds): (&Secret, &Seeds),
    old_rows: &[OldRow],
    chunk: &[DealtRow],
    writers: &mut Writers<DEALING_STREAM_COUNT>,
) {
    let Some(first) = chunk.first() else { return };
    // The seeds are fresh for the job, which deals each position once.
    let position = old_rows[first.index].row.info.position.to_le_bytes();
    let key = Hasher::new("reshare/old-sharing").chain(mask_seed.expose()).chain(position).finish();
    let positions = Vec::from_iter(chunk.iter().map(|it| old_rows[it.index].row.info.position));
    let committees = assignment.list_new_committees(&positions);
    let random_count = assignment.get_old_share_count();
    let get_length = |row: &Row| row.record.len() + row.flow.len() + 1;
    let lengths = chunk.iter().map(|dealt| get_length(&old_rows[dealt.index].row));
    let mut new = Sharing::allocate(lengths.sum());
    // The two sharings of a mask have only their secret in common.
    let mut old = Sharing::draw(&Secret::from(key.0), chunk.len() * random_count);
    let mut start = 0;
    for ((dealt, committee), old_secrets) in
        chunk.iter().zip(&committees).zip(old.get_secrets().chunks(random_count))
    {
        let row = &old_rows[dealt.index].row;
        let end = start + get_length(row);
        let elements = row.record.iter().chain(&row.flow).map(|&element| element * dealt.weight);
        (new.get_secrets()[start..end].iter_mut())
            .zip(elements.chain([old_secrets[0]]))
            .for_each(|(secret, value)| *secret = value);
        for (seat, receiver) in committee.seats().filter(|&(seat, _)| is_seeded(seat)) {
            let shares = &mut new.get_values(1 + seat.index())[start..end];
            seeds.expand(receiver, row.info.position, shares).expect("each receiver has a seed");
        }
        start = end;
    }
    new.extend();
    old.extend();
    let (mut start, mut description, mut seeded_entry) = (0, Vec::new(), Vec::new());
    for (index, dealt) in chunk.iter().enumerate() {
        let OldRow { row, holders, dealers } = &old_rows[dealt.index];
        let (position, end) = (row.info.position, start + get_length(row));
        description.clear();
        description = codec::append(&Description::new(row), description);
        let fingerprint = assignment.compute_fingerprint(&description);
        seeded_entry.clear();
        seeded_entry.extend_from_slice(&fingerprint);
        seeded_entry = codec::append(&(end - start), seeded_entry);
        for (seat, receiver) in committees[index].seats() {
            if dealers[0].1 == assignment.auditor {
                writers.push(receiver, DESCRIPTION_STREAM, position, &description, &[]);
            }
            let (prefix, shares) = match is_seeded(seat) {
                true => (&seeded_entry[..], &[][..]),
                false => (&fingerprint[..], &new.get_shares(seat)[start..end]),
            };
            writers.push(receiver, NEW_SEAT_STREAM, position, prefix, shares);
        }
        for &(seat, holder) in holders {
            let shares = &old.get_shares(seat)[index * random_count..][..random_count];
            writers.push(holder, OLD_SEAT_STREAM, position, &[], shares);
        }
        start = end;
    }
}
