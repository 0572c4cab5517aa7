//! The other values that a row can have if the plan omits an honest holder.
//!
//! Two liars among 6 holders can make an honest one the outlier, and with their member's keys they can
//! give the changed row valid tags. An omitted holder therefore still deals its share for the tag check.
//! For each pair of firms that could be lying, the new holders compute a *candidate*: the row as 4 old
//! and 4 new seats outside that pair reconstruct it. One candidate is the true row.
//!
//! Each share is dealt twice, by its old holder and then by the new holders. Whatever an old holder
//! sends or withholds is then only an additive error in a consistent sharing. It cannot abort the check,
//! and without the key it cannot make a different candidate valid.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use curlew_crypto::sharing::get_quorum_weights;
use curlew_crypto::vector::add_scaled;
use curlew_crypto::{Element, Extension, THRESHOLD, expand_key};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::ResharePost;
use curlew_messages::maintenance::{PositionSet, PostBody, TOTALS_START};
use curlew_messages::{ACCEPTANCE_QUORUM, Committee};
use curlew_mpc::Exchange;
use zeroize::Zeroizing;

use super::FIRST_TAG_ROUND;
use super::assignment::{Assignment, Seats};
use super::dealing::Sharing;
use super::stream::{Readers, Writers, decode_elements};
use crate::exchange::JobExchange;
use crate::job::Job;
use crate::vault::{Columns, Row, RowInfo};

/// The old holders deal their shares.
const SHARE_ROUND: u32 = FIRST_TAG_ROUND;
/// The new holders deal the subshares that they received in [`SHARE_ROUND`].
const SUBSHARE_ROUND: u32 = SHARE_ROUND + 1;
/// How long the tag check waits for the messages of [`SHARE_ROUND`]. They are sent at the plan, so they
/// have also had the duration of two steps, which grows with the load. It is a quarter below the shortest
/// receive timeout, so a new holder that waits is still in time for its peers' next round.
const SHARE_TIMEOUT_MS: u64 = 3000;

/// A new row that awaits the tag check.
pub(super) struct TaggedRow {
    pub(super) row: Row,
    pub(super) old_info: RowInfo,
}

/// The old holders of a row, if the plan omits some of them.
struct OldHolders {
    participating: Seats,
    omitted: Seats,
}

impl OldHolders {
    /// Returns `None` if the row needs no candidates. Nobody knows the keys of a row of totals.
    fn new(assignment: &Assignment<'_>, info: &RowInfo) -> Option<Self> {
        let (participating, _) = assignment.find_dealers(info)?;
        let omitted = assignment.list_omitted_holders(info);
        let is_disputed = participating.len() < ACCEPTANCE_QUORUM && !omitted.is_empty();
        (is_disputed && info.position < TOTALS_START).then_some(Self { participating, omitted })
    }

    fn list_seats(&self) -> Seats {
        self.participating.iter().chain(&self.omitted).copied().collect()
    }

    /// Returns the bit masks of the old and the new seats that reconstruct each candidate.
    fn list_quorums(
        &self,
        assignment: &Assignment<'_>,
        committee: Committee,
    ) -> BTreeSet<[usize; 2]> {
        let new_seats: Seats = committee.seats().collect();
        // A change takes 2 liars among 5 participants. Among 4 it takes one, and the other can be anywhere.
        let mut accomplices = self.participating.to_vec();
        if self.participating.len() == THRESHOLD {
            accomplices.extend(self.omitted.iter().chain(&new_seats));
        }
        let mut quorums = BTreeSet::new();
        for (index, &(_, liar)) in self.participating.iter().enumerate() {
            for &(_, accomplice) in &accomplices[index + 1..] {
                let firms = [liar, accomplice].map(|id| assignment.network.get_firm(id));
                let [participating, omitted, new] =
                    [&self.participating, &self.omitted, &new_seats].map(|seats| -> usize {
                        let honest = (seats.iter())
                            .filter(|&&(_, id)| !firms.contains(&assignment.network.get_firm(id)));
                        honest.take(THRESHOLD).map(|(seat, _)| 1 << seat.index()).sum()
                    });
                // Any omitted holder can be down, so each subset that completes a quorum counts.
                let masks = (0..=omitted).map(|subset| participating | subset & omitted);
                let complete = masks.filter(|mask| mask.count_ones() as usize == THRESHOLD);
                quorums.extend(complete.map(|old| [old, new]));
            }
        }
        quorums
    }
}

/// Deals this auditor's old shares of those rows at the plan's `positions` that need candidates.
pub(super) fn deal_shares(
    job: &Job,
    assignment: &Assignment<'_>,
    positions: &[u64],
    columns: Columns,
) -> io::Result<()> {
    let (holders, omitted) = (&assignment.plan.holders, &assignment.omitted);
    if omitted.is_empty() || !holders.iter().chain(omitted).any(|&id| id == job.auditor) {
        return Ok(());
    }
    // An empty message spares its recipient a timeout if this auditor has lost a row.
    let mut writers = Writers::new(assignment.receivers.iter().copied(), [0]);
    job.vault.read_rows(positions, columns, &mut |Row { info, ref record, ref flow }| {
        let is_holder = OldHolders::new(assignment, &info)
            .is_some_and(|holders| holders.list_seats().iter().any(|&(_, id)| id == job.auditor));
        if is_holder {
            let words = Zeroizing::new([&record[..], flow].map(Extension::as_words).concat());
            let committee = assignment.get_new_committee(info.position);
            push_dealing(job, &mut writers, info.position, committee, &words);
        }
    })?;
    Writers::send_all(vec![writers], job, SHARE_ROUND);
    Ok(())
}

