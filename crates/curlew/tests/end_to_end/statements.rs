//! Balance statements are accepted once, can be corrected, and stay out of the listings.

use std::time::Duration;

use curlew_operator::day_phases::wait_for_gateway;
use serde_json::json;

use crate::harness::{BackgroundProcess, TestCluster, select_columns, wait_until};

#[test]
fn statement_is_idempotent_and_a_correction_is_the_next_revision() {
    let cluster = TestCluster::start(1);
    let submit_balance = |closing_balance: &str| {
        let row = format!("m01,EUR,2027-01-08,(5.00),{closing_balance}");
        cluster.write_balances("balances.csv", &[&*row, "m02,ISK,2027-01-08,0,1"]);
        let rows = cluster.run_command("statement submit balances.csv").expect_rows();
        let rows = select_columns(&rows, &["member", "status", "revision"]);
        assert_eq!(
            json!([rows[0][..2], rows[1]]),
            json!([["m01", "accepted"], ["m02", "accepted", 0]])
        );
        rows[0][2].clone()
    };
    assert_eq!(["1", "1.00", "2", "1"].map(submit_balance), [0, 0, 1, 2]);

    cluster.run_command("cluster stop m01").expect_success();
    let has_totals = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, date) = (cluster.create_client("m01"), "2027-01-08".parse().unwrap());
        wait_for_gateway(&client, date, Duration::from_millis(300), |_| true).await
    });
    assert!(!has_totals, "a gateway that is down ended the wait for the totals");
    let gateway = cluster.open_cluster().select_nodes(&["m01"]).unwrap().remove(0);
    std::fs::remove_dir_all(gateway.data_directory()).unwrap();
    cluster.run_command("cluster start m01 --disk-lost").expect_success();
    assert_eq!(["1", "2"].map(submit_balance), [2, 3]);

    cluster.write_payments("payment.csv", &["a,m01,m02,D1,C1,5.00,EUR,2027-01-09"]);
    let position =
        cluster.run_command("submit payment.csv --wait").expect_rows()[0]["position"].clone();
    assert_eq!(select_columns(&cluster.wait_for_listing(1), &["position"]), [[position]]);
    cluster.run_command("certificate 0").expect_error(&["404"]);

    cluster
        .run_command("statement submit balances.csv --member m01")
        .expect_error(&["line 3: member"]);
    cluster.run_command("submit balances.csv").expect_error(&["curlew statement submit"]);
    cluster.write_balances("unknown.csv", &["m01,EUR,2027-01-09,0,0", "m09,EUR,2027-01-09,0,0"]);
    cluster
        .run_command("statement submit unknown.csv")
        .expect_error(&["unknown.csv: line 3: member"]);
}

#[test]
fn camt053_is_filed_for_exactly_the_days_that_it_proves_and_the_member_owes() {
    let cluster = TestCluster::start(1);
    // 2027-01-02 is a Saturday.
    let rows = [("m01", 1), ("m03", 2), ("m01", 5), ("m01", 6)]
        .map(|(member, day)| format!("p{day},{member},m02,D1,C1,5,EUR,2027-01-0{day}"));
    cluster.write_payments("payments.csv", &rows);
    cluster.run_command("submit payments.csv --wait").expect_success();
    let submit_statement = |opening: (u8, u8), closing: (u8, u8), entry_day: u8, options: &str| {
        let balances = [("OPBD", opening), ("CLBD", closing)].map(|(code, (day, amount))| {
            format!(
                "<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp><Amt Ccy='EUR'>{amount}</Amt>
                <CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>2027-01-0{day}</Dt></Dt></Bal>"
            )
        });
        let text = format!(
            "<BkToCstmrStmt><Stmt><Acct><Id><Othr><Id>1</Id></Othr></Id></Acct>{}
            <Ntry><Amt Ccy='EUR'>5</Amt><CdtDbtInd>DBIT</CdtDbtInd>
            <Sts>BOOK</Sts><BookgDt><Dt>2027-01-0{entry_day}</Dt></BookgDt></Ntry></Stmt></BkToCstmrStmt>",
            balances.concat()
        );
        cluster.write_file("statement.xml", text);
        cluster.run_command(&format!("statement submit statement.xml --member m01 {options}"))
    };
    submit_statement((1, 100), (4, 95), 1, "")
        .expect_error(&["2027-01-01 to 2027-01-04", "--date"]);
    submit_statement((1, 100), (4, 95), 1, "--date 2027-01-05").expect_error(&["contradicts"]);
    let rows =
        submit_statement((1, 100), (4, 95), 1, "--date 2027-01-01..2027-01-04").expect_rows();
    assert_eq!(
        json!(select_columns(&rows, &["settlement_date", "discrepancy"])),
        json!([["2027-01-01", "0.00"], ["2027-01-02", "0.00"], ["2027-01-04", "0.00"]])
    );
    submit_statement((5, 95), (6, 85), 6, "").expect_error(&["may include 2027-01-05", "--date"]);
    let rows = submit_statement((5, 95), (6, 85), 6, "--date 2027-01-06").expect_rows();
    assert_eq!(select_columns(&rows, &["settlement_date"]), [["2027-01-06"]]);
    let validation = cluster.run_offline("validate statement.xml --date 2027-01-05");
    validation.expect_error(&["contradicts", "2027-01-06"]);
}

