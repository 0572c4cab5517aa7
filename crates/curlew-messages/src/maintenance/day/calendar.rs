//! The phase of each settlement date. It follows from the ledger's events, so the ledger and the
//! gateways decide with the same code which transactions a date admits.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

pub use curlew_rules::BarReason;
use curlew_rules::{Currency, DayStatus, SettlementDate, TransactionKind};
use serde::{Deserialize, Serialize};

use crate::ProtocolVersion;
use crate::codec::{self, DecodeError, Stored};

/// A change of the transactions that dates admit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum DayEvent {
    /// The date enters [`Phase::Closing`].
    Closing(SettlementDate),
    /// The scheduled cut-off of this date has passed, or its close is requested. It and all earlier dates
    /// are closed, unless they have a [`Phase`].
    CutOff(SettlementDate),
    /// The date enters [`Phase::CutOff`].
    PaymentsBarred(SettlementDate),
    /// The date enters [`Phase::TotalsFixed`].
    TotalsFixed(SettlementDate, Filing),
    /// Only these dates admit payments from now on.
    WindowMoved(RangeInclusive<SettlementDate>),
    /// Replaces [`Calendar::step_window`].
    StepWindowMoved(Option<RangeInclusive<SettlementDate>>),
}

/// The statements that a date with fixed totals expects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Filing {
    /// The first position that was ordered after the totals were fixed.
    pub first_position: u64,
    /// The currencies of the date's payments, in ascending order. Every member owes a statement in
    /// each, so neither a statement nor its absence shows who has received a payment.
    pub currencies: Vec<Currency>,
}

/// The steps of a date after its cut-off, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It admits nothing. A checkpoint fixes its totals when its payments are settled.
    CutOff,
    /// It admits statements.
    TotalsFixed(Filing),
    /// It admits nothing. A checkpoint gives its final verdicts when its statements are settled.
    Closing,
    /// It has its final verdicts.
    Closed,
}

/// The result of all [`DayEvent`]s and final verdicts so far.
#[derive(Default, Serialize, Deserialize)]
pub struct Calendar {
    /// The date of the latest [`DayEvent::CutOff`].
    pub cut_off_date: Option<SettlementDate>,
    /// `None` until a quorum of ledger nodes has attested the time.
    pub window: Option<RangeInclusive<SettlementDate>>,
    /// The phase of each date that has been cut off.
    pub phases: BTreeMap<SettlementDate, Phase>,
    /// While a step of the attested time is unconfirmed, the window around the new time. It admits payments
    /// beside `window`, since the ledger cannot tell which of the two times is right.
    #[serde(with = "codec::since_v4")]
    pub step_window: Option<RangeInclusive<SettlementDate>>,
}

impl Calendar {
    /// Applies the next `event` of the ledger.
    pub fn apply_event(&mut self, event: &DayEvent) {
        let (date, phase) = match *event {
            DayEvent::CutOff(date) => return self.cut_off_date = Some(date),
            DayEvent::WindowMoved(ref window) => return self.window = Some(window.clone()),
            DayEvent::StepWindowMoved(ref window) => return self.step_window = window.clone(),
            DayEvent::PaymentsBarred(date) => (date, Phase::CutOff),
            DayEvent::TotalsFixed(date, ref filing) => (date, Phase::TotalsFixed(filing.clone())),
            // Release 0.1.0 began a close with this event, before any totals were fixed.
            DayEvent::Closing(date) if !self.phases.contains_key(&date) => (date, Phase::CutOff),
            DayEvent::Closing(date) => (date, Phase::Closing),
        };
        self.phases.insert(date, phase);
    }

    /// Records that a checkpoint has given the final verdicts of `date`.
    pub fn record_close(&mut self, date: SettlementDate) {
        self.phases.insert(date, Phase::Closed);
    }

    /// Returns the phase of `date`, or `None` before its cut-off.
    pub fn get_phase(&self, date: SettlementDate) -> Option<&Phase> {
        self.phases.get(&date).or((Some(date) <= self.cut_off_date).then_some(&Phase::Closed))
    }

    /// Returns what `date` expects while it admits statements.
    pub fn get_filing(&self, date: SettlementDate) -> Option<&Filing> {
        if let Phase::TotalsFixed(filing) = self.get_phase(date)? { Some(filing) } else { None }
    }

    /// Returns the progress of `date`.
    pub fn get_status(&self, date: SettlementDate) -> DayStatus {
        match self.get_phase(date) {
            Some(Phase::CutOff) => DayStatus::CutOff,
            Some(Phase::TotalsFixed(_)) => DayStatus::TotalsFixed,
            Some(Phase::Closing) => DayStatus::Closing,
            Some(Phase::Closed) => DayStatus::Closed,
            None if self.window.as_ref().is_none_or(|it| it.contains(&date)) => DayStatus::Open,
            None if self.step_window.as_ref().is_some_and(|it| it.contains(&date)) => {
                DayStatus::Open
            }
            None => DayStatus::OutsideWindow,
        }
    }

    /// Checks that `date` admits a transaction of `kind`.
    pub fn check_admission(
        &self,
        kind: TransactionKind,
        date: SettlementDate,
    ) -> Result<(), BarReason> {
        match (self.get_status(date), kind == TransactionKind::Payment) {
            (DayStatus::Open, true) | (DayStatus::TotalsFixed, false) => Ok(()),
            (DayStatus::Open | DayStatus::CutOff, false) => Err(BarReason::TotalsNotFixed),
            (DayStatus::CutOff | DayStatus::TotalsFixed, true) => Err(BarReason::DayCutOff),
            (DayStatus::Closing | DayStatus::Closed, _) => Err(BarReason::DayClosed),
            (DayStatus::OutsideWindow, _) => Err(BarReason::DateOutsideWindow),
        }
    }
}

impl Stored<'_> for Calendar {
    const FORMAT_VERSION: u8 = 2;

    /// Segments hold this record, and those of earlier blocks must keep their bytes.
    fn to_stored(&self) -> Vec<u8> {
        match self.step_window {
            Some(_) => codec::append(self, vec![Self::FORMAT_VERSION]),
            None => codec::with_fields_of(ProtocolVersion::V3, || codec::append(self, vec![1])),
        }
    }

    fn from_earlier_version(version: u8, record: &[u8]) -> Option<Result<Self, DecodeError>> {
        (version == 1).then(|| codec::with_fields_of(ProtocolVersion::V3, || codec::decode(record)))
    }
}
