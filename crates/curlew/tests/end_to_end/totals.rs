//! A member reconciles its books with its audited totals.

use serde_json::{Value, json};

use crate::harness::{Execution, TestCluster, select_columns};
use crate::voids::{DATE, run_and_select, start_cluster, write_payments};

#[test]
fn member_finds_an_unannounced_cent_and_passes_the_day() {
    let cluster = TestCluster::start(1);
    // m01 tells nobody of its two payments.
    cluster.write_payments(
        "payments.csv",
        &[
            "cent-1,m01,m02,D,C,0.01,EUR,2027-01-08",
            "cent-2,m01,m03,D,C,0.01,EUR,2027-01-08",
            "trade,m02,m03,D,C,182.50,EUR,2027-01-08",
        ],
    );
    cluster.run_command("submit payments.csv --wait").expect_success();
    let write_balances = |closing_balances: [&str; 3]| {
        let rows = (1..).zip(closing_balances);
        let rows =
            rows.map(|(member, closing)| format!("m0{member},EUR,2027-01-08,1000,{closing}"));
        cluster.write_balances("balances.csv", &Vec::from_iter(rows));
    };
    write_balances(["999.98", "817.50", "1182.50"]);

    // A dry run cuts nothing off.
    let dry_run = "statement submit balances.csv --dry-run";
    cluster.run_command(dry_run).expect_error(&["2027-01-08", "not fixed", "cut-off"]);
    let get_totals = || cluster.run_command("day totals 2027-01-08 --member m02 --output csv");
    get_totals().expect_error(&["2027-01-08", "not fixed"]);
    cluster.run_command("day totals 2027-01-08").expect_error(&["--member"]);

    cluster.run_command("day cut-off 2027-01-08").expect_success();
    let expected_totals =
        ["counterparty,currency,sent,received", "m01,EUR,0.00,0.01", "m03,EUR,182.50,0.00"];
    assert_eq!(Vec::from_iter(get_totals().expect_success().lines()), expected_totals);
    let checks = cluster.run_command(dry_run).expect_rows();
    assert_eq!(
        json!(select_columns(&checks, &["expected_closing_balance", "discrepancy"])),
        json!([["999.98", "0.00"], ["817.51", "-0.01"], ["1182.51", "-0.01"]])
    );

    // Each pair of balances agrees with the totals of m01 only if one or both are debits.
    let header = "member,currency,settlement_date,opening_balance,closing_balance,strona";
    for (balances, title) in
        [("5,5.02,Wn", "strona"), ("0.01,0.01,2", "strona"), ("0,0.02,-", "approver")]
    {
        let header = header.replace("strona", title);
        cluster.write_file("signs.csv", format!("{header}\nm01,EUR,2027-01-08,{balances}"));
        let submission = cluster.run_command("statement submit signs.csv");
        submission
            .expect_error(&[&format!("line 2: {title}: an ignored column seems to hold the sign")]);
    }
    cluster.write_file("signs.csv", format!("{header}\nm01,EUR,2027-01-08,1000,999.98,Ma"));
    let rows = cluster.run_command("statement submit signs.csv").expect_rows();
    assert_eq!(json!(select_columns(&rows, &["status", "revision"])), json!([["accepted", 0]]));

    // m02 corrects its books. m03 does not, and is told so again.
    write_balances(["999.98", "817.51", "1182.50"]);
    let submission = cluster.run_command("statement submit balances.csv");
    let submission_notices = submission.stderr.clone();
    let warnings =
        Vec::from_iter(submission_notices.lines().filter(|it| it.starts_with("warning")));
    assert!(
        matches!(warnings[..], [it] if it.contains("m03") && it.contains("1182.51")),
        "{warnings:?}"
    );
    assert_eq!(
        json!(select_columns(&submission.expect_rows(), &["revision", "discrepancy"])),
        json!([[0, "0.00"], [0, "0.00"], [0, "-0.01"]])
    );
    cluster.run_command("day close 2027-01-08").expect_success();
    let report = cluster.run_command("day report 2027-01-08").expect_rows();
    assert_eq!(select_columns(&report, &["daily_conservation"]), [["pass"], ["pass"], ["fail"]]);

    // A payment between two others, in a currency that m03 does not use.
    cluster.write_payments("yen.csv", &["yen,m01,m02,D,C,1,JPY,2027-01-09"]);
    cluster.run_command("submit yen.csv --wait").expect_success();
    cluster.write_balances("next.csv", &["m03,EUR,2027-01-09,0,0"]);
    let notices = cluster.run_command("statement submit next.csv").stderr;
    assert!(notices.contains("m03 also owes a statement of 2027-01-09 in JPY;"), "{notices}");
    assert!(!submission_notices.contains("owes"), "{submission_notices}");

    cluster.run_command("cluster down").expect_success();
    cluster.run_command("cluster up").expect_success();
    assert_eq!(Vec::from_iter(get_totals().expect_success().lines()), expected_totals);
}

