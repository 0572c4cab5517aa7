//! Verdicts and certificates in an honest network.

use curlew_messages::byzantine::MemberBehaviour;
use curlew_messages::certificate::{CertificateError, FinalVerdict};
use curlew_messages::maintenance::TOTALS_START;
use curlew_messages::maintenance::checkpoint::RuleMarks;
use curlew_messages::maintenance::day::Group;
use curlew_rules::{Currency, MAX_AMOUNT, MAX_BALANCE, MemberId, Outcome};
use curlew_sim::Config;

use super::harness::*;

#[test]
fn verdicts_of_40_members_in_7_currencies_equal_the_plaintext_evaluation() {
    let currencies =
        [b"EUR", b"USD", b"GBP", b"JPY", b"KRW", b"KWD", b"BHD"].map(|code| Currency(*code));
    let mut harness = Harness::start(Config { member_count: 40, ..create_config(1, 8) });
    harness.set_policy(create_policy(40, &currencies, DAILY_LIMIT));
    let groups: Vec<_> = (currencies.iter())
        .flat_map(|&currency| {
            (0..40).map(move |id| Group { currency, member: MemberId(id), ..GROUP })
        })
        .collect();
    // Every fifth group sends: its limit or one unit more, in two payments around a checkpoint.
    let senders =
        || (0..groups.len()).step_by(5).map(|index| (index, groups[index], (index * 7 % 40) as u8));
    harness.pay(senders().map(|(index, group, receiver)| (group, receiver, 1 + index as u64)));
    assert!(harness.run_checkpoint().verdicts.iter().all(|verdict| verdict.exposure));
    harness.pay(senders().map(|(index, group, receiver)| {
        (group, receiver, DAILY_LIMIT - 1 - index as u64 + u64::from(index % 2 == 1))
    }));
    let statements = groups.iter().enumerate().filter(|(index, _)| index % 3 != 2);
    let statements: Vec<_> = (statements.map(|(index, &group)| {
        let opening_balance = [0, -5, 1 << 70, -(1 << 93), MAX_BALANCE - (1 << 62)][index % 5];
        let mut statement = harness.create_statement(group, opening_balance);
        statement.closing_balance += [0, 0, 1, 0, -1, 0, 1 << 61][index % 7];
        statement
    }))
    .collect();
    harness.state_balances(&statements);
    let verdicts = harness.close_day(DATE);
    for (index, group) in groups.iter().enumerate() {
        let conservation = index % 3 != 2 && ![2, 4, 6].contains(&(index % 7));
        let actual = (verdicts[group].exposure, verdicts[group].conservation);
        assert_eq!(actual, (index % 10 != 5, Some(conservation)), "{group:?}");
    }
    assert!(harness.list_failed_attempts().is_empty());
}

#[test]
fn totals_beyond_64_bits_are_exact() {
    let mut harness = Harness::start(create_config(2, 7));
    harness.set_policy(create_policy(3, &[EUR], u64::MAX));
    let [first, second, third] = [0, 1, 2].map(|id| Group { member: MemberId(id), ..GROUP });
    // 2^16 of the largest amount are 2^64 - 2^16.
    let positions =
        harness.pay([(first, 1, (1 << 16) - 1), (second, 2, 1 << 16), (third, 1, MAX_AMOUNT)]);
    for (position, count) in positions.into_iter().zip([1 << 16, 1 << 16, 1 << 17]) {
        harness.inflate_flow(position, count);
    }
    let mut statements = [first, second, third].map(|group| harness.create_statement(group, -7));
    assert!(statements[1].closing_balance > 1 << 64 && statements[2].closing_balance < -(1 << 64));
    // An error that vanishes modulo the field's prime.
    statements[0].closing_balance += (1 << 61) - 1;
    harness.state_balances(&statements);
    let verdicts = harness.close_day(DATE);
    let outcomes: Vec<_> =
        verdicts.values().map(|it| (it.exposure, it.conservation.unwrap())).collect();
    assert_eq!(outcomes, [(true, false), (false, true), (false, true)]);
}

#[test]
fn periodic_checkpoints_evaluate_changed_groups_and_then_stop() {
    let mut config = create_config(3, 7);
    config.schedule.checkpoint_interval_ms = 5000;
    let mut harness = Harness::start(config);
    let other = Group { member: MemberId(1), ..GROUP };
    let list_verdicts = |harness: &mut Harness| {
        let known_count = harness.reports.len();
        harness.run_for(16_000);
        let verdicts = harness.reports[known_count..].iter().flat_map(|report| &report.verdicts);
        verdicts.map(|verdict| (verdict.group, verdict.exposure)).collect::<Vec<_>>()
    };
    harness.pay([(GROUP, 1, DAILY_LIMIT), (GROUP, 2, DAILY_LIMIT), (other, 0, 5)]);
    assert_eq!(list_verdicts(&mut harness), [(GROUP, true), (other, true)]);
    harness.pay([(GROUP, 2, 1)]);
    assert_eq!(list_verdicts(&mut harness), [(GROUP, false)]);
    harness.set_policy(create_policy(3, &[EUR], DAILY_LIMIT + 1));
    assert_eq!(list_verdicts(&mut harness), [(GROUP, true), (other, true)]);
    let checkpoint_count = harness.reports.len();
    harness.run_for(12_000);
    assert_eq!(harness.reports.len(), checkpoint_count, "nothing is new");
    let rows = harness.simulation.list_rows();
    let mut transactions = rows.range(..TOTALS_START).flat_map(|(_, holders)| holders);
    assert!(transactions.all(|(_, row)| row.flow.is_empty() && !row.record.is_empty()));
    assert_eq!(rows.range(TOTALS_START..).count(), 4, "2 groups at 2 checkpoints");
}

