//! Draws a network, an adversary, a workload and a fault schedule from one seed, and runs them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use curlew_history::{PROMISED_COMMITTEE_SIZE, VERDICT_TIMEOUT_MS};
use curlew_messages::byzantine::{AuditorBehaviour, Behaviour};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::reaudit::Rule;
use curlew_messages::maintenance::{Departure, Motion};
use curlew_messages::roster::{MIN_AUDITING_FIRM_COUNT, RosterChange, RosterChanges};
use curlew_messages::{NodeId, ProtocolVersion};
use curlew_rules::MemberId;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::acceptance_faults::{add_evidence_losses, configure_acceptance_faults};
use crate::members::add_member_changes;
use crate::random_jobs::{add_job_liars, add_jobs};
use crate::random_replicas::add_replica_faults;
use crate::voids::{add_voids, configure_voids};
use crate::vote_faults::add_vote_losses;
use crate::{
    Config, DiskState, Fault, FeedBehaviour, PausePattern, PlantedBug, RunResult, Simulation,
};

/// Actions with their times, in any order.
pub(crate) type TimedActions = Vec<(u64, Action)>;

#[derive(Debug)]
pub(crate) enum Action {
    Submit {
        member: MemberId,
        payment_count: usize,
        resubmission_count: usize,
    },
    ChangePolicy,
    /// The firms cut off the date, and members go on to the next one.
    EndDate,
    /// Members state their balances on the dates whose totals are fixed.
    FileStatements,
    /// Closes the oldest date that has ended and is open.
    CloseDate,
    ChangeAuditors {
        joiner_count: usize,
        leavers: Vec<AuditorId>,
        departure: Departure,
    },
    AddMember(MemberId),
    RemoveMember(MemberId),
    /// Changes a ledger node's address, which starts an epoch.
    MoveLedgerNode(FirmId),
    /// Submits a payment for the date that has ended last.
    SubmitLate(MemberId),
    Void(MemberId),
    VoidBeforeSubmission(MemberId),
    RepeatVoided(MemberId),
    Refresh,
    /// Takes the next step of a rolling upgrade.
    AdvanceUpgrade,
    Reaudit(Rule, Range<u64>),
    Corruption(AuditorId, Range<u64>),
    /// Sends SIGTERM to a gateway process.
    Drain(NodeId),
    LookUpPayments(MemberId),
    RequestListing(MemberId),
    BeginFault(Fault),
    /// With the index of its `BeginFault` in the schedule.
    EndFault(usize),
}

/// Runs the simulation that `seed` determines. `planted_bug` is `None` except in tests of the checks.
pub fn run_seed(seed: u64, planted_bug: Option<PlantedBug>) -> RunResult {
    run_random_schedule(seed, planted_bug, 1, None, Extra::None)
}

/// Like [`run_seed`], with 2 to 4 gateway processes for the first member, and further faults of those.
pub fn run_replicated_seed(seed: u64) -> RunResult {
    run_random_schedule(seed, None, 2 + (seed % 3) as usize, None, Extra::None)
}

/// Like [`run_seed`], with a block retention of 1 s, and for every fourth seed 3 gateway processes.
pub fn run_pruned_seed(seed: u64) -> RunResult {
    run_random_schedule(seed, None, if seed % 4 == 3 { 3 } else { 1 }, Some(1000), Extra::None)
}

/// Like [`run_pruned_seed`] for odd seeds and [`run_seed`] for even ones, during a rolling upgrade. In a
/// release without the next version, every node then has the view of a gateway that lags.
pub fn run_upgraded_seed(seed: u64) -> RunResult {
    let replica_count = if seed % 4 == 3 { 3 } else { 1 };
    run_random_schedule(seed, None, replica_count, (seed % 2 == 1).then_some(1000), Extra::Upgrade)
}

/// Like [`run_seed`] with 12 firms, of which 1 or 2 are throttled and the others busy, and with steady payments
/// of all members, which the ledger needs to find them slow. Every fourth seed has 3 gateway processes.
pub fn run_slow_seed(seed: u64) -> RunResult {
    run_random_schedule(seed, None, if seed % 4 == 3 { 3 } else { 1 }, None, Extra::SlowHosts)
}

