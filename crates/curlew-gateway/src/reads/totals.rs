//! Fetches the member's own totals from the auditors, and keeps them in memory.
//!
//! Nothing that the gateway sends depends on an amount or on a request of the member. It asks for every
//! vector that the ledger lists, and stops when 4 shares give one whose authenticator matches. Liars know
//! in advance whether their shares do, so they learn nothing from that.

use std::collections::BTreeMap;
use std::io;

use curlew_crypto::sharing::compute_lagrange_weights;
use curlew_crypto::vector::add_scaled;
use curlew_crypto::{Digest, Element, Extension, Seat, THRESHOLD, packing};
use curlew_indexer::index::{Index, Table};
use curlew_indexer::{HELD_DATES_KEY, HeldDates};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::checkpoint::{FixedTotals, TotalsShare};
use curlew_messages::maintenance::day::Phase;
use curlew_messages::message::{Message, Outbox};
use curlew_messages::{Committee, Network, NodeId};
use curlew_proof::authenticator::create_authenticator;
use curlew_rules::{MemberId, MemberTotals, SettlementDate};
use curlew_timers::Backoff;
use itertools::Itertools;
use zeroize::Zeroizing;

use crate::ledger::LedgerView;

/// The first delay before a request is repeated; it then doubles.
pub(super) const MIN_REQUEST_INTERVAL_MS: u64 = 2 * TotalsShare::MIN_REPLY_INTERVAL_MS;
pub(super) const MAX_REQUEST_INTERVAL_MS: u64 = 16_000;
/// The high limb of a total has the weight 2^24.
pub(super) const LIMB_BIT_COUNT: u32 = 24;

/// Why a gateway has no totals of a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TotalsError {
    /// The date is before its cut-off, or its checkpoints are running. For sent totals: the gateway has seen no checkpoint.
    NotFixed,
    /// Fewer than 4 holders have sent right shares so far, or the index is incomplete.
    Fetching,
    /// The ledger lists no vectors of the date: they are too old or written off, or it had no payments.
    NotHeld,
}

/// One holder's share of a member vector.
pub(super) struct Share {
    /// The position, generation and committee of the row. Only shares that agree in it are combined.
    sharing: (u64, u64, Committee),
    pub(super) auditor: AuditorId,
    firm: FirmId,
    seat: Seat,
    words: Zeroizing<Vec<Element>>,
}

enum Progress {
    Fetching(Vec<Share>),
    Decoded(MemberTotals),
}

/// The member's totals of the dates that the auditors hold.
pub(crate) struct TotalsFetcher {
    member: MemberId,
    dates: BTreeMap<SettlementDate, (FixedTotals, Progress)>,
    /// These include the dates that have no vector of the member.
    held_dates: Vec<SettlementDate>,
    request_due_ms: u64,
    backoff: Backoff<MIN_REQUEST_INTERVAL_MS, MAX_REQUEST_INTERVAL_MS>,
}

impl TotalsFetcher {
    /// Starts to fetch the dates that `index` lists.
    pub(crate) fn open(member: MemberId, index: &Index) -> io::Result<Self> {
        let HeldDates(held) = index.get_row(Table::Days, HELD_DATES_KEY)?.unwrap_or_default();
        let (dates, held_dates) = Default::default();
        let mut fetcher =
            Self { member, dates, held_dates, request_due_ms: 0, backoff: Backoff::default() };
        fetcher.set_dates(&held);
        Ok(fetcher)
    }

    pub(crate) fn apply_event(&mut self, event: &MaintenanceEvent) {
        if let MaintenanceEvent::TotalsHeld(held) = event {
            self.set_dates(held);
        }
    }

    fn set_dates(&mut self, held: &[FixedTotals]) {
        self.held_dates = held.iter().map(|fixed| fixed.date).collect();
        self.dates.retain(|date, _| self.held_dates.contains(date));
        // A date that was fixed before the member joined has no vector for it.
        for fixed in held.iter().filter(|fixed| usize::from(self.member.0) < fixed.member_count) {
            let entry = self.dates.entry(fixed.date);
            entry.or_insert_with(|| (fixed.clone(), Progress::Fetching(Vec::new())));
        }
        self.request_due_ms = 0;
        self.backoff.reset();
    }

    fn is_fetching(&self) -> bool {
        self.dates.values().any(|(_, progress)| matches!(progress, Progress::Fetching(_)))
    }

    /// Returns when to call [`Self::send_requests`].
    pub(crate) fn get_due_time(&self) -> Option<u64> {
        self.is_fetching().then_some(self.request_due_ms)
    }

    /// Asks every auditor if a vector is missing, since resharing can have moved it to any of them.
    pub(crate) fn send_requests(&mut self, now_ms: u64, network: &Network, outbox: &mut Outbox) {
        if self.get_due_time().is_some_and(|due_ms| now_ms >= due_ms) {
            self.request_due_ms = now_ms + self.backoff.next_delay_ms();
            network.auditors().for_each(|auditor| self.send_request(auditor, outbox));
        }
    }

    /// Asks `auditor` if a vector is missing.
    pub(crate) fn send_request(&self, auditor: AuditorId, outbox: &mut Outbox) {
        if self.is_fetching() {
            outbox.send(NodeId::Auditor(auditor), &Message::GetTotals);
        }
    }

