//! Only `as_of` orders a statement and its correction, whichever connection carries them.

use serde_json::json;

use crate::harness::TestCluster;
use crate::plain_client::PlainClient;

#[tokio::test]
async fn delayed_statement_on_a_new_connection_replaces_no_correction() {
    let cluster = TestCluster::start(1);
    cluster.run_command("day cut-off 2027-01-07").expect_success();
    let submit_balance = |currency: &str| {
        cluster.write_balances("balances.csv", &[format!("m01,{currency},2027-01-07,0,2")]);
        cluster.run_command("statement submit balances.csv").expect_rows()[0]["revision"].take()
    };
    submit_balance("CHF");
    let create_client = || PlainClient::new(&cluster, "m01", reqwest::Client::builder());
    let (_, status) = create_client().send_request(0, "/v1/status", None).await.unwrap();
    assert_eq!(submit_balance("EUR"), 0);

    let delayed = json!({
        "member": "m01", "currency": "EUR", "settlement_date": "2027-01-07",
        "opening_balance": "0", "closing_balance": "1",
    });
    for (query, expected) in
        [(String::new(), 400), (format!("?as_of={}", status["next_position"]), 409)]
    {
        let target = format!("/v1/statements{query}");
        let (actual, body) =
            create_client().send_request(0, &target, Some(&delayed)).await.unwrap();
        assert_eq!(actual, expected, "{body}");
    }
    assert_eq!(submit_balance("EUR"), 0);
}
