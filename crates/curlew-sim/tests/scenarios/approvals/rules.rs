//! One scripted case for each rule.

use curlew_messages::activation::{Activation, ReleaseAttestation};
use curlew_messages::maintenance::Approval;
use curlew_messages::maintenance::ApprovalOutcome::*;
use curlew_messages::roster::Status;
use curlew_messages::{NodeId, ProtocolVersion};
use curlew_rules::{MemberId, SettlementDate};
use curlew_sim::Simulation;

use super::*;
use crate::support::start_simulation;

macro_rules! assert_outcome {
    ($outcome:expr, $expected:pat) => {
        let outcome = $outcome;
        assert!(matches!(outcome, $expected), "{outcome:?}, expected {}", stringify!($expected));
    };
}

/// Runs `check` with 3 values of a setting, an address, the limits and the list. The first is in force.
fn check_each_subject(check: impl Fn(&mut Chain, &[Command; 3])) {
    let constructors: [fn(usize) -> Command; 4] = [
        |index| {
            Command::from_setting(Setting::Retention([None, Some(10_000), Some(1 << 40)][index]))
        },
        |index| {
            let address = format!("host:{index}");
            Command::from_changes(&[RosterChange::MoveAuditor { auditor: AuditorId(0), address }])
        },
        |index| Command::Limits(vec![create_limit_row(index as u64)]),
        Command::List,
    ];
    for commands in constructors.map(std::array::from_fn) {
        let mut chain = Chain::with_eight_firms();
        chain.run_command(0..6, &commands[0], APPROVE);
        check(&mut chain, &commands);
    }
}

#[test]
fn decision_voids_the_other_approvals_of_its_subject() {
    check_each_subject(|chain, [_, wrong, corrected]| {
        chain.run_command(3..8, wrong, APPROVE);
        chain.pass_command(corrected);
        assert_outcome!(chain.run_command(0..1, wrong, APPROVE), Pending(_));
        assert_outcome!(chain.run_command(3..8, wrong, APPROVE), Superseded(_));
        assert_eq!(chain.count_approvals(), [1]);
    });
}

#[test]
fn command_for_the_value_in_force_withdraws_an_approval_despite_delays_and_replays() {
    check_each_subject(|chain, [current, wrong, _]| {
        let entries =
            Vec::from_iter((0..5).flat_map(|firm| chain.sign_command(firm, wrong, APPROVE)));
        chain.execute_block(0, &entries[..3]);
        assert_outcome!(chain.run_command(0..5, current, APPROVE), Unchanged { .. });
        chain.execute_block(0, &entries);
        assert_outcome!(chain.run_command(5..8, wrong, APPROVE), Pending(_));
        assert_eq!(chain.count_approvals(), [3]);
    });
}

#[test]
fn return_to_an_earlier_value_needs_the_height_that_it_supersedes() {
    check_each_subject(|chain, [_, first, second]| {
        chain.pass_command(first);
        assert_outcome!(chain.run_command(0..8, first, APPROVE), Unchanged { .. });
        chain.pass_command(second);
        let superseded_height = chain.height - 1;
        assert_eq!(chain.run_command(0..8, first, APPROVE), Superseded(superseded_height));
        let intent = Intent::Approve { superseded_height };
        assert_outcome!(chain.run_command(0..6, first, intent), Passed(_));
        assert_outcome!(chain.run_command(0..6, second, SUPERSEDE), Passed(_));
        assert_outcome!(chain.run_command(0..8, first, intent), Superseded(_));
        chain.advance_time(&[24 * 3_600_000; 34]);
        chain.pass_command(first);
    });
}

#[test]
fn approval_from_a_stale_view_is_never_reported_as_in_force() {
    check_each_subject(|chain, [former, current, _]| {
        let entries = chain.sign_command(7, former, SUPERSEDE);
        chain.pass_command(current);
        let result = chain.execute_block(0, &entries);
        assert_outcome!(&list_receipts(&result).next().unwrap().outcome, Voided(_));
    });
}

