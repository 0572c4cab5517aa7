//! Members that join and leave during a simulation.
//!
//! The spare members of [`Config`] have processes and links from the start. Such a gateway is down until
//! the ledger admits its member, and any gateway is down once its member is retired.

use curlew_history::Event as HistoryEvent;
use curlew_messages::genesis::Member;
use curlew_messages::maintenance::Motion;
use curlew_messages::maintenance::day::WallTime;
use curlew_messages::roster::Status;
use curlew_messages::{Network, NodeId};
use curlew_rules::{MemberDirectory, MemberId, Policy, SettlementDate};
use rand::Rng;

use crate::random_run::{Action, TimedActions};
use crate::{Config, DiskState, Simulation};

/// Adds 2 joiners to `config` and `schedule`. The first sends payments, and the second leaves again.
pub(crate) fn add_member_changes(
    config: &mut Config,
    schedule: &mut TimedActions,
    random: &mut impl Rng,
) {
    let [sender, leaver] = [0, 1].map(|offset| MemberId(config.member_count as u8 + offset));
    (config.spare_member_count, config.receive_only_member) = (2, Some(leaver));
    let create_submission =
        || Action::Submit { member: sender, payment_count: 3, resubmission_count: 1 };
    let mut time_ms = 0;
    for action in [
        Action::AddMember(sender),
        create_submission(),
        Action::AddMember(leaver),
        create_submission(),
        Action::RemoveMember(leaver),
        create_submission(),
    ] {
        time_ms += random.random_range(0..2500);
        schedule.push((time_ms, action));
    }
}

impl Simulation {
    /// Returns the motion that admits the spare `member` from `first_date` on.
    pub fn create_admission(&self, member: MemberId, first_date: Option<SettlementDate>) -> Motion {
        let record =
            self.fixture.extended_network.get_member_record(member).expect("it is a spare");
        let member = Member { name: record.name.clone(), public_key: record.public_key };
        Motion::AddMember { member, first_date }
    }

    /// Has a quorum admit the spare `member`, unless the one before it is still pending and could
    /// take its index.
    pub fn add_member(&mut self, member: MemberId) {
        if usize::from(member.0) == self.network().member_count() {
            self.approve_motion(&self.create_admission(member, None));
        }
    }

    /// Has a quorum remove `member`. The ledger needs an attested time for that.
    pub fn remove_member(&mut self, member: MemberId) {
        if self.get_status().days.attested_time.is_none() {
            self.attest_time(WallTime::from_date(self.client.get_date(), 0));
            self.run_for(500);
        }
        self.approve_motion(&Motion::RemoveMember(member));
    }

    /// Returns the members that there have been, and any spare ones up to `sender`.
    pub(crate) fn list_known_members(&self, sender: MemberId) -> MemberDirectory {
        let member_count = self.network().member_count().max(usize::from(sender.0) + 1);
        MemberDirectory::new(&self.fixture.members.names()[..member_count])
            .expect("the names are valid")
    }

    pub(crate) fn list_honest_senders(&self) -> Vec<MemberId> {
        let members = self.list_honest_members().into_iter();
        members.filter(|&member| Some(member) != self.config.receive_only_member).collect()
    }

    /// Starts the gateways of the members that the last block admitted, and stops those it retired.
    pub(crate) fn update_gateways(&mut self, previous: &Network, network: &Network) {
        for (member, record) in network.member_records() {
            let node = NodeId::Gateway(member);
            if previous.get_status(node).is_none() {
                self.record_event(HistoryEvent::MemberAdmission {
                    member,
                    name: record.name.clone(),
                });
                self.start_admitted_node(node);
            }
            if record.status == Status::Retired && previous.is_current(node) {
                self.get_process(node).crash_count += 1;
                self.crash_node(node, DiskState::Current);
            }
        }
    }

    /// Records a policy that the ledger has derived. It replaces a pending proposal of its version.
    pub(crate) fn record_derived_policy(&mut self) {
        let Some((id, content)) = self.consensus.replica.ledger.policy() else { return };
        let index = id.version as usize - 1;
        if self.policies.get(index).is_some_and(|policy| policy.digest() == id.digest) {
            return;
        }
        let content = content.to_vec();
        self.discard_pending_policy(id.version);
        self.policies.push(Policy::decode(&content).expect("the policy is in force"));
        self.record_event(HistoryEvent::Policy { version: id.version, content });
    }

    /// Proposes the first policy again if a change of members has voided its upload.
    pub(crate) fn repeat_first_policy(&mut self) {
        let is_outdated = self.policies[0].eligibilities() != self.network().list_eligibilities();
        if is_outdated && self.consensus.replica.ledger.policy().is_none() {
            self.discard_pending_policy(1);
            self.change_policy();
        }
    }

    fn discard_pending_policy(&mut self, pending_version: u64) {
        self.discarded_policies.extend(self.policies.drain(pending_version as usize - 1..));
        self.client.history.retain(|record| {
            !matches!(record.event, HistoryEvent::Policy { version, .. } if version == pending_version)
        });
    }
}
