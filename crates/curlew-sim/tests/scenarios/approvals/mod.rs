//! The rules that the approvals of all motions and policy changes follow, on scripted blocks.

mod interleavings;
mod rules;

use std::ops::Range;

use bytes::Bytes;
use curlew_crypto::{Keystore, PublicKey, SoftwareKeystore};
use curlew_ledger::Ledger;
use curlew_messages::block::BlockResult;
use curlew_messages::entry::{EntryBody, Tag};
use curlew_messages::genesis::{Auditor, AuditorId, Firm, FirmId};
use curlew_messages::maintenance::day::{ClockReading, TimeAttestation, WallTime};
use curlew_messages::maintenance::reaudit::{Request, Rule, RuleVersion};
use curlew_messages::maintenance::{
    ApprovalOutcome, ApprovalReceipt, ApprovalRequest, AuditorChange, Departure, Intent,
    MaintenanceEvent, Motion, Proposal, Setting,
};
use curlew_messages::roster::{RosterChange, RosterChanges};
use curlew_messages::shards::SessionOpening;
use curlew_rules::{Currency, LimitRow, Policy, PolicyPart, ScreeningKey, SizeClass};
use curlew_sim::FIRST_DATE;
use curlew_sim::{Config, Fixture};

use crate::ledger::Chain;
use crate::support::MEMBER;

const FIRM_COUNT: u8 = 8;
const LOSS: Departure = Departure::Loss { is_forced: true };
/// The intents of a command without and with `--supersede`.
const APPROVE: Intent = Intent::Approve { superseded_height: 0 };
const SUPERSEDE: Intent = Intent::Approve { superseded_height: u64::MAX };

/// The arguments of a command.
#[derive(Clone, Debug)]
enum Command {
    Motion(Motion),
    Limits(Vec<LimitRow>),
    /// Lists the party with this number.
    List(usize),
}

impl Command {
    fn from_setting(setting: Setting) -> Self {
        Self::Motion(Motion::ChangeSchedule(vec![setting]))
    }

    fn from_changes(changes: &[RosterChange]) -> Self {
        Self::Motion(Motion::ChangeRoster(RosterChanges(changes.to_vec())))
    }
}

fn create_limit_row(transaction_limit: u64) -> LimitRow {
    let currency = Currency(*b"EUR");
    LimitRow { member: None, counterparty: None, currency, transaction_limit, daily_limit: 9 }
}

fn create_list(number: usize) -> Vec<ScreeningKey> {
    vec![ScreeningKey::from_identifier(&format!("A{number}"))]
}

fn create_key(seed: usize) -> PublicKey {
    SoftwareKeystore::from_seed(&[seed as u8; 32].into()).public_key()
}

fn create_auditor(name: &str, firm: u8, key_seed: usize) -> Auditor {
    let public_key = create_key(key_seed);
    Auditor { name: name.into(), firm: FirmId(firm), public_key, address: "host:1".into() }
}

fn create_auditor_change(
    joiners: &[Auditor],
    leavers: &[AuditorId],
    departure: Departure,
) -> AuditorChange {
    AuditorChange { joiners: joiners.to_vec(), leavers: leavers.to_vec(), departure }
}

/// Admits the firm `name` as `id`, with one auditor and the 4 keys from `key_seed` on.
fn create_firm_admission(name: &str, id: u8, key_seed: usize) -> Command {
    let firm = Firm {
        name: name.into(),
        operator_key: create_key(key_seed),
        ledger_key: create_key(key_seed + 1),
        consensus_key: create_key(key_seed + 2),
        ledger_address: "host:1".into(),
        consensus_address: "host:2".into(),
    };
    let auditor = create_auditor(&format!("{name}-a1"), id, key_seed + 3);
    Command::from_changes(&[
        RosterChange::AddFirm(FirmId(id), firm),
        RosterChange::AddAuditor(auditor),
    ])
}

fn list_receipts(result: &BlockResult) -> impl Iterator<Item = &ApprovalReceipt> {
    result.list_maintenance_events().filter_map(|event| match event {
        MaintenanceEvent::ApprovalReceipt(receipt) => Some(receipt),
        _ => None,
    })
}

