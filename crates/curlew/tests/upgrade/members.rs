//! A member joins an upgraded network on a date whose totals release 0.1.0 has stored.

use serde_json::json;

use crate::fixture::{OPEN_DATE, check_payments, extract_cluster};
use crate::harness::{RULES, select_columns};

#[test]
fn member_joins_on_a_date_with_totals_of_the_previous_release() {
    let (cluster, _) = extract_cluster("idle");
    cluster.run_command("cluster up").expect_success();
    let added =
        cluster.run_command(&format!("member add --first-date {OPEN_DATE} --wait")).expect_json();
    assert_eq!(added["first_settlement_date"], OPEN_DATE);
    check_payments(&cluster);
    let payments = ["m01,m04,D,C,7.00", "m02,m04,D,C,1.00", "m04,m03,D,C,2.00"];
    cluster.write_payments("new.csv", &payments.map(|it| format!("new,{it},EUR,{OPEN_DATE}")));
    let rows = cluster.run_command("submit new.csv --wait").expect_rows();
    assert_eq!(select_columns(&rows, &RULES), [["pass"; 3]; 3]);

    cluster.write_balances("balances.csv", &[format!("m04,EUR,{OPEN_DATE},0,6.00")]);
    cluster.run_command("statement submit balances.csv").expect_success();
    cluster.run_command(&format!("day close {OPEN_DATE}")).expect_success();
    let report = cluster.run_command(&format!("day report {OPEN_DATE}")).expect_rows();
    for row in &report {
        let is_filed = row["member"] == "m04" && row["currency"] == "EUR"
            || row["daily_conservation"] == "pass";
        let expected = json!([null, (!is_filed).then_some("missing_statement")]);
        assert_eq!(
            json!([row["daily_exposure_marks"], row["daily_conservation_marks"]]),
            expected,
            "{report:?}"
        );
    }
    let verdicts =
        select_columns(&report, &["member", "currency", "daily_exposure", "daily_conservation"]);
    assert!(verdicts.iter().any(|row| json!(row) == json!(["m04", "EUR", "pass", "pass"])));
}