#[test]
fn unknown_debit_mark_files_no_credit_on_a_day_with_zero_net_flow() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("payments.csv", &["a,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    cluster.run_command("submit payments.csv --wait").expect_success();
    cluster.run_command("day cut-off 2027-01-08").expect_success();
    let header = "member,currency,settlement_date,opening_balance,closing_balance,strona";
    cluster.write_file("signs.csv", format!("{header}\nm03,EUR,2027-01-08,5,5,Wn"));
    // If this command rejects the file or files two debits, the next statement has revision 0.
    cluster.run_command("statement submit signs.csv");
    cluster.write_balances("balances.csv", &["m03,EUR,2027-01-08,-5,-5"]);
    let rows = cluster.run_command("statement submit balances.csv").expect_rows();
    assert_eq!(rows[0]["status"], "accepted");
    assert_eq!(rows[0]["revision"], 0, "the debit balances are filed as credits");

    let submit_rows = |rows: &str| {
        cluster.write_file("signs.csv", format!("{header}\n{rows}"));
        cluster.run_command("statement submit signs.csv")
    };
    let expected_error = ["line 2: strona: the cell may be the sign"];
    for mark in ["Wn", "Winien", "-", "D", "S", "-1"] {
        submit_rows(&format!("m03,EUR,2027-01-08,5,5,{mark}")).expect_error(&expected_error);
        let table = cluster.run_offline("validate signs.csv --output csv").expect_success();
        cluster.write_file("converted.csv", table);
        cluster.run_command("statement submit converted.csv").expect_error(&expected_error);
        // The totals confirm only the second row.
        submit_rows(&format!("m01,EUR,2027-01-08,5,3,{mark}")).expect_error(&expected_error);
        let rows = submit_rows(&format!("m01,EUR,2027-01-08,5,4,{mark}")).expect_rows();
        assert_eq!(json!(select_columns(&rows, &["status", "revision"])), json!([["accepted", 0]]));
    }

    // The previous closing balance decides on a day without a net flow.
    submit_rows("m03,EUR,2027-01-09,5,5,Wn").expect_error(&["line 2: strona: "]);
    assert_eq!(submit_rows("m01,EUR,2027-01-09,4,4,-").expect_rows()[0]["status"], "accepted");
    // So does a confirmed row with the same value.
    let rows = "m02,EUR,2027-01-09,7,7,Ma\nm01,EUR,2027-01-09,4,4,";
    submit_rows(&format!("{rows}-")).expect_error(&expected_error);
    let rows = submit_rows(&format!("{rows}Ma")).expect_rows();
    assert_eq!(select_columns(&rows, &["status"]), [["accepted"]; 2]);

    // The previous closing balance also refutes a mark under an attribute's title after a conversion.
    let type_header = header.replace("strona", "account_type");
    cluster.write_file("types.csv", format!("{type_header}\nm03,EUR,2027-01-09,5,5,Wn"));
    let table = cluster.run_offline("validate types.csv --output csv").expect_success();
    cluster.write_file("converted.csv", table);
    cluster.run_command("statement submit converted.csv").expect_error(&["line 2: account_type: "]);
    // And under any other title.
    let note_header = header.replace("strona", "note");
    cluster.write_file("notes.csv", format!("{note_header}\nm03,EUR,2027-01-09,5,5,Wn"));
    let table = cluster.run_offline("validate notes.csv --output csv").expect_success();
    cluster.write_file("converted.csv", table);
    cluster.run_command("statement submit converted.csv").expect_error(&["line 2: note: "]);

    // A confirmed row of the file determines the opening balance of the next date.
    let rows = "m02,EUR,2027-01-08,6,7,A\nm02,EUR,2027-01-09";
    submit_rows(&format!("{rows},8,8,B")).expect_error(&["line 3: strona: "]);
    let rows = submit_rows(&format!("{rows},7,7,B")).expect_rows();
    assert_eq!(select_columns(&rows, &["status"]), [["accepted"]; 2]);

    // A date that is not cut off does not block a confirmed row with the same cell.
    let rows = "m01,EUR,2027-01-08,5,4,Nostro\nm01,EUR,2027-01-10,4,4,Nostro";
    cluster.write_file("signs.csv", format!("{header}\n{rows}"));
    let command = "statement submit signs.csv --config cluster/clients/m01.toml --output json";
    let rows = cluster.run_offline(command).expect_rows();
    assert_eq!(select_columns(&rows, &["status"]), [["accepted"], ["refused"]]);

    // A column that cannot hold a sign needs no totals.
    cluster.run_command("cluster stop f01-a1 f02-a1 f03-a1 f04-a1 m01").expect_success();
    cluster.run_command("cluster start m01").expect_success();
    let header = header.replace("strona", "note");
    cluster.write_file("notes.csv", format!("{header}\nm01,EUR,2027-01-08,5,4,checked"));
    let rows = cluster.run_command("statement submit notes.csv").expect_rows();
    assert_eq!(rows[0]["status"], "accepted");
}

#[test]
fn headroom_of_a_cut_off_date_uses_the_limits_of_its_verdict() {
    let cluster = start_cluster("");
    write_payments(&cluster, "p.csv", &["a,m01,m02,C1,100", "b,m01,m02,C1,100"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    cluster.run_command(&format!("day cut-off {DATE}")).expect_success();
    let header = "member,counterparty,currency,transaction_limit,daily_limit";
    cluster.write_file("limits.csv", format!("{header}\n*,*,EUR,100,5000\n"));
    cluster.run_command("policy set --limits limits.csv").expect_success();
    let report = format!("day report {DATE} --member m01");
    assert_eq!(run_and_select(&cluster, &report, &["daily_exposure"]), json!([["fail"]]));
    let headroom =
        run_and_select(&cluster, &format!("exposure {DATE} --member m01"), &["headroom"]);
    assert_eq!(headroom[0][0], "-50.00", "the headroom contradicts daily_exposure");
}

#[test]
fn dry_run_refuses_a_statement_of_a_closed_date() {
    let cluster = start_cluster("--statement-window 1s");
    write_payments(&cluster, "p.csv", &["a,m01,m02,C1,5"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    cluster.run_command(&format!("day close {DATE}")).expect_success();
    cluster.write_balances("b.csv", &[format!("m01,EUR,{DATE},10,5")]);
    assert_eq!(
        run_and_select(&cluster, "statement submit b.csv", &["reason"]),
        json!([["day_closed"]])
    );
    let Execution { exit_code, stdout, stderr } =
        cluster.run_command("statement submit b.csv --dry-run");
    assert!(
        exit_code != Some(0) || (stdout + &stderr).contains("closed"),
        "the dry run accepts a statement of a closed date"
    );
}

#[test]
fn refused_payment_has_no_pending_verdict() {
    let cluster = start_cluster("");
    cluster.run_command(&format!("day cut-off {DATE}")).expect_success();
    write_payments(&cluster, "p.csv", &["a,m01,m02,C1,5"]);
    let output = cluster.run_command("submit p.csv --wait").stdout;
    let rows: Vec<Value> = serde_json::from_str(&output).unwrap();
    assert_eq!(rows[0]["status"], "refused");
    assert_ne!(rows[0]["sanctions"], "pending", "a refused payment has a pending verdict");
}

#[test]
fn date_outside_the_window_has_no_headroom() {
    let cluster = start_cluster("--date-window-ahead 1d");
    cluster.write_payments("p.csv", &["a,m01,m02,D1,C1,5,EUR,2099-01-08"]);
    assert!(cluster.run_command("submit p.csv --wait").stdout.contains("date_outside_window"));
    let output = cluster
        .run_command("exposure 2099-01-08 --member m01")
        .expect_error(&["outside the date window"]);
    assert!(!output.contains("150.00"), "a date outside the window has headroom");
}