#[test]
fn dry_run_does_not_wait_for_the_end_of_a_ledger_stall() {
    let cluster = TestCluster::start(1);
    cluster.write_balances("balances.csv", &["m01,EUR,2027-01-07,0,0"]);
    cluster.run_command("statement submit balances.csv").expect_success();
    cluster.run_command("cluster stop f05-ledger f06-ledger f07-ledger").expect_success();
    let arguments =
        "statement submit balances.csv --dry-run --timeout 86400 --config cluster/clients/m01.toml";
    let path = cluster.get_path("checks.txt");
    let _process = BackgroundProcess::spawn(&mut cluster.build_command(arguments), &path);
    wait_until("the check is printed", || std::fs::read_to_string(&path).ok()?.find("EUR"));
}

#[test]
fn submission_outlasts_a_ledger_stall_in_each_of_its_reads() {
    let cluster = TestCluster::start(1);
    cluster.write_balances("balances.csv", &["m01,EUR,2027-01-07,0,0"]);
    // The days between the two balances are read to find the statements that the member owes.
    let balances = [("OPBD", 1), ("CLBD", 4)].map(|(code, day)| {
        format!(
            "<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp><Amt Ccy='EUR'>0</Amt>
            <CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>2027-01-0{day}</Dt></Dt></Bal>"
        )
    });
    let text = format!("<BkToCstmrStmt><Stmt>{}</Stmt></BkToCstmrStmt>", balances.concat());
    cluster.write_file("statement.xml", text);
    let nodes = "f05-ledger f06-ledger f07-ledger";
    cluster.run_command(&format!("cluster stop {nodes}")).expect_success();
    let read_file = |name: &str| std::fs::read_to_string(cluster.get_path(name)).unwrap();
    let cases = [("csv", "balances.csv"), ("xml", "statement.xml --member m02")];
    let processes = cases.map(|(name, arguments)| {
        let mut command = cluster.build_cluster_command(&format!("statement submit {arguments}"));
        command.stderr(std::fs::File::create(cluster.get_path(format!("{name}.err"))).unwrap());
        (name, BackgroundProcess::spawn(&mut command, &cluster.get_path(format!("{name}.out"))))
    });
    for (name, _) in &processes {
        let stderr = wait_until("the command reports the stall", || {
            Some(read_file(&format!("{name}.err"))).filter(|text| text.contains("no quorum"))
        });
        assert!(stderr.contains("waiting for up to"), "{name}: {stderr}");
    }
    cluster.run_command(&format!("cluster start {nodes}")).expect_success();
    for (name, _) in &processes {
        wait_until("it is accepted", || read_file(&format!("{name}.out")).find("accepted"));
    }
}