impl Chain {
    /// Returns a chain of 8 firms, whose quorum is 6, with the limit 0, the list 0 and a member's session.
    fn with_eight_firms() -> Self {
        let fixture = Fixture::new(&Config::new(0, FIRM_COUNT.into()));
        let mut chain = Self { ledger: Ledger::new(fixture.network.clone()), fixture, height: 0 };
        let policy = Policy::new(3, [create_limit_row(0)], create_list(0), SizeClass::Two).unwrap();
        chain.approve_policy(0..6, 1, 0, &policy).unwrap();
        let opening = SessionOpening { member: MEMBER, session: 1, nonce: Tag([0; 16]) };
        let attest_time = |firm| {
            let attestation = TimeAttestation { firm, time: WallTime::from_date(FIRST_DATE, 0) };
            EntryBody::ClockReading(ClockReading { height: 0, attestation })
        };
        let bodies = chain
            .ledger
            .network()
            .firms()
            .map(attest_time)
            .chain([EntryBody::ShardClaim(opening.into())]);
        let entries = Vec::from_iter(bodies.map(|body| chain.fixture.sign_entry(body)));
        chain.execute_block(0, &entries);
        chain
    }

    fn find_auditor(&self, firm: u8) -> AuditorId {
        let network = self.ledger.network();
        network.auditors().find(|&id| network.get_firm(id) == Some(FirmId(firm))).unwrap()
    }

    fn get_rule_version(&self, rule: Rule) -> RuleVersion {
        RuleVersion { rule, policy: self.ledger.policy().unwrap().0 }
    }

    fn create_reaudit(&self, rule: Rule) -> Command {
        let rule_version = self.get_rule_version(rule);
        Command::Motion(Motion::Reaudit(Request { rule_version, range: 0..u64::MAX }))
    }

    /// Returns the proposal of `command`, and the upload that `firm` makes for it at the latest block.
    fn create_proposal(&self, firm: u8, command: &Command) -> (Proposal, Vec<Bytes>) {
        let (id, content) = self.ledger.policy().unwrap();
        let current = || Policy::decode(content).unwrap();
        let (part, rows, keys) = match command {
            Command::Motion(motion) => return (Proposal::Motion(motion.clone()), Vec::new()),
            Command::Limits(rows) => {
                let rows = [rows.clone(), current().list_leavers_rows(rows)].concat();
                (PolicyPart::Limits, rows, current().iter_list_keys().collect())
            }
            &Command::List(number) => {
                (PolicyPart::SanctionsList, current().limit_rows().to_vec(), create_list(number))
            }
        };
        let policy = Policy::new(3, rows, keys, SizeClass::Two).unwrap();
        let policy = policy.replace_members(&self.ledger.network().list_eligibilities()).unwrap();
        let upload = self.fixture.upload_policy(FirmId(firm), id.version + 1, self.height, &policy);
        (Proposal::Policy(vec![(part, policy.compute_part_digests()[&part])]), upload)
    }

    /// Returns the request of a run of `command`, whose `run_id` is the latest height, and then its upload.
    fn sign_command(&self, firm: u8, command: &Command, intent: Intent) -> Vec<Bytes> {
        let ((proposal, upload), height) = (self.create_proposal(firm, command), self.height);
        let request = ApprovalRequest {
            firm: FirmId(firm),
            height,
            run_id: Some(height),
            intent,
            proposal,
            input_digest: None,
        };
        [vec![self.fixture.sign_entry(EntryBody::ApprovalRequest(request))], upload].concat()
    }

    /// Runs `command` for one of `firms` after the other, and returns the outcome for the last.
    fn run_command(
        &mut self,
        firms: Range<u8>,
        command: &Command,
        intent: Intent,
    ) -> ApprovalOutcome {
        let mut outcomes = Vec::from_iter(firms.map(|firm| {
            let result = self.execute_block(0, &self.sign_command(firm, command, intent));
            let receipts = list_receipts(&result).filter(|it| it.firm == FirmId(firm));
            receipts.last().expect("each run has a receipt").outcome.clone()
        }));
        outcomes.pop().unwrap()
    }

    /// Has the first 6 firms run `command`, and checks that the last of them passes it.
    fn pass_command(&mut self, command: &Command) {
        let outcome = self.run_command(0..6, command, APPROVE);
        assert!(matches!(outcome, ApprovalOutcome::Passed(_)), "{command:?}: {outcome:?}");
        // A change of members reaches the policy in the next block.
        self.execute_block(0, &[]);
    }

    /// Returns the number of approvals of each pending motion and policy change.
    fn count_approvals(&self) -> Vec<usize> {
        let status = self.ledger.get_status();
        let motions = status.pending_motions.iter().map(|(_, firms)| firms.len());
        motions.chain(status.pending_policy_changes.iter().map(|(_, firms)| firms.len())).collect()
    }
}