#[test]
fn rotation_voids_the_approvals_of_the_former_key_within_its_block() {
    let change = RosterChange::RotateOperatorKey { firm: FirmId(7), public_key: create_key(1) };
    let rotation = Command::from_changes(&[change]);
    check_each_subject(|chain, [_, command, _]| {
        let refresh = Command::Motion(Motion::Refresh);
        chain.run_command(7..8, command, APPROVE);
        chain.run_command(7..8, &refresh, APPROVE);
        let runs = (0..6).map(|firm| (firm, &rotation)).chain((2..8).map(|firm| (firm, &refresh)));
        let entries =
            Vec::from_iter(runs.flat_map(|(firm, it)| chain.sign_command(firm, it, APPROVE)));
        chain.execute_block(0, &entries);
        assert_outcome!(chain.run_command(0..5, command, APPROVE), Pending(_));
        assert_eq!(chain.count_approvals(), [5, 5]);
    });
}

#[test]
fn approval_expires_after_a_week_without_any_other_change() {
    check_each_subject(|chain, [_, command, _]| {
        chain.run_command(0..5, command, APPROVE);
        chain.advance_time(&[3_600_000; 160]);
        assert_eq!(chain.count_approvals(), [5]);
        chain.advance_time(&[3_600_000; 20]);
        assert!(chain.count_approvals().is_empty());
        chain.pass_command(command);
    });
}

#[test]
fn upgrade_voids_pending_approvals_and_remembers_decisions() {
    let mut simulation = start_simulation(Config { genesis_version: 2, ..Config::new(0, 8) });
    let [first, second, pending] =
        [1, 2, 3].map(|it| Motion::ChangeSchedule(vec![Setting::Retention(Some(it << 30))]));
    for motion in [&first, &second] {
        simulation.approve_motion(motion);
        simulation.run_for(500);
    }
    let add_entries = |simulation: &mut Simulation, bodies: &[EntryBody]| {
        for body in bodies {
            simulation.add_entry(simulation.fixture().sign_entry(body.clone()));
        }
        simulation.run_for(1500);
        simulation.get_status()
    };
    let height = simulation.get_status().height;
    let approve = |firm| Approval { firm: FirmId(firm), height, motion: pending.clone() };
    let approvals = Vec::from_iter((0..4).map(approve).map(EntryBody::Approval));
    let requests = Vec::from_iter((0..5).map(|it| EntryBody::ApprovalRequest(approve(it).into())));
    assert_eq!(add_entries(&mut simulation, &approvals).pending_motions.len(), 1);
    simulation.activate_latest_version();
    let height = add_entries(&mut simulation, &requests).height;
    let late_runs = Vec::from_iter((0..8).map(|firm| {
        let request = ApprovalRequest::new(FirmId(firm), height, Proposal::Motion(first.clone()));
        EntryBody::ApprovalRequest(ApprovalRequest { intent: APPROVE, ..request })
    }));
    let status = add_entries(&mut simulation, &late_runs);
    assert_eq!((status.pending_motions.len(), status.schedule.retention_ms), (0, Some(2 << 30)));
}

#[test]
fn reaudit_from_before_the_upgrade_is_repeatable_after_a_change_of_the_other_rule() {
    let fixture = Fixture::new(&Config { genesis_version: 2, ..Config::new(0, 8) });
    let mut chain = Chain { ledger: Ledger::new(fixture.network.clone()), fixture, height: 0 };
    let execute_entries = |chain: &mut Chain, bodies: Vec<EntryBody>| {
        let entries = Vec::from_iter(bodies.into_iter().map(|it| chain.fixture.sign_entry(it)));
        chain.execute_block(0, &entries);
    };
    let policy = Policy::new(3, [create_limit_row(0)], create_list(0), SizeClass::Two).unwrap();
    let uploads = (0..6).flat_map(|it| chain.fixture.upload_policy(FirmId(it), 1, 0, &policy));
    chain.execute_block(0, &Vec::from_iter(uploads));
    let opening = SessionOpening { member: MEMBER, session: 1, nonce: Tag([0; 16]) };
    execute_entries(&mut chain, vec![EntryBody::SessionOpening(opening)]);
    assert_eq!(chain.submit_batches(MEMBER, 0..1), 1);
    let Command::Motion(motion) = chain.create_reaudit(Rule::Sanctions) else { unreachable!() };
    let height = chain.height;
    let approvals = (0..6).map(|it| Approval { firm: FirmId(it), height, motion: motion.clone() });
    execute_entries(&mut chain, approvals.map(EntryBody::Approval).collect());
    let attestations = Vec::from_iter(chain.fixture.network.firms().map(|firm| {
        let keystore = chain.fixture.get_keystore(NodeId::Ledger(firm));
        ReleaseAttestation::sign(&chain.fixture.network, ProtocolVersion::LATEST, firm, &*keystore)
    }));
    let activation = Activation { firm: FirmId(0), attestations };
    execute_entries(
        &mut chain,
        vec![EntryBody::Activation(ProtocolVersion::LATEST.into(), activation)],
    );
    chain.advance_time(&[0; 2]);

    chain.pass_command(&Command::Limits(vec![create_limit_row(1)]));
    let reaudit = chain.create_reaudit(Rule::Sanctions);
    assert_outcome!(chain.run_command(0..8, &reaudit, APPROVE), Unchanged { result: Some(1), .. });
    assert_outcome!(chain.run_command(0..1, &reaudit, SUPERSEDE), Pending(_));
    chain.pass_command(&Command::List(1));
    chain.pass_command(&chain.create_reaudit(Rule::Sanctions));
}

