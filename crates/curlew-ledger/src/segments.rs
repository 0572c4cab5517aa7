//! Certifies the segments that a quorum of ledger nodes has stored, and advances the floor.
//!
//! The ledger nodes build segments apart from execution, so the state machine only counts reports.

use std::collections::{BTreeMap, VecDeque};

use curlew_messages::block::Event;
use curlew_messages::maintenance::BlockRetention;
use curlew_messages::message::Subscription;
use curlew_messages::segment::{
    CertifiedSegment, Floor, MAX_UNCERTIFIED_COUNT, SegmentEvent, SegmentHeader, SegmentReport,
};
use curlew_messages::{FirmId, Network};
use serde::{Deserialize, Serialize};

use crate::{Instant, Ledger};

/// The most times that the floor advances in one block retention.
const FLOOR_STEP_COUNT: u64 = 64;
/// The least number of segments in one block retention.
const MIN_SEGMENT_COUNT: u64 = 4;
/// A subscriber replays a short backlog even where it may skip it, so the floor stays further than that
/// from the first block and from the latest one.
const MIN_FLOOR_DISTANCE: u64 = Subscription::MAX_REPLAY_COUNT + 1;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Segments {
    /// The latest certified segment, with the height of the block that certified it.
    latest: Option<(u64, CertifiedSegment)>,
    /// The reports on the following segments, by index.
    reports: BTreeMap<u64, BTreeMap<FirmId, SegmentHeader>>,
    /// Future floors, each with the time since which it has been permitted.
    pending_floors: VecDeque<(u64, Floor)>,
    /// The time of the latest segment event.
    event_time_ms: Option<u64>,
}

impl Ledger {
    /// Returns the latest certified segment, with the height of the block that certified it.
    pub fn get_latest_segment(&self) -> Option<(u64, CertifiedSegment)> {
        self.state.segments.latest
    }
}

impl Segments {
    pub(crate) fn apply_report(&mut self, SegmentReport { firm, header }: SegmentReport) {
        let next_index = self.get_next_index();
        if (next_index..next_index + MAX_UNCERTIFIED_COUNT).contains(&header.index) {
            self.reports.entry(header.index).or_default().insert(firm, header);
        }
    }

    /// Returns the segment events of the block at `now`.
    pub(crate) fn advance(
        &mut self,
        network: &Network,
        now: Instant,
        retention: BlockRetention,
    ) -> impl Iterator<Item = Event> + use<> {
        let mut events = Vec::new();
        while let Some(header) = self.find_stored_header(network) {
            self.reports.remove(&header.index);
            let floor = self.advance_floor(now, retention, header.max_floor);
            let segment = CertifiedSegment { header, floor };
            self.latest = Some((now.height, segment));
            events.push(SegmentEvent::Certified(Box::new(segment)));
        }
        if let (Some(time_ms), Some(retention_ms)) = (self.event_time_ms, retention.0)
            && now.time_ms - time_ms >= retention_ms / MIN_SEGMENT_COUNT
        {
            events.push(SegmentEvent::Ended);
        }
        if !events.is_empty() {
            self.event_time_ms = Some(now.time_ms);
        }
        events.into_iter().map(Event::Segment)
    }

    fn get_next_index(&self) -> u64 {
        self.latest.map_or(0, |(_, segment)| segment.header.index + 1)
    }

    /// Returns the header of the next segment, if a quorum of the current ledger nodes reported one.
    fn find_stored_header(&self, network: &Network) -> Option<SegmentHeader> {
        let reports = self.reports.get(&self.get_next_index())?;
        let headers: Vec<_> = network.firms().filter_map(|firm| reports.get(&firm)).collect();
        let has_quorum = |header: &&SegmentHeader| {
            headers.iter().filter(|other| *other == header).count() >= network.firm_quorum()
        };
        headers.iter().copied().find(has_quorum).copied()
    }

    /// Records that `max_floor` is permitted from now on, and returns the floor in force.
    fn advance_floor(
        &mut self,
        now: Instant,
        retention: BlockRetention,
        max_floor: Floor,
    ) -> Floor {
        let now_ms = now.time_ms;
        let floor = self.latest.map(|(_, segment)| segment.floor).unwrap_or_default();
        let Some(retention_ms) = retention.0 else { return floor };
        let is_due = |&(time_ms, _): &(u64, _)| now_ms - time_ms >= retention_ms / FLOOR_STEP_COUNT;
        if max_floor.height > MIN_FLOOR_DISTANCE && self.pending_floors.back().is_none_or(is_due) {
            self.pending_floors.push_back((now_ms, max_floor));
        }
        let is_expired = |&mut (time_ms, floor): &mut (u64, Floor)| {
            now_ms - time_ms >= retention_ms && now.height - floor.height > MIN_FLOOR_DISTANCE
        };
        let expired = std::iter::from_fn(|| self.pending_floors.pop_front_if(is_expired));
        expired.last().map_or(floor, |(_, floor)| floor)
    }
}

#[cfg(test)]
mod tests;
