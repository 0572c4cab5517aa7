//! The time that the ledger gives transactions.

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
            let body = EntryBody::Time(TimeAttestation { firm, time: WallTime(time) });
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