#[test]
fn refresh_after_the_upgrade_follows_an_earlier_one_only_as_a_late_approval() {
    // The first firm is in the quorum of the earlier refresh, and the last is not.
    for (has_pending_refresh, firm, expected_count) in
        [(true, 0, 1), (true, 7, 1), (false, 0, 1), (false, 7, 0)]
    {
        let config = Config { genesis_version: 2, ..Config::new(0, 8) };
        let (mut simulation, firm) = (start_simulation(config), FirmId(firm));
        simulation.approve_motion(&Motion::Refresh);
        simulation.run_for(1500);
        if has_pending_refresh {
            let height = simulation.get_status().height;
            let body = EntryBody::Approval(Approval { firm, height, motion: Motion::Refresh });
            simulation.add_entry(simulation.fixture().sign_entry(body));
            simulation.run_for(1500);
        }
        simulation.activate_latest_version();
        simulation.run_for(1500);
        let height = simulation.get_status().height;
        let request = ApprovalRequest::new(firm, height, Proposal::Motion(Motion::Refresh));
        let body = EntryBody::ApprovalRequest(ApprovalRequest { intent: APPROVE, ..request });
        simulation.add_entry(simulation.fixture().sign_entry(body));
        simulation.run_for(1500);
        let actual_count = simulation.get_status().pending_motions.len();
        assert_eq!(
            actual_count, expected_count,
            "{firm:?}, has_pending_refresh {has_pending_refresh}"
        );
    }
}

#[test]
fn lowered_quorum_decides_a_pending_change() {
    check_each_subject(|chain, [_, command, _]| {
        chain.run_command(0..5, command, APPROVE);
        chain.pass_command(&Command::from_changes(&[RosterChange::DrainFirm(FirmId(7))]));
        chain.advance_time(&[1000; 20]);
        chain.ledger.take_epoch_request().unwrap();
        chain.ledger.enter_epoch(1);
        let result = chain.execute_block(0, &[]);
        assert_eq!(list_receipts(&result).filter(|it| matches!(it.outcome, Passed(_))).count(), 5);
    });
}

#[test]
fn approval_beyond_the_limit_is_refused_and_drops_no_earlier_one() {
    let mut chain = Chain::with_eight_firms();
    let commands =
        Vec::from_iter((0..=128).map(|it| Command::Motion(Motion::CutOffDay(SettlementDate(it)))));
    for command in &commands[..128] {
        assert_outcome!(chain.run_command(0..1, command, APPROVE), Pending(_));
    }
    assert_eq!(chain.run_command(0..1, &commands[128], APPROVE), LimitReached);
    assert_outcome!(chain.run_command(1..6, &commands[0], APPROVE), Passed(_));
}

