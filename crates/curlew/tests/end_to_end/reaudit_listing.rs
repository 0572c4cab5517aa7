//! Listings, streams and payment lookups show the latest re-audit verdicts.

use std::time::Duration;

use curlew_client::api::{Verdict, VerdictQuery, VerdictStreamQuery};
use futures::TryStreamExt;
use serde_json::Value;

use crate::harness::TestCluster;

const STREAM_TIMEOUT: Duration = Duration::from_secs(120);

/// Checks that each listing equals the earlier `listing` with the verdicts of `reaudits` added,
/// each of which has a row for every payment. Payment `p10` fails `sanctions` only in the re-audit.
pub fn check_listings(cluster: &TestCluster, mut listing: Vec<Value>, reaudits: [&[Value]; 2]) {
    for rows in reaudits {
        for (listed, row) in listing.iter_mut().zip(rows) {
            let rule = row["rule"].as_str().unwrap();
            listed[format!("{rule}_reaudit")] = row["verdict"].clone();
            listed[format!("{rule}_reaudit_version")] = row["policy_version"].clone();
            if row["stored_keys_only"] == true {
                listed["sanctions_reaudit_scope"] = "stored_keys_only".into();
            } else if rule == "sanctions" {
                listed["sanctions_reaudit_scope"] = "unclassified".into();
            }
        }
    }
    assert_eq!(cluster.wait_for_listing(listing.len()), listing);
    let from = &listing[100]["position"];
    let arguments =
        format!("verdicts --from {from} --config cluster/operators/f02.toml --output json");
    assert_eq!(cluster.run_offline(&arguments).expect_rows(), listing[100..]);

    let client = cluster.create_client("m01");
    let check_api = async {
        let page = client.list_verdicts(&VerdictQuery::default()).await.unwrap();
        let mut stream = client.stream_verdicts(VerdictStreamQuery::default());
        let (mut streamed, mut reaudit_verdict_count) = (Vec::new(), None);
        while streamed.len() < listing.len() || reaudit_verdict_count.is_none() {
            for event in stream.try_next().await.unwrap().unwrap() {
                streamed.extend(event.transaction);
                reaudit_verdict_count = event.reaudit_verdict_count.or(reaudit_verdict_count);
            }
        }
        assert_eq!(streamed, page.transactions);
        assert_eq!(reaudit_verdict_count, Some(2 * listing.len() as u64));

        let lookup = client.get_payment_with_reaudits("p10").await.unwrap().unwrap();
        let position = lookup.result.state.get_position().unwrap();
        let listed = streamed.iter().find(|listed| listed.position == position).unwrap();
        assert_eq!((listed.verdicts.sanctions, listed.reaudits), (Verdict::Pass, lookup.reaudits));
        let latest = lookup.reaudits.sanctions.unwrap();
        assert_eq!((latest.policy_version, latest.verdict), (3, Verdict::Fail));
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async { tokio::time::timeout(STREAM_TIMEOUT, check_api).await.unwrap() });
}