#[test]
fn inferred_weekend_replaces_no_statement_and_survives_a_conversion() {
    let cluster = TestCluster::start(1);
    // 2027-01-02 is a Saturday.
    cluster.write_payments(
        "payments.csv",
        &["a,m01,m02,D1,C1,5,EUR,2027-01-02", "b,m01,m01,D1,C1,5,EUR,2027-01-04"],
    );
    cluster.run_command("submit payments.csv --wait").expect_success();
    let write_monday = |member: &str, balance: u8| {
        let balances = [("PRCD", 1), ("CLBD", 4)].map(|(code, day)| {
            format!(
                "<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp><Amt Ccy='EUR'>{balance}</Amt>
                <CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>2027-01-0{day}</Dt></Dt></Bal>"
            )
        });
        let account = format!("<Acct><Id><Othr><Id>{member}</Id></Othr></Id></Acct>");
        let text =
            format!("<BkToCstmrStmt><Stmt>{account}{}</Stmt></BkToCstmrStmt>", balances.concat());
        cluster.write_file("monday.xml", text);
    };
    let submit_file = |name: &str| cluster.run_command(&format!("statement submit {name}"));
    let list_dates =
        |name| select_columns(&submit_file(name).expect_rows(), &["settlement_date", "revision"]);

    write_monday("m03", 100);
    let early = submit_file("monday.xml --dry-run");
    assert!(early.stderr.contains("statement of 2027-01-02 too"), "{}", early.stderr);
    cluster.write_file(
        "monday.csv",
        cluster.run_offline("validate monday.xml --output csv").expect_success(),
    );
    for name in ["monday.csv", "monday.xml"] {
        let mut actual = list_dates(name);
        actual.sort_by_key(|row| row[0].to_string());
        assert_eq!(json!(actual), json!([["2027-01-02", 0], ["2027-01-04", 0]]), "{name}");
    }

    write_monday("m03", 90);
    submit_file("monday.xml").expect_error(&["2027-01-02", "has filed other balances"]);

    write_monday("m02", 100);
    submit_file("monday.xml").expect_error(&["unchanged balance on 2027-01-02"]);
    cluster.write_balances("saturday.csv", &["m02,EUR,2027-01-02,100,105"]);
    submit_file("saturday.csv").expect_success();
    submit_file("monday.xml").expect_error(&["unchanged balance on 2027-01-02"]);
    write_monday("m02", 105);
    assert_eq!(json!(list_dates("monday.xml")), json!([["2027-01-04", 0]]));
    assert_eq!(json!(list_dates("saturday.csv")), json!([["2027-01-02", 0]]));

    for (balance, is_warned) in [(105, false), (106, true)] {
        cluster.write_balances("next.csv", &[format!("m02,EUR,2027-01-04,{balance},{balance}")]);
        let stderr = submit_file("next.csv --dry-run").stderr;
        assert_eq!(
            stderr.contains("does not open with the closing balance"),
            is_warned,
            "{stderr}"
        );
    }
}

#[test]
fn converted_camt053_of_two_days_is_refused_like_its_original() {
    let cluster = TestCluster::start(1);
    let rows = [5, 6].map(|day| format!("p{day},m01,m02,D1,C1,5,EUR,2027-01-0{day}"));
    cluster.write_payments("payments.csv", &rows);
    cluster.run_command("submit payments.csv --wait").expect_success();
    cluster.run_command("day cut-off 2027-01-06").expect_success();
    let balances = [("OPBD", 5, 95), ("CLBD", 6, 85)].map(|(code, day, amount)| {
        format!(
            "<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp><Amt Ccy='EUR'>{amount}</Amt>
            <CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>2027-01-0{day}</Dt></Dt></Bal>"
        )
    });
    // The first day has ended after midnight.
    let entries = ["01", "15"].map(|hour| {
        format!(
            "<Ntry><Amt Ccy='EUR'>5</Amt><CdtDbtInd>DBIT</CdtDbtInd><Sts>BOOK</Sts>
            <BookgDt><DtTm>2027-01-06T{hour}:00:00</DtTm></BookgDt></Ntry>"
        )
    });
    let content = [balances, entries].concat().concat();
    let account = "<Acct><Id><Othr><Id>m01</Id></Othr></Id></Acct>";
    cluster.write_file(
        "s.xml",
        format!("<BkToCstmrStmt><Stmt>{account}{content}</Stmt></BkToCstmrStmt>"),
    );
    cluster.run_command("statement submit s.xml").expect_error(&["may include 2027-01-05"]);
    cluster.write_file("s.csv", cluster.run_offline("validate s.xml --output csv").stdout);
    let exit_code = cluster.run_command("statement submit s.csv").exit_code;
    assert_eq!(exit_code, Some(1), "the balances of two days are filed for one");
}
