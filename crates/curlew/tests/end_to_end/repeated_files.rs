//! Files that are read a second time, as a repetition or after a conversion.

use std::time::Duration;

use curlew_client::api::Wait;

use crate::harness::{TestCluster, Workspace, select_columns};

#[test]
fn rounded_payment_id_is_refused_only_for_a_new_payment() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["a,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    let mut records = cluster.read_payments("p.csv");
    records[0].payment_id = "1E+12".into();
    cluster.write_payments("p.csv", &["1E+12,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    let expected_error = ["line 2: payment_id", "scientific notation"];
    cluster.run_offline("validate p.csv").expect_error(&expected_error);
    cluster.run_command("submit p.csv").expect_error(&expected_error);

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = cluster.create_client("m01");
    runtime
        .block_on(client.submit_payments(records, Wait::Verdict, Duration::from_secs(120)))
        .unwrap();
    assert_eq!(cluster.run_command("submit p.csv").expect_rows()[0]["status"], "accepted");
    cluster.run_command("advice create p.csv").expect_success();
}

#[test]
fn conversion_combines_the_statements_of_one_day() {
    let statements = [[5, 7], [7, 9]].map(|amounts| {
        let balances = String::from_iter(["OPBD", "CLBD"].iter().zip(amounts).map(|(code, amount)| {
            format!(
                "<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp><Amt Ccy='JPY'>{amount}</Amt>\
                 <CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>2027-01-08</Dt></Dt></Bal>"
            )
        }));
        format!("<Stmt><Acct><Id><Othr><Id>m01</Id></Othr></Id></Acct>{balances}</Stmt>")
    });
    let (workspace, body) = (Workspace::create(), statements.concat());
    workspace
        .write_file("s.xml", format!("<Document><BkToCstmrStmt>{body}</BkToCstmrStmt></Document>"));
    workspace
        .write_file("s.csv", workspace.run_offline("validate s.xml --output csv").expect_success());
    let rows = workspace.run_offline("validate s.csv --output json").expect_rows();
    assert_eq!(select_columns(&rows, &["opening_balance", "closing_balance"]), [["5", "9"]]);
}
