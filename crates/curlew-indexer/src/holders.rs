//! Who holds each transaction now: the draw of its batch, then the maintenance events that moved it.
//!
//! The index stores a commit's compressed positions, split into aligned *ranges*, and no committee. A reader
//! repeats a draw only if one of its candidates has since lost shares.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use curlew_crypto::{COMMITTEE_SIZE, Digest};
use curlew_messages::block::Header;
use curlew_messages::codec::Stored;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{Commit, Placement, ReshareEvent};
use curlew_messages::maintenance::{
    DiskFinding, DiskReport, MaintenanceEvent, PositionSet, TOTALS_START,
};
use curlew_messages::{Draw, Network, NodeId};
use itertools::Itertools;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::index::{Index, Row, Table};

/// The number of consecutive positions that are read together.
pub(crate) const RANGE_LENGTH: u64 = 1 << 16;
const RETAINED_START_KEY: &[u8] = b"retained-start";

/// Transaction counts, indexed by the number of live holders.
pub type HolderHistogram = [u64; COMMITTEE_SIZE + 1];

/// What a draw is computed from.
#[derive(Clone, Serialize, Deserialize)]
struct DrawInput {
    generation: u64,
    /// A batch's beacon, or [`Commit::seed`].
    seed: Digest,
    roster_version: u32,
    excluded: Vec<AuditorId>,
    /// `None` for the draw of a job.
    lane: Option<u64>,
}

/// The part of a [`Commit`] in one range.
#[derive(Serialize, Deserialize)]
struct MoveRecord {
    range_index: u64,
    draw: DrawInput,
    positions: PositionSet,
    missing: Vec<(AuditorId, PositionSet)>,
    unverified: PositionSet,
}

impl Stored<'_> for MoveRecord {
    const FORMAT_VERSION: u8 = 1;
}

/// The indices of the ranges in which one [`Commit`] or write-off has changed the holders.
#[derive(Serialize, Deserialize)]
pub(crate) struct MovedRanges(pub(crate) Vec<u64>);

impl Stored<'_> for MovedRanges {
    const FORMAT_VERSION: u8 = 2;
}

/// The auditor's shares at `positions` are gone if their generation is below `height`.
#[derive(Serialize, Deserialize)]
pub(crate) struct LossRecord {
    pub(crate) auditor: AuditorId,
    pub(crate) height: u64,
    pub(crate) positions: Range<u64>,
}

impl Stored<'_> for LossRecord {
    const FORMAT_VERSION: u8 = 1;
}

/// By position, the first generation whose share one auditor has not lost. A lookup takes logarithmic
/// time in the number of its losses, which a liar can make large.
type FirstGenerations = Arc<RangeMap<u64, u64>>;

fn merge_losses(losses: &[LossRecord]) -> BTreeMap<AuditorId, FirstGenerations> {
    let mut merged = BTreeMap::<_, FirstGenerations>::new();
    for loss in losses.iter().filter(|it| !it.positions.is_empty()).sorted_by_key(|it| it.height) {
        Arc::make_mut(merged.entry(loss.auditor).or_default())
            .insert(loss.positions.clone(), loss.height);
    }
    merged
}

/// The transactions below this position are erased.
#[derive(Serialize, Deserialize)]
struct RetainedStart(u64);

impl Stored<'_> for RetainedStart {
    const FORMAT_VERSION: u8 = 1;
}

impl Index {
    /// Returns the first position whose shares have not expired.
    pub fn get_retained_start(&self) -> io::Result<u64> {
        let start = self.get_row(Table::Progress, RETAINED_START_KEY)?;
        Ok(start.map_or(0, |RetainedStart(position)| position))
    }
}

