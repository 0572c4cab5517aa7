//! The rules that the approvals of all motions and policy changes follow.
//!
//! A change gives values to *subjects*. A firm has one pending approval for each subject, and firms agree
//! if they change the same subjects to the same values. `docs/internals/protocol.md` specifies the rules.

use std::collections::{BTreeMap, VecDeque};

use curlew_crypto::{Digest, PublicKey};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::{ApprovalOutcome, ApprovalReceipt, ApprovalRequest, Intent};
use curlew_messages::{Network, NodeId, codec};
use curlew_rules::{MemberId, PolicyPart, ReauditRule, SettlementDate};
use curlew_timers::DAY_MS;
use serde::{Deserialize, Serialize};

use crate::Instant;

/// How long a command is taken for a repetition of an equal one.
pub const REPETITION_PERIOD_MS: u64 = 30 * DAY_MS;
/// The limits of one firm's pending approvals.
const MAX_PENDING_COUNT: usize = 128;
const MAX_PENDING_BYTES: usize = 2 << 20;
/// The most runs of one firm that are remembered, and that are taken within [`RUN_WINDOW_MS`]. That
/// bounds its receipts.
const MAX_RUN_COUNT: usize = 1024;
const RUN_WINDOW_MS: u64 = 600_000;
/// The most subjects for which the order of one firm's runs is remembered.
const MAX_SUBJECT_COUNT: usize = 4096;
const MAX_RECORD_COUNT: usize = 1024;

/// Something that has one value at a time, and changes independently of all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Subject {
    PolicyPart(PolicyPart),
    /// The encoding of a policy whose parts all stay.
    PolicyEncoding,
    /// By the hash of the setting's name.
    Setting(Digest),
    /// The auditor, firm or member that gets the name with this hash.
    Admission(Digest),
    AuditorDeparture(AuditorId),
    FirmDeparture(FirmId),
    MemberDeparture(MemberId),
    Address(NodeId),
    Key(NodeId),
    /// The loss of whichever auditors the firm has. It alone identifies its command, since the other
    /// subjects depend on when that runs.
    FirmLoss(FirmId),
    DayCutOff(SettlementDate),
    DayClose(SettlementDate),
    WriteOff(u64),
    TotalsWriteOff(u64),
    Refresh,
    /// By the start and the end of the requested range.
    Reaudit(ReauditRule, u64, u64),
    ReauditDates(ReauditRule, [SettlementDate; 2]),
    /// By policy version.
    ReauditCancellation(ReauditRule, u64),
    /// A motion that no command creates, by its hash.
    Other(Digest),
    CurrentDate(SettlementDate),
    /// The preparation or activation of the next protocol version.
    Upgrade,
    MemberVersion,
}

/// The hash of a value for each of some subjects.
pub(crate) type Values = BTreeMap<Subject, Digest>;

fn has_common_subject(left: &Values, right: &Values) -> bool {
    left.keys().any(|subject| right.contains_key(subject))
}

/// Returns those of `values` that are equal in all runs of their command.
fn list_identifying_values(values: &Values) -> Vec<(&Subject, &Digest)> {
    let loss = values.iter().find(|(subject, _)| matches!(subject, Subject::FirmLoss(_)));
    loss.map_or_else(|| values.iter().collect(), |value| vec![value])
}

/// A proposal, compared with the state in force.
pub(crate) struct Change<C> {
    /// All values that it names.
    pub(crate) named: Values,
    /// Those that are not in force.
    pub(crate) changed: Values,
    pub(crate) content: C,
    /// The outcome if `changed` is empty.
    pub(crate) unchanged_outcome: ApprovalOutcome,
}

#[derive(Serialize, Deserialize)]
struct PendingApproval<C> {
    run_id: Option<u64>,
    time_ms: u64,
    changed: Values,
    content: C,
}

#[derive(Serialize, Deserialize)]
struct Run {
    /// The hash of the request.
    digest: Digest,
    /// [`ApprovalRequest::height`].
    height: u64,
    recorded_at: Instant,
    /// If it was counted or in force, the hashes of its input or identifying values, and of its changed subjects.
    approval: Option<[Digest; 2]>,
}

#[derive(Serialize, Deserialize)]
struct FirmState<C> {
    /// The operator key that signed all of this.
    key: PublicKey,
    /// No two have a common subject.
    pending: Vec<PendingApproval<C>>,
    /// Oldest first.
    runs: VecDeque<Run>,
    /// Requests of lower heights may have been forgotten, and are ignored.
    min_height: u64,
    /// The greatest height of a request that named each subject.
    subject_heights: BTreeMap<Subject, u64>,
}

