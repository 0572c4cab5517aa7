//! Counts the approvals of motions under protocol version 3 or later, and applies those that have a quorum.

use std::borrow::Cow;

use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::{
    ApprovalRequest, Decision, Intent, MaintenanceEvent, Motion, Proposal,
};
use curlew_messages::upgrade::UpgradeError;
use curlew_messages::{Network, NodeId};

use super::subjects::StateView;
use crate::Instant;
use crate::approval_book::{Record, Values};
use crate::maintenance::{Context, Services};

/// A change that a quorum has approved.
struct Quorum {
    changed: Values,
    firms: Vec<FirmId>,
    /// The motion as one of the firms signed it.
    signed: Motion,
    /// Its part that is not in force.
    reduced: Motion,
}

/// The result of a re-audit's decision is its policy version.
fn get_reaudit_version(motion: &Motion) -> Option<u64> {
    motion.get_reaudit().map(|it| it.rule_version.policy.version)
}

impl Services {
    /// Applies the `requests` of a block, and emits its decisions and receipts.
    pub(in crate::maintenance) fn apply_requests(
        &mut self,
        context: &mut Context<'_>,
        requests: Vec<ApprovalRequest>,
    ) {
        if self.motions.roster_version.is_none() {
            self.convert_decisions(context);
        }
        self.motions.book.remove_expired(context.network, context.now);
        if self.update_approvals(context) {
            self.decide_motions(context);
        }
        self.motions.book.update_pending(None, |values, _| {
            values.retain(|&subject, _| !self.days.is_in_force(subject));
        });
        for request in requests {
            self.add_request(context, request);
            self.decide_motions(context);
        }
        self.motions.book.void_pending(context.now.height, |motion| match *motion {
            Motion::ChangeProtocol(change) => matches!(
                context.network.versions().apply_change(change),
                Err(UpgradeError::AlreadyStarted(_))
            ),
            _ => (motion.get_reaudit())
                .is_some_and(|request| !context.has_current_rule(request.rule_version)),
        });
        let receipts = self.motions.book.take_receipts();
        context.events.extend(receipts.into_iter().map(MaintenanceEvent::ApprovalReceipt));
    }

    /// Takes over the decisions of the earlier rules. Their pending approvals are void, since those rules
    /// kept the ones that a firm had corrected, and those of rotated keys.
    fn convert_decisions(&mut self, context: &Context<'_>) {
        self.convert_refresh_confirmations(context);
        self.motions.approvals.clear();
        let view = StateView { services: self, context, network: context.network };
        let records = Vec::from_iter(self.motions.decisions.iter().filter_map(|decision| {
            let motion = self.motions.contents.get(&decision.motion)?;
            Some(Record {
                changed: view.list_values(motion).0,
                decided_at: Instant { height: decision.height, ..context.now },
                result: decision.result.clone().map(|id| id.or(get_reaudit_version(motion))),
            })
        }));
        records.into_iter().for_each(|record| self.motions.book.record_decision(record));
        self.motions.book.reject_heights_below(context.now.height - 1);
    }

    /// The earlier rules recorded no confirmations. There, a `refresh` was a late approval of the latest one
    /// only if its firm was not in that quorum, and no further refresh was pending.
    fn convert_refresh_confirmations(&mut self, context: &Context<'_>) {
        let (motions, refresh) = (&mut self.motions, Motion::Refresh.compute_digest());
        let Some(decision) = motions.decisions.iter().rfind(|it| it.motion == refresh) else {
            return;
        };
        let is_proposed = !motions.list_approvers(context, refresh).is_empty();
        let firms =
            context.network.firms().filter(|firm| is_proposed || decision.firms.contains(firm));
        motions.confirmation_heights.extend(firms.map(|firm| (firm, decision.height)));
    }

