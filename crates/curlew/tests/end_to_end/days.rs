//! The daily verdicts equal their plaintext evaluation, and have certificates.

use std::time::Instant;

use curlew_formats::{BalanceOptions, read_balances};
use curlew_rules::{
    Currency, DailyEvaluator, MAX_AMOUNT, MAX_BALANCE, MemberDirectory, Policy, SettlementDate,
    format_amount,
};
use serde_json::{Value, json};

use crate::harness::{Execution, TestCluster, select_columns, wait_until};

const REPORT_HEADER: &str = "member,currency,settlement_date,daily_exposure,daily_conservation";

/// A cluster, and the plaintext evaluation of all that it has accepted.
struct Audit {
    cluster: TestCluster,
    members: MemberDirectory,
    policy: Policy,
    evaluator: DailyEvaluator,
}

impl Audit {
    /// Starts `cluster`, whose workspace has `limits.csv`, with the `up` command in `arguments`.
    fn start(cluster: TestCluster, arguments: &str) -> Self {
        cluster.write_file("sanctions.txt", "LISTED\n");
        let arguments = format!("{arguments} --limits limits.csv --sanctions sanctions.txt");
        cluster.run_command(&arguments).expect_success();
        let members = cluster.open_cluster().members().clone();
        let policy = cluster.read_policy("limits.csv", "sanctions.txt");
        Self { cluster, members, policy, evaluator: DailyEvaluator::default() }
    }

    fn submit_payment_file(&mut self, name: &str) {
        let rows = self.cluster.run_command(&format!("submit {name}")).expect_rows();
        assert!(rows.iter().all(|row| row["status"] == "accepted"));
        for record in self.cluster.read_payments(name) {
            self.evaluator.add_transaction(&record.to_payment(&self.members).unwrap());
        }
    }

    fn submit_payments(&mut self, rows: &[impl AsRef<str>]) {
        self.cluster.write_payments("payments.csv", rows);
        self.submit_payment_file("payments.csv");
    }

    fn submit_balances(&mut self, rows: &[impl AsRef<str>]) {
        self.cluster.write_balances("balances.csv", rows);
        let results = self.cluster.run_command("statement submit balances.csv").expect_rows();
        assert_eq!(select_columns(&results, &["status"]), vec![["accepted"]; rows.len()]);
        let file = std::fs::File::open(self.cluster.get_path("balances.csv")).unwrap();
        for (_, record) in read_balances(file, &BalanceOptions::default()).unwrap().statements {
            self.evaluator.add_statement(&record.to_statement(&self.members).unwrap());
        }
    }

    fn read_report(&self, date: &str) -> Vec<String> {
        let text = self.cluster.run_command(&format!("day report {date} --output csv"));
        let lines: Vec<_> = text.expect_success().lines().map(str::to_owned).collect();
        assert_eq!(lines[0], REPORT_HEADER);
        lines[1..].to_vec()
    }

    /// Closes `date`, compares its report with the evaluation, and returns the rows with a `fail`.
    fn close_day(&mut self, date: &str) -> Vec<String> {
        self.cluster.run_command(&format!("day close {date}")).expect_success();
        let outcomes = self.evaluator.close_day(&self.policy, date.parse().unwrap());
        let expected = outcomes.into_iter().map(|((member, currency), outcome)| {
            let [exposure, conservation] = [outcome.exposure, outcome.conservation]
                .map(|passes| if passes { "pass" } else { "fail" });
            let member = self.members.get_name(member).unwrap();
            format!("{member},{currency},{date},{exposure},{conservation}")
        });
        let actual = self.read_report(date);
        assert_eq!(actual, expected.collect::<Vec<_>>());
        actual.into_iter().filter(|row| row.contains("fail")).collect()
    }

    fn verify_certificate(&self, certificate: &Value) -> Execution {
        self.cluster.write_file("certificate.json", certificate.to_string());
        self.cluster
            .run_offline("verify certificate.json --genesis cluster/genesis.json --output json")
    }
}

fn start_small_audit(options: &str) -> Audit {
    let cluster = TestCluster::create();
    cluster.write_file(
        "limits.csv",
        "member,counterparty,currency,transaction_limit,daily_limit\n\
         *,*,EUR,60.00,100.00\n*,*,JPY,60,100\n*,*,KWD,0.060,0.100\nm03,m01,EUR,0,0\n",
    );
    Audit::start(cluster, &format!("{} {options}", TestCluster::format_up_arguments(1)))
}

