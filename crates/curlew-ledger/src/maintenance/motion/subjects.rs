//! The subjects and values that a motion names, and which of them are in force.

use std::collections::BTreeSet;

use curlew_crypto::Digest;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::reaudit::{ReauditStatus, Request, Rule, list_gaps};
use curlew_messages::maintenance::{
    ApprovalOutcome, ApprovalRequest, AuditorChange, Departure, Motion, Setting,
};
use curlew_messages::roster::RosterChange;
use curlew_messages::upgrade::ProtocolChange;
use curlew_messages::{Network, NodeId, codec};
use serde::Serialize;

use crate::approval_book::{Change, Subject, Values};
use crate::maintenance::{Context, Services};

/// The most items that are compared with the state. A longer motion is a single subject.
const MAX_ITEM_COUNT: usize = 1024;

/// One value that a motion names.
struct Item {
    subject: Subject,
    value: Digest,
    is_in_force: bool,
}

impl Item {
    fn new(subject: Subject, value: &impl Serialize, is_in_force: bool) -> Self {
        Self { subject, value: hash_value(value), is_in_force }
    }
}

fn hash_value(value: &impl Serialize) -> Digest {
    codec::hash("approval/value", value)
}

/// The state that motions are compared with.
pub(super) struct StateView<'a> {
    pub(super) services: &'a Services,
    pub(super) context: &'a Context<'a>,
    /// The roster after the motions that the block in execution has decided so far.
    pub(super) network: &'a Network,
}