/// Like [`run_seed`], with voids. Half of the seeds have 3 gateway processes, and a third prune their blocks.
pub fn run_voided_seed(seed: u64, planted_bug: Option<PlantedBug>) -> RunResult {
    let (replica_count, block_retention_ms) = (1 + 2 * (seed % 2), (seed % 3 == 2).then_some(1000));
    run_random_schedule(seed, planted_bug, replica_count as usize, block_retention_ms, Extra::Voids)
}

/// What a run has beside the schedule of [`run_seed`].
#[derive(Clone, Copy, PartialEq)]
enum Extra {
    None,
    Upgrade,
    SlowHosts,
    Voids,
}

fn add_slow_hosts(simulation: &mut Simulation, schedule: &mut TimedActions, random: &mut impl Rng) {
    let duration_ms = random.random_range(5000..20_000);
    let throttled = [(); 2].map(|()| FirmId(random.random_range(0..12)));
    for firm in (0..12).map(FirmId) {
        let pattern = match throttled.contains(&firm) {
            true => {
                PausePattern { min_pause_ms: 240, max_pause_ms: 240, ..PausePattern::THROTTLED }
            }
            false => PausePattern::create_busy(3, 200),
        };
        simulation.schedule_pauses(
            &simulation.list_firm_nodes(firm),
            pattern,
            firm.0.into(),
            duration_ms,
        );
    }
    let members = (0..simulation.config.member_count as u8).map(MemberId);
    for member in members.filter(|&it| Some(it) != simulation.config.receive_only_member) {
        let create =
            |time_ms| (time_ms, Action::Submit { member, payment_count: 1, resubmission_count: 0 });
        schedule.extend((0..4000).step_by(150).map(create));
    }
}