#[test]
fn repeated_loss_of_a_firm_spares_a_later_auditor() {
    let mut chain = Chain::with_eight_firms();
    let declare_loss = |chain: &Chain| {
        let network = chain.ledger.network();
        let is_leaver = |&id: &AuditorId| {
            network.get_firm(id) == Some(FirmId(2)) && network.is_current(NodeId::Auditor(id))
        };
        let leavers = Vec::from_iter(network.auditors().filter(is_leaver));
        Command::Motion(Motion::DeclareFirmLost(
            FirmId(2),
            create_auditor_change(&[], &leavers, LOSS),
        ))
    };
    chain.pass_command(&declare_loss(&chain));
    chain.pass_command(&Command::from_changes(&[RosterChange::AddAuditor(create_auditor(
        "later", 2, 1,
    ))]));
    assert_outcome!(chain.run_command(0..8, &declare_loss(&chain), APPROVE), Superseded(_));
    assert!(chain.ledger.network().find_node(create_key(1)).is_some());
    assert_outcome!(chain.run_command(0..6, &declare_loss(&chain), SUPERSEDE), Passed(_));
}

#[test]
fn motion_applies_those_of_its_values_that_are_not_in_force() {
    let (mut chain, firm) = (Chain::with_eight_firms(), FirmId(7));
    let [ledger_key, consensus_key, public_key] = [1, 2, 3].map(create_key);
    let changes = [
        RosterChange::RotateLedgerKeys { firm, ledger_key, consensus_key },
        RosterChange::RotateOperatorKey { firm, public_key },
    ];
    chain.pass_command(&Command::from_changes(&changes[..1]));
    chain.pass_command(&Command::from_changes(&changes));
    assert_eq!(chain.ledger.network().find_node(public_key), Some(NodeId::Operator(firm)));

    let (joiners, leaver) = ([create_auditor("joiner", 0, 4)], chain.find_auditor(0));
    let [addition, replacement] = [&[][..], &[leaver]].map(|leavers| {
        Command::Motion(Motion::ChangeAuditors(create_auditor_change(
            &joiners,
            leavers,
            Departure::Drain,
        )))
    });
    chain.pass_command(&addition);
    chain.pass_command(&replacement);
    assert_outcome!(chain.run_command(0..7, &replacement, APPROVE), Unchanged { .. });
    let status = chain.ledger.network().get_status(NodeId::Auditor(leaver));
    assert_eq!(status, Some(Status::Active), "the joiner has not reported");
}

#[test]
fn removal_of_a_member_splits_neither_limits_nor_a_reaudit() {
    let (mut chain, member) = (Chain::with_eight_firms(), MemberId(2));
    chain.submit_batches(MEMBER, 0..1);
    let member_row = LimitRow { member: Some(member), ..create_limit_row(5) };
    chain.pass_command(&Command::Limits(vec![create_limit_row(1), member_row]));
    let limits = Command::Limits(vec![create_limit_row(2)]);
    chain.run_command(0..4, &limits, APPROVE);
    chain.pass_command(&Command::List(1));
    chain.run_command(0..4, &chain.create_reaudit(Rule::Sanctions), APPROVE);
    chain.pass_command(&Command::Motion(Motion::RemoveMember(member)));
    assert_eq!(chain.run_command(4..6, &limits, APPROVE), Passed(Some(5)));
    assert_eq!(
        chain.run_command(4..6, &chain.create_reaudit(Rule::Sanctions), APPROVE),
        Passed(Some(5))
    );
}

#[test]
fn reaudit_approvals_do_not_count_for_another_list() {
    let mut chain = Chain::with_eight_firms();
    chain.submit_batches(MEMBER, 0..1);
    chain.run_command(0..5, &chain.create_reaudit(Rule::Sanctions), APPROVE);
    chain.pass_command(&Command::List(1));
    assert!(chain.count_approvals().is_empty());
    assert_outcome!(
        chain.run_command(5..6, &chain.create_reaudit(Rule::Sanctions), APPROVE),
        Pending(_)
    );
    assert_outcome!(
        chain.run_command(0..5, &chain.create_reaudit(Rule::Sanctions), APPROVE),
        Passed(_)
    );
}

