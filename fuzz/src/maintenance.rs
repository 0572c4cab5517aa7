//! The posts and certificates of one simulation with a day close, a re-audit and a refresh.

use std::sync::LazyLock;

use bytes::Bytes;
use curlew_ledger::{BlockInput, Ledger};
use curlew_messages::certificate::{DailyCertificate, ReauditCertificate};
use curlew_messages::codec;
use curlew_messages::entry::EntryBody;
use curlew_messages::maintenance::reaudit::{Request, Rule, RuleVersion};
use curlew_messages::maintenance::{MaintenanceEvent, Motion};
use curlew_sim::{Config, Fixture, Simulation};

use crate::ledger::{Input, check_blocks, decode_bodies};
use crate::protocol::{decode_json_or_binary, encode_json_and_binary};
use crate::recording::MEMBER;

const TIMEOUT_MS: u64 = 60_000;
/// The recorded blocks in one seed, which are enough for one job.
const SEED_BLOCK_COUNT: usize = 12;

static JOBS: LazyLock<JobRecording> = LazyLock::new(JobRecording::new);

struct JobRecording {
    fixture: Fixture,
    /// The blocks with a post or an approval.
    blocks: Vec<RecordedBlock>,
    daily: DailyCertificate,
    reaudit: ReauditCertificate,
}

struct RecordedBlock {
    /// The ledger before the block.
    snapshot: Vec<u8>,
    height: u64,
    entries: Vec<Bytes>,
}

impl JobRecording {
    fn new() -> Self {
        let config = Config::new(1, 7).with_short_day_windows();
        let (fixture, simulation) = (Fixture::new(&config), run_jobs(config));
        let report = simulation.list_maintenance_events().find_map(|event| match event {
            MaintenanceEvent::Checkpointed(completion) => Some(&completion.report),
            _ => None,
        });
        let report = report.expect("the day is closed");
        let daily =
            simulation.create_daily_certificate(report.checkpoint, report.verdicts[0].group);
        Self {
            blocks: replay_blocks(&fixture, &simulation),
            daily: daily.expect("the report has this verdict"),
            reaudit: simulation.create_reaudit_certificate(1).expect("position 1 is re-audited"),
            fixture,
        }
    }
}

fn run_jobs(config: Config) -> Simulation {
    let mut simulation = Simulation::new(config);
    let index = simulation.submit_payments(MEMBER, 2, 0)[0];
    let is_settled = |it: &Simulation| it.batches().values().any(|batch| batch.is_settled);
    assert!(simulation.run_until(TIMEOUT_MS, is_settled));
    let date = simulation.get_payment(index).payment.settlement_date;
    let policy = simulation.blocks().last().and_then(|it| it.certified.result.header.policy);
    let rule_version =
        RuleVersion { rule: Rule::Sanctions, policy: policy.expect("it is in force") };
    let reaudit = Motion::Reaudit(Request { rule_version, range: 1..3 });
    for motion in [Motion::CloseDay(date), reaudit, Motion::Refresh] {
        let job_count = count_ended_jobs(&simulation);
        simulation.approve_motion(&motion);
        assert!(simulation.run_until(TIMEOUT_MS, |it| {
            count_ended_jobs(it) > job_count && it.get_status().checkpoints.closing_dates.is_empty()
        }));
    }
    let is_reshare = |event| matches!(event, &MaintenanceEvent::Reshare(..));
    assert!(simulation.list_maintenance_events().any(is_reshare), "the refresh ran no job");
    simulation
}

pub(crate) fn count_ended_jobs(simulation: &Simulation) -> usize {
    let events = simulation.list_maintenance_events();
    events.filter(|event| matches!(event, MaintenanceEvent::JobEnded(_))).count()
}

/// Executes the simulation's entries with their beacons, so that the recorded posts take effect.
fn replay_blocks(fixture: &Fixture, simulation: &Simulation) -> Vec<RecordedBlock> {
    let (mut ledger, mut blocks) = (Ledger::new(fixture.network.clone()), Vec::new());
    for (height, block) in (1..).zip(simulation.blocks()) {
        let entries = &block.entries;
        let is_maintenance = |body| matches!(body, EntryBody::Post(_) | EntryBody::Approval(_));
        if decode_bodies(entries).into_iter().any(is_maintenance) {
            let snapshot = ledger.to_snapshot();
            blocks.push(RecordedBlock { snapshot, height, entries: entries.clone() });
        }
        let result = ledger.execute(BlockInput { height, proposer: 0, elapsed_ms: 50, entries });
        let expected_count = block.certified.result.list_maintenance_events().count();
        assert_eq!(result.list_maintenance_events().count(), expected_count, "height {height}");
        ledger.apply_beacon(block.certified.beacon());
    }
    blocks
}

/// Like [`crate::ledger::check_ledger`], from a state in which a job is running.
pub fn check_maintenance_ledger(input: &[u8]) -> Option<()> {
    let (start_index, blocks): Input = codec::decode(input).ok()?;
    let start = JOBS.blocks.get(usize::from(start_index))?;
    check_blocks(&JOBS.fixture, &start.snapshot, start.height, blocks, input)
}

/// Each recorded block with those that follow it.
pub fn create_maintenance_ledger_seeds() -> Vec<Vec<u8>> {
    let seeds = (0..=u8::MAX).take(JOBS.blocks.len()).map(|start_index| {
        let blocks = JOBS.blocks[usize::from(start_index)..].iter().take(SEED_BLOCK_COUNT);
        let blocks = blocks.map(|block| (0, 5, decode_bodies(&block.entries)));
        codec::encode::<Input>(&(start_index, blocks.collect()))
    });
    seeds.collect()
}

/// Reads `input` as a daily and as a re-audit certificate, in JSON or in the binary encoding.
/// Without the keys, one that verifies can only state the recorded verdicts.
pub fn check_maintenance_certificate(input: &[u8]) -> Option<()> {
    let genesis = JOBS.fixture.network.genesis();
    let daily = decode_json_or_binary::<DailyCertificate>(input).and_then(|certificate| {
        let (actual, expected) = (certificate.verify(genesis).ok()?, &JOBS.daily.claims);
        assert_eq!(
            (actual.daily_exposure, actual.daily_conservation),
            (expected.daily_exposure, expected.daily_conservation)
        );
        Some(())
    });
    let reaudit = decode_json_or_binary::<ReauditCertificate>(input).and_then(|certificate| {
        let (actual, expected) = (certificate.verify(genesis).ok()?, &JOBS.reaudit.claims);
        assert_eq!(actual.rule, expected.rule);
        assert!(actual.position != expected.position || actual.verdict == expected.verdict);
        Some(())
    });
    daily.or(reaudit)
}

/// The recorded certificates.
pub fn create_maintenance_certificate_seeds() -> Vec<Vec<u8>> {
    [encode_json_and_binary(&JOBS.daily), encode_json_and_binary(&JOBS.reaudit)].concat()
}