fn run_random_schedule(
    seed: u64,
    planted_bug: Option<PlantedBug>,
    replica_count: usize,
    block_retention_ms: Option<u64>,
    extra: Extra,
) -> RunResult {
    let has_voids = extra == Extra::Voids;
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    // The simulation draws its delays from stream 0.
    random.set_stream(1);
    let mut config =
        Config { planted_bug, replica_count, block_retention_ms, ..draw_config(seed, &mut random) };
    config.skips_logs = block_retention_ms.is_some() && seed % 4 < 2;
    if extra == Extra::SlowHosts {
        config.auditor_counts.resize(12, 1);
    }
    if extra == Extra::Upgrade {
        config.genesis_version = ProtocolVersion::LATEST as u32 - 1;
    }
    let mut acceptance_random = ChaCha8Rng::seed_from_u64(seed);
    acceptance_random.set_stream(4);
    if acceptance_random.random() {
        configure_acceptance_faults(&mut config, &mut acceptance_random);
    }
    let mut churn_random = ChaCha8Rng::seed_from_u64(seed);
    churn_random.set_stream(2);
    let mut churn = draw_churn(&mut config, &mut churn_random);
    if churn_random.random_ratio(1, 5) {
        add_member_changes(&mut config, &mut churn, &mut churn_random);
    }
    let mut job_random = ChaCha8Rng::seed_from_u64(seed);
    job_random.set_stream(3);
    let has_jobs = job_random.random_ratio(2, 3);
    if has_jobs {
        add_job_liars(&mut config, &mut job_random);
    }
    let mut void_random = ChaCha8Rng::seed_from_u64(seed);
    void_random.set_stream(95);
    if has_voids {
        configure_voids(&mut config, &mut void_random);
    }
    tracing::debug!("{config:?}");
    let mut simulation = Simulation::new(config.with_short_day_windows());
    simulation.enforce_log_loss_bound();
    // Faults during payments often exceed the bounds of the jobs, so some seeds have none.
    let has_faults = !has_jobs || job_random.random();
    let mut schedule = draw_schedule(&simulation, has_faults, &mut random);
    schedule.extend(churn);
    if simulation.config.acceptance_faults.is_some() {
        add_evidence_losses(&simulation.config, &mut schedule, &mut acceptance_random);
    }
    if has_jobs {
        add_jobs(&simulation, &mut schedule, &mut job_random);
    }
    if replica_count > 1 {
        add_replica_faults(&simulation.config, &mut schedule, &mut random);
    }
    let mut vote_random = ChaCha8Rng::seed_from_u64(seed);
    vote_random.set_stream(5);
    if has_faults && vote_random.random_ratio(1, 3) {
        add_vote_losses(&simulation.config, &mut schedule, &mut vote_random);
    }
    if extra == Extra::SlowHosts {
        add_slow_hosts(&mut simulation, &mut schedule, &mut random);
    }
    if extra == Extra::Upgrade {
        let interval_ms = random.random_range(500..3000);
        schedule.extend((1..=8).map(|step| (step * interval_ms, Action::AdvanceUpgrade)));
    }
    if has_voids {
        add_voids(&simulation.config, &mut schedule, &mut void_random);
    }
    let mut schedule: Vec<_> = schedule.into_iter().enumerate().collect();
    schedule.sort_by_key(|&(_, (time_ms, _))| time_ms);
    let mut faults = BTreeMap::new();
    let (mut ended_dates, mut unfiled_groups) = (VecDeque::new(), Vec::new());
    for (index, (time_ms, action)) in schedule {
        simulation.run_for(time_ms.saturating_sub(simulation.now_ms()));
        tracing::debug!("{time_ms} {action:?}");
        match action {
            Action::Submit { member, payment_count, resubmission_count } => {
                simulation.submit_payments(member, payment_count, resubmission_count);
            }
            Action::ChangePolicy => simulation.change_policy(),
            Action::EndDate => ended_dates.push_back(simulation.end_date(&mut unfiled_groups)),
            Action::FileStatements => unfiled_groups.retain(|&it| !simulation.file_statement(it)),
            Action::CloseDate => {
                let date = ended_dates.pop_front().expect("a date ends before it closes");
                simulation.approve_motion(&Motion::CloseDay(date));
            }
            Action::ChangeAuditors { joiner_count, leavers, mut departure } => {
                if let Departure::Loss { is_forced } = &mut departure {
                    *is_forced |= joiner_count == 0 && leaves_too_few_firms(&simulation, &leavers);
                }
                simulation.change_auditors(joiner_count, &leavers, departure);
            }
            Action::AddMember(member) => simulation.add_member(member),
            Action::RemoveMember(member) => simulation.remove_member(member),
            Action::MoveLedgerNode(firm) => {
                let [ledger_address, consensus_address] =
                    [1, 2].map(|port| format!("host-{time_ms}:{port}"));
                let change =
                    RosterChange::MoveLedgerNode { firm, ledger_address, consensus_address };
                simulation.approve_motion(&Motion::ChangeRoster(RosterChanges(vec![change])));
            }
            Action::SubmitLate(member) => simulation.submit_late_payment(member),
            Action::AdvanceUpgrade => simulation.advance_upgrade(),
            Action::Void(member) => simulation.void_random_payments(member),
            Action::VoidBeforeSubmission(member) => _ = simulation.void_before_submission(member),
            Action::RepeatVoided(member) => simulation.repeat_voided_payments(member),
            Action::Refresh => simulation.approve_motion(&Motion::Refresh),
            Action::Reaudit(rule, range) => simulation.request_reaudit(rule, range),
            Action::Corruption(auditor, positions) => simulation.corrupt_rows(auditor, positions),
            Action::Drain(gateway) => simulation.drain_gateway(gateway),
            Action::LookUpPayments(member) => simulation.request_states(member),
            Action::RequestListing(member) => simulation.request_synchronized_listing(member),
            Action::BeginFault(fault) => drop(faults.insert(index, simulation.begin_fault(fault))),
            Action::EndFault(index) => simulation.end_fault(faults[&index]),
        }
    }
    check_payment_liveness(&mut simulation, &mut random);
    // A late daily verdict shows only in a run that goes on for long enough.
    if job_random.random_ratio(1, 10) {
        simulation.run_for(2 * VERDICT_TIMEOUT_MS + 10_000);
    }

    // A removal changes the policy, and may follow the last scheduled payment.
    if simulation.config.receive_only_member.is_some() {
        check_payment_liveness(&mut simulation, &mut random);
    }
    simulation.wait_for_jobs();
    simulation.record_reaudits();
    simulation.record_holder_counts();
    simulation.finish()
}

/// Whether the ledger refuses an unforced loss of `leavers` for the number of firms that would remain.
fn leaves_too_few_firms(simulation: &Simulation, leavers: &[AuditorId]) -> bool {
    let firm_count = simulation.count_firms(|id| simulation.is_active(id));
    simulation.count_firms(|id| simulation.is_active(id) && !leavers.contains(&id))
        < firm_count.min(MIN_AUDITING_FIRM_COUNT)
}

