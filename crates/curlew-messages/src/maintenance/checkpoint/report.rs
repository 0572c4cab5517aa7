//! The result of a checkpoint, and the committee's votes on it.

use std::ops::Range;

use bytes::Bytes;
use curlew_crypto::{Digest, InvalidSignature, Signature};
use curlew_rules::SettlementDate;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::RuleMarks;
use crate::maintenance::JobId;
use crate::maintenance::day::Group;
use crate::{AuditorId, Network, NodeId, codec};

/// What a committee opens about one rule of one subject.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RuleOutcome {
    /// The verdict.
    pub is_pass: bool,
    /// [`DailyVerdict::unverified`].
    pub is_unverified: bool,
    /// [`DailyVerdict::unauthenticated`].
    pub is_unauthenticated: bool,
}

impl RuleOutcome {
    fn from_bits(bits: u8) -> Self {
        let [is_pass, is_unverified, is_unauthenticated] = [1, 2, 4].map(|mask| bits & mask != 0);
        Self { is_pass, is_unverified, is_unauthenticated }
    }

    fn to_bits(self) -> u8 {
        u8::from(self.is_pass)
            | u8::from(self.is_unverified) << 1
            | u8::from(self.is_unauthenticated) << 2
    }
}

/// What a committee opens about one subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubjectOutcome {
    /// Of `daily_exposure`.
    pub exposure: RuleOutcome,
    /// Of `daily_conservation`; the default for an intraday subject.
    pub conservation: RuleOutcome,
    /// Whether a partial checkpoint lacks one of its rows, and so has evaluated no rule.
    pub is_withheld: bool,
}

/// The bit of [`SubjectOutcome::is_withheld`], between those of the two rules.
const WITHHELD_BIT: u8 = 1 << 3;

/// The outcomes of a plan's subjects, one byte each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DailyOutcomes(Bytes);

impl DailyOutcomes {
    /// The outcomes, in the order of the subjects.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = SubjectOutcome> {
        self.0.iter().map(|&bits| {
            let [exposure, conservation] = [bits, bits >> 4].map(RuleOutcome::from_bits);
            SubjectOutcome { exposure, conservation, is_withheld: bits & WITHHELD_BIT != 0 }
        })
    }
}

impl FromIterator<SubjectOutcome> for DailyOutcomes {
    fn from_iter<I: IntoIterator<Item = SubjectOutcome>>(outcomes: I) -> Self {
        let encode = |SubjectOutcome { exposure, conservation, is_withheld }| {
            exposure.to_bits()
                | (u8::from(is_withheld) * WITHHELD_BIT)
                | conservation.to_bits() << 4
        };
        Self(outcomes.into_iter().map(encode).collect())
    }
}

/// The verdicts of one group at one checkpoint; `true` is a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct DailyVerdict {
    /// The subject.
    pub group: Group,
    /// Whether the total sent to every counterparty is at most the daily limit.
    pub exposure: bool,
    /// Whether the balance statement agrees with the payments and with the previous closing
    /// balance. It is present exactly when the verdicts are final.
    pub conservation: Option<bool>,
    /// The rules that read an input of the member that was reshared from 4 or 5 holders without a check,
    /// or whose previous closing balance was missing or no longer held. A failed `daily_conservation` also has it if
    /// another sender in its currency and date is marked, or if it follows a missing statement.
    #[serde(rename = "is_unverified")]
    pub unverified: RuleMarks,
    /// The rules that fail without an evaluation, because totals or statements of the member do not
    /// match their authenticators. The member has cheated, or auditors have changed them.
    #[serde(rename = "is_unauthenticated")]
    pub unauthenticated: RuleMarks,
    /// The rules that were not evaluated, and so do not pass, because a transaction is written off.
    #[serde(default, skip_serializing_if = "RuleMarks::is_empty")]
    pub written_off: RuleMarks,
    /// Whether `daily_conservation` fails because the member filed no complete statement. It is never set
    /// before member version 5.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_statement_missing: bool,
}

