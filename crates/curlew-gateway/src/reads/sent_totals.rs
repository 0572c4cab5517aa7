//! Fetches what the member has sent on its open dates after each checkpoint, and keeps it in memory.
//!
//! As in [`super::totals`], no request depends on an amount or on a read, and only the authenticator decides whether
//! shares are right. Here that is the sum of the authenticators of the group's flows, whose key only the member has.

use std::io;

use curlew_crypto::{Element, Extension};
use curlew_indexer::{OpenGroup, OpenTotals};
use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::checkpoint::{FlowCount, TotalsShare};
use curlew_messages::maintenance::day::Phase;
use curlew_messages::message::{Message, Outbox};
use curlew_proof::authenticator::{create_authenticator, derive_flow_key};
use curlew_rules::{SentTotals, SettlementDate};
use curlew_timers::Backoff;
use zeroize::Zeroizing;

use super::totals::{
    LIMB_BIT_COUNT, MAX_REQUEST_INTERVAL_MS, MIN_REQUEST_INTERVAL_MS, Share, TotalsError,
    decode_vector, read_share,
};
use crate::keys::{MemberKeys, derive_group_key};
use crate::ledger::LedgerView;

/// This many requests go to the checkpoint's committee alone. Later ones go to every auditor, since resharing moves rows.
const COMMITTEE_REQUEST_COUNT: u32 = 3;

enum Progress {
    Fetching(Vec<Share>),
    /// The words of the totals and of their authenticator.
    Decoded(Zeroizing<Vec<Element>>),
    WrittenOff,
}

/// The member's totals at one checkpoint.
struct Snapshot {
    end_position: u64,
    groups: Vec<(OpenGroup, Progress)>,
}

impl Snapshot {
    /// Returns `None` while a group of `date` is not decoded.
    fn get_totals(&self, date: SettlementDate) -> Option<SentTotals> {
        let read_total = |entry: &Extension| {
            i128::from(entry.real.value()) + (i128::from(entry.imaginary.value()) << LIMB_BIT_COUNT)
        };
        let groups = self.groups.iter().filter(|(open, _)| open.group.date == date);
        let currencies = groups.map(|(open, progress)| match progress {
            Progress::Fetching(_) => None,
            Progress::WrittenOff => Some((open.group.currency, None)),
            Progress::Decoded(words) => {
                let entries = Extension::from_words(&words[..words.len() - 2]);
                Some((open.group.currency, Some(entries.iter().map(read_total).collect())))
            }
        });
        Some(SentTotals {
            end_position: self.end_position,
            currencies: currencies.collect::<Option<_>>()?,
        })
    }
}

#[derive(Default)]
pub(crate) struct SentTotalsFetcher {
    record: OpenTotals,
    latest: Option<Snapshot>,
    /// It is served while `latest` is being fetched.
    previous: Option<Snapshot>,
    /// `None` once every group of `latest` is decoded.
    request_due_ms: Option<u64>,
    request_count: u32,
    backoff: Backoff<MIN_REQUEST_INTERVAL_MS, MAX_REQUEST_INTERVAL_MS>,
}

impl SentTotalsFetcher {
    /// Starts to fetch the totals of the latest checkpoint in the index.
    pub(crate) fn open(ledger: &LedgerView) -> io::Result<Self> {
        let mut fetcher =
            Self { record: OpenTotals::load(ledger.index_writer.index())?, ..Self::default() };
        fetcher.start_fetch();
        Ok(fetcher)
    }

    /// Forgets the checkpoint, since an import of segments has skipped later ones.
    pub(crate) fn clear(&mut self, ledger: &mut LedgerView) {
        *self = Self::default();
        ledger.index_writer.set_open_totals(&self.record);
    }

    pub(crate) fn apply_event(&mut self, ledger: &mut LedgerView, event: &MaintenanceEvent) {
        if ledger.network.protocol().serves_group_totals
            && self.record.apply_event(ledger.member, event)
        {
            ledger.index_writer.set_open_totals(&self.record);
            if let MaintenanceEvent::Checkpointed(_) = event {
                self.start_fetch();
            }
        }
    }

    fn start_fetch(&mut self) {
        let start_group = |open: &OpenGroup| match open.flow_counts {
            Some(_) => (open.clone(), Progress::Fetching(Vec::new())),
            None => (open.clone(), Progress::WrittenOff),
        };
        let latest = self.record.stored.as_ref().map(|stored| Snapshot {
            end_position: stored.end_position,
            groups: stored.groups.iter().map(start_group).collect(),
        });
        self.previous = std::mem::replace(&mut self.latest, latest);
        (self.request_due_ms, self.request_count) = (self.is_fetching().then_some(0), 0);
        self.backoff.reset();
    }

    fn is_fetching(&self) -> bool {
        let mut groups = self.latest.iter().flat_map(|it| &it.groups);
        groups.any(|(_, progress)| matches!(progress, Progress::Fetching(_)))
    }

