//! The commands of 8 firms for every kind of motion, interleaved, delayed, repeated and corrected at
//! random, against a model of what each firm asks for.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::NodeId;
use curlew_messages::block::Event;
use curlew_messages::genesis::Member;
use curlew_messages::maintenance::LostTransaction;
use curlew_rules::{MemberId, PublicTerms, SettlementDate, TransactionKind};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;

const SEED_COUNT: usize = 10 * KIND_COUNT;
const STEP_COUNT: usize = 250;
const KIND_COUNT: usize = 23;
/// The kinds below this one have their value 0 in force at the start.
const FIRST_UNSET_KIND: usize = 4;
const LIMITS_KIND: usize = 2;
const REFRESH_KIND: usize = 4;
const REAUDIT_KINDS: [usize; 2] = [5, 22];

/// Returns a command for each value of the subject `kind`. No subject depends on another, except the
/// re-audits on the limits and on each other.
fn list_commands(chain: &Chain, kind: usize) -> Vec<Command> {
    let list_values = |create: &dyn Fn(usize) -> Command| (0..3).map(create).collect();
    let list_motions =
        |create: &dyn Fn(usize) -> Motion| list_values(&|it| Command::Motion(create(it)));
    let list_changes = |create: &dyn Fn(usize) -> RosterChange| {
        list_values(&|it| Command::from_changes(&[create(it)]))
    };
    let get_seed = |value| 10 * kind + value;
    let (auditor, firm, member) = (chain.find_auditor(0), FirmId(7), MemberId(1));
    let motion = match kind {
        0 => {
            return list_values(&|it| {
                Command::from_setting(Setting::Retention([None, Some(1 << 20), Some(1 << 40)][it]))
            });
        }
        1 => {
            let interval_ms = chain.ledger.get_status().schedule.checkpoint_interval_ms;
            return list_values(&|it| {
                Command::from_setting(Setting::CheckpointInterval(interval_ms ^ it as u64))
            });
        }
        LIMITS_KIND => {
            return list_values(&|it| Command::Limits(vec![create_limit_row(it as u64)]));
        }
        3 => return list_values(&Command::List),
        REFRESH_KIND => Motion::Refresh,
        5 => return vec![chain.create_reaudit(Rule::CounterpartyLimit)],
        6 => Motion::CancelReaudit(chain.get_rule_version(Rule::Sanctions)),
        7 => Motion::CutOffDay(SettlementDate(1)),
        8 => Motion::CloseDay(SettlementDate(1)),
        9 => Motion::RemoveMember(MemberId(2)),
        10 => Motion::ChangeRoster(RosterChanges(vec![RosterChange::DrainFirm(FirmId(6))])),
        11 => Motion::ChangeAuditors(create_auditor_change(&[], &[chain.find_auditor(1)], LOSS)),
        12 => Motion::DeclareFirmLost(
            FirmId(2),
            create_auditor_change(&[], &[chain.find_auditor(2)], LOSS),
        ),
        13 => {
            return list_changes(&|it| RosterChange::MoveAuditor {
                auditor,
                address: format!("host:{it}"),
            });
        }
        14 => {
            return list_changes(&|it| RosterChange::MoveLedgerNode {
                firm,
                ledger_address: format!("host:{it}"),
                consensus_address: "host:9".into(),
            });
        }
        15 => {
            return list_changes(&|it| RosterChange::RotateGatewayKey {
                member,
                public_key: create_key(get_seed(it)),
            });
        }
        16 => {
            return list_changes(&|it| RosterChange::RotateOperatorKey {
                firm,
                public_key: create_key(get_seed(it)),
            });
        }
        17 => {
            return list_changes(&|it| RosterChange::RotateLedgerKeys {
                firm,
                ledger_key: create_key(get_seed(it)),
                consensus_key: create_key(get_seed(it + 3)),
            });
        }
        18 => {
            return list_motions(&|it| {
                let joiners = [create_auditor("joiner", 3, get_seed(it))];
                Motion::ChangeAuditors(create_auditor_change(
                    &joiners,
                    &[chain.find_auditor(3)],
                    Departure::Drain,
                ))
            });
        }
        19 => {
            return list_motions(&|it| Motion::AddMember {
                member: Member { name: "member".into(), public_key: create_key(get_seed(it)) },
                first_date: None,
            });
        }
        // No transaction is lost, so the decision on a write-off is always a refusal.
        20 => {
            return list_motions(&|it| {
                let terms = PublicTerms {
                    kind: TransactionKind::Payment,
                    currency: Currency(*b"EUR"),
                    settlement_date: SettlementDate(1),
                    size_class: SizeClass::Two,
                };
                Motion::WriteOff(
                    (0..=it as u64)
                        .map(|position| LostTransaction { position, member, terms })
                        .collect(),
                )
            });
        }
        22 => {
            let rule_version = chain.get_rule_version(Rule::CounterpartyLimit);
            Motion::ReauditDates(Request { rule_version, range: 1..9 }, [SettlementDate(1); 2])
        }
        _ => return list_values(&|it| create_firm_admission("firm", FIRM_COUNT, get_seed(4 * it))),
    };
    vec![Command::Motion(motion)]
}