/// Returns the index rows for `event`, which has `event_index` in the block of `header`.
pub(crate) fn build_rows(
    header: &Header,
    event_index: usize,
    event: &MaintenanceEvent,
) -> Vec<Row> {
    let order = [header.height, event_index as u64].map(u64::to_be_bytes).concat();
    let loss = match *event {
        MaintenanceEvent::Reshare(_, ReshareEvent::Committed(ref commit)) => {
            let records = split_commit(commit, header.roster.version);
            let moved = MovedRanges(records.iter().map(|record| record.range_index).collect());
            let build_row = |record: MoveRecord| {
                (
                    Table::Moves,
                    [&record.range_index.to_be_bytes()[..], &order].concat(),
                    record.to_stored(),
                )
            };
            let moved_row = (Table::MovedRanges, order.clone(), moved.to_stored());
            return records.into_iter().map(build_row).chain([moved_row]).collect();
        }
        MaintenanceEvent::WrittenOff(ref positions) => {
            let ranges = positions.iter().map(|position| position / RANGE_LENGTH).dedup();
            return vec![(
                Table::WrittenOffRanges,
                order,
                MovedRanges(ranges.collect()).to_stored(),
            )];
        }
        MaintenanceEvent::Expired(position) => {
            return vec![(
                Table::Progress,
                RETAINED_START_KEY.into(),
                RetainedStart(position).to_stored(),
            )];
        }
        MaintenanceEvent::Lost(auditor, height) => {
            LossRecord { auditor, height, positions: 0..TOTALS_START }
        }
        MaintenanceEvent::DiskRecorded(DiskReport {
            auditor,
            finding: DiskFinding::Corruption(ref positions),
            ..
        }) => LossRecord { auditor, height: header.height, positions: positions.clone() },
        _ => return Vec::new(),
    };
    vec![(Table::Losses, order, loss.to_stored())]
}

fn split_commit(commit: &Commit, roster_version: u32) -> Vec<MoveRecord> {
    let split = |positions: &PositionSet| -> BTreeMap<u64, PositionSet> {
        let positions: Vec<_> = positions.iter_range(0..TOTALS_START).collect();
        let parts = positions.chunk_by(|left, right| left / RANGE_LENGTH == right / RANGE_LENGTH);
        parts.map(|part| (part[0] / RANGE_LENGTH, PositionSet::from_ascending(part))).collect()
    };
    let Commit { generation, seed, .. } = *commit;
    let draw = DrawInput {
        generation,
        seed,
        roster_version,
        excluded: commit.excluded.clone(),
        lane: None,
    };
    let mut missing: Vec<_> = commit.missing.iter().map(|(id, at)| (*id, split(at))).collect();
    let mut unverified = split(&commit.unverified);
    let build_record = |(range_index, positions)| MoveRecord {
        range_index,
        draw: draw.clone(),
        positions,
        missing: missing
            .iter_mut()
            .filter_map(|(id, at)| Some((*id, at.remove(&range_index)?)))
            .collect(),
        unverified: unverified.remove(&range_index).unwrap_or_default(),
    };
    split(&commit.positions).into_iter().map(build_record).collect()
}

/// The holders of one transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holders {
    /// The height of the block whose beacon drew them.
    pub generation: u64,
    /// Those that acknowledged their shares and have not lost them, by seat.
    pub live: Vec<AuditorId>,
    /// Whether the transaction was ever reshared from 4 or 5 holders without a check.
    pub is_unverified: bool,
}

/// A draw, with those of its candidates that lack some of its shares.
struct PreparedDraw {
    input: DrawInput,
    draw: Placement,
    gaps: Vec<(AuditorId, FirstGenerations)>,
}

/// The seats of a payment's latest draw that have no share, whatever losses are recorded.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Missing {
    Seat(Option<AuditorId>),
    /// The payment was written off without a verdict, so its holders have erased it.
    AllSeats,
    /// The batch is not closed, so any one seat may lack its acknowledgement.
    UnknownSeat,
}

impl PreparedDraw {
    fn list_live(&self, position: u64, missing: Missing) -> impl Iterator<Item = AuditorId> {
        let holders = self.draw.get_committee(position).seats().map(|(_, auditor)| auditor);
        let is_lost =
            move |gap: &FirstGenerations| gap.get(&position) > Some(&self.input.generation);
        holders.filter(move |&auditor| {
            matches!(missing, Missing::Seat(seat) if seat != Some(auditor))
                && !self.gaps.iter().any(|(id, gap)| *id == auditor && is_lost(gap))
        })
    }

