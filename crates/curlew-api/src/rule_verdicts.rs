//! The verdicts of one transaction's rules.

use curlew_rules::Outcome;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The result of one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The rule holds. This is final.
    Pass,
    /// The rule is violated. This is final.
    Fail,
    /// Fewer than 4 auditors have signed so far.
    Pending,
    /// The rule was not evaluated, because the firms wrote off the payment after it lost its holders.
    /// This is final, and no pass.
    WrittenOff,
    /// Only in listings and arrays of submissions: the ledger has no verdict so far, and too few holders
    /// reply to rule out that another gateway process has served one, which remains valid. This is not final.
    Unknown,
    /// Only for `daily_exposure` in the report of a day: no checkpoint has found a breach, but the group may
    /// have a payment or policy of over 60 s that none covers. This is no pass, and not final.
    Stale,
}

impl From<bool> for Verdict {
    fn from(passes: bool) -> Self {
        if passes { Self::Pass } else { Self::Fail }
    }
}

/// The results of the per-transaction rules. Either all are pending, unknown or written off, or none is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Verdicts {
    /// Whether the shares encode one amount in range and one counterparty.
    pub well_formed: Verdict,
    /// Whether the amount is at most the transaction limit.
    pub counterparty_limit: Verdict,
    /// Whether no named party is listed.
    pub sanctions: Verdict,
}

impl Verdicts {
    /// Those of a payment that was written off before it had verdicts.
    pub const WRITTEN_OFF: Self = Self {
        well_formed: Verdict::WrittenOff,
        counterparty_limit: Verdict::WrittenOff,
        sanctions: Verdict::WrittenOff,
    };

    /// Those of a payment for which a lookup gets no answer.
    pub const UNKNOWN: Self = Self {
        well_formed: Verdict::Unknown,
        counterparty_limit: Verdict::Unknown,
        sanctions: Verdict::Unknown,
    };

    /// Returns the outcome, or `None` unless every verdict is a pass or a failure.
    pub fn to_outcome(self) -> Option<Outcome> {
        let verdicts = [self.well_formed, self.counterparty_limit, self.sanctions];
        if !verdicts.iter().all(|verdict| matches!(verdict, Verdict::Pass | Verdict::Fail)) {
            return None;
        }
        Some(match self.well_formed {
            Verdict::Pass => Outcome::WellFormed {
                counterparty_limit: self.counterparty_limit == Verdict::Pass,
                sanctions: self.sanctions == Verdict::Pass,
            },
            _ => Outcome::IllFormed,
        })
    }
}

impl From<Option<Outcome>> for Verdicts {
    fn from(outcome: Option<Outcome>) -> Self {
        let [well_formed, counterparty_limit, sanctions] = match outcome {
            Some(outcome) => outcome.to_bits().map(Verdict::from),
            None => [Verdict::Pending; 3],
        };
        Self { well_formed, counterparty_limit, sanctions }
    }
}
