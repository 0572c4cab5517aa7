//! Virtual time, the event queue and the random source.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use curlew_gateway::JobOutput;
use curlew_messages::NodeId;
use curlew_messages::message::AnnouncementFrames;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::ordering::OrderingInput;

/// What wakes a node.
pub(crate) enum Input {
    Connection(NodeId, bool),
    Frame(NodeId, Bytes),
    Timer,
    DiskSynced,
    JobFinished(JobOutput),
    Ordering(OrderingInput),
    /// A ledger node has executed a block that it announces to gateways.
    BlockExecuted(Box<AnnouncementFrames>),
    /// A ledger node has the signature of the block at this height.
    BlockCertified(u64),
}

pub(crate) enum Event {
    /// Dropped unless the node still runs this incarnation.
    Local {
        node: NodeId,
        incarnation: u32,
        input: Input,
    },
    /// Dropped unless the link still has this epoch.
    Remote {
        sender: NodeId,
        recipient: NodeId,
        epoch: u32,
        input: Input,
    },
    /// The first ledger node has executed the oldest block that is proposed.
    Finalization,
    /// A scheduled pause of the node ends.
    Resumption(NodeId),
    ClientTick,
}

pub(crate) struct Scheduler {
    pub now_ms: u64,
    pub random: ChaCha8Rng,
    /// By time, then in order of scheduling.
    events: BTreeMap<(u64, u64), Event>,
    scheduled_count: u64,
}

impl Scheduler {
    pub fn new(seed: u64) -> Self {
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self { now_ms: 0, random, events: BTreeMap::new(), scheduled_count: 0 }
    }

    pub fn schedule_event(&mut self, time_ms: u64, event: Event) {
        self.scheduled_count += 1;
        self.events.insert((time_ms, self.scheduled_count), event);
    }

    /// Returns a time from now to `max_delay_ms` later.
    pub fn draw_time(&mut self, max_delay_ms: u64) -> u64 {
        self.now_ms + self.random.random_range(0..=max_delay_ms)
    }

    /// Like [`Self::draw_time`], but 1 delay in 100 may be 20 times as long.
    pub fn draw_time_with_outliers(&mut self, max_delay_ms: u64) -> u64 {
        let factor = if self.random.random_ratio(1, 100) { 20 } else { 1 };
        self.draw_time(factor * max_delay_ms)
    }

    /// Advances to the next event and returns it, or advances to `end_ms` if that is earlier.
    pub fn pop_event(&mut self, end_ms: u64) -> Option<Event> {
        let next = self.events.first_entry().filter(|entry| entry.key().0 <= end_ms);
        self.now_ms = next.as_ref().map_or(end_ms, |entry| entry.key().0);
        next.map(|entry| entry.remove())
    }
}

/// The life cycle and the clock of one node's process.
#[derive(Default)]
pub(crate) struct Process {
    /// Changes with every crash.
    pub incarnation: u32,
    /// The number of crash faults in effect.
    pub crash_count: usize,
    /// The number of pause faults in effect.
    pub pause_count: usize,
    /// The times of its scheduled pauses, ascending.
    pub pauses: Vec<Range<u64>>,
    /// The input that arrived during a pause.
    pub backlog: Vec<Input>,
    /// The earliest scheduled [`Input::Timer`].
    pub timer_ms: Option<u64>,
    start_ms: u64,
    clock_rate_percent: u64,
}

impl Process {
    pub fn is_running(&self) -> bool {
        self.crash_count == 0 && self.pause_count == 0
    }

    /// Returns the first time from `time_ms` on that is outside `pauses`.
    pub fn get_resumption_ms(&self, time_ms: u64) -> u64 {
        let later = &self.pauses[self.pauses.partition_point(|pause| pause.end <= time_ms)..];
        let adjacent = later.iter().scan(time_ms, |end_ms, pause| {
            (pause.start <= std::mem::replace(end_ms, pause.end)).then_some(pause.end)
        });
        adjacent.last().unwrap_or(time_ms)
    }

    /// Starts a clock at 0 that runs up to 10% fast or slow.
    pub fn start_clock(&mut self, scheduler: &mut Scheduler) {
        self.start_ms = scheduler.now_ms;
        self.clock_rate_percent = scheduler.random.random_range(90..=110);
    }

    pub fn to_local_time(&self, time_ms: u64) -> u64 {
        (time_ms - self.start_ms) * self.clock_rate_percent / 100
    }

    pub fn to_virtual_time(&self, local_ms: u64) -> u64 {
        self.start_ms + (local_ms * 100).div_ceil(self.clock_rate_percent)
    }
}