/// Returns this auditor's shares of the candidates for each of `rows`, and the new holders whose
/// dealing is missing. `exchange` continues after [`SUBSHARE_ROUND`].
pub(super) async fn compute_candidates(
    job: &Job,
    assignment: &Assignment<'_>,
    exchange: &mut JobExchange<'_>,
    rows: &[TaggedRow],
) -> (Vec<Vec<Row>>, Vec<AuditorId>) {
    let disputed = Vec::from_iter(rows.iter().enumerate().filter_map(|(index, tagged)| {
        Some((index, &tagged.row, OldHolders::new(assignment, &tagged.old_info)?))
    }));
    let old_seats = disputed.iter().flat_map(|(_, _, holders)| holders.list_seats());
    let senders: BTreeSet<_> = old_seats.map(|(_, id)| id).collect();
    let messages = job.receive_messages(SHARE_ROUND, senders, SHARE_TIMEOUT_MS).await;
    let (mut readers, mut writers) = (Readers::<1>::new(&messages), Writers::new([], [0]));
    let mut complete = Vec::new();
    for (_, row, holders) in &disputed {
        let RowInfo { position, committee, .. } = row.info;
        let (seats, word_count) = (holders.list_seats(), count_words(row));
        let mut subshares = Zeroizing::new(Vec::with_capacity(seats.len() * word_count));
        let mut is_complete = seats.len() >= ACCEPTANCE_QUORUM;
        for (_, holder) in seats {
            let entry = readers.find(holder, 0, position);
            is_complete &= entry.is_some();
            subshares.extend_from_slice(&decode_dealing(job, entry, word_count));
        }
        complete.extend(is_complete.then_some(position));
        push_dealing(job, &mut writers, position, committee, &subshares);
    }
    Writers::send_all(vec![writers], job, SUBSHARE_ROUND);
    if !complete.is_empty() {
        let positions = PositionSet::from_ascending(&complete);
        job.post(PostBody::Reshare(ResharePost::OldSharesReceived(positions)));
    }

    let peers = disputed.iter().flat_map(|(_, row, _)| row.info.committee.auditors()).collect();
    exchange.skip_to_round(SUBSHARE_ROUND);
    let messages = exchange.exchange(BTreeMap::new(), &peers).await;
    let (mut readers, mut candidates) = (Readers::new(&messages), vec![Vec::new(); rows.len()]);
    for (index, row, holders) in &disputed {
        candidates[*index] = combine_dealings(job, assignment, &mut readers, row, holders);
    }
    (candidates, peers.into_iter().filter(|peer| !messages.contains_key(peer)).collect())
}

/// Returns this auditor's shares of the candidates for `row`, from the dealings of [`SUBSHARE_ROUND`].
fn combine_dealings(
    job: &Job,
    assignment: &Assignment<'_>,
    readers: &mut Readers<'_, 1>,
    row: &Row,
    holders: &OldHolders,
) -> Vec<Row> {
    let (info, old_seats, word_count) = (row.info, holders.list_seats(), count_words(row));
    let dealings = info.committee.auditors().map(|dealer| {
        decode_dealing(job, readers.find(dealer, 0, info.position), old_seats.len() * word_count)
    });
    let create_candidate = |seat_masks: [usize; 2]| {
        let [old_weights, new_weights] = seat_masks.map(get_quorum_weights);
        let mut record = vec![Extension::ZERO; word_count / 2];
        for (dealing, &new_weight) in dealings.iter().zip(new_weights) {
            for (index, (seat, _)) in old_seats.iter().enumerate() {
                let shares = Extension::from_words(&dealing[index * word_count..][..word_count]);
                add_scaled(&mut record, shares, (new_weight * old_weights[seat.index()]).into());
            }
        }
        Row { info, flow: record.split_off(row.record.len()), record }
    };
    holders.list_quorums(assignment, info.committee).into_iter().map(create_candidate).collect()
}

fn count_words(row: &Row) -> usize {
    2 * (row.record.len() + row.flow.len())
}

/// Shares `words` on fresh cubics to `committee`, as the entry of `position`.
fn push_dealing(
    job: &Job,
    writers: &mut Writers<1>,
    position: u64,
    committee: Committee,
    words: &[Element],
) {
    let secrets = Extension::from_words(words);
    let mut sharing = Sharing::draw(&job.generate_secret(), secrets.len());
    sharing.get_secrets().copy_from_slice(secrets);
    sharing.extend();
    for (seat, receiver) in committee.seats() {
        writers.push(receiver, 0, position, &[], sharing.get_shares(seat));
    }
}

/// Returns the `word_count` words of `entry`, or random ones if it is missing or malformed. Zeros would
/// make a candidate's error depend on an honest share, and an all-zero vector has a valid tag.
fn decode_dealing(job: &Job, entry: Option<&[u8]>, word_count: usize) -> Zeroizing<Vec<Element>> {
    let mut words = Zeroizing::new(vec![Element::ZERO; word_count]);
    let elements = Extension::from_words_mut(&mut words);
    if entry.and_then(|bytes| decode_elements(bytes, elements)).is_none() {
        expand_key(&job.generate_secret(), &mut words);
    }
    words
}
