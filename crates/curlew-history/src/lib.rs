//! A record of what clients sent and received, and its check against the network's promises.
//!
//! The checker knows nothing but the [`Record`]s, so it judges a real cluster and the simulator
//! alike. `docs/internals/simulation.md` lists the checks. A history holds payments in plaintext.

mod advices;
mod checkpoints;
mod days;
mod facts;
mod listings;
mod payments;
mod reaudits;
mod record;
mod repairs;
mod timeliness;
mod totals;
mod verdicts;
mod voids;

use std::panic::resume_unwind;
use std::{fmt, thread};

use facts::Facts;
pub use facts::HistoryError;
pub use record::{
    AdvicePresentation, Event, Fault, ReauditResult, Record, read_records, write_records,
};
pub use timeliness::{
    PROMISED_COMMITTEE_SIZE, PROMISED_HOLDER_COUNT, PROMISED_THRESHOLD, VERDICT_TIMEOUT_MS,
};

/// A property that a history can violate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A verdict equals the plaintext evaluation under the policy version that it names.
    CorrectVerdicts,
    /// A daily verdict equals the plaintext evaluation, and a final one covers its whole date.
    CorrectDailyVerdicts,
    /// A member's totals are the sums of the accepted payments that are not voided.
    CorrectTotals,
    /// A re-audit verdict equals the plaintext evaluation, and a finished range omits no payment.
    CorrectReaudits,
    /// All gateways, listings and certificates agree on each subject, rule and version, and no
    /// daily verdict follows the final one.
    NoConflict,
    /// An accepted payment stays accepted, and a verdict stays visible while its gateway runs.
    NoRegression,
    /// A payment has one position, and every transaction of a member is one of its payments.
    AcceptedOnce,
    /// A refused payment is not accepted unless it is submitted again.
    RefusalIsFinal,
    /// No payment is both voided and final, a voided id is never accepted afterwards, and only a
    /// request or a `fail` voids a payment.
    OneFinality,
    /// A listing is in ledger order and omits no accepted transaction, and a stream's cursor passes
    /// none before its verdict.
    CompleteListings,
    /// A certificate verifies offline and is for the requested position.
    ValidCertificates,
    /// A verdict appears within [`VERDICT_TIMEOUT_MS`] once 4 holders are reachable.
    TimelyVerdicts,
    /// A day's report covers a payment within [`VERDICT_TIMEOUT_MS`], so a breach shows by then.
    TimelyExposure,
    /// A payment that is first submitted after its date was closed is never accepted.
    LatePaymentsRefused,
    /// A transaction has 6 holders, less one for each firm that has lost a disk or lied.
    DurableHolders,
    /// Once repairs have finished, every transaction has 7 holders.
    RestoredHolders,
    /// Listings and certificates state the currency and the settlement date of the payment, and
    /// one time for each position.
    CorrectTerms,
    /// A valid advice gets receipts under exactly one idempotency key.
    AdviceAcceptedOnce,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The payment or position, and the records that contradict the promise.
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.promise, self.description)
    }
}

/// The result of [`check_history`]. The counts show that a clean result is not an empty one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The broken promises.
    pub violations: Vec<Violation>,
    /// Distinct payments submitted.
    pub payment_count: usize,
    /// Distinct positions seen as accepted.
    pub transaction_count: usize,
    /// Verdicts compared with the plaintext evaluation.
    pub evaluated_count: usize,
    /// Payments seen as refused at some time.
    pub refused_count: usize,
    /// The accepted payments that are voided.
    pub voided_count: usize,
    /// The payment ids that a void has ended without an accepted payment.
    pub ended_id_count: usize,
    /// Pages checked.
    pub listing_count: usize,
    /// Certificates checked.
    pub certificate_count: usize,
    /// Distinct advices presented.
    pub advice_count: usize,
    /// Daily verdicts compared with the plaintext evaluation.
    pub daily_verdict_count: usize,
    /// Rows of members' totals compared with the plaintext sums.
    pub total_count: usize,
    /// Re-audit verdicts compared with the plaintext evaluation.
    pub reaudit_verdict_count: usize,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} violations in {} payments, {} transactions, {} evaluated verdicts, {} refusals, {} \
             voided payments, {} voided ids without a payment, {} listings, {} certificates, {} \
             advices, {} totals, {} daily verdicts and {} re-audit verdicts",
            self.violations.len(),
            self.payment_count,
            self.transaction_count,
            self.evaluated_count,
            self.refused_count,
            self.voided_count,
            self.ended_id_count,
            self.listing_count,
            self.certificate_count,
            self.advice_count,
            self.total_count,
            self.daily_verdict_count,
            self.reaudit_verdict_count,
        )
    }
}

impl Report {
    fn add_part(&mut self, part: Self) {
        self.violations.extend(part.violations);
        self.payment_count += part.payment_count;
        self.transaction_count += part.transaction_count;
        self.evaluated_count += part.evaluated_count;
        self.refused_count += part.refused_count;
        self.voided_count += part.voided_count;
        self.ended_id_count += part.ended_id_count;
        self.listing_count += part.listing_count;
        self.certificate_count += part.certificate_count;
        self.advice_count += part.advice_count;
        self.daily_verdict_count += part.daily_verdict_count;
        self.total_count += part.total_count;
        self.reaudit_verdict_count += part.reaudit_verdict_count;
    }

    fn add_violation(&mut self, promise: Promise, description: String) {
        self.violations.push(Violation { promise, description });
    }
}

/// Checks `records`, which may be in any order, against every [`Promise`].
///
/// The history must hold every submission of each member that it holds any submission of. If
/// it holds a daily verdict, it must hold the last state of every payment and statement, and a
/// final verdict of every earlier day close. Dates must close in ascending order.
pub fn check_history(records: &[Record]) -> Result<Report, HistoryError> {
    let facts = Facts::collect(records)?;
    let mut report = Report::default();
    thread::scope(|scope| {
        let facts = &facts;
        let threads = CHECKS.map(|check| {
            scope.spawn(move || {
                let mut part = Report::default();
                check(facts, &mut part);
                part
            })
        });
        for thread in threads {
            report.add_part(thread.join().unwrap_or_else(|panic| resume_unwind(panic)));
        }
    });
    Ok(report)
}

/// Each runs on its own thread, since one pass over millions of payments takes up to a minute.
const CHECKS: [fn(&Facts<'_>, &mut Report); 17] = [
    payments::check_states,
    voids::check_finality,
    voids::check_causes,
    payments::check_unclaimed_transactions,
    verdicts::check_agreement,
    verdicts::check_outcomes,
    verdicts::check_certificates,
    check_later_jobs,
    days::check_late_submissions,
    repairs::check_holder_counts,
    repairs::check_minimum_holders,
    listings::check_times,
    listings::check_listings,
    listings::check_streams,
    payments::check_positions,
    advices::check_advices,
    timeliness::check_deadlines,
];

/// Checks the re-audits, daily verdicts and totals, which all need the accepted payments.
fn check_later_jobs(facts: &Facts<'_>, report: &mut Report) {
    let payments = facts.list_accepted_payments();
    reaudits::check_reaudits(facts, &payments, report);
    let counted = facts.remove_voided_payments(payments);
    days::check_daily_verdicts(facts, &counted, report);
    totals::check_totals(facts, &counted, report);
    days::check_exposure_deadlines(facts, &counted, report);
}