#[test]
fn final_verdicts_equal_the_plaintext_evaluation() {
    let mut audit = start_small_audit("");
    // Payments count also when they fail `counterparty_limit` or `sanctions`.
    audit.submit_payments(&[
        "at-limit-1,m01,m02,D,C,70.00,EUR,2027-01-08",
        "at-limit-2,m01,m02,D,C,30.00,EUR,2027-01-08",
        "other-counterparty,m01,m03,D,C,100.00,EUR,2027-01-08",
        "above-limit-1,m02,m01,D,C,50.00,EUR,2027-01-08",
        "above-limit-2,m02,m01,D,LISTED,50.01,EUR,2027-01-08",
        "yen-at-limit,m02,m03,D,C,100,JPY,2027-01-08",
        "yen-above-limit,m03,m02,D,C,101,JPY,2027-01-08",
        "dinar-at-limit,m03,m01,D,C,0.100,KWD,2027-01-08",
        "dinar-above-limit,m01,m03,D,C,0.101,KWD,2027-01-08",
        "next-day,m01,m02,D,C,5.00,EUR,2027-01-09",
    ]);
    audit.submit_balances(&[
        "m01,EUR,2027-01-08,0,0".into(),
        "m02,EUR,2027-01-08,0,-0.01".into(),
        "m03,EUR,2027-01-08,-500,-399.99".into(),
        format!("m01,JPY,2027-01-08,{MAX_BALANCE},{MAX_BALANCE}"),
        format!("m02,JPY,2027-01-08,-{MAX_BALANCE},-{}", MAX_BALANCE - 1),
        "m03,JPY,2027-01-08,0,-1".into(),
        "m01,KWD,2027-01-08,0.001,0".into(),
        "m03,KWD,2027-01-08,0,0.001".into(),
        // No payment has this currency, so the other members need no statement in it.
        "m02,CHF,2027-01-08,7,7".into(),
    ] as &[String]);
    audit.submit_balances(&["m01,EUR,2027-01-08,0,-99.99", "m03,KWD,2027-01-08,0,0"]);
    let expected = [
        "m01,KWD,2027-01-08,fail,pass",
        "m02,EUR,2027-01-08,fail,pass",
        "m02,KWD,2027-01-08,pass,fail",
        "m03,EUR,2027-01-08,pass,fail",
        "m03,JPY,2027-01-08,fail,pass",
        "m03,KWD,2027-01-08,pass,fail",
    ];
    assert_eq!(audit.close_day("2027-01-08"), expected);

    audit.submit_payments(&["zero-limit,m03,m01,D,C,0.01,EUR,2027-01-09"]);
    audit.submit_balances(&[
        "m01,EUR,2027-01-09,-99.99,-104.98",
        // The previous closing balance was -0.01.
        "m02,EUR,2027-01-09,0,5",
        "m03,EUR,2027-01-09,-399.99,-400",
    ]);
    let expected = ["m02,EUR,2027-01-09,pass,fail", "m03,EUR,2027-01-09,fail,pass"];
    assert_eq!(audit.close_day("2027-01-09"), expected);
    assert!(audit.close_day("2027-01-07").is_empty());
}

#[test]
fn closed_day_refuses_late_transactions_and_keeps_its_results() {
    let mut audit = start_small_audit("");
    let in_time = "in-time,m01,m02,D,C,5.00,EUR,2027-01-08";
    audit.submit_payments(&[in_time]);
    audit.submit_balances(&["m01,EUR,2027-01-08,5,0"]);
    audit.close_day("2027-01-08");
    let (cluster, report) = (&audit.cluster, audit.read_report("2027-01-08"));
    let check_results = || {
        let late = "late,m01,m02,D,C,6.00,EUR,2027-01-08";
        cluster.write_payments("late.csv", &[late, in_time, "open,m01,m02,D,C,7,EUR,2027-01-09"]);
        let execution = cluster.run_command("submit late.csv --wait");
        assert!(execution.stderr.contains("settlement date is closed: 1"), "{execution:?}");
        let statuses = select_columns(&execution.expect_rows(), &["status"]);
        assert_eq!(statuses, [["refused"], ["accepted"], ["accepted"]]);
        cluster.write_balances("late.csv", &["m01,EUR,2027-01-08,5,0", "m02,EUR,2027-01-08,0,5"]);
        let rows = cluster.run_command("statement submit late.csv").expect_rows();
        assert_eq!(select_columns(&rows, &["status"]), [["accepted"], ["refused"]]);
        // A firm that approves after the quorum needs no second one.
        let late_close = "day close 2027-01-08 --config cluster/operators/f07.toml";
        cluster.run_offline(late_close).expect_success();
        let own_report = "day report 2027-01-08 --config cluster/clients/m01.toml --output csv";
        assert_eq!(
            Vec::from_iter(cluster.run_offline(own_report).expect_success().lines().skip(1)),
            report
        );
    };
    check_results();
    cluster
        .run_offline("statement submit late.csv --config cluster/operators/f07.toml")
        .expect_error(&["operator configuration, expected a member's client configuration"]);

    cluster.run_command("cluster stop m01").expect_success();
    let gateway = cluster.open_cluster().select_nodes(&["m01"]).unwrap().remove(0);
    std::fs::remove_dir_all(gateway.data_directory()).unwrap();
    cluster.run_command("cluster start m01 --disk-lost").expect_success();
    check_results();

    // The refusal leaves the payment id free.
    audit.submit_payments(&["late,m01,m02,D,C,6.00,EUR,2027-01-09"]);
}

