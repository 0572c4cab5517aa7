//! `curlew-sim latency`.

use clap::builder::RangedU64ValueParser;
use clap::{Args, ValueEnum, value_parser};
use curlew_messages::NodeId;
use curlew_messages::byzantine::AuditorBehaviour;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_sim::{Config, DiskState, Fault, LinkConditions, Load, PausePattern, Simulation};

const FAULT_DELAY_MS: u64 = 2000;

/// The defaults are the network of docs/operations/performance.md.
#[derive(Args)]
pub struct LatencyArguments {
    /// Payments per second.
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// The seconds of load before the measurement.
    #[arg(long, default_value_t = 2)]
    warm_up: u16,
    /// The seconds of measured load.
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u16).range(1..))]
    duration: u16,
    /// The round trip between two parties, rounded down to an even number.
    #[arg(long, default_value_t = 30)]
    round_trip_ms: u16,
    /// Spread the firms' distances, so that the round trips are from half to 1.5 times that.
    #[arg(long)]
    uneven_distances: bool,
    /// The bandwidth of each link between two parties, in each direction [default: unlimited].
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    megabits_per_second: Option<u32>,
    /// The packets, of 1,000, that each such link loses.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u16).range(..1000))]
    loss_per_mille: u16,
    /// The greatest usual duration of a disk sync or a proof; the mean is half of it.
    #[arg(long, default_value_t = 6)]
    max_work_delay_ms: u16,
    /// The time that a ledger node takes to sync a vote, and to execute a block.
    #[arg(long, default_value_t = 3)]
    ledger_work_delay_ms: u16,
    /// The least time between blocks.
    #[arg(long, default_value_t = 40, value_parser = value_parser!(u64).range(1..=1000))]
    block_interval_ms: u64,
    /// The number of audit firms.
    #[arg(long, default_value_t = 12, value_parser = RangedU64ValueParser::<usize>::from(7..=32))]
    firms: usize,
    /// The number of auditors in each firm.
    #[arg(long, default_value_t = 5, value_parser = RangedU64ValueParser::<usize>::from(1..=32))]
    auditors_per_firm: usize,
    /// The number of members.
    #[arg(long, default_value_t = 40, value_parser = RangedU64ValueParser::<usize>::from(2..=curlew_rules::MAX_MEMBER_COUNT as u64))]
    members: usize,
    /// Fixes the payments and every delay.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    faults: FaultArguments,
}

/// The faults begin after 2 s, or at the end of a shorter warm-up. Firms are numbered from 0.
#[derive(Args)]
struct FaultArguments {
    /// Pause each firm at random, for this percentage of the time.
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u8).range(1..100))]
    busy_hosts: Option<u8>,
    /// The longest of those pauses. The shortest is 5 ms.
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u16).range(6..))]
    max_pause_ms: u16,
    /// Let these firms run for 20 ms in each 100 ms.
    #[arg(long, value_name = "FIRMS", value_delimiter = ',')]
    throttle: Vec<u8>,
    /// Limit `--busy-hosts` and `--throttle` to the nodes of one role.
    #[arg(long)]
    paused_role: Option<Role>,
    /// Kill these firms, which closes their connections.
    #[arg(long, value_name = "FIRMS", value_delimiter = ',')]
    kill: Vec<u8>,
    /// Stop these firms, and leave their connections open.
    #[arg(long, value_name = "FIRMS", value_delimiter = ',')]
    freeze: Vec<u8>,
    /// Let the first auditor withhold its acknowledgements.
    #[arg(long)]
    liar: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Role {
    Ledger,
    Auditor,
}

impl FaultArguments {
    fn begin_faults(&self, simulation: &mut Simulation, duration_ms: u64) {
        for firm @ FirmId(index) in Vec::from_iter(simulation.fixture().network.firms()) {
            let mut nodes = simulation.list_firm_nodes(firm);
            if self.kill.contains(&index) {
                simulation.begin_fault(Fault::Crash(nodes.clone(), DiskState::Current));
            } else if self.freeze.contains(&index) {
                nodes.iter().for_each(|&node| _ = simulation.begin_fault(Fault::Pause(node)));
            }
            let is_ledger = |node: &NodeId| matches!(node, NodeId::Ledger(_));
            nodes.retain(|it| {
                self.paused_role.is_none_or(|role| (role == Role::Ledger) == is_ledger(it))
            });
            let busy = self.busy_hosts.map(|it| PausePattern::create_busy(it, self.max_pause_ms));
            let throttled = self.throttle.contains(&index).then_some(PausePattern::THROTTLED);
            if let Some(pattern) = throttled.or(busy) {
                simulation.schedule_pauses(&nodes, pattern, index.into(), duration_ms);
            }
        }
    }
}