    /// Replaces the shares of `date` from `auditor` by `reply`, and decodes the vector if they complete it.
    pub(crate) fn handle_reply(
        &mut self,
        network: &Network,
        auditor: AuditorId,
        date: SettlementDate,
        reply: &[TotalsShare],
    ) {
        let Some((fixed, progress)) = self.dates.get_mut(&date) else { return };
        let Progress::Fetching(shares) = progress else { return };
        shares.retain(|share| share.auditor != auditor);
        let element_count = fixed.count_elements(self.member);
        let new_shares: Vec<_> = (reply.iter())
            .filter(|share| share.position >= fixed.first_position)
            .filter_map(|share| read_share(network, auditor, share, element_count))
            .collect();
        match new_shares
            .iter()
            .find_map(|share| decode_vector(share, shares, has_own_authenticator))
        {
            Some(words) => *progress = Progress::Decoded(read_totals(fixed, self.member, &words)),
            None => shares.extend(new_shares),
        }
    }

    pub(crate) fn get_totals(
        &self,
        date: SettlementDate,
        ledger: &LedgerView,
    ) -> Result<MemberTotals, TotalsError> {
        match self.dates.get(&date) {
            Some((_, Progress::Fetching(_))) => Err(TotalsError::Fetching),
            Some((_, Progress::Decoded(totals))) => Ok(totals.clone()),
            None if !ledger.has_complete_index() => Err(TotalsError::Fetching),
            None => match ledger.calendar.get_phase(date) {
                None | Some(Phase::CutOff) => Err(TotalsError::NotFixed),
                Some(Phase::Closed) => Err(TotalsError::NotHeld),
                // The member has joined since.
                Some(_) if self.held_dates.contains(&date) => Ok(MemberTotals::default()),
                Some(Phase::TotalsFixed(filing)) if filing.currencies.is_empty() => {
                    Ok(MemberTotals::default())
                }
                Some(_) => Err(TotalsError::NotHeld),
            },
        }
    }
}

/// Returns `None` unless `auditor` has a seat in `share`, which must have `element_count` elements.
pub(super) fn read_share(
    network: &Network,
    auditor: AuditorId,
    share: &TotalsShare,
    element_count: usize,
) -> Option<Share> {
    let (firm, seat) = (network.get_firm(auditor)?, share.committee.find_seat(auditor)?);
    let mut words = Zeroizing::new(vec![Element::ZERO; 2 * element_count]);
    packing::unpack(&share.words, &mut words).ok()?;
    let sharing = (share.position, share.generation, share.committee);
    Some(Share { sharing, auditor, firm, seat, words })
}

/// Returns the vector that `new` gives with some 3 of the `known` shares, if it `is_authentic`.
///
/// Neither the number of agreeing shares nor the range of a value may decide. Three liars can make 6
/// shares agree on a total minus a threshold, and would see from the reaction whether that is negative.
/// The 4 shares are of 4 firms, so an honest holder vouches for the seats.
pub(super) fn decode_vector(
    new: &Share,
    known: &[Share],
    is_authentic: impl Fn(&[Element]) -> bool,
) -> Option<Zeroizing<Vec<Element>>> {
    let others = known.iter().filter(|share| share.sharing == new.sharing);
    (others.array_combinations().map(|[first, second, third]| [first, second, third, new]))
        .filter(|shares| shares.iter().map(|share| share.firm).all_unique())
        .map(interpolate_shares)
        .find(|words| is_authentic(words))
}

fn has_own_authenticator(words: &[Element]) -> bool {
    words
        .split_last_chunk()
        .is_some_and(|(entries, &[key, tag])| create_authenticator(entries, key).imaginary == tag)
}

fn interpolate_shares(shares: [&Share; THRESHOLD]) -> Zeroizing<Vec<Element>> {
    let mut words = Zeroizing::new(vec![Element::ZERO; shares[0].words.len()]);
    for (share, weight) in shares.iter().zip(compute_lagrange_weights(shares.map(|it| it.seat))) {
        let elements = Extension::from_words(&share.words);
        add_scaled(Extension::from_words_mut(&mut words), elements, weight.into());
    }
    words
}

/// Returns the lowest limb that is read as negative, from the secret `key` of a vector.
///
/// With a known boundary, 3 liars could move a limb next to it, and the member's discrepancy would show on
/// which side the sum lies. This one is uniform in [2^59, 3 * 2^59), and a true limb is below 2^58.
fn derive_sign_boundary(key: Element) -> u64 {
    let digest = Digest::compute("totals/sign", key.value().to_le_bytes());
    (1 << 59) + Extension::from_digest(&digest).real.value() / 2
}

/// Reads the entries of `words`, which end with an authenticator. Every value of a word is valid.
fn read_totals(fixed: &FixedTotals, member: MemberId, words: &[Element]) -> MemberTotals {
    let mut totals = MemberTotals::default();
    let boundary = derive_sign_boundary(words[words.len() - 2]);
    let read_limb = |limb: Element| match limb.value() < boundary {
        true => i128::from(limb.value()),
        false => -i128::from((-limb).value()),
    };
    for ((sender, receiver), entry) in fixed.list_entries(member).zip(Extension::from_words(words))
    {
        let [low, high] = [entry.real, entry.imaginary].map(read_limb);
        let amount = low + (high << LIMB_BIT_COUNT);
        let counterparties = (totals.currencies.entry(sender.currency))
            .or_insert_with(|| vec![Default::default(); fixed.member_count]);
        if sender.member == member {
            counterparties[usize::from(receiver.0)].sent = amount;
        }
        if receiver == member {
            counterparties[usize::from(sender.member.0)].received = amount;
            let account = (sender.member, sender.currency);
            totals.unauthenticated.extend(sender.is_unauthenticated.then_some(account));
            totals.written_off.extend(sender.is_written_off.then_some(account));
        }
    }
    totals
}