/// A decision.
#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) changed: Values,
    pub(crate) decided_at: Instant,
    pub(crate) result: Result<Option<u64>, String>,
}

impl Record {
    /// Whether `request` can be a late or repeated run of the command that led to this decision.
    pub(crate) fn is_repeatable_by(&self, request: &ApprovalRequest, now: Instant) -> bool {
        self.decided_at.height > request.get_superseded_height()
            && now.confirmed_ms - self.decided_at.confirmed_ms <= REPETITION_PERIOD_MS
    }
}

/// The firms that have approved one change, in ascending order, with the content that each sent.
pub(crate) type Approvers<'a, C> = Vec<(FirmId, &'a C)>;

/// The pending approvals and the latest decisions. `C` is what applying a change needs.
#[derive(Serialize, Deserialize)]
pub(crate) struct ApprovalBook<C> {
    firms: BTreeMap<FirmId, FirmState<C>>,
    /// Oldest first.
    records: VecDeque<Record>,
    /// The height of the latest decision that is no longer in `records`.
    forgotten_height: u64,
    #[serde(skip)]
    receipts: Receipts,
}

impl<C> Default for ApprovalBook<C> {
    fn default() -> Self {
        let (firms, records, forgotten_height, receipts) = Default::default();
        Self { firms, records, forgotten_height, receipts }
    }
}

/// The receipts of the block in execution.
#[derive(Default)]
struct Receipts(Vec<ApprovalReceipt>);

impl Receipts {
    fn add_receipt(&mut self, firm: FirmId, run_id: Option<u64>, outcome: ApprovalOutcome) {
        self.0.extend(run_id.map(|run_id| ApprovalReceipt { firm, run_id, outcome }));
    }
}

impl<C: Serialize> ApprovalBook<C> {
    pub(crate) fn take_receipts(&mut self) -> Vec<ApprovalReceipt> {
        std::mem::take(&mut self.receipts.0)
    }

    /// Counts no approval that was signed before the block at `height`.
    pub(crate) fn reject_heights_below(&mut self, height: u64) {
        self.forgotten_height = height;
    }

    /// Applies `request`, which is signed with the firm's current `key` and proposes `change`.
    /// [`Self::remove_expired`] must have run since that key came into force.
    pub(crate) fn add_request(
        &mut self,
        now: Instant,
        key: PublicKey,
        request: &ApprovalRequest,
        change: Change<C>,
    ) {
        let state = self.firms.entry(request.firm).or_insert_with(|| {
            let (pending, runs, min_height, subject_heights) = Default::default();
            FirmState { key, pending, runs, min_height, subject_heights }
        });
        let digest = codec::hash("approval/request", request);
        if !state.admit_run(now, request.height, digest) {
            return;
        }
        let approval = [
            request.input_digest.unwrap_or_else(|| {
                codec::hash("approval/command", &list_identifying_values(&change.named))
            }),
            codec::hash("approval/subjects", &Vec::from_iter(change.changed.keys())),
        ];
        let rejection = self.find_rejection(now, request, &change, approval);
        let state = self.firms.get_mut(&request.firm).expect("the firm was inserted");
        let outcome =
            rejection.unwrap_or_else(|| state.apply_run(now, request, change, &mut self.receipts));
        let is_approval = match outcome {
            ApprovalOutcome::Unchanged { decision_height: None, .. } => {
                request.intent != Intent::Confirm
            }
            _ => matches!(outcome, ApprovalOutcome::Pending(_)),
        };
        let approval = is_approval.then_some(approval);
        state.runs.push_back(Run { digest, height: request.height, recorded_at: now, approval });
        self.receipts.add_receipt(request.firm, request.run_id, outcome);
    }