    fn count_live(&self, position: u64, missing: Missing) -> usize {
        match missing {
            Missing::Seat(seat) if self.gaps.is_empty() => {
                COMMITTEE_SIZE - usize::from(seat.is_some())
            }
            Missing::UnknownSeat => {
                self.count_live(position, Missing::Seat(None)).saturating_sub(1)
            }
            _ => self.list_live(position, missing).count(),
        }
    }
}

/// Reads holders from the index. Several readers can count different ranges in parallel.
pub struct HolderReader<'a> {
    pub(crate) index: &'a Index,
    pub(crate) network: &'a Network,
    /// The recorded losses, and one at the greatest height for each auditor that holds nothing.
    pub(crate) losses: Vec<LossRecord>,
    first_generations: BTreeMap<AuditorId, FirstGenerations>,
    pub(crate) retained_start: u64,
    /// Whether counts include the accepted payments of unclosed batches, with their fewest possible holders.
    pub(crate) counts_open_batches: bool,
    rosters: BTreeMap<u32, Network>,
}

impl<'a> HolderReader<'a> {
    /// Creates a reader for which the `unavailable` auditors and the retired ones hold nothing.
    pub fn new(
        index: &'a Index,
        network: &'a Network,
        unavailable: &BTreeSet<AuditorId>,
    ) -> io::Result<Self> {
        let auditors = network.auditor_records().map(|(auditor, ..)| auditor);
        let absent = auditors
            .filter(|&id| unavailable.contains(&id) || !network.is_current(NodeId::Auditor(id)))
            .map(|auditor| {
                Ok(LossRecord { auditor, height: u64::MAX, positions: 0..TOTALS_START })
            });
        let losses: Vec<_> =
            index.scan_rows(Table::Losses, &[]).chain(absent).collect::<io::Result<_>>()?;
        let retained_start = index.get_retained_start()?;
        let first_generations = merge_losses(&losses);
        Ok(Self {
            index,
            network,
            losses,
            first_generations,
            retained_start,
            counts_open_batches: false,
            rosters: BTreeMap::new(),
        })
    }

    /// Counts the retained payments of closed batches in every `stride`-th range of `range`,
    /// starting with the `offset`-th.
    pub fn count_holders(
        &mut self,
        range: Range<u64>,
        offset: usize,
        stride: usize,
    ) -> io::Result<HolderHistogram> {
        let mut histogram = HolderHistogram::default();
        let range = range.start.max(self.retained_start)..range.end.min(TOTALS_START);
        let range_indices = range.start / RANGE_LENGTH..range.end.div_ceil(RANGE_LENGTH);
        for start in range_indices.skip(offset).step_by(stride).map(|index| index * RANGE_LENGTH) {
            let positions = start.max(range.start)..range.end.min(start + RANGE_LENGTH);
            let mut count = |draw: &PreparedDraw, position, missing| {
                histogram[draw.count_live(position, missing)] += 1;
            };
            if !positions.is_empty() && !self.visit_payments(positions, &mut count)? {
                break;
            }
        }
        Ok(histogram)
    }

    /// Calls `visit` with the live holders of each retained payment of the range with `range_index`.
    pub(crate) fn visit_holders(
        &mut self,
        range_index: u64,
        mut visit: impl FnMut(&[AuditorId]),
    ) -> io::Result<()> {
        let (start, mut live) = (range_index * RANGE_LENGTH, Vec::new());
        let positions = start.max(self.retained_start)..start + RANGE_LENGTH;
        if !positions.is_empty() {
            self.visit_payments(positions, &mut |draw, position, missing| {
                live.clear();
                live.extend(draw.list_live(position, missing));
                visit(&live);
            })?;
        }
        Ok(())
    }

    /// Returns the holders of the payment at `position`, if it is retained and its batch is closed.
    pub fn get_holders(&mut self, position: u64) -> io::Result<Option<Holders>> {
        if !(self.retained_start..TOTALS_START).contains(&position) {
            return Ok(None);
        }
        let moves = self.read_moves(position)?;
        let is_unverified = moves.iter().any(|record| record.unverified.to_cursor()(position));
        let mut holders = None;
        self.visit_payments(position..position + 1, &mut |draw, position, missing| {
            let live = draw.list_live(position, missing).collect();
            holders = Some(Holders { generation: draw.input.generation, live, is_unverified });
        })?;
        Ok(holders)
    }