#[test]
fn breach_shows_before_the_close_and_every_verdict_has_a_certificate() {
    let mut audit = start_small_audit("--checkpoint-interval 1s");
    for (id, amount, exposure) in [("a", "100.00", "pass"), ("b", "0.01", "fail")] {
        audit.submit_payments(&[format!("{id},m01,m02,D,C,{amount},EUR,2027-01-08")]);
        let expected = [format!("m01,EUR,2027-01-08,{exposure},pending")];
        wait_until("a checkpoint judges the total", || {
            (audit.read_report("2027-01-08") == expected).then_some(())
        });
    }
    audit.submit_balances(&["m01,EUR,2027-01-08,0,-100.01"]);
    audit.close_day("2027-01-08");

    let cluster = &audit.cluster;
    let history = cluster.run_command("day exposure 2027-01-08").expect_rows();
    // The last one is of the checkpoint that fixed the totals.
    assert_eq!(select_columns(&history, &["daily_exposure"]), [["pass"], ["fail"], ["fail"]]);
    let positions = select_columns(&cluster.wait_for_listing(2), &["position"]);
    assert!(history[0]["last_position"].as_u64() < positions[1][0].as_u64());
    assert!(history[1]["last_position"].as_u64() >= positions[1][0].as_u64());

    let export = "day certificate 2027-01-08 --member m01 --currency EUR";
    let keys = ["valid", "member", "daily_exposure", "daily_conservation"];
    let intraday = format!("--checkpoint {}", history[0]["checkpoint"]);
    for (option, expected) in [
        (&*intraday, json!([[true, "m01", "pass", null]])),
        ("", json!([[true, "m01", "fail", "pass"]])),
    ] {
        let mut certificate = cluster.run_command(&format!("{export} {option}")).expect_json();
        let claims = audit.verify_certificate(&certificate).expect_json();
        assert_eq!(json!(select_columns(&[claims], &keys)), expected);
        certificate["claims"]["daily_conservation"] = "fail".into();
        audit.verify_certificate(&certificate).expect_error(&["claims differ"]);
    }
    cluster.run_command(&export.replace("EUR", "JPY")).expect_error(&["no such verdict"]);
}

#[test]
fn statements_follow_the_cut_off_and_a_complete_day_closes_without_its_window() {
    let mut audit = start_small_audit("--statement-window 1h");
    audit.submit_payments(&["a,m01,m02,D,C,5.00,EUR,2027-01-08"]);
    let cluster = &audit.cluster;
    cluster.write_balances("own.csv", &["m01,EUR,2027-01-08,5,1"]);
    cluster.write_payments("late.csv", &["late,m01,m02,D,C,5.00,EUR,2027-01-08"]);
    let submit_as_member = |command: &str| {
        let command = format!("{command} --config cluster/clients/m01.toml --output json");
        json!(select_columns(&cluster.run_offline(&command).expect_rows(), &["status", "reason"]))
    };
    assert_eq!(
        submit_as_member("statement submit own.csv"),
        json!([["refused", "totals_not_fixed"]])
    );
    assert_eq!(
        cluster.run_command("day cut-off 2027-01-08").expect_json()["status"],
        "totals_fixed"
    );
    assert_eq!(submit_as_member("submit late.csv"), json!([["refused", "day_cut_off"]]));
    assert_eq!(submit_as_member("statement submit own.csv"), json!([["accepted", null]]));
    let status = cluster.run_command("status").expect_json();
    assert_eq!(status["days"]["dates"][0]["phase"], "totals_fixed");
    let windows = ["statement_window", "date_window_back", "date_window_ahead"];
    assert_eq!(windows.map(|key| &status["schedule"][key]), ["1h", "unlimited", "30d"]);

    for row in ["m01,EUR,2027-01-08,5,0", "m02,EUR,2027-01-08,0,5", "m03,EUR,2027-01-08,0,0"] {
        audit.submit_balances(&[row]);
    }
    assert!(audit.close_day("2027-01-08").is_empty());
}