impl StateView<'_> {
    /// Returns the values that `motion` names, and those among them that are not in force.
    pub(super) fn list_values(&self, motion: &Motion) -> (Values, Values) {
        let (mut named, mut changed_subjects) = (Values::new(), BTreeSet::new());
        self.filter_items(motion, &mut |Item { subject, value, is_in_force }| {
            let append_value = |earlier: &mut Digest| *earlier = hash_value(&(*earlier, value));
            named.entry(subject).and_modify(append_value).or_insert(value);
            changed_subjects.extend((!is_in_force).then_some(subject));
            true
        });
        let mut changed = named.clone();
        changed.retain(|subject, _| changed_subjects.contains(subject));
        (named, changed)
    }

    /// Returns the motion that makes only the `changed` values of `motion`.
    pub(super) fn reduce_motion(&self, motion: &Motion, changed: &Values) -> Motion {
        self.filter_items(motion, &mut |item| changed.contains_key(&item.subject))
    }

    /// Compares the `motion` of `request` with the state.
    pub(super) fn create_change(
        &self,
        request: &ApprovalRequest,
        motion: &Motion,
    ) -> Change<Motion> {
        let (named, mut changed) = self.list_values(motion);
        let earlier_work = match motion {
            Motion::Refresh => self.find_refresh(request),
            _ => motion.get_reaudit().and_then(|it| self.find_reaudit(request, it, &named)),
        };
        if earlier_work.is_some() {
            changed.clear();
        }
        let (result, decision_height) = earlier_work.unwrap_or_default();
        let unchanged_outcome = ApprovalOutcome::Unchanged { result, decision_height };
        Change { named, changed, content: motion.clone(), unchanged_outcome }
    }

    /// Passes each item of `motion` to `keep`, and returns the motion with the kept ones, in terms of the
    /// roster and the policy in force.
    fn filter_items(&self, motion: &Motion, keep: &mut dyn FnMut(Item) -> bool) -> Motion {
        let Self { services, context, network } = *self;
        let digest = motion.compute_digest();
        // Release 0.1.0 recorded only the digests of its decisions.
        let is_decided =
            services.motions.decisions.iter().any(|it| it.motion == digest && it.result.is_ok());
        let create_final_item = |subject, value| {
            let has_passed = services.motions.book.find_passed(subject, value).is_some();
            Item {
                subject,
                value,
                is_in_force: is_decided || has_passed || services.days.is_in_force(subject),
            }
        };
        let mut motion = match motion {
            Motion::SetSchedule(it) => Motion::ChangeSchedule(it.list_settings().into()),
            motion => motion.clone(),
        };
        if !(1..=MAX_ITEM_COUNT).contains(&count_items(&motion)) {
            keep(Item::new(Subject::Other(digest), &(), false));
            return motion;
        }
        match &mut motion {
            Motion::SetSchedule(_) => unreachable!("it was converted"),
            Motion::ChangeSchedule(settings) => settings.retain(|&setting| {
                let current = services.get_settings(context);
                let subject = Subject::Setting(hash_value(&setting.format_option().0));
                keep(Item::new(
                    subject,
                    &setting,
                    Setting::apply_all(&[setting], current) == Ok(current),
                ))
            }),
            Motion::ChangeRoster(changes) => {
                let new_firm_name = assign_firm_id(network, &mut changes.0);
                changes
                    .0
                    .retain(|change| keep(self.create_roster_item(change, new_firm_name.as_ref())));
            }
            Motion::ChangeAuditors(change) => self.filter_auditors(change, keep),
            Motion::DeclareFirmLost(firm, change) => {
                let mut is_in_force = true;
                self.filter_auditors(change, &mut |item| {
                    is_in_force &= item.is_in_force;
                    keep(item)
                });
                keep(Item::new(Subject::FirmLoss(*firm), &change.joiners, is_in_force));
            }
            Motion::AddMember { member, first_date } => {
                let subject = Subject::Admission(hash_value(&member.name));
                let mut item = create_final_item(subject, digest);
                item.is_in_force |= network.member_records().any(|(_, it)| {
                    (&it.name, it.first_key) == (&member.name, member.public_key)
                        && first_date.is_none_or(|date| it.first_date == Some(date))
                });
                keep(item);
            }
            &mut Motion::RemoveMember(member) => {
                let is_in_force = RosterChange::RemoveMember(member).is_in_force(network);
                keep(Item::new(Subject::MemberDeparture(member), &(), is_in_force));
            }
            &mut Motion::ChangeProtocol(change) => {
                let subject = match change {
                    ProtocolChange::Require(_) | ProtocolChange::RequireForced(_) => {
                        Subject::MemberVersion
                    }
                    _ => Subject::Upgrade,
                };
                let versions = network.versions();
                keep(Item::new(subject, &change, versions.apply_change(change) == Ok(versions)));
            }
            &mut Motion::ConfirmDate(date) => {
                let subject = Subject::CurrentDate(date);
                keep(Item::new(subject, &(), services.days.is_in_force(subject)));
            }
            &mut Motion::CutOffDay(date) => {
                keep(create_final_item(Subject::DayCutOff(date), digest));
            }
            &mut Motion::CloseDay(date) => {
                keep(create_final_item(Subject::DayClose(date), digest));
            }
            &mut Motion::WriteOffTotals(number, _) => {
                keep(create_final_item(Subject::TotalsWriteOff(number), digest));
            }
            Motion::WriteOff(transactions) => transactions.retain(|it| {
                keep(create_final_item(Subject::WriteOff(it.position), hash_value(it)))
            }),
            Motion::Refresh => {
                keep(Item::new(Subject::Refresh, &(), false));
            }
            Motion::Reaudit(it) => {
                let subject = Subject::Reaudit(it.rule_version.rule, it.range.start, it.range.end);
                keep(self.update_reaudit(subject, it));
            }
            Motion::ReauditDates(it, dates) => {
                keep(self.update_reaudit(Subject::ReauditDates(it.rule_version.rule, *dates), it));
            }
            Motion::CancelReaudit(rule_version) => {
                let (rule, version) = (rule_version.rule, rule_version.policy.version);
                let subject = Subject::ReauditCancellation(rule, version);
                keep(Item::new(subject, rule_version, self.is_cancelled(rule, version)));
            }
        }
        motion
    }

    fn create_roster_item(&self, change: &RosterChange, new_firm_name: Option<&String>) -> Item {
        let mut value = hash_value(change);
        let subject = match *change {
            // The identifier of a new firm depends on which others are admitted before it.
            RosterChange::AddAuditor(ref it) => {
                let firm =
                    self.network.get_firm_record(it.firm).map(|firm| &firm.name).or(new_firm_name);
                value = hash_value(&("auditor", firm, it.public_key, &it.address));
                Subject::Admission(hash_value(&it.name))
            }
            RosterChange::AddFirm(_, ref firm) => {
                value = hash_value(&("firm", firm));
                Subject::Admission(hash_value(&firm.name))
            }
            RosterChange::DrainAuditor(auditor) => Subject::AuditorDeparture(auditor),
            RosterChange::DrainFirm(firm) => Subject::FirmDeparture(firm),
            RosterChange::MoveAuditor { auditor, .. } => Subject::Address(NodeId::Auditor(auditor)),
            RosterChange::MoveLedgerNode { firm, .. } => Subject::Address(NodeId::Ledger(firm)),
            RosterChange::RotateGatewayKey { member, .. } => Subject::Key(NodeId::Gateway(member)),
            RosterChange::RotateOperatorKey { firm, .. } => Subject::Key(NodeId::Operator(firm)),
            RosterChange::RotateLedgerKeys { firm, .. } => Subject::Key(NodeId::Ledger(firm)),
            _ => return Item::new(Subject::Other(value), &(), false),
        };
        Item { subject, value, is_in_force: change.is_in_force(self.network) }
    }

    /// Every joiner stays in `change`, since a drain also waits for those that are admitted already.
    fn filter_auditors(&self, change: &mut AuditorChange, keep: &mut dyn FnMut(Item) -> bool) {
        let AuditorChange { joiners, leavers, departure } = change;
        for joiner in &*joiners {
            keep(self.create_roster_item(&RosterChange::AddAuditor(joiner.clone()), None));
        }
        let is_drain = *departure == Departure::Drain;
        let value = hash_value(&("departure", &departure, is_drain.then_some(&joiners)));
        let joiner_ids: Option<Vec<_>> =
            joiners.iter().map(|joiner| self.network.find_joiner(joiner)).collect();
        leavers.retain(|&leaver| {
            let is_replaced_by = |ids| self.services.membership.is_replaced_by(leaver, ids);
            let is_in_force = match is_drain {
                true => {
                    RosterChange::DrainAuditor(leaver).is_in_force(self.network)
                        || joiner_ids.as_deref().is_some_and(is_replaced_by)
                }
                false => RosterChange::RetireAuditor(leaver).is_in_force(self.network),
            };
            keep(Item { subject: Subject::AuditorDeparture(leaver), value, is_in_force })
        });
    }

    /// Returns the campaign and the height of the refresh that `request` is a late or repeated run of.
    fn find_refresh(&self, request: &ApprovalRequest) -> Option<(Option<u64>, Option<u64>)> {
        let Services { motions, resharing, .. } = self.services;
        let record = motions.book.find_passed(Subject::Refresh, hash_value(&()))?;
        let (id, height) = (record.result.clone().ok()??, record.decided_at.height);
        let campaign = resharing.list_campaigns().into_iter().find(|it| it.id.0 == id);
        let is_recent = campaign.is_some_and(|campaign| {
            (campaign.end_time_ms).is_none_or(|end_ms| {
                self.context.now.time_ms - end_ms
                    < self.context.network.protocol().late_refresh_period_ms
            })
        });
        let is_proposed =
            motions.book.group_pending().keys().any(|it| it.contains_key(&Subject::Refresh));
        let is_unseen = height > request.get_superseded_height()
            && motions.confirmation_heights.get(&request.firm) < Some(&height);
        (height > request.height || is_recent && is_unseen && !is_proposed)
            .then_some((Some(id), Some(height)))
    }

    /// Gives `request` the policy in force if that has the same parts for its rule, and returns its item.
    fn update_reaudit(&self, subject: Subject, request: &mut Request) -> Item {
        let Some(policy) =
            self.context.policy.filter(|_| self.context.has_current_rule(request.rule_version))
        else {
            return Item::new(subject, request, false);
        };
        request.rule_version.policy = policy;
        let version = self.context.rule_versions.get_version(request.rule_version.rule);
        let value = (version, request.range.start);
        // A request without a range means other positions under another window.
        match request.range == (0..u64::MAX) && self.network.protocol().compares_reaudit_windows {
            true => Item::new(subject, &(value, self.services.reaudit_window), false),
            false => Item::new(subject, &value, false),
        }
    }

    /// If `reaudit` needs no decision, returns the policy version of the re-audit that answers it, and the
    /// height of the decision that `request` is a late or repeated run of. An empty range has neither.
    fn find_reaudit(
        &self,
        request: &ApprovalRequest,
        reaudit: &Request,
        named: &Values,
    ) -> Option<(Option<u64>, Option<u64>)> {
        let Self { services, context, .. } = *self;
        let (rule, range) =
            (reaudit.rule_version.rule, services.get_reaudit_range(context, reaudit));
        let version =
            context.policy.filter(|_| context.has_current_rule(reaudit.rule_version))?.version;
        let stored = range.start.max(services.resharing.retained_start)
            ..range.end.min(context.next_position);
        if stored.is_empty() {
            return Some((None, None));
        }
        let covers_range = |it: ReauditStatus| list_gaps(&it.requested, stored).is_empty();
        if self.find_status(rule, version).is_some_and(covers_range) {
            return (!self.is_cancelled(rule, version)).then_some((Some(version), None));
        }
        // The positions after that decision were audited under the same parts when they were ordered.
        let (&subject, &value) = named.first_key_value()?;
        let record = services.motions.book.find_passed(subject, value)?;
        let version = record.result.clone().ok()?.unwrap_or(version);
        (record.is_repeatable_by(request, context.now)
            && self.find_status(rule, version)?.count_cancelled() == 0)
            .then_some((Some(version), Some(record.decided_at.height)))
    }

    fn find_status(&self, rule: Rule, version: u64) -> Option<ReauditStatus> {
        let mut statuses = self.services.reaudits.list_statuses().into_iter();
        statuses
            .find(|it| (it.rule_version.rule, it.rule_version.policy.version) == (rule, version))
    }

    fn is_cancelled(&self, rule: Rule, version: u64) -> bool {
        self.find_status(rule, version).is_some_and(|status| status.count_cancelled() > 0)
    }
}

fn count_items(motion: &Motion) -> usize {
    match motion {
        Motion::ChangeSchedule(settings) => settings.len(),
        Motion::ChangeRoster(changes) => changes.0.len(),
        Motion::ChangeAuditors(it) | Motion::DeclareFirmLost(_, it) => {
            it.joiners.len() + it.leavers.len()
        }
        Motion::WriteOff(transactions) => transactions.len(),
        _ => 1,
    }
}

/// If `changes` start with the admission of a firm, gives it and its auditors the identifier that it has
/// or would get in `network`, and returns its name.
fn assign_firm_id(network: &Network, changes: &mut [RosterChange]) -> Option<String> {
    let [RosterChange::AddFirm(id, firm), others @ ..] = changes else { return None };
    let admitted = network.firm_records().find(|(_, record, _)| record.name == firm.name);
    let next_id = u8::try_from(network.firm_records().len()).ok().map(FirmId);
    let assigned_id = admitted.map(|(id, ..)| id).or(next_id)?;
    for change in others {
        if let RosterChange::AddAuditor(auditor) = change
            && auditor.firm == *id
        {
            auditor.firm = assigned_id;
        }
    }
    *id = assigned_id;
    Some(firm.name.clone())
}
