//! Each route of the API names the payment that an earlier release accepted.

use curlew::cluster::PortReservation;
use curlew_client::api::{AdviceQuery, PaymentSelector, ProblemKind, Wait};
use curlew_formats::format_former_fields;
use curlew_rules::PaymentRecord;

use crate::fixture::extract_cluster_from;
use crate::harness::{PAYMENT_HEADER, TIMEOUT, TestCluster, format_pacs008, wait_until};

fn start_cluster(archive: &str, name: &str) -> (TestCluster, PortReservation) {
    let (cluster, ports) = extract_cluster_from(&format!("fixture/../{archive}"), name);
    cluster.run_command("cluster up --round-trip-ms 0").expect_success();
    let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), cluster.create_client("m01"));
    wait_until("the upgrade is complete", || {
        runtime.block_on(client.get_status()).ok()?.first_uetr_position
    });
    (cluster, ports)
}

/// Submits `message` under the id that release 0.3.0 derived, and returns its position. That release reads a message as
/// this one does if it does not recognize the UETR.
fn submit_as_release_0_3(cluster: &TestCluster, message: &str) -> Option<u64> {
    cluster.write_file("p.xml", message.replace("174c", "NONE"));
    let table = cluster.run_offline("validate p.xml --output csv").expect_success();
    cluster.write_file("p.csv", table.replace("NONE", "174c"));
    Some(cluster.run_command("submit p.csv --wait").expect_rows()[0]["position"].as_u64().unwrap())
}

#[test]
fn each_route_names_the_payment_with_the_id_of_its_message() {
    let (cluster, _ports) = start_cluster("0.2.0/former-ids/clusters.tar.xz", "former");
    let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), cluster.create_client("m01"));
    let address_lines = ["", "Rome", "Hauptstrasse 12", "DE89370400440532013000"];
    for (uetr_digit, line) in (1..).zip(address_lines) {
        let message_id = format!("M-7{uetr_digit}");
        let plain_message = format_pacs008(&message_id, uetr_digit, 5, "2027-01-20");
        let expected = submit_as_release_0_3(&cluster, &plain_message);
        let address = format!("</Nm><PstlAdr><AdrLine>{line}</AdrLine></PstlAdr>");
        let message = plain_message.replacen("</Nm>", &address, usize::from(!line.is_empty()));
        cluster.write_file("p.xml", &message);
        let converted = cluster.run_offline("validate p.xml --output json").expect_success();
        let records: Vec<PaymentRecord> = serde_json::from_str(&converted).unwrap();
        let (record, former_id) = (records[0].clone(), format!("{message_id}/E"));
        let selector = PaymentSelector::Content(record.clone().into());
        runtime.block_on(async {
            let states = client.submit_payments(records, Wait::Verdict, TIMEOUT).await.unwrap();
            assert_eq!(states[0].get_position(), expected, "JSON with {line:?}");
            let results = client.submit_messages(message.clone(), Default::default(), TIMEOUT);
            let result = results.await.unwrap().remove(0);
            assert_eq!((&result.payment_id, result.state.get_position()), (&former_id, expected));
            assert_eq!(result.earlier_release, uetr_digit > 2, "XML with {line:?}");

            let lookup = client.get_selected_payments(&[&selector]).await.unwrap().remove(0);
            assert_eq!(lookup.unwrap().result.state.get_position(), expected);
            let query = AdviceQuery { compact: true };
            for advices in [
                client.create_advices(&[&record], &query).await,
                client.create_message_advices(message, &query).await,
            ] {
                let advice = advices.unwrap().remove(0).unwrap();
                assert_eq!(
                    (&advice.payment.payment_id, Some(advice.position)),
                    (&former_id, expected)
                );
            }
            let void =
                client.void_selected_payments(&[&selector], TIMEOUT).await.unwrap().remove(0);
            assert_eq!(void.unwrap().position, expected);

            let corrected = [PaymentRecord { amount: "6".into(), ..record.clone() }];
            let error =
                client.submit_payments(corrected, Wait::Verdict, TIMEOUT).await.unwrap_err();
            assert_eq!(error.get_problem().map(|it| it.kind), Some(ProblemKind::PaymentConflict));
            let void =
                client.void_payments(&[&record.payment_id], TIMEOUT).await.unwrap().remove(0);
            assert_eq!(void.err().map(|it| it.kind), Some(ProblemKind::PaymentConflict));
        });
    }
}

#[test]
fn address_that_release_0_3_did_not_read_conflicts_only_if_it_is_listed() {
    let (cluster, _ports) = start_cluster("0.3.0/clusters.tar.xz", "busy");
    let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), cluster.create_client("m01"));
    let submit_record = |record: &PaymentRecord| {
        let states =
            runtime.block_on(client.submit_payments([record.clone()], Wait::Verdict, TIMEOUT));
        states.map(|it| it[0].get_position().unwrap()).map_err(|it| it.get_problem().unwrap().kind)
    };
    let original = cluster.read_payments("fixture/inputs/payments-closed-day.csv").remove(0);
    let former = PaymentRecord { message_references: "M-1".into(), ..original };
    let extend_record = |former: &PaymentRecord, word: &str| {
        let record = PaymentRecord { address_words: vec![word.into()], ..former.clone() };
        let former_fields = format_former_fields(&record, std::slice::from_ref(former));
        PaymentRecord { former_fields, ..record }
    };
    let expected = submit_record(&former).unwrap();
    assert_eq!(submit_record(&extend_record(&former, "Hauptstrasse")), Ok(expected));
    let conflict = Err(ProblemKind::PaymentConflict);
    assert_eq!(submit_record(&extend_record(&former, "XBLKGB2L")), conflict);

    // The content of a later payment has every word.
    let (payment_id, settlement_date) = ("later".into(), "2027-01-20".into());
    let later = PaymentRecord { payment_id, settlement_date, ..former };
    submit_record(&later).unwrap();
    assert_eq!(submit_record(&extend_record(&later, "Hauptstrasse")), conflict);
}

/// The tags of the earlier payment cover its UETR only together with its `MsgId`.
#[test]
#[should_panic(expected = "the resend has a second position")]
fn known_issue_resend_of_an_earlier_payment_in_another_message_counts_once() {
    let (cluster, _ports) = start_cluster("0.2.0/former-ids/clusters.tar.xz", "former");
    let [original, resend] = ["M-7", "M-8"].map(|id| format_pacs008(id, 1, 5, "2027-01-20"));
    let expected = submit_as_release_0_3(&cluster, &original);
    cluster.write_file("p.xml", resend);
    let actual = cluster.run_command("submit p.xml").expect_rows()[0]["position"].as_u64();
    assert_eq!(actual, expected, "the resend has a second position");
}

/// A content tag of release 0.2.0 covers no field of a party.
#[test]
#[should_panic(expected = "the other payment is a repetition")]
fn known_issue_other_payment_with_the_parties_of_release_0_2_is_a_conflict() {
    let (cluster, _ports) = start_cluster("0.2.0/former-ids/clusters.tar.xz", "former");
    // The fixture's payment has `C1` only as its creditor.
    let row = "INV-4  ,m01,m02,D1,C1,40.00,EUR,2027-01-07,C1";
    cluster.write_file("p.csv", format!("{PAYMENT_HEADER},creditor_agent\n{row}"));
    let stderr = cluster.run_command("submit p.csv").stderr;
    assert!(stderr.contains("other content"), "the other payment is a repetition");
}