/// Submits a payment if the network must accept one, and waits for quiescence.
fn check_payment_liveness(simulation: &mut Simulation, random: &mut impl Rng) {
    if must_accept_payments(simulation) {
        let member = *simulation.list_honest_senders().choose(random).expect("1 member cheats");
        simulation.submit_payments(member, 1, usize::MAX);
    }
    simulation.wait_for_quiescence();
}

/// Whether 7 firms have an active auditor that acknowledges.
fn must_accept_payments(simulation: &Simulation) -> bool {
    let is_withholder = |id| {
        simulation.config.faulty_auditors.get(&id)
            == Some(&AuditorBehaviour::WithheldAcknowledgements)
    };
    let acknowledging_count =
        simulation.count_firms(|id| simulation.is_active(id) && !is_withholder(id));
    acknowledging_count >= PROMISED_COMMITTEE_SIZE
}

pub(crate) fn add_fault(schedule: &mut TimedActions, time_ms: Range<u64>, fault: Fault) {
    let index = schedule.len();
    schedule.extend([
        (time_ms.start, Action::BeginFault(fault)),
        (time_ms.end, Action::EndFault(index)),
    ]);
}

pub(crate) fn choose<T: Copy>(options: &[T], random: &mut impl Rng) -> T {
    *options.choose(random).expect("there are options")
}

fn draw_config(seed: u64, random: &mut impl Rng) -> Config {
    let firm_count = random.random_range(7..=12);
    let mut config = Config {
        auditor_counts: (0..firm_count).map(|_| choose(&[1, 1, 2], random)).collect(),
        member_count: random.random_range(2..=4),
        max_link_delay_ms: choose(&[1, 10, 60], random),
        max_work_delay_ms: choose(&[2, 20, 200], random),
        block_interval_ms: choose(&[25, 60, 150], random),
        ..Config::new(seed, firm_count)
    };
    let (mut auditor_behaviours, mut member_behaviours) = (Vec::new(), Vec::new());
    for (_, behaviour) in Behaviour::ALL {
        match behaviour {
            Behaviour::Auditor(behaviour) => auditor_behaviours.push(behaviour),
            Behaviour::Member(behaviour) => member_behaviours.push(behaviour),
        }
    }
    let auditors = (0..config.auditor_counts.iter().sum::<usize>() as u16).map(AuditorId);
    let liar_count = choose(&[0, 0, 1, 2, 3], random);
    let common_behaviour = random.random_bool(0.5).then(|| choose(&auditor_behaviours, random));
    for auditor in auditors.choose_multiple(random, liar_count) {
        let behaviour = common_behaviour.unwrap_or_else(|| choose(&auditor_behaviours, random));
        config.faulty_auditors.insert(auditor, behaviour);
    }
    if random.random_bool(0.5) {
        let member = MemberId(random.random_range(0..config.member_count as u8));
        config.faulty_members.insert(member, choose(&member_behaviours, random));
    }
    let faulty_count = random.random_range(0..=curlew_beacon::get_fault_tolerance(firm_count));
    // Consecutive firms are the worst case: they propose in a row, and followers rotate through them.
    let (first_firm, stride) = (random.random_range(0..firm_count), choose(&[1, 1, 3], random));
    for index in (0..faulty_count).map(|number| (first_firm + number * stride) % firm_count) {
        config.faulty_ledger_nodes.insert(FirmId(index as u8), choose(&FeedBehaviour::ALL, random));
    }
    config.schedule.checkpoint_interval_ms = choose(&[2000, 5000, 30_000], random);
    config
}

/// Returns up to 3 changes of the auditors for a third of the seeds, and adds the spare auditors
/// that they need to `config`. The ledger refuses some of them.
fn draw_churn(config: &mut Config, random: &mut impl Rng) -> TimedActions {
    let firms = (0..).map(FirmId).zip(&config.auditor_counts);
    let mut firm_by_auditor: Vec<_> =
        firms.flat_map(|(firm, &count)| std::iter::repeat_n(firm, count)).collect();
    let (mut changes, mut time_ms) = (Vec::new(), 0);
    for _ in 0..choose(&[0, 0, 0, 0, 0, 0, 1, 2, 3], random) {
        let index = random.random_range(0..firm_by_auditor.len());
        let (joiner_count, leaver_count) = choose(&[(1, 0), (0, 1), (1, 1), (1, 1)], random);
        let spare_firms = vec![firm_by_auditor[index]; joiner_count];
        firm_by_auditor.extend(&spare_firms);
        config.spare_auditor_firms.extend(spare_firms);
        let leavers = vec![AuditorId(index as u16); leaver_count];
        let departure = choose(&[Departure::Drain, Departure::Loss { is_forced: false }], random);
        time_ms += random.random_range(0..4000);
        changes.push((time_ms, Action::ChangeAuditors { joiner_count, leavers, departure }));
    }
    changes
}