/// The binary form of [`DailyVerdict::exposure`], [`DailyVerdict::written_off`] and
/// [`DailyVerdict::is_statement_missing`]. Format version 1 had a boolean here, whose encoding the first two variants have.
#[derive(Serialize, Deserialize)]
enum ExposureField {
    Fail,
    Pass,
    WrittenOff(bool, RuleMarks),
    MissingStatement(bool, RuleMarks),
}

impl Serialize for DailyVerdict {
    fn serialize<S: Serializer>(&self, sink: S) -> Result<S::Ok, S::Error> {
        let exposure = match (self.exposure, self.written_off) {
            _ if sink.is_human_readable() => return Self::serialize(self, sink),
            (exposure, marks) if self.is_statement_missing => {
                ExposureField::MissingStatement(exposure, marks)
            }
            (false, RuleMarks::None) => ExposureField::Fail,
            (true, RuleMarks::None) => ExposureField::Pass,
            (exposure, marks) => ExposureField::WrittenOff(exposure, marks),
        };
        (self.group, exposure, self.conservation, self.unverified, self.unauthenticated)
            .serialize(sink)
    }
}

impl<'de> Deserialize<'de> for DailyVerdict {
    fn deserialize<D: Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        if source.is_human_readable() {
            return Self::deserialize(source);
        }
        let (group, exposure, conservation, unverified, unauthenticated) =
            Deserialize::deserialize(source)?;
        let is_statement_missing = matches!(exposure, ExposureField::MissingStatement(..));
        let (exposure, written_off) = match exposure {
            ExposureField::Fail => (false, RuleMarks::None),
            ExposureField::Pass => (true, RuleMarks::None),
            ExposureField::WrittenOff(exposure, marks)
            | ExposureField::MissingStatement(exposure, marks) => (exposure, marks),
        };
        Ok(Self {
            group,
            exposure,
            conservation,
            unverified,
            unauthenticated,
            written_off,
            is_statement_missing,
        })
    }
}

/// The verdicts of one checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DailyReport {
    /// Counts from 1.
    pub checkpoint: u64,
    /// The transactions since the previous stored checkpoint. The verdicts cover these and all before.
    pub positions: Range<u64>,
    /// The source of the daily limits.
    pub policy_version: u64,
    /// The date whose verdicts are final.
    pub closed_date: Option<SettlementDate>,
    /// The intraday verdicts of the groups that changed, then the final ones.
    pub verdicts: Vec<DailyVerdict>,
}

impl DailyReport {
    /// Returns what a committee member of `job` signs.
    pub fn compute_digest(&self, network: &Network, job: JobId) -> Digest {
        codec::hash("checkpoint/vote", &(network.id(), job, self))
    }
}

/// A committee member's signature on [`DailyReport::compute_digest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DailyVote {
    /// The signer.
    pub auditor: AuditorId,
    /// The signature.
    pub signature: Signature,
}

impl DailyVote {
    /// Checks that the auditor signed `digest`.
    pub fn verify(&self, network: &Network, digest: Digest) -> Result<(), InvalidSignature> {
        let public_key = network.get_public_key(NodeId::Auditor(self.auditor));
        public_key.ok_or(InvalidSignature)?.verify(digest.as_ref(), &self.signature)
    }
}

/// A stored or a partial checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Completion {
    /// The attempt that succeeded.
    pub job: JobId,
    /// The block that drew its committee. It is also the generation of the new totals.
    pub draw_height: u64,
    /// The verdicts.
    pub report: DailyReport,
    /// The votes of the 6 or 7 committee members that stored the totals.
    pub votes: Vec<DailyVote>,
    /// The committee member without such a vote.
    pub missing: Option<AuditorId>,
    /// The rows of the new totals, or `0..0` for a partial checkpoint.
    pub totals: Range<u64>,
    /// The first row of the totals that this checkpoint started from. Earlier totals are erased.
    pub kept_totals_start: u64,
    /// The first transaction that those totals do not include. Earlier flows are erased.
    pub kept_flow_start: u64,
}

impl Completion {
    /// Whether the checkpoint has only given verdicts, and the totals of the previous one stay the latest.
    pub fn is_partial(&self) -> bool {
        self.totals == (0..0)
    }
}