/// A run of a command. No two have the same `height`.
#[derive(Clone, Copy, Debug)]
struct Run {
    firm: u8,
    value: usize,
    height: u64,
    intent: Intent,
}

/// What is expected of one subject.
#[derive(Default)]
struct SubjectModel {
    kind: usize,
    commands: Vec<Command>,
    value_in_force: Option<usize>,
    /// The latest decision that passed.
    decision_height: u64,
    /// By value, the latest refusal.
    refusal_heights: BTreeMap<usize, u64>,
    passed_values: BTreeSet<usize>,
    /// By firm and value, the block that last counted an approval or found it in force, and its run's height.
    approval_heights: BTreeMap<(u8, usize), (u64, u64)>,
    /// By firm, the height of its latest run that took effect.
    run_heights: BTreeMap<u8, u64>,
    /// By firm, the value of that run while it is undecided.
    pending_values: BTreeMap<u8, usize>,
}

impl SubjectModel {
    /// Checks that `outcome` is justified as the first receipt of `run`, in the block at `height`.
    fn apply_receipt(
        &mut self,
        run @ Run { firm, value, .. }: Run,
        outcome: &ApprovalOutcome,
        height: u64,
    ) {
        let is_stale = run.height < self.decision_height;
        let is_latest = self.run_heights.get(&firm) < Some(&run.height);
        let is_pending = self.pending_values.get(&firm) == Some(&value);
        let mut is_in_force = self.value_in_force == Some(value);
        let approval_height = self.approval_heights.get(&(firm, value));
        let mut is_repetition = run.intent == APPROVE
            && (self.passed_values.contains(&value)
                || approval_height.is_some_and(|&(block_height, run_height)| {
                    block_height <= self.decision_height
                        || self.run_heights.get(&firm) > Some(&run_height)
                }));
        if self.kind == REFRESH_KIND {
            is_in_force &= is_stale || run.intent == APPROVE && self.pending_values.is_empty();
            is_repetition = false;
        }
        let is_justified = match outcome {
            ApprovalOutcome::Unchanged { .. } => is_in_force,
            _ if is_in_force => false,
            ApprovalOutcome::Pending(_) => is_pending || is_latest && !is_stale && !is_repetition,
            ApprovalOutcome::Superseded(_) => is_repetition,
            ApprovalOutcome::Voided(_) => is_stale,
            ApprovalOutcome::Replaced => !is_latest,
            ApprovalOutcome::Refused(_) => self.refusal_heights.get(&value) > Some(&run.height),
            _ => false,
        };
        assert!(is_justified, "kind {}: {run:?} got {outcome:?}", self.kind);
        if let ApprovalOutcome::Pending(_)
        | ApprovalOutcome::Unchanged { decision_height: None, .. } = outcome
        {
            self.approval_heights.insert((firm, value), (height, run.height));
        } else if !is_in_force {
            return;
        }
        if is_latest {
            self.run_heights.insert(firm, run.height);
            self.pending_values.remove(&firm);
            self.pending_values.extend((!is_in_force).then_some((firm, value)));
        }
    }

    /// Returns the value that `result` decides, and whether it passed.
    fn find_decision(&self, chain: &Chain, result: &BlockResult) -> Option<(usize, bool)> {
        let is_adoption = |event: &Event| matches!(event, Event::PolicyAdopted(_));
        let policy = (result.events.iter().any(is_adoption))
            .then(|| Policy::decode(chain.ledger.policy().unwrap().1).unwrap());
        self.commands.iter().enumerate().find_map(|(value, command)| {
            let has_content = match command {
                Command::Limits(rows) => policy.as_ref()?.limit_rows() == rows,
                &Command::List(number) => policy.as_ref()?.sanctions_keys() == create_list(number),
                Command::Motion(motion) => {
                    return result.list_maintenance_events().find_map(|event| match event {
                        MaintenanceEvent::Decided(it) if it.motion == motion.compute_digest() => {
                            Some((value, it.result.is_ok()))
                        }
                        _ => None,
                    });
                }
            };
            (has_content && self.value_in_force != Some(value)).then_some((value, true))
        })
    }

