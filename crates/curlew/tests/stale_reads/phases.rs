//! No read without a mark shows an earlier phase of a payment than the ledger has: pending, voidable, voided or final.

use serde_json::json;

use crate::harness::wait_until;
use crate::network::TestNetwork;
use crate::{MEMBER, OPERATOR, Read, check_concurrently, check_read, fetch_answer};

const VOIDED: &str = r#""finality":"voided""#;
const FINAL: &str = r#""finality":"final""#;

/// Returns each request that states the finality of a payment. `files` has its record and an array of its id.
fn list_requests(payment_id: &str, position: u64, [record, ids]: [&'static str; 2]) -> Vec<Read> {
    let requests = [
        ("payments?wait=verdict".to_owned(), Some(record)),
        ("payments?wait=none".to_owned(), Some(record)),
        (format!("payments?payment_id={payment_id}"), None),
        ("payments/lookup".to_owned(), Some(ids)),
        (format!("verdicts?from={position}&limit=1"), None),
        (format!("verdicts/stream?from={position}"), None),
        (format!("certificates/{position}"), None),
    ];
    requests
        .map(|(target, body_file)| Read::Request { target: format!("v1/{target}"), body_file })
        .into()
}

#[test]
fn no_read_is_behind_a_void_or_the_end_of_a_window() {
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let mut network = TestNetwork::create("--voidable --void-window 30s");
    let payments = [
        ("voided", ["voided.json", "voided-ids.json"], VOIDED),
        ("kept", ["kept.json", "kept-ids.json"], FINAL),
    ];
    let [(_, voided_reads), (kept_position, kept_reads)] = payments.map(|(id, files, expected)| {
        let position =
            network.submit_payments(&format!("{id}.csv"), &[&format!("{id},m01,m02,D,C")]);
        let record = json!(network.cluster.read_payments(&format!("{id}.csv"))[0]);
        network.cluster.write_file(files[0], record.to_string());
        network.cluster.write_file(files[1], json!([id]).to_string());
        let reads = list_requests(id, position, files).into_iter().map(|read| (read, expected));
        (position, Vec::from_iter(reads))
    });
    let wait_for_answers = |network: &TestNetwork, state, reads: &[(Read, &str)]| {
        check_concurrently(reads, |read| {
            let condition = format!("{read:?} has an answer");
            wait_until(&condition, || check_read(network, state, read).then_some(()));
        })
    };
    // The stale nodes and the backup have both verdicts, and neither the void nor the end of a window.
    let certificate = Read::Command(format!("certificate {kept_position} {OPERATOR}"));
    network.back_up_gateway();
    network.run_without_stale_nodes(|network| {
        network.cluster.run_offline(&format!("void voided.csv {MEMBER}")).expect_success();
        wait_for_answers(network, "current", &voided_reads);
    });
    network.current_links.set_cut(true);
    let (lookup, _) = &kept_reads[2];
    wait_until("the window has ended", || {
        let arguments = "verdicts --config cluster/clients/m02.toml --output json";
        network.cluster.run_offline(arguments).stdout.contains(r#""final""#).then_some(())
    });
    let reads = Vec::from_iter(voided_reads.iter().chain(&kept_reads));
    let check_reads = |network: &TestNetwork, state| {
        check_concurrently(&reads, |read| _ = check_read(network, state, read));
    };
    check_reads(&network, "served only by stale nodes");
    network.stale_links.set_cut(true);
    network.restore_gateway();
    let health = Read::Request { target: "health".into(), body_file: None };
    wait_until("the restored gateway responds", || fetch_answer(&network, &health));
    check_reads(&network, "restored and cut off");
    network.stale_links.set_cut(false);
    check_reads(&network, "restored beside stale nodes");

    network.current_links.set_cut(false);
    wait_until("the gateway is current", || fetch_answer(&network, lookup));
    let advice = Read::Request { target: "v1/advice".into(), body_file: Some("kept.json") };
    let evidence_reads = [(advice, FINAL), (certificate, FINAL)];
    // Each request for evidence goes first to the next of the 7 ledger nodes.
    for _ in 0..7 {
        for reads in [&voided_reads[..], &kept_reads, &evidence_reads] {
            wait_for_answers(&network, "current beside stale nodes", reads);
        }
    }
}

/// Relays soon replace the auditors' links, so on a slow host the gateway can have the verdict before its isolation.
#[test]
fn isolated_gateway_denies_no_recorded_verdict() {
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let mut network = TestNetwork::create("");
    network.back_up_gateway();
    let (auditor_links, cluster) = (network.redirect_auditors(), &network.cluster);
    cluster.write_payments("p.csv", &[format!("late,m02,m01,D,C,1,EUR,{}", network.date)]);
    auditor_links.set_cut(true);
    let position = cluster.run_command("submit p.csv").expect_rows()[0]["position"].take();
    let get_height = |member| {
        network.runtime.block_on(async {
            cluster.create_client(member).get_status().await.unwrap().ledger_height
        })
    };
    let height = get_height("m02");
    wait_until("m01 has the acceptance", || (get_height("m01") >= height).then_some(()));
    network.stale_links.set_cut(true);
    network.current_links.set_cut(true);
    auditor_links.set_cut(false);
    let sender = "--config cluster/clients/m02.toml";
    cluster.run_offline(&format!("submit p.csv --wait {sender}")).expect_success();
    let advice = cluster.run_offline(&format!("advice create p.csv --compact {sender}"));
    cluster.write_file("advice.json", advice.expect_success());
    let requests = [
        (format!("v1/certificates/{position}"), None),
        (format!("v1/verdicts?from={position}"), None),
        ("v1/advice/verify".into(), Some("advice.json")),
    ];
    let reads = requests.map(|(target, body_file)| (Read::Request { target, body_file }, "pass"));
    check_concurrently(&reads, |read| _ = check_read(&network, "cut off", read));
}