    /// Returns why `request` must have no effect, if there is a reason. `approval` is as in [`Run`].
    fn find_rejection(
        &self,
        now: Instant,
        request: &ApprovalRequest,
        Change { named, changed, .. }: &Change<C>,
        approval: [Digest; 2],
    ) -> Option<ApprovalOutcome> {
        let state = &self.firms[&request.firm];
        if changed.is_empty() {
            return None;
        } else if request.intent == Intent::Confirm {
            return Some(ApprovalOutcome::NotInForce);
        } else if state.pending.iter().any(|pending| pending.changed == *changed) {
            return None;
        } else if request.height < self.forgotten_height {
            return Some(ApprovalOutcome::Voided(self.forgotten_height));
        }
        let newest_first = self.records.iter().rev();
        for record in newest_first.take_while(|it| it.decided_at.height > request.height) {
            match &record.result {
                Err(reason) if record.changed == *changed => {
                    return Some(ApprovalOutcome::Refused(reason.clone()));
                }
                Ok(_) if has_common_subject(&record.changed, changed) => {
                    return Some(ApprovalOutcome::Voided(record.decided_at.height));
                }
                _ => {}
            }
        }
        // A refresh undoes nothing.
        if changed.contains_key(&Subject::Refresh) {
            return None;
        }
        let latest = self.list_passed().find(|it| has_common_subject(&it.changed, named));
        let latest_height = latest.map_or(0, |record| record.decided_at.height);
        let has_leaver = changed.keys().any(|it| matches!(it, Subject::AuditorDeparture(_)));
        let repeats_decision = self.list_passed().any(|record| {
            let is_named = |(subject, value): (&Subject, _)| match subject {
                // On a local cluster each run creates other joiners.
                Subject::FirmLoss(_) if has_leaver => named.contains_key(subject),
                _ => named.get(subject) == Some(value),
            };
            record.is_repeatable_by(request, now)
                && has_common_subject(&record.changed, changed)
                && list_identifying_values(&record.changed).into_iter().all(is_named)
        });
        let earlier_run =
            state.runs.iter().rfind(|run| run.approval.is_some_and(|it| it[0] == approval[0]));
        let outdated_run = earlier_run.filter(|run| {
            let is_between_runs = |&height: &u64| run.height < height && height <= request.height;
            let is_withdrawn = run.height > request.get_superseded_height()
                && changed
                    .keys()
                    .any(|it| state.subject_heights.get(it).is_some_and(is_between_runs));
            run.recorded_at.height > request.get_superseded_height()
                && (is_withdrawn
                    || latest_height >= run.recorded_at.height
                    || run.approval != Some(approval))
        });
        let run_height = outdated_run.map(|run| run.recorded_at.height);
        (repeats_decision || run_height.is_some())
            .then(|| ApprovalOutcome::Superseded(latest_height.max(run_height.unwrap_or(0))))
    }

    /// Ends the approvals that are too old, or whose key is not an operator's in `network`.
    pub(crate) fn remove_expired(&mut self, network: &Network, now: Instant) {
        self.firms.retain(|&firm, state| {
            let operator = NodeId::Operator(firm);
            let has_current_key =
                network.is_current(operator) && network.get_public_key(operator) == Some(state.key);
            let is_expired = |pending: &mut PendingApproval<C>| {
                !has_current_key
                    || now.confirmed_ms - pending.time_ms > network.protocol().approval_lifetime_ms
            };
            for pending in state.pending.extract_if(.., is_expired) {
                self.receipts.add_receipt(firm, pending.run_id, ApprovalOutcome::Expired);
            }
            has_current_key
        });
    }

    /// Lets `update` change the values of each pending approval. One that has none left has passed with
    /// `result`.
    pub(crate) fn update_pending(
        &mut self,
        result: Option<u64>,
        mut update: impl FnMut(&mut Values, &C),
    ) {
        self.end_pending(|pending| {
            update(&mut pending.changed, &pending.content);
            pending.changed.is_empty().then_some(ApprovalOutcome::Passed(result))
        });
    }

    /// Ends the approvals whose content `is_void` since the block at `height`.
    pub(crate) fn void_pending(&mut self, height: u64, is_void: impl Fn(&C) -> bool) {
        self.end_pending(|it| is_void(&it.content).then_some(ApprovalOutcome::Voided(height)));
    }

    /// Ends the approvals that `record` fulfils, refuses or contradicts. Others keep their remaining values.
    pub(crate) fn record_decision(&mut self, record: Record) {
        self.end_pending(|PendingApproval { changed, .. }| {
            let result = match &record.result {
                Ok(result) => *result,
                Err(reason) => {
                    return (*changed == record.changed)
                        .then(|| ApprovalOutcome::Refused(reason.clone()));
                }
            };
            let is_compatible =
                |(subject, value)| changed.remove(subject).is_none_or(|own| &own == value);
            match record.changed.iter().all(is_compatible) {
                true => changed.is_empty().then_some(ApprovalOutcome::Passed(result)),
                false => Some(ApprovalOutcome::Voided(record.decided_at.height)),
            }
        });
        if self.records.len() == MAX_RECORD_COUNT {
            self.forgotten_height = self.records.pop_front().map_or(0, |it| it.decided_at.height);
        }
        self.records.push_back(record);
    }

