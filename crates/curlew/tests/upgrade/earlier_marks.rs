//! A result that the payments of an earlier release cannot confirm has the mark `earlier_release`.

use curlew::cluster::PortReservation;
use serde_json::json;

use crate::fixture::extract_cluster_from;
use crate::harness::{
    PAYMENT_HEADER, TIMEOUT, TestCluster, format_pacs008, select_columns, wait_until,
};

const DIRECTORY: &str = "fixture/../0.2.0/former-ids";

fn start_cluster() -> (TestCluster, PortReservation) {
    let (cluster, ports) = extract_cluster_from(&format!("{DIRECTORY}/clusters.tar.xz"), "former");
    cluster.run_command("cluster up").expect_success();
    let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), cluster.create_client("m01"));
    wait_until("the upgrade is complete", || {
        runtime.block_on(client.get_status()).ok()?.first_uetr_position
    });
    (cluster, ports)
}

#[test]
fn repetition_that_may_differ_in_what_was_not_stored_is_marked() {
    let (cluster, _ports) = start_cluster();
    let text = std::fs::read_to_string(cluster.get_path(DIRECTORY).join("payments.xml")).unwrap();
    let arguments = format!("payments.xml --member-codes {DIRECTORY}/members.csv");
    let columns = ["position", "earlier_release"];
    for digit in [1, 2] {
        let uetr =
            format!("E-3</EndToEndId><UETR>174c245f-2682-4291-ad67-2a41e530cd2{digit}</UETR>");
        cluster.write_file("payments.xml", text.replace("E-3</EndToEndId>", &uetr));
        let execution = cluster.run_command(&format!("submit {arguments}"));
        assert!(execution.stderr.contains("marked earlier_release: 3"), "{}", execution.stderr);
        let rows = select_columns(&execution.expect_rows(), &columns);
        assert_eq!(json!(rows), json!([[1, true], [2, true], [3, true]]));
    }

    // The fixture's payment has `C1` only as its creditor.
    let rows = ["INV-4  ", "new"].map(|id| format!("\n{id},m01,m02,D1,C1,40.00,EUR,2027-01-07,C1"));
    cluster.write_file("p.csv", format!("{PAYMENT_HEADER},creditor_agent{}", rows.concat()));
    let rows = cluster.run_command("submit p.csv").expect_rows();
    assert_eq!(json!(select_columns(&rows, &columns)[0]), json!([4, true]));
    assert_eq!(rows[1]["earlier_release"], false);
}

#[test]
fn transaction_keeps_the_id_of_its_message_and_a_possible_resend_is_marked() {
    let (cluster, _ports) = start_cluster();
    let submit_text = |text: &str| {
        cluster.write_file("p.xml", text);
        cluster.run_command("submit p.xml --wait")
    };
    // Release 0.3.0 reads a message in the same way if it does not recognize the UETR.
    let [original, resend] = ["M-7", "M-8"].map(|id| format_pacs008(id, 1, 5, "2027-01-20"));
    cluster.write_file("p.xml", original.replace("174c", "NONE"));
    let table = cluster.run_offline("validate p.xml --output csv").expect_success();
    cluster.write_file("p.csv", table.replace("NONE", "174c"));
    let columns = ["payment_id", "position", "earlier_release"];
    let expected =
        select_columns(&cluster.run_command("submit p.csv --wait").expect_rows(), &columns);
    assert_eq!(expected[0][0], "M-7/E");
    for text in [original.clone(), resend.clone() + &original] {
        assert_eq!(select_columns(&submit_text(&text).expect_rows(), &columns), expected);
        let table = cluster.run_offline("validate p.xml --output csv").expect_success();
        cluster.write_file("p.csv", table);
        assert_eq!(
            select_columns(&cluster.run_command("submit p.csv").expect_rows(), &columns),
            expected
        );
        // A void of the id of the UETR would call the payment voided, although it is in the totals.
        for arguments in ["void p.csv", "void p.xml"] {
            let rows = cluster.run_command(arguments).expect_rows();
            let mut actual = select_columns(&rows, &["payment_id", "finality"]);
            actual.dedup();
            assert_eq!(json!(actual), json!([["M-7/E", "final"]]), "{arguments}");
        }
    }
    // Release 0.3.0 did not read such a line, so its verdict does not cover it.
    let address = "</Nm><PstlAdr><AdrLine>DE89370400440532013000</AdrLine></PstlAdr>";
    assert_eq!(expected[0][2], false);
    let rows = submit_text(&original.replacen("</Nm>", address, 1)).expect_rows();
    assert_eq!(json!(select_columns(&rows, &columns)), json!([["M-7/E", expected[0][1], true]]));

    for (uetr_digit, amount) in [(1, 6), (2, 5)] {
        submit_text(&format_pacs008("M-7", uetr_digit, amount, "2027-01-20"))
            .expect_error(&["other content"]);
    }

    // Alone, the resend is not recognized, and the original keeps its position all the same.
    assert_ne!(submit_text(&resend).expect_rows()[0]["position"], expected[0][1]);
    assert_eq!(select_columns(&submit_text(&original).expect_rows(), &columns), expected);

    // Only the first date has payments from before the upgrade.
    for (uetr_digit, date, is_marked) in [(3, "2027-01-07", true), (4, "2027-01-20", false)] {
        let rows = submit_text(&format_pacs008("M-9", uetr_digit, 5, date)).expect_rows();
        assert_eq!(
            json!(select_columns(&rows, &["status", "earlier_release"])),
            json!([["accepted", is_marked]])
        );
    }
}

#[test]
fn api_accepts_no_message_again_that_an_earlier_release_submitted_under_another_id() {
    let (cluster, _ports) = start_cluster();
    cluster
        .run_command(&format!("cluster up --member-codes {DIRECTORY}/members.csv"))
        .expect_success();
    let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), cluster.create_client("m01"));
    let submit_text = |text: String| {
        runtime.block_on(client.submit_messages(text, Default::default(), TIMEOUT)).unwrap()
    };
    let text = std::fs::read_to_string(cluster.get_path(DIRECTORY).join("payments.xml")).unwrap();
    let uetr = "E-3</EndToEndId><UETR>174c245f-2682-4291-ad67-2a41e530cd21</UETR>";
    let text = text.replace("E-3</EndToEndId>", uetr);
    let results = submit_text(text.clone());
    assert!(results.iter().all(|it| it.state.is_rejection()), "{results:?}");
    let problem = results[2].problem.as_ref().unwrap();
    assert!(problem.status == 409 && problem.detail.contains("M-3/E-3"), "{problem:?}");
    assert_eq!(cluster.run_command("verdicts").expect_rows().len(), 4);
    assert!(submit_text(text.replace("M-3", "M-4"))[2].state.get_position().is_some());
}