fn draw_schedule(simulation: &Simulation, has_faults: bool, random: &mut impl Rng) -> TimedActions {
    let end_ms = random.random_range(3000..10_000);
    let mut schedule = Vec::new();
    for _ in 0..random.random_range(4..12) {
        let submission = Action::Submit {
            member: MemberId(random.random_range(0..simulation.config.member_count as u8)),
            // The large size spans several submissions and batches.
            payment_count: if random.random_ratio(1, 400) {
                600
            } else {
                random.random_range(1..8)
            },
            resubmission_count: random.random_range(0..2),
        };
        schedule.push((random.random_range(0..end_ms), submission));
    }
    let submission_times: Vec<_> = schedule.iter().map(|&(time_ms, _)| time_ms).collect();
    // Most faults and policy changes interrupt a payment.
    let path_ms = 4 * (simulation.config.block_interval_ms + simulation.config.max_link_delay_ms);
    let draw_time =
        |random: &mut _| choose(&submission_times, random) + Rng::random_range(random, 0..path_ms);
    for _ in 0..random.random_range(0..3) {
        schedule.push((draw_time(random).saturating_sub(path_ms / 2), Action::ChangePolicy));
    }
    for _ in 0..random.random_range(0..9) * u8::from(has_faults) {
        let start_ms = draw_time(random);
        let max_duration_ms = choose(&[50, 500, 2000, 2000, 6000, 15_000], random);
        let fault_end_ms = start_ms + random.random_range(1..max_duration_ms);
        add_fault(&mut schedule, start_ms..fault_end_ms, draw_fault(simulation, random));
    }
    for _ in 0..random.random_range(0..3) {
        let end_ms = draw_time(random) + choose(&[0, 1500], random);
        schedule.push((end_ms, Action::EndDate));
        schedule.extend((1..=12).map(|step| (end_ms + 400 * step, Action::FileStatements)));
        schedule.push((end_ms + choose(&[1, path_ms, 2000], random), Action::CloseDate));
        let member = MemberId(random.random_range(0..simulation.config.member_count as u8));
        schedule.push((end_ms + random.random_range(1..3000), Action::SubmitLate(member)));
    }
    schedule
}

pub(crate) fn draw_fault(simulation: &Simulation, random: &mut impl Rng) -> Fault {
    let nodes: Vec<_> = simulation.list_nodes().collect();
    let network = &simulation.fixture.extended_network;
    let firm = network.firms().choose(random).expect("a network has firms");
    let is_in_firm = |node: &NodeId| match *node {
        NodeId::Auditor(auditor) => network.get_firm(auditor) == Some(firm),
        other => other == NodeId::Ledger(firm),
    };
    let group = match random.random_range(0..8) {
        0 | 1 => {
            vec![NodeId::Gateway(simulation.list_members().choose(random).expect("has members"))]
        }
        2 | 3 => vec![NodeId::Auditor(network.auditors().choose(random).expect("has auditors"))],
        4 | 5 => nodes.iter().copied().filter(is_in_firm).collect(),
        _ => {
            let node_count = random.random_range(1..=nodes.len() / 2);
            nodes.choose_multiple(random, node_count).copied().collect()
        }
    };
    let others = nodes.iter().copied().filter(|node| !group.contains(node)).collect();
    match random.random_range(0..16) {
        0..3 => Fault::Crash(group, DiskState::Current),
        3..5 => Fault::Crash(group, DiskState::Old),
        5..7 => Fault::Crash(group, DiskState::Empty),
        7 => Fault::Crash(nodes, DiskState::Current),
        8..10 => Fault::Pause(group[0]),
        10..12 => Fault::Isolation(group),
        12 => Fault::OneWayPartition(group, others),
        13 => Fault::OneWayPartition(others, group),
        _ => Fault::LedgerStall,
    }
}