#[test]
fn unverified_row_marks_only_the_rules_of_its_member_that_read_it() {
    let mut harness = Harness::start(create_config(4, 7));
    let dollars = Group { currency: Currency(*b"USD"), ..GROUP };
    harness.set_policy(create_policy(3, &[EUR, dollars.currency], DAILY_LIMIT));
    let other = Group { member: MemberId(1), ..GROUP };
    let positions = harness.pay([(GROUP, 1, 5), (other, 2, 5), (dollars, 1, 5)]);
    let mark_row = |harness: &Harness, position| {
        for auditor in harness.simulation.fixture().network.auditors() {
            let vault = harness.simulation.get_vault(auditor);
            vault.edit_row(position, |row| row.info.is_unverified = true);
        }
    };
    mark_row(&harness, positions[0]);
    let report = harness.run_checkpoint();
    let marked = report.verdicts.iter().filter(|verdict| verdict.unverified.is_set());
    assert!(marked.map(|verdict| verdict.group).eq([GROUP]));
    harness.state_balances(&[harness.create_statement(other, 0)]);
    harness.run_for(1000);
    mark_row(&harness, harness.simulation.get_status().positions.end - 1);
    harness.run_checkpoint();
    for (group, verdict) in harness.close_day(DATE) {
        let expected = RuleMarks::new(group == GROUP, Some([GROUP, other].contains(&group)));
        assert_eq!(verdict.unverified, expected, "{group:?}");
        let checkpoint = harness.reports.last().unwrap().checkpoint;
        let certificate = harness.simulation.create_daily_certificate(checkpoint, group).unwrap();
        assert_eq!(certificate.claims.unverified, expected, "{group:?}");
    }
}

#[test]
fn certificate_proves_exactly_its_claims() {
    let mut harness = Harness::start(create_config(5, 8));
    let positions = harness.pay([(GROUP, 1, DAILY_LIMIT + 1)]);
    harness.run_checkpoint();
    harness.close_day(DATE);
    let genesis = harness.simulation.fixture().network.genesis();
    let [intraday, certificate] = [1, harness.reports.len() as u64]
        .map(|checkpoint| harness.simulation.create_daily_certificate(checkpoint, GROUP).unwrap());
    let claims = intraday.verify(genesis).unwrap();
    assert_eq!((claims.daily_exposure, claims.daily_conservation), (FinalVerdict::Fail, None));
    assert_eq!(
        (claims.last_position, claims.policy_version, claims.signers.len()),
        (positions[0], 2, 7)
    );

    let text = serde_json::to_string(&certificate).unwrap();
    let verify_edited = |from: &str, to: &str| {
        assert!(text.contains(from), "{from} is not in {text}");
        let edited: curlew_messages::certificate::DailyCertificate =
            serde_json::from_str(&text.replace(from, to)).unwrap();
        edited.verify(genesis).map(|claims| claims.daily_conservation)
    };
    assert_eq!(verify_edited("EUR", "EUR").unwrap(), Some(FinalVerdict::Fail));
    let result = verify_edited(r#""daily_exposure":"fail""#, r#""daily_exposure":"pass""#);
    assert!(matches!(result, Err(CertificateError::ClaimsMismatch)));
    let result = verify_edited(r#""exposure":false"#, r#""exposure":true"#);
    assert!(matches!(result, Err(CertificateError::Uncertified(_))));
    let mut spliced = certificate.clone();
    spliced.proof.selection = intraday.proof.selection.clone();
    assert!(matches!(spliced.verify(genesis), Err(CertificateError::NoDailyVerdict)));
    let other_network = curlew_sim::Fixture::new(&Config::new(6, 8)).network;
    assert!(matches!(
        certificate.verify(other_network.genesis()),
        Err(CertificateError::BeaconKey(_))
    ));
}

#[test]
fn ill_formed_payments_are_left_out_of_the_totals() {
    let mut config = create_config(7, 7);
    config.faulty_members.insert(GROUP.member, MemberBehaviour::FalseOutcome);
    let mut harness = Harness::start(config);
    let honest = Group { member: MemberId(1), ..GROUP };
    harness.pay([(GROUP, 1, DAILY_LIMIT + 1), (honest, 2, 5)]);
    let mut verdicts =
        harness.simulation.batches().values().flat_map(|batch| batch.verdicts.iter());
    assert!(verdicts.any(|(_, outcome)| outcome == Outcome::IllFormed));
    drop(verdicts);
    assert!(harness.close_day(DATE)[&GROUP].exposure);
}