    /// Checks that `result` decides a value exactly if that is the latest of `quorum` firms.
    fn check_decision(&mut self, chain: &Chain, result: &BlockResult, quorum: usize) -> bool {
        let has_quorum = |value: &usize| {
            self.pending_values.values().filter(|it| *it == value).count() >= quorum
        };
        let (expected, decision) = ((0..3).find(has_quorum), self.find_decision(chain, result));
        assert_eq!(decision.map(|(value, _)| value), expected, "kind {}", self.kind);
        match decision {
            Some((value, true)) => {
                (self.value_in_force, self.decision_height) = (Some(value), chain.height);
                self.passed_values.insert(value);
                self.pending_values.clear();
            }
            Some((value, false)) => {
                self.refusal_heights.insert(value, chain.height);
                self.pending_values.retain(|_, pending| *pending != value);
            }
            None => {}
        }
        decision.is_some()
    }
}

/// Returns the kind of each decision.
fn run_seed(seed: usize) -> Vec<usize> {
    let (mut rng, mut chain) = (ChaCha8Rng::seed_from_u64(seed as u64), Chain::with_eight_firms());
    chain.submit_batches(MEMBER, 0..1);
    chain.pass_command(&chain.create_reaudit(Rule::Sanctions));
    let mut kinds = BTreeSet::from([
        seed % KIND_COUNT,
        rng.random_range(0..KIND_COUNT),
        rng.random_range(0..FIRST_UNSET_KIND),
    ]);
    if let Some(reaudit) = REAUDIT_KINDS.into_iter().find(|kind| kinds.contains(kind)) {
        kinds.retain(|kind| {
            *kind == reaudit || *kind != LIMITS_KIND && !REAUDIT_KINDS.contains(kind)
        });
    }
    let mut models = Vec::from_iter(kinds.into_iter().map(|kind| SubjectModel {
        kind,
        commands: list_commands(&chain, kind),
        value_in_force: (kind < FIRST_UNSET_KIND).then_some(0),
        ..SubjectModel::default()
    }));
    let (mut delayed, mut ordered, mut decided_kinds) = (Vec::new(), Vec::new(), Vec::new());
    let mut common_value = 1;
    for _ in 0..STEP_COUNT {
        if rng.random_bool(0.02) {
            common_value = rng.random_range(0..3);
        }
        let (index, firm) = (rng.random_range(0..models.len()), rng.random_range(0..FIRM_COUNT));
        let value = if rng.random_bool(0.85) { common_value } else { rng.random_range(0..3) };
        let value = value % models[index].commands.len();
        // With `--supersede`, a second re-audit would start under each further policy version.
        let is_final =
            REAUDIT_KINDS.contains(&models[index].kind) && models[index].value_in_force.is_some();
        let intent = if is_final || rng.random() { APPROVE } else { SUPERSEDE };
        let entry = chain.sign_command(firm, &models[index].commands[value], intent).remove(0);
        delayed.push((index, Run { firm, value, height: chain.height, intent }, entry));

        // A block has one new request, the upload of its waiting command, and a replayed request.
        let next =
            (delayed.len() > seed % 7).then(|| delayed.remove(rng.random_range(0..delayed.len())));
        let mut entries = Vec::from_iter(ordered.choose(&mut rng).cloned());
        if let Some((index, run, entry)) = &next {
            ordered.push(entry.clone());
            entries.push(entry.clone());
            entries.extend(chain.create_proposal(run.firm, &models[*index].commands[run.value]).1);
        }
        let has_current_key = |chain: &Chain, firm| {
            let operator = NodeId::Operator(FirmId(firm));
            chain.ledger.network().get_public_key(operator)
                == chain.fixture.network.get_public_key(operator)
        };
        let next = next.filter(|(_, run, _)| has_current_key(&chain, run.firm));
        let quorum = chain.ledger.network().firm_quorum();
        let result = chain.execute_block(0, &entries);
        if let Some((index, run, _)) = next {
            let receipt = list_receipts(&result).find(|it| it.run_id == run.height);
            models[index].apply_receipt(
                run,
                &receipt.expect("each run has a receipt").outcome,
                chain.height,
            );
        }
        for model in &mut models {
            decided_kinds
                .extend(model.check_decision(&chain, &result, quorum).then_some(model.kind));
            model.pending_values.retain(|&firm, _| has_current_key(&chain, firm));
        }
        // Changes of members and keys reach the policy and its approvals in the next block.
        let result = chain.execute_block(0, &[]);
        assert!(list_receipts(&result).all(|receipt| receipt.outcome == ApprovalOutcome::Expired));
        if rng.random_bool(0.05) {
            chain.ledger.restore_snapshot(&chain.ledger.to_snapshot()).unwrap();
        }
    }
    decided_kinds
}

#[test]
fn value_is_decided_exactly_when_it_is_the_latest_of_a_quorum() {
    let mut decision_counts = [0; KIND_COUNT];
    for seed in 0..SEED_COUNT {
        let kinds =
            std::panic::catch_unwind(|| run_seed(seed)).unwrap_or_else(|_| panic!("seed {seed}"));
        kinds.into_iter().for_each(|kind| decision_counts[kind] += 1);
    }
    assert!(decision_counts.iter().all(|&count| count >= 10), "{decision_counts:?}");
}