#[test]
fn reaudit_of_dates_combines_open_and_fixed_ranges_and_ignores_a_short_one() {
    let mut chain = Chain::with_eight_firms();
    chain.submit_batches(MEMBER, 0..1);
    for (firms, end) in [(0..2, u64::MAX), (2..4, 100), (4..6, 2)] {
        let request =
            Request { rule_version: chain.get_rule_version(Rule::Sanctions), range: 1..end };
        chain.run_command(
            firms,
            &Command::Motion(Motion::ReauditDates(request, [SettlementDate(1); 2])),
            APPROVE,
        );
    }
    assert_eq!(chain.ledger.get_status().reaudits[0].requested.first(), Some(&(1..100)));
}

#[test]
fn admission_of_another_firm_does_not_split_an_admission() {
    let mut chain = Chain::with_eight_firms();
    chain.run_command(0..4, &create_firm_admission("first", 8, 10), APPROVE);
    chain.pass_command(&create_firm_admission("second", 8, 20));
    assert_outcome!(
        chain.run_command(4..7, &create_firm_admission("first", 9, 10), APPROVE),
        Passed(_)
    );
    let network = chain.ledger.network();
    assert_eq!(network.get_firm(network.find_auditor("first-a1").unwrap()), Some(FirmId(9)));
}

#[test]
fn late_reaudit_or_cancellation_follows_its_decision_and_undoes_no_later_one() {
    let mut chain = Chain::with_eight_firms();
    chain.submit_batches(MEMBER, 0..1);
    let reaudit = chain.create_reaudit(Rule::Sanctions);
    let cancellation =
        Command::Motion(Motion::CancelReaudit(chain.get_rule_version(Rule::Sanctions)));
    chain.pass_command(&reaudit);
    assert_eq!(chain.submit_batches(MEMBER, 1..2), 1);
    assert_outcome!(chain.run_command(0..8, &reaudit, APPROVE), Unchanged { result: Some(1), .. });
    chain.pass_command(&cancellation);
    assert_outcome!(chain.run_command(0..8, &cancellation, Intent::Confirm), Unchanged { .. });
    let Superseded(superseded_height) = chain.run_command(0..8, &reaudit, APPROVE) else {
        panic!("a late run resumes the re-audit");
    };
    assert_outcome!(
        chain.run_command(0..6, &reaudit, Intent::Approve { superseded_height }),
        Passed(_)
    );
    assert_outcome!(chain.run_command(0..8, &cancellation, APPROVE), Superseded(_));
}

#[test]
fn refresh_is_proposed_again_only_by_a_firm_that_has_seen_the_last_one() {
    let (mut chain, refresh) = (Chain::with_eight_firms(), Command::Motion(Motion::Refresh));
    chain.pass_command(&refresh);
    assert_outcome!(chain.run_command(0..8, &refresh, APPROVE), Unchanged { .. });
    assert!(chain.count_approvals().is_empty());
    chain.run_command(0..1, &refresh, Intent::Confirm);
    chain.pass_command(&refresh);
}

#[test]
fn repetition_of_a_withdrawn_command_is_superseded() {
    check_each_subject(|chain, [current, wrong, _]| {
        chain.run_command(0..5, wrong, APPROVE);
        chain.run_command(0..8, current, APPROVE);
        assert_outcome!(chain.run_command(0..5, wrong, APPROVE), Superseded(_));
        assert_outcome!(chain.run_command(0..6, wrong, SUPERSEDE), Passed(_));
    });
}

#[test]
fn repetition_of_a_command_that_changed_nothing_undoes_no_later_decision() {
    check_each_subject(|chain, [first, second, _]| {
        chain.pass_command(second);
        assert_outcome!(chain.run_command(0..6, first, APPROVE), Superseded(_));
        assert_outcome!(chain.run_command(0..6, first, SUPERSEDE), Passed(_));
    });
}

#[test]
fn cut_off_of_a_date_that_is_being_closed_is_in_force() {
    let mut chain = Chain::with_eight_firms();
    let [cut_off, close] =
        [Motion::CutOffDay, Motion::CloseDay].map(|it| Command::Motion(it(SettlementDate(20_000))));
    assert_outcome!(chain.run_command(6..7, &cut_off, APPROVE), Pending(_));
    chain.pass_command(&close);
    assert_outcome!(chain.run_command(7..8, &cut_off, APPROVE), Unchanged { .. });
    assert!(chain.count_approvals().is_empty());
}
