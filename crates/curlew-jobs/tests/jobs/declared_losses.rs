//! The firms declare the fourth honest holder of an undecided transaction lost.

use curlew_messages::NodeId;
use curlew_messages::byzantine::AuditorBehaviour;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::Departure;
use curlew_rules::MemberId;
use curlew_sim::{Config, DiskState, Fault, Simulation};

use crate::support::TIMEOUT_MS;

const LOST: AuditorId = AuditorId(0);

#[test]
fn transaction_that_a_declared_loss_leaves_with_three_honest_holders_is_reported_as_blocked() {
    for is_declared in [false, true] {
        let mut simulation = Simulation::new(Config {
            faulty_auditors: [1, 2, 3]
                .map(|id| (AuditorId(id), AuditorBehaviour::WrongAnswers))
                .into(),
            spare_auditor_firms: vec![FirmId(0), FirmId(1), FirmId(2), FirmId(3)],
            ..Config::new(0, 7)
        });
        simulation.run_for(1500);
        simulation.set_frame_filter(|sender, recipient, _| {
            !matches!((sender, recipient), (NodeId::Auditor(_), NodeId::Auditor(_)))
        });
        simulation.submit_payments(MemberId(0), 1, 0);
        let is_accepted =
            |it: &Simulation| it.batches().values().any(|batch| batch.acceptance.is_some());
        assert!(simulation.run_until(TIMEOUT_MS, is_accepted));
        simulation.run_for(500);
        simulation.back_up_disk(LOST);
        if is_declared {
            simulation.change_auditors(1, &[LOST], Departure::Loss { is_forced: false });
        }
        simulation.run_for(2000);
        // A retired auditor is disconnected, so a backup does not make it a holder again.
        let crash =
            simulation.begin_fault(Fault::Crash(vec![NodeId::Auditor(LOST)], DiskState::Old));
        simulation.end_fault(crash);
        simulation.set_frame_filter(|_, _, _| true);
        simulation.run_for(60_000);
        assert_eq!(simulation.batches()[&1].is_settled, !is_declared);
        if is_declared {
            // The liars claim their shares, like holders that only do not reach each other.
            let blockage = simulation.get_status().blockage;
            assert_eq!((blockage.waiting, blockage.lost), ([1].into(), [].into()));
            let liars = [1, 2, 3].map(AuditorId);
            simulation.change_auditors(3, &liars, Departure::Loss { is_forced: true });
            simulation.run_for(20_000);
        }
        assert_eq!(
            simulation.get_status().blockage.lost,
            is_declared.then_some(1).into_iter().collect()
        );
        assert_eq!(simulation.finish().violations, []);
    }
}