    /// Returns when to call [`Self::send_requests`].
    pub(crate) fn get_due_time(&self) -> Option<u64> {
        self.request_due_ms
    }

    pub(crate) fn send_requests(&mut self, now_ms: u64, ledger: &LedgerView, outbox: &mut Outbox) {
        let is_due = self.request_due_ms.is_some_and(|due_ms| now_ms >= due_ms);
        let Some(stored) = self.record.stored.as_ref().filter(|_| is_due) else { return };
        let Some(message) = stored.get_rows().map(Message::GetGroupTotals) else { return };
        self.request_due_ms = Some(now_ms + self.backoff.next_delay_ms());
        self.request_count = self.request_count.saturating_add(1);
        let is_asked = |auditor: &AuditorId| {
            self.request_count > COMMITTEE_REQUEST_COUNT || stored.voters.contains(auditor)
        };
        for auditor in ledger.network.auditors().filter(is_asked) {
            outbox.send(NodeId::Auditor(auditor), &message);
        }
    }

    /// Replaces the share of its row from `auditor` by `reply`, and decodes the row if that completes it.
    pub(crate) fn handle_reply(
        &mut self,
        ledger: &LedgerView,
        keys: &MemberKeys,
        auditor: AuditorId,
        reply: &TotalsShare,
    ) {
        let mut groups = self.latest.iter_mut().flat_map(|it| &mut it.groups);
        let Some((open, progress)) = groups.find(|(open, _)| open.position == reply.position)
        else {
            return;
        };
        let (Progress::Fetching(shares), Some(counts)) = (&mut *progress, &open.flow_counts) else {
            return;
        };
        let element_count = counts.last().map_or(0, |widest| widest.width) + 1;
        let Some(share) = read_share(&ledger.network, auditor, reply, element_count) else {
            return;
        };
        shares.retain(|known| known.auditor != auditor);
        // A group keeps the key under which it began.
        let derive_key = |keystore: &std::sync::Arc<_>| {
            derive_flow_key(&derive_group_key(&ledger.network, &**keystore, open.group))
        };
        let flow_keys = Zeroizing::new(Vec::from_iter(keys.iter().map(derive_key)));
        let is_authentic =
            |words: &[Element]| flow_keys.iter().any(|&key| is_authentic_sum(words, counts, key));
        match decode_vector(&share, shares, is_authentic) {
            Some(words) => *progress = Progress::Decoded(words),
            None => shares.push(share),
        }
        if !self.is_fetching() {
            self.request_due_ms = None;
        }
    }

    pub(crate) fn get_totals(
        &self,
        date: SettlementDate,
        ledger: &LedgerView,
    ) -> Result<SentTotals, TotalsError> {
        if matches!(ledger.calendar.get_phase(date), Some(Phase::Closed)) {
            return Err(TotalsError::NotHeld);
        }
        let mut snapshots = self.latest.iter().chain(&self.previous);
        match snapshots.find_map(|snapshot| snapshot.get_totals(date)) {
            Some(totals) => Ok(totals),
            None if self.latest.is_none() => Err(TotalsError::NotFixed),
            None => Err(TotalsError::Fetching),
        }
    }
}

/// Whether `words` end with the sum of the authenticators, under `key`, of flows with `counts` whose sum the other words are.
fn is_authentic_sum(words: &[Element], counts: &[FlowCount], key: Element) -> bool {
    let Some((entries, &[key_sum, tag])) = words.split_last_chunk() else { return false };
    let compute_leading_term =
        |word_count| create_authenticator(&vec![Element::ZERO; word_count], key).imaginary;
    let mut expected = Extension::new(
        Element::ZERO,
        create_authenticator(entries, key).imaginary - compute_leading_term(entries.len()),
    );
    for flows in counts {
        expected.real += Element::new(flows.count) * key;
        expected.imaginary += Element::new(flows.count) * compute_leading_term(2 * flows.width);
    }
    expected == Extension::new(key_sum, tag)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_of_flows_of_two_widths_is_authentic_until_any_word_changes() {
        let (key, mut words) = (Element::new(0x1234_5678_9abc), vec![Element::ZERO; 8]);
        for flow in [&[5, 1, 0, 0][..], &[0, 0, 7, 0], &[0, 0, 0, 0, 9, 2]] {
            let flow = Vec::from_iter(flow.iter().copied().map(Element::new));
            words.iter_mut().zip(&flow).for_each(|(sum, &word)| *sum += word);
            Extension::from_words_mut(&mut words)[3] += create_authenticator(&flow, key);
        }
        let counts = [FlowCount { width: 2, count: 2 }, FlowCount { width: 3, count: 1 }];
        assert!(is_authentic_sum(&words, &counts, key));
        assert!(!is_authentic_sum(&words, &counts, key + Element::ONE));
        assert!(!is_authentic_sum(&[Element::ZERO; 8], &counts, key));
        for index in 0..words.len() {
            let mut changed = words.clone();
            changed[index] += Element::ONE;
            assert!(!is_authentic_sum(&changed, &counts, key), "word {index}");
        }
    }
}
