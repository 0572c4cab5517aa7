//! The motions that change the roster, and the life cycle of an auditor that leaves.
//!
//! A leaver is left out of draws, then a campaign moves its rows, and it is retired once it reports
//! that it holds none. A lost auditor is retired at once, and the other holders repair its rows.

#[path = "../compat/v3/retirement.rs"]
mod compat;
mod members;
mod repair_check;
mod retirement;

use std::collections::BTreeMap;

use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::firm_counts::{check_removal, check_unforced_loss};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::CampaignId;
use curlew_messages::maintenance::{
    AuditorChange, Departure, JobId, PositionSet, RetirementWait, VaultReport,
};
use curlew_messages::roster::{RosterChange, RosterError, Status};
use curlew_messages::upgrade::ProtocolChange;
use curlew_messages::{Network, NodeId};
use serde::{Deserialize, Serialize};

use self::repair_check::RepairCheck;
use self::retirement::Retirement;
use super::Context;
use super::disk::Disks;
use super::reshare::Resharing;
use super::round::count_firms;

/// The reason that the ledger refuses a change of membership.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum MembershipError {
    #[error(transparent)]
    Roster(#[from] RosterError),
    #[error("an auditor is retired only after its drain, or when it is declared lost")]
    EarlyRetirement,
    #[error("an epoch starts only when consensus reports it")]
    EarlyEpoch,
    #[error("protocol versions are changed only by their own motions")]
    ProtocolChange,
    #[error("members are added and removed only by their own motions")]
    MemberChange,
    #[error(
        "a member's last date follows from today's, which the ledger nodes have not attested or \
         the firms not confirmed; see `curlew status`, and approve the removal again afterwards"
    )]
    UnconfirmedDate,
    #[error("{0} already waits for its replacement to report")]
    AlreadyReplaced(String),
    #[error("the replacement {0} is leaving or retired, expected active")]
    InactiveReplacement(String),
    #[error(
        "with unrepaired losses in {firm_count} firms, a transaction could have {holder_count} \
         holders, expected at least {THRESHOLD}; wait for the repairs, or force the declaration"
    )]
    TooFewHolders { firm_count: usize, holder_count: usize },
}

#[derive(Serialize, Deserialize)]
struct Replacement {
    joiners: Vec<AuditorId>,
    leavers: Vec<AuditorId>,
}

#[derive(Serialize, Deserialize)]
enum Leaver {
    Draining(CampaignId),
    /// Only in [`compat`].
    Erasing {
        end_ms: u64,
    },
    /// Only in [`compat`].
    Stranded,
    Drained(Retirement),
    /// It is drained, and has lost a disk whose repair is unconfirmed.
    CheckingRepair(RepairCheck),
}

