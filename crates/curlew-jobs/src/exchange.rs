//! Carries the rounds of a multi-party computation over a job's messages.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;

use bytes::Bytes;
use curlew_messages::genesis::AuditorId;
use curlew_mpc::Exchange;

use crate::JobRunnerOutput;
use crate::job::Job;
use crate::pacing::PacedSender;

/// An empty message of a round with this bit says that its sender is waiting in that round.
const DELAY_NOTICE_BIT: u32 = 1 << 30;
/// After such a wait for one peer, the parties send their messages on two paths. A round waits for the
/// slowest of 42 messages, so even rare stalls of single connections would dominate the computation.
pub(crate) const MIN_OUTLIER_DELAY_MS: u16 = 400;

/// The last peer of a round, and how long it was the only one awaited.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Straggler {
    pub(crate) peer: AuditorId,
    pub(crate) delay_ms: u16,
}

/// Whether messages are also sent through tunnels.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Duplication {
    Off,
    AfterOutlier,
    On,
}

pub(crate) struct JobExchange<'a> {
    job: &'a Job,
    round: u32,
    previous_round: u32,
    timeout_ms: u64,
    /// If present, most of each round's duration is deducted from `timeout_ms`, and this is added.
    round_allowance_ms: Option<u64>,
    paced_sender: Option<PacedSender<'a>>,
    straggler: Option<Straggler>,
    duplication: Duplication,
}

impl<'a> JobExchange<'a> {
    /// Uses the job's rounds from `first_round` on, and waits `timeout_ms` in each.
    pub(crate) fn new(
        job: &'a Job,
        first_round: u32,
        timeout_ms: u64,
        sender: PacedSender<'a>,
    ) -> Self {
        Self {
            job,
            round: first_round,
            previous_round: u32::MAX,
            timeout_ms,
            round_allowance_ms: None,
            paced_sender: Some(sender),
            straggler: None,
            duplication: Duplication::Off,
        }
    }

    /// Gives round `k` a deadline about `timeout_ms + k * round_allowance_ms` from now. A peer that
    /// waited for a deadline is then still in time for the next one, so its other lanes survive.
    pub(crate) fn with_total_timeout(
        job: &'a Job,
        timeout_ms: u64,
        round_allowance_ms: u64,
    ) -> Self {
        Self {
            job,
            round: 0,
            previous_round: u32::MAX,
            timeout_ms,
            round_allowance_ms: Some(round_allowance_ms),
            paced_sender: None,
            straggler: None,
            duplication: Duplication::Off,
        }
    }

    /// Continues at `round`, which is not below the next one.
    pub(crate) fn skip_to_round(&mut self, round: u32) {
        assert!(round >= self.round, "round {round} has been used");
        self.round = round;
    }

    /// Has all further messages duplicated through tunnels.
    pub(crate) fn start_duplication(&mut self) {
        self.duplication = Duplication::On;
    }

    /// Calls [`Self::start_duplication`] once this party has waited [`MIN_OUTLIER_DELAY_MS`] for one peer. Its
    /// own peers then wait as long for it in the next round.
    pub(crate) fn duplicate_after_outlier(&mut self) {
        self.duplication = Duplication::AfterOutlier;
    }

    /// The straggler of the latest round, if it had one.
    pub(crate) fn straggler(&self) -> Option<Straggler> {
        self.straggler
    }

    /// Runs [`Self::wait_for_peers`], and returns the straggler of `round`.
    async fn measure_round(&self, round: u32, peers: &BTreeSet<AuditorId>) -> Option<Straggler> {
        let mut wait = pin!(self.wait_for_peers(round, peers));
        let (mut last_awaited, mut is_first_poll) = (None, true);
        poll_fn(|context| {
            // The task's computation has made the time of the first poll stale.
            if !std::mem::take(&mut is_first_poll) {
                let shared = self.job.shared.borrow();
                let mut awaited =
                    peers.iter().filter(|&&it| !shared.mailbox.has_message(self.job.id, round, it));
                if let (Some(&peer), None) = (awaited.next(), awaited.next()) {
                    last_awaited.get_or_insert((peer, shared.now_ms));
                }
            }
            wait.as_mut().poll(context)
        })
        .await;
        let (peer, start_ms) = last_awaited?;
        let delay_ms = self.job.shared.borrow().now_ms - start_ms;
        Some(Straggler { peer, delay_ms: delay_ms.try_into().unwrap_or(u16::MAX) })
    }

    /// Waits for the messages of `round`. A peer that itself waits for a silent one gets a quarter more
    /// time, because its timeout ends late if its clock is slow.
    async fn wait_for_peers(&self, round: u32, peers: &BTreeSet<AuditorId>) {
        let (job, timeout_ms) = (self.job, self.timeout_ms);
        let awaited =
            job.wait_for_messages(round, peers.iter().copied().collect(), timeout_ms / 2).await;
        if awaited.is_empty() {
            return;
        }
        peers.iter().for_each(|&peer| job.send(peer, DELAY_NOTICE_BIT | round, Vec::new()));
        let mut awaited = job.wait_for_messages(round, awaited, timeout_ms / 2).await;
        awaited.retain(|&peer| {
            job.shared.borrow().mailbox.has_message(
                job.id,
                DELAY_NOTICE_BIT | self.previous_round,
                peer,
            )
        });
        job.wait_for_messages(round, awaited, timeout_ms / 4).await;
    }
}

impl Exchange for JobExchange<'_> {
    type Peer = AuditorId;

    async fn exchange(
        &mut self,
        outgoing: BTreeMap<AuditorId, Vec<u8>>,
        expected: &BTreeSet<AuditorId>,
    ) -> BTreeMap<AuditorId, Bytes> {
        let round = self.round;
        self.round += 1;
        if self.duplication == Duplication::AfterOutlier
            && self.straggler.is_some_and(|it| it.delay_ms >= MIN_OUTLIER_DELAY_MS)
        {
            self.start_duplication();
        }
        if self.duplication == Duplication::On {
            let request = JobRunnerOutput::DuplicationRequest(outgoing.keys().copied().collect());
            self.job.shared.borrow_mut().outputs.push(request);
        }
        match &mut self.paced_sender {
            Some(sender) => sender.send_messages(round, outgoing).await,
            None => {
                outgoing.into_iter().for_each(|(peer, message)| self.job.send(peer, round, message))
            }
        }
        let start_ms = self.job.shared.borrow().now_ms;
        self.straggler = self.measure_round(round, expected).await;
        self.previous_round = round;
        if let Some(allowance_ms) = self.round_allowance_ms {
            let duration_ms = self.timeout_ms.min(self.job.shared.borrow().now_ms - start_ms);
            // The remaining quarter covers a peer whose clock is slower.
            self.timeout_ms = self.timeout_ms.saturating_sub(duration_ms * 3 / 4) + allowance_ms;
        }
        self.job.take_messages(round, expected.iter().copied())
    }
}
