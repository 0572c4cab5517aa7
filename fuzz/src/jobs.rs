//! Simulated jobs in which up to 3 auditors send mutated messages.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::{Request, Rule, RuleVersion};
use curlew_messages::maintenance::{JobId, Motion};
use curlew_messages::message::JobFragment;
use curlew_sim::{Config, DiskState, FIRST_DATE, Fault, JobBehaviour, JobLiar, Simulation};

use crate::maintenance::count_ended_jobs;
use crate::recording::MEMBER;

const AUDITOR_COUNT: u16 = 8;
const MOTION_COUNT: u8 = 4;
const OPERATION_COUNT: u8 = 12;
const TIMEOUT_MS: u64 = 20_000;

/// A round index, a bit mask of recipients, an operation, a 16-bit offset and a 16-bit operand. Each
/// liar numbers the rounds of all its jobs in the order of their first message.
type Edit = [u8; 7];

fn apply_edit([_, _, operation, a, b, c, d]: Edit, fragment: &mut JobFragment, previous: &Bytes) {
    let mut bytes = fragment.bytes.to_vec();
    let operand = u16::from_le_bytes([c, d]);
    let [offset, source] =
        [u16::from_le_bytes([a, b]), operand].map(|it| usize::from(it) % (bytes.len() + 1));
    let length = usize::from(operation / OPERATION_COUNT);
    let range = offset..bytes.len().min(offset + length);
    match operation % OPERATION_COUNT {
        0 => bytes.get_mut(offset).into_iter().for_each(|byte| *byte ^= c),
        1 => bytes.truncate(offset),
        2 => bytes[range].fill(c),
        3 => drop(bytes.drain(range)),
        4 => drop(bytes.splice(offset..offset, vec![c; length])),
        5 => drop(bytes.splice(range, fragment.bytes[source..].to_vec())),
        // A length of up to 64 bits, in the encoding of the codec.
        6 => drop(bytes.splice(range, curlew_messages::codec::encode(&(u64::MAX >> (c % 64))))),
        7 => bytes = previous.to_vec(),
        8 => fragment.round ^= u32::from(operand).rotate_left(a.into()),
        9 => fragment.job = JobId(fragment.job.0 ^ u64::from(operand).rotate_left(a.into())),
        10 => fragment.offset = i64::from(operand.cast_signed()).cast_unsigned(),
        _ => fragment.is_last = !fragment.is_last,
    }
    fragment.bytes = bytes.into();
}

fn install_edits(simulation: &mut Simulation, liar_count: u16, edits: Vec<Edit>) {
    let (mut rounds, mut previous) = (BTreeMap::<_, BTreeMap<_, _>>::new(), Bytes::new());
    simulation.set_fragment_filter(move |sender, recipient, fragment| {
        let previous = std::mem::replace(&mut previous, fragment.bytes.clone());
        let indices = rounds.entry(sender).or_default();
        let next_index = indices.len() as u8;
        let round_index = *indices.entry((fragment.job, fragment.round)).or_insert(next_index);
        for &edit in &edits {
            if sender.0 < liar_count && edit[0] == round_index && edit[1] >> recipient.0 & 1 == 1 {
                apply_edit(edit, fragment, &previous);
            }
        }
        true
    });
}

/// Runs a refresh, a day close or a re-audit, and returns whether it finishes.
fn run_motion(simulation: &mut Simulation, motion_index: u8) -> bool {
    let policy = simulation.blocks().last().and_then(|it| it.certified.result.header.policy);
    let create_reaudit = |rule| {
        let rule_version = RuleVersion { rule, policy: policy.expect("it is in force") };
        Motion::Reaudit(Request { rule_version, range: 0..u64::MAX })
    };
    let job_count = count_ended_jobs(simulation);
    simulation.approve_motion(&match motion_index % MOTION_COUNT {
        0 => Motion::Refresh,
        1 => Motion::CloseDay(FIRST_DATE),
        2 => create_reaudit(Rule::Sanctions),
        _ => create_reaudit(Rule::CounterpartyLimit),
    });
    (0..TIMEOUT_MS / 100).any(|_| {
        simulation.run_for(100);
        let status = simulation.get_status();
        count_ended_jobs(simulation) > job_count
            && status.checkpoints.closing_dates.is_empty()
            && status.campaigns.iter().all(|campaign| campaign.end_time_ms.is_some())
            && status.reaudits.iter().all(|reaudit| reaudit.pending.is_empty())
    })
}

/// Reads `input` as a motion index, the numbers of further liars and of crashed auditors, whether a
/// refresh comes first, and [`Edit`]s. Every invariant of the simulator must hold.
pub fn check_job_messages(input: &[u8]) -> Option<()> {
    let (&[motion_index, liars, crashes, refreshes], edits) = input.split_first_chunk()?;
    let liar_count = 1 + u16::from(liars % 3);
    let crashed_count = u16::from(crashes) % (4 - liar_count);
    let mut config = Config::new(1, AUDITOR_COUNT.into()).with_short_day_windows();
    // The simulator then counts these auditors as faulty, and changes none of their messages itself.
    let liar = JobLiar { behaviour: JobBehaviour::TamperedFragments, probability: 0.0 };
    config.job_liars.extend((0..liar_count).map(|id| (AuditorId(id), liar)));
    let mut simulation = Simulation::new(config);
    simulation.run_for(1500);
    simulation.submit_payments(MEMBER, 4, 0);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.list_rows().len() == 4));
    assert!(refreshes % 2 == 0 || run_motion(&mut simulation, 0));
    let crashed = (AUDITOR_COUNT - crashed_count..AUDITOR_COUNT).map(AuditorId);
    simulation
        .begin_fault(Fault::Crash(crashed.map(NodeId::Auditor).collect(), DiskState::Current));
    install_edits(&mut simulation, liar_count, edits.as_chunks().0.to_vec());
    let is_finished = run_motion(&mut simulation, motion_index);
    let violations = simulation.finish().violations;
    assert!(violations.is_empty(), "{violations:?}");
    (is_finished || crashed_count > 1).then_some(())
}

/// Each scenario, with edits that change nothing in one group of 8 rounds.
pub fn create_job_messages_seeds() -> Vec<Vec<u8>> {
    let scenarios = [[0, 0, 0], [2, 0, 1], [1, 1, 0], [0, 2, 0]];
    let headers = (0..MOTION_COUNT).flat_map(|index| scenarios.map(|[a, b, c]| [index, a, b, c]));
    let create_seed = |header: [u8; 4], first_round: u8| {
        let edits = (first_round..first_round + 8).flat_map(|index| [index, 0xff, 0, 0, 0, 0, 0]);
        header.into_iter().chain(edits).collect()
    };
    headers.flat_map(|header| [0, 8, 16, 24].map(|round| create_seed(header, round))).collect()
}