impl Leaver {
    fn cancel_job(&mut self, context: &mut Context<'_>) {
        match self {
            Self::Drained(retirement) => retirement.cancel_query(context),
            Self::CheckingRepair(check) => check.cancel_job(context),
            Self::Draining(_) | Self::Erasing { .. } | Self::Stranded => {}
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Membership {
    replacements: Vec<Replacement>,
    leavers: BTreeMap<AuditorId, Leaver>,
    /// The valid changes of the block in execution, until the ledger takes them.
    pub(super) roster_changes: Vec<RosterChange>,
}

fn has_status(network: &Network, auditor: AuditorId, status: Status) -> bool {
    network.get_status(NodeId::Auditor(auditor)) == Some(status)
}

impl Membership {
    /// Applies `changes`, and returns the campaign that drains the auditors that they make leave.
    pub(super) fn change_roster(
        &mut self,
        context: &Context<'_>,
        resharing: &mut Resharing,
        changes: &[RosterChange],
    ) -> Result<Option<CampaignId>, MembershipError> {
        if changes.iter().any(|change| matches!(change, RosterChange::RetireAuditor(_))) {
            return Err(MembershipError::EarlyRetirement);
        }
        if changes.iter().any(|change| {
            use RosterChange::{StartEpoch, StartProtocolVersion, StartRevisedRules};
            matches!(change, StartEpoch(_) | StartRevisedRules { .. } | StartProtocolVersion { .. })
        }) {
            return Err(MembershipError::EarlyEpoch);
        }
        if changes.iter().any(|change| matches!(change, RosterChange::ChangeProtocol { .. })) {
            return Err(MembershipError::ProtocolChange);
        }
        if changes.iter().any(|change| {
            use RosterChange::{AddMember, DismissMember, DrainMember, RemoveMember, RetireMember};
            matches!(
                change,
                AddMember { .. }
                    | DismissMember { .. }
                    | DrainMember(_)
                    | RemoveMember(_)
                    | RetireMember(_)
            )
        }) {
            return Err(MembershipError::MemberChange);
        }
        let current = context.network.apply_changes(&self.roster_changes)?;
        check_removal(&current, &current.apply_changes(changes)?)?;
        let network = self.stage_changes(context, changes)?;
        let is_new_leaver = |&id: &AuditorId| {
            has_status(&network, id, Status::Leaving) && !self.leavers.contains_key(&id)
        };
        let leavers: Vec<_> = network.auditors().filter(is_new_leaver).collect();
        if leavers.is_empty() {
            return Ok(None);
        }
        let campaign = resharing.drain(context, leavers.clone());
        self.leavers.extend(leavers.into_iter().map(|id| (id, Leaver::Draining(campaign))));
        Ok(Some(campaign))
    }

    pub(super) fn change_protocol(
        &mut self,
        context: &Context<'_>,
        change: ProtocolChange,
    ) -> Result<(), MembershipError> {
        // Gateways of the previous release decode the roster.
        let change = match change {
            ProtocolChange::RequireForced(version) => ProtocolChange::Require(version),
            _ => change,
        };
        let change = RosterChange::ChangeProtocol { change, first_position: context.next_position };
        Ok(self.stage_changes(context, &[change]).map(drop)?)
    }

    /// Applies `change`, and returns the campaign that it starts at once, if any.
    pub(super) fn change_auditors(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
        mut change: AuditorChange,
    ) -> Result<Option<CampaignId>, MembershipError> {
        let network = context.network.apply_changes(&self.roster_changes)?;
        let mut admitted = Vec::new();
        if network.protocol().allows_repeated_roster_changes {
            admitted.extend(change.joiners.iter().filter_map(|it| network.find_joiner(it)));
            change.joiners.retain(|joiner| network.find_joiner(joiner).is_none());
        }
        let changes = change.list_roster_changes(&network);
        let AuditorChange { joiners, leavers, departure } = change;
        let has_joiner = !(joiners.is_empty() && admitted.is_empty());
        if leavers.is_empty() || !has_joiner && departure == Departure::Drain {
            return self.change_roster(context, resharing, &changes);
        }
        let next = network.apply_changes(&changes)?;
        if let Departure::Loss { is_forced } = departure {
            if !is_forced {
                check_loss(context, &network, resharing, &leavers)?;
                check_unforced_loss(&network, &next)?;
            }
            self.stage_changes(context, &changes)?;
            return Ok(Some(resharing.record_loss(context, leavers, u64::MAX)));
        }
        let is_leaver = |id: &&_| !has_status(&next, **id, Status::Active);
        if let Some(&joiner) = admitted.iter().find(is_leaver) {
            return Err(MembershipError::InactiveReplacement(
                network.get_name(NodeId::Auditor(joiner)),
            ));
        }
        let mut waiting = self.replacements.iter().flat_map(|replacement| &replacement.leavers);
        if let Some(&leaver) = waiting.find(|leaver| leavers.contains(leaver)) {
            return Err(MembershipError::AlreadyReplaced(
                network.get_name(NodeId::Auditor(leaver)),
            ));
        }
        self.stage_changes(context, &changes[..joiners.len()])?;
        let added = next.auditor_records().skip(network.auditor_records().len());
        admitted.extend(added.map(|(id, ..)| id));
        self.replacements.push(Replacement { joiners: admitted, leavers });
        Ok(None)
    }

    /// Whether `leaver` is drained as soon as exactly `joiners` report.
    pub(super) fn is_replaced_by(&self, leaver: AuditorId, joiners: &[AuditorId]) -> bool {
        self.replacements.iter().any(|it| it.leavers.contains(&leaver) && it.joiners == joiners)
    }

    /// Drains the auditors whose replacements report, and queries those that are drained. It runs
    /// before the block's motions, so `context` has the current roster.
    pub(super) fn advance(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
        disks: &Disks,
    ) {
        let is_active = |id: &AuditorId| has_status(context.network, *id, Status::Active);
        // Removing a replacement that never started cancels it.
        self.replacements.retain(|replacement| replacement.joiners.iter().all(is_active));
        let is_due = |replacement: &mut Replacement| {
            !replacement.joiners.iter().any(|id| context.suspended.contains(id))
        };
        for replacement in self.replacements.extract_if(.., is_due).collect::<Vec<_>>() {
            let leavers = replacement.leavers.iter().copied().filter(is_active);
            let changes: Vec<_> = leavers.map(RosterChange::DrainAuditor).collect();
            // It is refused only for a joiner of another firm, after further removals.
            if self.change_roster(context, resharing, &changes).is_err() {
                self.replacements.push(replacement);
            }
        }

        let network = context.network;
        for (_, mut leaver) in
            self.leavers.extract_if(.., |&id, _| !network.is_current(NodeId::Auditor(id)))
        {
            leaver.cancel_job(context);
        }
        let mut retirements = Vec::new();
        for (&auditor, leaver) in &mut self.leavers {
            let needs_check = resharing.has_unconfirmed_repair(auditor);
            match leaver {
                _ if !network.protocol().retires_on_vault_report => {
                    let is_due = compat::advance_leaver(context, resharing, auditor, leaver);
                    retirements.extend(is_due.then_some(RosterChange::RetireAuditor(auditor)));
                }
                Leaver::Draining(campaign) if resharing.is_running(*campaign) => {}
                // Such as a replacement that has never started.
                _ if !disks.has_record(auditor) => {
                    retirements.push(RosterChange::RetireAuditor(auditor));
                }
                Leaver::CheckingRepair(check) if needs_check => {
                    if check.advance(context, resharing) {
                        resharing.confirm_repair(auditor);
                    }
                }
                Leaver::Drained(retirement) if !needs_check => {
                    retirement.advance(context, resharing, auditor);
                }
                _ => {
                    leaver.cancel_job(context);
                    *leaver = match needs_check {
                        true => Leaver::CheckingRepair(RepairCheck::new(context, resharing)),
                        false => Leaver::Drained(Retirement::default()),
                    };
                }
            }
        }
        if !retirements.is_empty() {
            let _ = self.stage_changes(context, &retirements);
        }
    }

    /// Passes the rows that `auditor` has `held` in a census to the check that started `job`, if any.
    pub(super) fn apply_census_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        held: &PositionSet,
    ) {
        for leaver in self.leavers.values_mut() {
            if let Leaver::CheckingRepair(check) = leaver {
                check.apply_post(context, job, auditor, held);
            }
        }
    }

    /// Retires `auditor` if its `report` shows that it holds no needed row.
    pub(super) fn apply_vault_report(
        &mut self,
        context: &mut Context<'_>,
        job: JobId,
        auditor: AuditorId,
        report: VaultReport,
    ) {
        if let Some(Leaver::Drained(retirement)) = self.leavers.get_mut(&auditor)
            && retirement.apply_report(context, job, report)
        {
            // Only a roster at its limit of changes refuses. The auditor then stays leaving.
            let _ = self.stage_changes(context, &[RosterChange::RetireAuditor(auditor)]);
        }
    }

    /// Returns the leaving auditors, each with what its retirement waits for.
    pub(super) fn list_leavers(
        &self,
        network: &Network,
        resharing: &Resharing,
    ) -> Vec<(AuditorId, RetirementWait)> {
        let leavers =
            self.leavers.iter().filter(|&(&id, _)| network.is_current(NodeId::Auditor(id)));
        Vec::from_iter(leavers.map(|(&auditor, leaver)| match leaver {
            Leaver::Drained(retirement) => (auditor, retirement.get_wait(resharing, auditor)),
            Leaver::CheckingRepair(check) => (auditor, check.get_wait()),
            _ => (auditor, RetirementWait::Drain),
        }))
    }

    /// Adds `changes` to those of this block if they are valid, and returns the resulting network.
    fn stage_changes(
        &mut self,
        context: &Context<'_>,
        changes: &[RosterChange],
    ) -> Result<Network, RosterError> {
        let staged = [&self.roster_changes[..], changes].concat();
        let network = context.network.apply_changes(&staged)?;
        self.roster_changes = staged;
        Ok(network)
    }
}

/// Each firm with an unrepaired loss or with corruption costs a transaction at most one holder, of the 6 or 7
/// that it has.
fn check_loss(
    context: &Context<'_>,
    network: &Network,
    resharing: &Resharing,
    leavers: &[AuditorId],
) -> Result<(), MembershipError> {
    let lost = (resharing.losses.iter().map(|(auditor, _)| auditor))
        .filter(|&auditor| {
            !network.protocol().records_losses_at_once || resharing.has_pending_repair(auditor)
        })
        .chain(leavers.iter().copied());
    let corrupt = resharing.list_corrupt();
    let (firm_count, has_missing_seat) = if network.protocol().records_losses_at_once {
        let has_missing_seat = context.unsettled.iter().any(|batch| batch.has_missing_seat);
        (count_firms(network, lost.chain(corrupt)), has_missing_seat)
    } else {
        (count_firms(network, lost), !corrupt.is_empty())
    };
    let seat_count =
        COMMITTEE_SIZE - usize::from(has_missing_seat || resharing.has_unacknowledged_seats());
    let holder_count = seat_count.saturating_sub(firm_count);
    if holder_count < THRESHOLD {
        return Err(MembershipError::TooFewHolders { firm_count, holder_count });
    }
    Ok(())
}
