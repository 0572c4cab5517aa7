//! The connection of a request without `as_of` shows whether it may precede a correction.

use serde_json::json;

use crate::harness::TestCluster;
use crate::plain_client::PlainClient;

/// Returns the revision of the statement, or the status of an error.
async fn post_statement(
    client: &PlainClient,
    currency: &str,
    closing_balance: &str,
) -> Result<u64, u16> {
    let statement = json!({
        "member": "m01", "currency": currency, "settlement_date": "2027-01-07",
        "opening_balance": "0", "closing_balance": closing_balance,
    });
    let (status, result) =
        client.send_request(0, "/v1/statements", Some(&statement)).await.unwrap();
    result["revision"].as_u64().filter(|_| result["status"] == "accepted").ok_or(status)
}

#[tokio::test]
async fn statement_on_an_older_connection_replaces_later_balances_only_when_it_is_retried() {
    let cluster = TestCluster::start(1);
    cluster.run_command("day cut-off 2027-01-07").expect_success();
    cluster.write_balances("balances.csv", &["m01,CHF,2027-01-07,0,0"]);
    cluster.run_command("statement submit balances.csv").expect_success();
    for (currency, is_http1) in [("EUR", true), ("USD", false)] {
        let [first, second] = [(); 2].map(|()| {
            let builder = reqwest::Client::builder();
            PlainClient::new(&cluster, "m01", if is_http1 { builder.http1_only() } else { builder })
        });
        let steps = [
            (&first, "1", Ok(0)),
            (&first, "2", Ok(1)),
            (&second, "3", Ok(2)),
            (&first, "4", Err(503)),
            (&first, "4", Ok(3)),
            // A repetition orders nothing on the ledger.
            (&second, "4", Ok(3)),
            (&first, "5", Err(503)),
            (&second, "6", Ok(4)),
        ];
        for (index, (client, balance, expected)) in steps.into_iter().enumerate() {
            assert_eq!(
                post_statement(client, currency, balance).await,
                expected,
                "{currency}, step {index}"
            );
        }
    }
}
