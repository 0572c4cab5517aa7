//! Sends the auditor's heartbeats, and its signed acknowledgements and votes.

use std::collections::{BTreeMap, BTreeSet};

use curlew_follower::Follower;
use curlew_follower::stages::Stage;
use curlew_messages::entry::EntryBody;
use curlew_messages::liveness::get_heartbeat_interval_ms;
use curlew_messages::message::Message;
use curlew_messages::report::Report;
use curlew_messages::{NodeId, codec};

use crate::schedule::DueReport;
use crate::{Auditor, Timer};

/// The most acknowledgements, and the most votes, in one report, so that it fits in an entry.
const MAX_REPORT_ITEM_COUNT: usize = 512;

impl Auditor {
    pub(crate) fn send_heartbeats(&mut self, now_ms: u64) {
        if self.timers.has_expired(Timer::Heartbeat, now_ms) {
            // With aligned clocks, one wake-up of a ledger node serves many auditors.
            let interval_ms = get_heartbeat_interval_ms(&self.network);
            self.timers.set(Timer::Heartbeat, (now_ms + 1).next_multiple_of(interval_ms));
            // A heartbeat starts the drain that waits for a joiner, which joins no job before its record.
            let is_joining = self.is_suspended && self.next_position > 1 && self.disk.is_new();
            if is_joining || self.is_disk_stalled(now_ms) {
                return;
            }
            let delays = self.delay_meter.take_delays(now_ms);
            self.delay_meter.is_probe_due = self.is_suspended && self.disk.may_acknowledge();
            let frame = Message::Heartbeat { height: self.height, delays }.to_frame();
            for firm in self.network.firms() {
                self.outbox.send_frame(NodeId::Ledger(firm), frame.clone());
            }
        }
    }

    pub(crate) fn send_reports(&mut self, now_ms: u64, due: &DueReport) {
        let mut acknowledgements: Vec<_> = (due.acknowledged.union(&due.retried))
            .filter(|_| self.disk.may_acknowledge())
            .filter_map(|&batch| self.batches.get(&batch)?.create_acknowledgement(batch))
            .collect();
        if !due.acknowledged.is_empty() {
            self.send_encrypted_answers(&acknowledgements);
        }
        let mut votes: Vec<_> = (due.voted.union(&due.retried))
            .filter_map(|&batch| {
                let tracked = self.batches.get_mut(&batch)?;
                // An empty vote makes the ledger repeat a `Settled` event that the auditor missed.
                let is_status_query = tracked.is_closed && due.retried.contains(&batch);
                let vote = tracked.take_vote(batch)?;
                (is_status_query || !vote.outcomes.indices().is_empty()).then_some(vote)
            })
            .collect();
        let stored = acknowledgements.iter().map(|it| (Stage::Storage, it.batch, it.indices));
        let evaluated = votes.iter().map(|it| (Stage::Evaluation, it.batch, it.outcomes.indices()));
        for (stage, batch, indices) in stored.chain(evaluated) {
            if let Some(tracked) =
                self.batches.get_mut(&batch).filter(|_| !due.retried.contains(&batch))
            {
                self.statistics.stage_times.record(
                    stage,
                    indices.len(),
                    tracked.finish_stage(now_ms),
                );
            }
        }
        while !acknowledgements.is_empty() || !votes.is_empty() {
            let report = Report {
                auditor: self.id,
                height: self.height,
                disk_counter: self.disk.counter,
                acknowledgements: split_report_items(&mut acknowledgements),
                votes: split_report_items(&mut votes),
            };
            self.send_report(now_ms, report, &due.retried);
        }
    }

    /// Signs `report` for the ledger, and sends its votes straight to the gateways, which then need
    /// no further block for their verdicts.
    fn send_report(&mut self, now_ms: u64, report: Report, retried: &BTreeSet<u64>) {
        let is_retry = !retried.is_empty();
        let entry = EntryBody::Report(report).sign(&self.network, &*self.keystore);
        let submit = match is_retry {
            _ if entry.body.is_broadcast() => Follower::broadcast_entry,
            true => Follower::resubmit_entry,
            false => Follower::submit_entry,
        };
        submit(&mut self.follower, now_ms, &codec::encode(&entry), &mut self.outbox);
        let EntryBody::Report(report) = &entry.body else { return };
        let mut votes = BTreeMap::<_, Vec<_>>::new();
        for signed in report.detach_votes(entry.signature) {
            let Some(tracked) = self.batches.get_mut(&signed.vote.batch) else { continue };
            let member = tracked.shares.as_ref().map(|shares| shares.header.member);
            let default_gateway =
                member.filter(|_| tracked.gateways.is_empty()).map(NodeId::Gateway);
            for gateway in tracked.gateways.iter().copied().chain(default_gateway) {
                votes.entry(gateway).or_default().push(signed.clone());
            }
            if retried.contains(&signed.vote.batch) {
                tracked.repeated_vote = Some(Box::new(signed));
            }
        }
        for (gateway, votes) in votes {
            self.outbox.send(gateway, &Message::Votes(votes));
        }
    }
}

fn split_report_items<T>(items: &mut Vec<T>) -> Vec<T> {
    items.drain(..items.len().min(MAX_REPORT_ITEM_COUNT)).collect()
}
