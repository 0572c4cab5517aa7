//! The time that the ledger gives transactions.

use curlew_ledger::server::is_attestation_due;
use curlew_messages::FirmId;
use curlew_messages::entry::EntryBody;
use curlew_messages::maintenance::day::{TimeAttestation, WallTime};
use curlew_sim::Config;

use crate::support::start_simulation;

#[test]
fn time_follows_the_honest_clocks_whatever_three_firms_attest() {
    const START: u64 = 1_800_000_000;
    let mut simulation = start_simulation(Config::new(0, 10));
    for (firms, time, expected) in [
        (0..3, 1, None),
        (3..7, START, Some(START + 10)),
        (0..3, u64::MAX, Some(START + 20)),
        // A replayed attestation does not set the time back.
        (3..7, START, Some(START + 30)),
        // The ledger was down for an hour.
        (3..7, START + 3600, Some(START + 3610)),
    ] {
        for firm in firms.map(FirmId) {
            let body =
                EntryBody::ClockReading(TimeAttestation { firm, time: WallTime(time) }.into());
            simulation.add_entry(simulation.fixture().sign_entry(body));
        }
        simulation.run_for(10_000);
        let actual = simulation.get_status().days.estimated_time.map(|it| it.0);
        // The last block of an idle ledger is up to a second old.
        assert!(
            [expected, expected.map(|it| it - 1)].contains(&actual),
            "{actual:?}, expected {expected:?}"
        );
    }
}

#[test]
fn corrected_clock_errors_do_not_accumulate_even_if_their_entries_are_delayed_or_replayed() {
    const START: WallTime = WallTime(1_800_000_000);
    const WRONG_TIME: WallTime = WallTime(START.0 + 60 * 24 * 3600);
    for is_delayed in [false, true] {
        let mut simulation = start_simulation(Config::new(0, 7));
        simulation.attest_time(START);
        let mut wrong_entries = Vec::new();
        for firm in (0..7).map(FirmId) {
            simulation.run_for(30_000);
            let entry = simulation.create_clock_reading(firm, WRONG_TIME);
            wrong_entries.push(entry.clone());
            if !is_delayed {
                simulation.add_entry(entry);
                simulation.run_for(2000);
                simulation.add_entry(simulation.create_clock_reading(firm, START));
            }
        }
        wrong_entries.into_iter().for_each(|entry| simulation.add_entry(entry));
        simulation.run_for(2000);
        let days = simulation.get_status().days;
        assert_eq!(days.attested_time, Some(START));
        assert_eq!(days.estimated_time.map(WallTime::to_date), Some(START.to_date()));
    }
}

#[test]
fn node_attests_its_corrected_clock_although_the_median_is_right() {
    const START: WallTime = WallTime(1_800_000_000);
    let mut simulation = start_simulation(Config::new(0, 7));
    simulation.attest_time(START);
    simulation.add_entry(simulation.create_clock_reading(FirmId(0), WallTime(START.0 + 3600)));
    simulation.run_for(1000);
    let status = simulation.get_status();
    assert_eq!([0, 1].map(|firm| is_attestation_due(&status, FirmId(firm), START)), [true, false]);
}
