//! A void window and a statement window last their stated time, whatever the traffic and the liars.

use curlew_api::Wait;
use curlew_messages::ProtocolVersion;
use curlew_messages::block::Event;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::day::DayEvent;
use curlew_messages::maintenance::{DayWindows, MaintenanceEvent, Motion, Setting, VoidWindow};
use curlew_messages::upgrade::ProtocolChange::{Activate, Prepare};
use curlew_messages::void::VoidTerms;
use curlew_sim::{Config, DiskState, Fault, FeedBehaviour, Simulation};

use crate::support::*;

const WINDOW_MS: u64 = 10_000;
/// The periods of another member's bursts. Those of 40 ms merge into a steady load.
const BURST_PERIODS_MS: [u64; 5] = [40, 650, 1050, 3200, u64::MAX];

fn start_with_liars(liar_count: u8) -> Simulation {
    start_simulation(Config {
        void_terms: [(MEMBER, VoidTerms { void_if_failed: false, voidable: true })].into(),
        void_window: VoidWindow(WINDOW_MS),
        day_windows: Some(DayWindows { statement_window_ms: WINDOW_MS, ..DayWindows::default() }),
        faulty_ledger_nodes: (0..liar_count)
            .map(|it| (FirmId(3 * it), FeedBehaviour::Silent))
            .collect(),
        block_interval_ms: 40,
        ..Config::new(0, 10)
    })
}

fn has_event(simulation: &Simulation, first_index: usize, is_match: fn(&Event) -> bool) -> bool {
    simulation.blocks()[first_index..]
        .iter()
        .flat_map(|it| &it.certified.result.events)
        .any(is_match)
}

fn wait_for_event(simulation: &mut Simulation, is_match: fn(&Event) -> bool) {
    let index = simulation.blocks().len();
    assert!(simulation.run_until(TIMEOUT_MS, |it| has_event(it, index, is_match)));
}

/// Returns the time until the event that `is_end`, while blocks come in bursts of up to 400 ms every `period_ms`.
fn measure_window_ms(
    simulation: &mut Simulation,
    period_ms: u64,
    is_end: fn(&Event) -> bool,
) -> u64 {
    let start_ms = simulation.now_ms();
    loop {
        let (elapsed_ms, index) = (simulation.now_ms() - start_ms, simulation.blocks().len());
        assert!(elapsed_ms < TIMEOUT_MS, "the window does not end");
        if period_ms < u64::MAX && elapsed_ms % period_ms < 400 {
            simulation.add_entry(elapsed_ms.to_le_bytes().to_vec().into());
        }
        if simulation.run_until(40, |it| has_event(it, index, is_end)) {
            return simulation.now_ms() - start_ms;
        }
    }
}

/// A simulated node's clock drifts by up to 10%, so the fastest can end a window that liars rush so much earlier.
#[track_caller]
fn assert_duration(duration_ms: u64, liar_count: u8, period_ms: u64) {
    let expected = match liar_count {
        0 => WINDOW_MS * 99 / 100..=WINDOW_MS * 11 / 10,
        _ => WINDOW_MS * 9 / 10..=WINDOW_MS * 3 / 2,
    };
    assert!(
        expected.contains(&duration_ms),
        "{duration_ms} ms, {liar_count} liars, period {period_ms} ms"
    );
}

fn is_void_window_end(event: &Event) -> bool {
    matches!(event, Event::VoidWindowEnded { .. })
}

fn open_void_window(simulation: &mut Simulation) {
    submit_payment(simulation, MEMBER);
    wait_for_event(simulation, |it| matches!(it, Event::Ordered(_)));
}

fn is_closing(event: &Event) -> bool {
    matches!(event, Event::Maintenance(it) if matches!(**it, MaintenanceEvent::Day(DayEvent::Closing(_))))
}

fn open_statement_window(simulation: &mut Simulation) {
    let payment = submit_payment(simulation, OTHER_MEMBER);
    wait_for_state(simulation, payment, Wait::Verdict);
    let date = simulation.get_status().days.dates[0].date;
    simulation.approve_motion(&Motion::CloseDay(date));
    wait_for_event(
        simulation,
        |event| matches!(event, Event::Maintenance(it) if matches!(**it, MaintenanceEvent::Day(DayEvent::TotalsFixed(..)))),
    );
}

#[test]
fn void_window_lasts_its_time() {
    for (liar_count, period_ms) in
        [0, 3].into_iter().flat_map(|it| BURST_PERIODS_MS.map(|ms| (it, ms)))
    {
        let mut simulation = start_with_liars(liar_count);
        open_void_window(&mut simulation);
        let duration_ms = measure_window_ms(&mut simulation, period_ms, is_void_window_end);
        assert_duration(duration_ms, liar_count, period_ms);
    }
}

#[test]
fn statement_window_lasts_its_time() {
    for (liar_count, period_ms) in
        [0, 3].into_iter().flat_map(|it| BURST_PERIODS_MS.map(|ms| (it, ms)))
    {
        let mut simulation = start_with_liars(liar_count);
        open_statement_window(&mut simulation);
        assert_duration(
            measure_window_ms(&mut simulation, period_ms, is_closing),
            liar_count,
            period_ms,
        );
    }
}

#[test]
fn shortened_void_window_ends_before_an_earlier_one() {
    let mut simulation = start_with_liars(0);
    open_void_window(&mut simulation);
    simulation.approve_motion(&Motion::ChangeSchedule(vec![Setting::VoidWindow(2000)]));
    simulation.run_for(500);
    open_void_window(&mut simulation);
    let duration_ms = measure_window_ms(&mut simulation, u64::MAX, is_void_window_end);
    assert!((1900..2500).contains(&duration_ms), "{duration_ms} ms");
    assert_clean(simulation);
}

#[test]
fn stall_does_not_count_toward_a_void_window_that_liars_rush() {
    let mut simulation = start_with_liars(3);
    open_void_window(&mut simulation);
    let stall = simulation.begin_fault(Fault::LedgerStall);
    simulation.run_for(2 * WINDOW_MS);
    simulation.end_fault(stall);
    let duration_ms = measure_window_ms(&mut simulation, 40, is_void_window_end);
    assert!(duration_ms > WINDOW_MS * 3 / 4, "{duration_ms} ms");
}

#[test]
fn statement_window_ends_although_no_ledger_node_runs_for_its_length() {
    let mut simulation = start_with_liars(0);
    open_statement_window(&mut simulation);
    let index = simulation.blocks().len();
    for _ in 0..4 {
        simulation.run_for(WINDOW_MS / 2);
        let crash = simulation
            .begin_fault(Fault::Crash(list_ledger_nodes(&simulation), DiskState::Current));
        simulation.end_fault(crash);
    }
    assert!(has_event(&simulation, index, is_closing));
}

#[test]
fn void_window_that_is_open_at_the_upgrade_ends() {
    let mut simulation = start_simulation(Config {
        genesis_version: 4,
        void_terms: [(MEMBER, VoidTerms { void_if_failed: false, voidable: true })].into(),
        ..Config::new(0, 10)
    });
    open_void_window(&mut simulation);
    let version = ProtocolVersion::LATEST.into();
    for change in [Prepare(version), Activate { version, is_forced: false }] {
        simulation.approve_motion(&Motion::ChangeProtocol(change));
        simulation.run_for(1000);
    }
    simulation.activate_latest_version();
    wait_for_event(&mut simulation, is_void_window_end);
    assert_clean(simulation);
}