    /// Returns the moves in the range of `position`, oldest first.
    fn read_moves(&self, position: u64) -> io::Result<Vec<MoveRecord>> {
        let range_index = position / RANGE_LENGTH;
        let records = self.index.scan_rows::<MoveRecord>(Table::Moves, &range_index.to_be_bytes());
        records
            .take_while(|record| !record.as_ref().is_ok_and(|it| it.range_index != range_index))
            .collect()
    }

    /// Calls `visit` with the latest draw and the missing seats of each payment at `positions`,
    /// which are in one range. Returns whether the index has a batch at or after them.
    fn visit_payments(
        &mut self,
        positions: Range<u64>,
        visit: &mut impl FnMut(&PreparedDraw, u64, Missing),
    ) -> io::Result<bool> {
        let (moves, start) = (self.read_moves(positions.start)?, positions.start);
        let mut latest_moves = vec![None; (positions.end - start) as usize];
        for (move_index, record) in moves.iter().enumerate() {
            let all_moved = [(None, &record.positions)].into_iter();
            for (missing, set) in
                all_moved.chain(record.missing.iter().map(|(id, at)| (Some(*id), at)))
            {
                for position in set.iter_range(positions.clone()) {
                    latest_moves[(position - start) as usize] = Some((move_index, missing));
                }
            }
        }
        let move_draws: Vec<_> =
            moves.into_iter().map(|record| self.prepare_draw(record.draw, &positions)).collect();
        let (mut batch_draw, mut has_batch) = (None::<PreparedDraw>, false);
        for batch in self.index.scan_batches(start) {
            let batch = batch?;
            has_batch = true;
            if batch.first_position >= positions.end {
                break;
            }
            let (generation, seed, roster_version) =
                (batch.heights[0], batch.beacon, batch.roster_version);
            let lane = Some(batch.lane);
            if batch_draw
                .as_ref()
                .is_none_or(|draw| (draw.input.generation, draw.input.lane) != (generation, lane))
            {
                let input =
                    DrawInput { generation, seed, roster_version, excluded: batch.suspended, lane };
                batch_draw = self.prepare_draw(input, &positions);
            }
            let is_counted = batch.is_closed || self.counts_open_batches;
            for index in (batch.accepted - batch.statements).iter().filter(|_| is_counted) {
                let position = batch.first_position + index as u64;
                let latest_move =
                    position.checked_sub(start).and_then(|at| latest_moves.get(at as usize));
                let (draw, missing) = match latest_move {
                    None => continue,
                    Some(&Some((move_index, missing))) => (&move_draws[move_index], missing),
                    Some(None) => {
                        let missing = batch.missing.iter().find(|(_, at)| at.contains(index));
                        (&batch_draw, missing.map(|&(auditor, _)| auditor))
                    }
                };
                // The tallies of earlier segments count written-off payments, and never change.
                let missing = match batch.written_off.contains(index) {
                    true if self.network.protocol().has_extended_write_offs => Missing::AllSeats,
                    _ if !batch.is_closed => Missing::UnknownSeat,
                    _ => Missing::Seat(missing),
                };
                draw.iter().for_each(|draw| visit(draw, position, missing));
            }
        }
        Ok(has_batch)
    }

    /// Returns `None` if the index has advanced beyond the reader's roster.
    fn prepare_draw(&mut self, input: DrawInput, positions: &Range<u64>) -> Option<PreparedDraw> {
        let roster = match self.rosters.entry(input.roster_version) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(vacant) => vacant.insert(self.network.to_version(input.roster_version)?),
        };
        let gaps = self.first_generations.iter().filter(|&(&auditor, gap)| {
            gap.overlapping(positions).any(|(_, &height)| input.generation < height)
                && roster.is_current(NodeId::Auditor(auditor))
        });
        let gaps = gaps.map(|(&auditor, gap)| (auditor, gap.clone())).collect();
        let draw = match input.lane {
            Some(lane) => Draw::for_lane(roster, input.seed, &input.excluded, lane).into(),
            None => Placement::new(roster, input.seed, &input.excluded),
        };
        Some(PreparedDraw { draw, gaps, input })
    }
}