    /// Returns the roster after the changes that the block in execution has made so far.
    fn get_staged_network<'a>(&self, context: &Context<'a>) -> Cow<'a, Network> {
        let network = context.main_path.network;
        match self.membership.roster_changes.as_slice() {
            [] => Cow::Borrowed(network),
            changes => {
                Cow::Owned(network.apply_changes(changes).expect("staged changes are valid"))
            }
        }
    }

    /// If the roster has changed, ends the approvals that it voids or fulfils, and returns `true`.
    fn update_approvals(&mut self, context: &Context<'_>) -> bool {
        let network = &*self.get_staged_network(context);
        let version = Some(network.roster_id().version);
        if std::mem::replace(&mut self.motions.roster_version, version) == version {
            return false;
        }
        // Without the book the view finds fewer values in force, but none that are pending.
        let mut book = std::mem::take(&mut self.motions.book);
        let view = StateView { services: self, context, network };
        book.remove_expired(network, context.now);
        book.update_pending(None, |values, motion| {
            let (_, changed) = view.list_values(motion);
            values.retain(|subject, _| changed.contains_key(subject));
        });
        self.motions.book = book;
        true
    }

    fn add_request(&mut self, context: &Context<'_>, request: ApprovalRequest) {
        let Proposal::Motion(motion) = &request.proposal else { return };
        let (network, operator) =
            (&*self.get_staged_network(context), NodeId::Operator(request.firm));
        // The entry was authenticated under the roster at the start of the block.
        let Some(key) = context.network.get_public_key(operator) else { return };
        if network.get_public_key(operator) != Some(key) {
            return;
        }
        let change = StateView { services: self, context, network }.create_change(&request, motion);
        if *motion == Motion::Refresh && request.intent == Intent::Confirm {
            let height = self.motions.confirmation_heights.entry(request.firm).or_default();
            *height = request.height.min(context.now.height).max(*height);
        }
        self.motions.book.add_request(context.now, key, &request, change);
    }

    fn decide_motions(&mut self, context: &mut Context<'_>) {
        while let Some(Quorum { changed, firms, signed, reduced }) = self.find_quorum(context) {
            let result = self.apply_motion(context, reduced.clone());
            let result = result.map(|id| id.or(get_reaudit_version(&reduced)));
            let (motion, height) = (signed.compute_digest(), context.now.height);
            let decision = Decision { motion, height, firms, result: result.clone() };
            context.emit(MaintenanceEvent::Decided(decision.clone()));
            let motions = &mut self.motions;
            motions.record_decision(decision);
            motions.contents.insert(motion, reduced);
            motions
                .contents
                .retain(|&it, _| motions.decisions.iter().any(|known| known.motion == it));
            motions.book.record_decision(Record { changed, decided_at: context.now, result });
            self.update_approvals(context);
        }
    }

    fn find_quorum(&self, context: &Context<'_>) -> Option<Quorum> {
        let network = &*self.get_staged_network(context);
        let mut groups = self.motions.book.group_pending().into_iter();
        let (changed, approvers) = groups.find(|(_, it)| it.len() >= network.firm_quorum())?;
        let view = StateView { services: self, context, network };
        let motions =
            Vec::from_iter(approvers.iter().map(|&(_, it)| (it, view.reduce_motion(it, changed))));
        // Equal values can be listed in another order, with which one firm could get the motion refused.
        let (signed, reduced) = (motions.iter())
            .max_by_key(|(_, reduced)| motions.iter().filter(|(_, it)| it == reduced).count())?;
        let mut reduced = reduced.clone();
        if let Motion::ReauditDates(request, _) = &mut reduced {
            // More than half of a quorum is honest, so the median covers the dates.
            let mut ends = Vec::from_iter(
                motions.iter().filter_map(|(it, _)| Some(it.get_reaudit()?.range.end)),
            );
            ends.sort_unstable();
            request.range.end = ends[ends.len() / 2];
        }
        Some(Quorum {
            changed: changed.clone(),
            firms: approvers.iter().map(|&(firm, _)| firm).collect(),
            signed: Motion::clone(signed),
            reduced,
        })
    }
}