/// Puts the firms at 0.25 to 0.75 times the delay of `conditions` from a centre, and the members at half of it.
fn spread_distances(simulation: &mut Simulation, conditions: LinkConditions) {
    let network = simulation.fixture().network.clone();
    let firm_count = network.firms().count();
    let get_fraction = |node| {
        let firm = match node {
            NodeId::Ledger(firm) => Some(firm),
            NodeId::Auditor(auditor) => network.get_firm(auditor),
            _ => None,
        };
        // The factor keeps the distant firms apart in the leader schedule.
        let rank = firm.map(|firm| usize::from(firm.0) * 5 % firm_count);
        rank.map_or(0.5, |rank| 0.25 + 0.5 * rank as f64 / (firm_count - 1) as f64)
    };
    for sender in simulation.list_nodes() {
        for recipient in simulation.list_nodes().filter(|&it| !network.is_same_party(sender, it)) {
            let fraction = get_fraction(sender) + get_fraction(recipient);
            let delay_ms = (fraction * conditions.delay_ms as f64).round() as u64;
            simulation.set_link_conditions(
                sender,
                recipient,
                LinkConditions { delay_ms, ..conditions },
            );
        }
    }
}

/// Prints the result of the measurement, and returns whether every payment got its verdict.
pub fn print_latency(arguments: &LatencyArguments) -> bool {
    let liar = (AuditorId(0), AuditorBehaviour::WithheldAcknowledgements);
    let config = Config {
        faulty_auditors: arguments.faults.liar.then_some(liar).into_iter().collect(),
        auditor_counts: vec![arguments.auditors_per_firm; arguments.firms],
        member_count: arguments.members,
        link_conditions: LinkConditions {
            delay_ms: (arguments.round_trip_ms / 2).into(),
            megabits_per_second: arguments.megabits_per_second.map(f64::from),
            loss_ratio: f64::from(arguments.loss_per_mille) / 1000.0,
        },
        max_link_delay_ms: 1,
        max_work_delay_ms: arguments.max_work_delay_ms.into(),
        ledger_work_delay_ms: arguments.ledger_work_delay_ms.into(),
        block_interval_ms: arguments.block_interval_ms,
        ..Config::new(arguments.seed, arguments.firms)
    };
    let [warm_up_ms, duration_ms] =
        [arguments.warm_up, arguments.duration].map(|it| 1000 * u64::from(it));
    let load = Load { rate: arguments.rate.into(), warm_up_ms, duration_ms };
    let (conditions, mut simulation) = (config.link_conditions, Simulation::new(config));
    if arguments.uneven_distances {
        spread_distances(&mut simulation, conditions);
    }
    let report = simulation.measure_latency_with_faults(load, FAULT_DELAY_MS, |simulation| {
        arguments.faults.begin_faults(simulation, warm_up_ms + duration_ms + 1000)
    });
    let [p50_ms, p99_ms] = [50, 99].map(|it| report.get_percentile_ms(it).unwrap_or_default());
    println!(
        "p50 {p50_ms} ms, p99 {p99_ms} ms, {:.0} verdicts/s, {} payments without a verdict, {:.0} ms between blocks",
        report.verdict_rate, report.missing_count, report.block_interval_ms
    );
    let stages = report.stage_times_ms.iter().map(|(name, mean_ms)| format!("{name} {mean_ms:.0}"));
    println!("mean ms: {}", Vec::from_iter(stages).join(", "));
    println!(
        "{:.2}% of the shares verified by substitutes, {} views without a block",
        100.0 * report.substituted_fraction,
        report.nullified_view_count
    );
    let list_suspended =
        |block: &curlew_sim::Block| block.certified.result.header.suspended.clone();
    let suspensions = Vec::from_iter(simulation.blocks().iter().map(list_suspended));
    let change_count = suspensions.windows(2).filter(|pair| pair[0] != pair[1]).count();
    println!(
        "{change_count} changes of the suspended auditors, {} at the end",
        suspensions.last().map_or(0, Vec::len)
    );
    println!("p99 by second, from the start of the warm-up: {:?}", report.timeline_p99_ms);
    report.missing_count == 0
}