    fn end_pending(
        &mut self,
        mut find_outcome: impl FnMut(&mut PendingApproval<C>) -> Option<ApprovalOutcome>,
    ) {
        for (&firm, state) in &mut self.firms {
            state.pending.retain_mut(|pending| {
                let Some(outcome) = find_outcome(pending) else { return true };
                self.receipts.add_receipt(firm, pending.run_id, outcome);
                false
            });
        }
    }

    /// Returns each pending change with its approvers.
    pub(crate) fn group_pending(&self) -> BTreeMap<&Values, Approvers<'_, C>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (&firm, state) in &self.firms {
            for pending in &state.pending {
                groups.entry(&pending.changed).or_default().push((firm, &pending.content));
            }
        }
        groups
    }

    /// Returns the latest decision that changed `subject`, if it set `value`.
    pub(crate) fn find_passed(&self, subject: Subject, value: Digest) -> Option<&Record> {
        let latest = self.list_passed().find(|record| record.changed.contains_key(&subject));
        latest.filter(|record| record.changed[&subject] == value)
    }

    /// Newest first.
    fn list_passed(&self) -> impl Iterator<Item = &Record> {
        self.records.iter().rev().filter(|record| record.result.is_ok())
    }
}

impl<C: Serialize> FirmState<C> {
    /// Returns whether the request with `height` and `digest` is new and within the firm's rate.
    fn admit_run(&mut self, now: Instant, height: u64, digest: Digest) -> bool {
        while let Some(oldest) = self.runs.front() {
            let is_full = self.runs.len() >= MAX_RUN_COUNT;
            let max_age_ms = if is_full { RUN_WINDOW_MS } else { REPETITION_PERIOD_MS };
            if now.confirmed_ms - oldest.recorded_at.confirmed_ms <= max_age_ms {
                break;
            }
            self.min_height = self.min_height.max(oldest.height + 1);
            self.runs.pop_front();
        }
        self.subject_heights.retain(|_, height| *height > self.min_height);
        (self.min_height..now.height).contains(&height)
            && self.runs.len() < MAX_RUN_COUNT
            && self.runs.iter().all(|run| run.digest != digest)
    }

    /// Makes `change` the firm's approval for the subjects that it names, unless a later run named one.
    fn apply_run(
        &mut self,
        now: Instant,
        request: &ApprovalRequest,
        Change { named, changed, content, unchanged_outcome }: Change<C>,
        receipts: &mut Receipts,
    ) -> ApprovalOutcome {
        let equal = self.pending.iter().find(|pending| pending.changed == changed);
        let run_id = equal.and_then(|pending| pending.run_id).or(request.run_id);
        let outcome = match changed.is_empty() {
            true => unchanged_outcome,
            false => ApprovalOutcome::Pending(run_id.unwrap_or_default()),
        };
        if named.keys().any(|subject| self.subject_heights.get(subject) > Some(&request.height)) {
            let is_satisfied = changed.is_empty() || equal.is_some();
            return if is_satisfied { outcome } else { ApprovalOutcome::Replaced };
        }
        let is_named = |pending: &PendingApproval<C>| has_common_subject(&pending.changed, &named);
        let approval = (!changed.is_empty()).then_some(PendingApproval {
            run_id,
            time_ms: now.confirmed_ms,
            changed,
            content,
        });
        let next = Vec::from_iter(self.pending.iter().filter(|it| !is_named(it)).chain(&approval));
        if next.len() > MAX_PENDING_COUNT || codec::compute_length(&next) > MAX_PENDING_BYTES {
            return ApprovalOutcome::LimitReached;
        }
        for earlier in self.pending.extract_if(.., |pending| is_named(pending)) {
            if earlier.run_id != run_id {
                receipts.add_receipt(request.firm, earlier.run_id, ApprovalOutcome::Replaced);
            }
        }
        self.pending.extend(approval);
        self.subject_heights.extend(named.keys().map(|&subject| (subject, request.height)));
        if self.subject_heights.len() > MAX_SUBJECT_COUNT {
            let heights = std::mem::take(&mut self.subject_heights).into_values();
            self.min_height = heights.fold(self.min_height, u64::max);
        }
        outcome
    }
}