#[test]
fn days_close_by_themselves_at_the_cut_off() {
    let mut audit = start_small_audit("");
    audit.submit_payments(&["past,m01,m02,D,C,1,JPY,2020-02-03"]);
    audit.submit_balances(&["m01,JPY,2020-02-03,1,0", "m02,JPY,2020-02-03,0,1"]);
    audit.cluster.run_command("cluster up --day-cut-off 26h").expect_success();
    let expected = [
        "m01,JPY,2020-02-03,pass,pass",
        "m02,JPY,2020-02-03,pass,pass",
        "m03,JPY,2020-02-03,pass,fail",
    ];
    wait_until("the day is closed", || (audit.read_report("2020-02-03") == expected).then_some(()));
    let today = curlew::workload::get_current_date().unwrap();
    let future = format!("future,m01,m02,D,C,1,JPY,{}", SettlementDate(today.0 + 29));
    let rows = ["late,m01,m02,D,C,1,JPY,2021-01-01", &future, "far,m01,m02,D,C,1,JPY,2140-01-01"];
    audit.cluster.write_payments("later.csv", &rows);
    let rows = audit.cluster.run_command("submit later.csv").expect_rows();
    let expected =
        json!([["refused", "day_closed"], ["accepted", null], ["refused", "date_outside_window"]]);
    assert_eq!(json!(select_columns(&rows, &["status", "reason"])), expected);
    audit.cluster.run_command("day close 2140-01-01").expect_error(&["(tomorrow) or earlier"]);

    audit.cluster.run_command(&format!("day close {today}")).expect_success();
    let bench = audit.cluster.run_command("bench --rate 20 --duration 0.25").expect_json();
    assert_eq!([&bench["accepted"], &bench["refused"]], [5, 0]);
}

#[test]
#[ignore = "runs 112 processes and submits 150,000 payments"]
fn full_size_day_equals_the_plaintext_evaluation() {
    const DATE: &str = "2027-01-08";
    let cluster = TestCluster::create();
    let generate = format!("generate 20000 --date {DATE} --write-limits limits.csv");
    cluster.write_file("generated.csv", cluster.run_offline(&generate).expect_success());
    let mut limits = std::fs::read_to_string(cluster.get_path("limits.csv")).unwrap();
    for (sender, limit) in [("m38", u64::MAX), ("m39", u64::MAX), ("m01", 100_000_000)] {
        limits += &format!("{sender},m40,JPY,1,{limit}\n");
    }
    cluster.write_file("limits.csv", limits);
    let mut audit = Audit::start(cluster, "cluster up");
    audit.submit_payment_file("generated.csv");

    // The totals to m40 become 2^64 - 1, which is the limit, and 2^64.
    let generated = audit.cluster.read_payments("generated.csv");
    let mut rows = Vec::new();
    for (sender, total) in [("m38", (1 << 64) - 1), ("m39", 1u128 << 64)] {
        let earlier = generated.iter().filter(|record| {
            [&*record.member, &record.counterparty, &record.currency] == [sender, "m40", "JPY"]
        });
        let mut remainder =
            total - earlier.map(|record| record.amount.parse::<u128>().unwrap()).sum::<u128>();
        while let amount @ 1.. = remainder.min(MAX_AMOUNT.into()) {
            rows.push(format!("large-{},{sender},m40,D,C,{amount},JPY,{DATE}", rows.len()));
            remainder -= amount;
        }
    }
    audit.submit_payments(&rows);

    let date: SettlementDate = DATE.parse().unwrap();
    let format_statement = |member: &str, currency: Currency, index: usize| {
        let account = (audit.members.get_id(member).unwrap(), currency);
        let opening = (index as i128 - 140) << (index % 80);
        let error = match index % 17 {
            0 => 1,
            1 => -1,
            2 => 1 << 64,
            3 => return None,
            _ => 0,
        };
        let closing = opening + audit.evaluator.compute_net_inflow(date, account) + error;
        let [opening, closing] = [opening, closing].map(|balance| format_amount(balance, currency));
        Some(format!("{member},{currency},{date},{opening},{closing}"))
    };
    let accounts = audit.members.names().iter().flat_map(|member| {
        audit.policy.currencies().iter().map(move |&currency| (member, currency))
    });
    let statements: Vec<_> = (accounts.enumerate())
        .filter_map(|(index, (member, currency))| format_statement(member, currency, index))
        .collect();
    audit.submit_balances(&statements);

    let start = Instant::now();
    let failures = audit.close_day(DATE);
    eprintln!("the close and the report took {:?}", start.elapsed());
    let report = audit.read_report(DATE);
    assert_eq!(report.len(), 40 * 7);
    assert_eq!(failures.iter().filter(|row| row.ends_with("fail")).count(), 4 * 17);
    for expected in
        ["m38,JPY,2027-01-08,pass,", "m39,JPY,2027-01-08,fail,", "m40,JPY,2027-01-08,pass,pass"]
    {
        assert!(report.iter().any(|row| row.starts_with(expected)), "{expected}");
    }
}
