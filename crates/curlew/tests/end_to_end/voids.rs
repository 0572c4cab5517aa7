//! A bank acts on a verdict, and still passes the day's audit.

use std::time::Duration;

use curlew_client::api::Wait;
use curlew_faults::proxy::ProxyGroup;
use curlew_node::config::GatewayConfig;
use curlew_operator::deployment::files::{read_toml, write_json, write_toml};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::harness::disks::prune_blocks;
use crate::harness::{
    Execution, PAYMENT_HEADER, TIMEOUT, TestCluster, format_pacs008, select_columns, wait_until,
};

pub const DATE: &str = "2027-01-08";

pub fn start_cluster(options: &str) -> TestCluster {
    let cluster = TestCluster::create();
    let limits = "member,counterparty,currency,transaction_limit,daily_limit\n*,*,EUR,100,150\n";
    cluster.write_file("limits.csv", limits);
    cluster.write_file("list.txt", "LISTED1\n");
    let up = TestCluster::format_up_arguments(1);
    let arguments = format!("{up} --limits limits.csv --sanctions list.txt {options}");
    cluster.run_command(&arguments).expect_success();
    cluster
}

/// Writes payments, each given as `ID,MEMBER,COUNTERPARTY,CREDITOR,AMOUNT`.
pub fn write_payments(cluster: &TestCluster, name: &str, rows: &[&str]) {
    let rows = Vec::from_iter(rows.iter().map(|row| {
        let [id, member, counterparty, creditor, amount] = Vec::from_iter(row.split(','))[..]
        else {
            panic!("expected 5 fields in {row}")
        };
        format!("{id},{member},{counterparty},D1,{creditor},{amount},EUR,{DATE}")
    }));
    cluster.write_payments(name, &rows);
}

pub fn run_and_select(cluster: &TestCluster, arguments: &str, columns: &[&str]) -> Value {
    json!(select_columns(&cluster.run_command(arguments).expect_rows(), columns))
}

pub fn close_day(cluster: &TestCluster, closing_balances: [i32; 3]) -> Value {
    let rows =
        (1..).zip(closing_balances).map(|(index, it)| format!("m0{index},EUR,{DATE},0,{it}"));
    cluster.write_balances("balances.csv", &Vec::from_iter(rows));
    cluster.run_command("statement submit balances.csv").expect_success();
    cluster.run_command(&format!("day close {DATE}")).expect_success();
    run_and_select(
        cluster,
        &format!("day report {DATE}"),
        &["daily_exposure", "daily_conservation"],
    )
}

#[test]
fn withheld_payments_are_in_no_total_and_have_no_valid_advice() {
    let cluster = start_cluster("--void-if-failed");
    write_payments(
        &cluster,
        "p.csv",
        &["a,m01,m02,C1,90", "b,m01,m02,LISTED1,70", "c,m01,m03,C1,200"],
    );
    let expected = json!([["final"], ["voided"], ["voided"]]);
    for arguments in ["submit p.csv --wait", "lookup p.csv", "verdicts"] {
        assert_eq!(run_and_select(&cluster, arguments, &["finality"]), expected, "{arguments}");
    }
    let certificates = cluster.run_command(&format!("certificate --date {DATE}")).expect_success();
    cluster.write_file("certificates.json", certificates);
    let rows = cluster
        .run_offline("verify certificates.json --genesis cluster/genesis.json --output json");
    assert_eq!(json!(select_columns(&rows.expect_rows(), &["finality"])), expected);
    for options in ["", "--compact"] {
        let advice = cluster.run_command(&format!("advice create p.csv --payment-id b {options}"));
        cluster.write_file("advice.json", advice.expect_success());
        cluster.run_command("advice verify advice.json").expect_error(&["is voided"]);
    }
    let actual = run_and_select(&cluster, "void p.csv", &["finality"]);
    assert_eq!(actual, expected, "a payment without the term voidable stays final");
    // m03 has credited the payment that m01 withheld.
    let expected = json!([["pass", "pass"], ["pass", "pass"], ["pass", "fail"]]);
    assert_eq!(close_day(&cluster, [-90, 90, 200]), expected);
}

#[test]
fn day_with_voided_and_timed_out_payments_passes() {
    let cluster = start_cluster("--voidable --void-window 30s --gateways-per-member 2");
    assert_eq!(cluster.run_command("schedule show").expect_json()["void_window"], "30s");
    cluster.run_command("schedule set --void-window 31s").expect_error(&["at most 30000"]);
    write_payments(&cluster, "p.csv", &["a,m01,m02,C1,90", "b,m01,m02,C1,80", "c,m02,m03,C1,5"]);
    let actual = run_and_select(&cluster, "submit p.csv --wait", &["finality"]);
    assert_eq!(actual, json!([["voidable"], ["voidable"], ["voidable"]]));
    let advices = cluster.run_command("advice create p.csv --all --member m01").expect_success();
    cluster.write_file("advices.json", advices);
    let verify = || {
        let execution = cluster.run_command("advice verify advices.json --idempotency-key k");
        let rows: Vec<Value> = serde_json::from_str(&execution.stdout).unwrap();
        json!([execution.exit_code, select_columns(&rows, &["valid", "finality"])])
    };
    assert_eq!(verify(), json!([0, [[true, "voidable"], [true, "voidable"]]]));

    cluster.write_file("v.csv", "member,payment_id\nm01,b\nm01,delayed\n");
    let expected = json!([["accepted", "voided"], ["refused", "voided"]]);
    assert_eq!(run_and_select(&cluster, "void v.csv", &["status", "finality"]), expected);
    assert_eq!(verify(), json!([1, [[true, "voidable"], [false, "voided"]]]));
    cluster
        .run_offline("void v.csv --config cluster/clients/m02.toml")
        .expect_error(&["line 2", "member"]);
    cluster.run_command("cluster stop m01").expect_success();
    assert_eq!(run_and_select(&cluster, "void v.csv", &["status", "finality"]), expected);
    write_payments(&cluster, "q.csv", &["delayed,m01,m03,C1,10"]);
    let actual = run_and_select(&cluster, "submit q.csv --wait", &["status", "reason", "finality"]);
    assert_eq!(actual, json!([["refused", "voided", "voided"]]));

    wait_until("the window has ended", || {
        let expected = json!([["final"], ["voided"], ["final"]]);
        (run_and_select(&cluster, "lookup p.csv", &["finality"]) == expected).then_some(())
    });
    assert_eq!(verify(), json!([1, [[true, "final"], [false, "voided"]]]));
    cluster.write_file("late.csv", "member,payment_id\nm01,a\n");
    assert_eq!(run_and_select(&cluster, "void late.csv", &["finality"]), json!([["final"]]));
    assert_eq!(close_day(&cluster, [-90, 85, 5]), json!(vec![["pass", "pass"]; 3]));
}

/// Restarts the gateway `name` with a proxy to each ledger node.
fn redirect_ledger_links(cluster: &TestCluster, runtime: &Runtime, name: &str) -> ProxyGroup {
    cluster.run_command(&format!("cluster stop {name}")).expect_success();
    let (mut links, mut genesis) =
        (ProxyGroup::default(), cluster.open_cluster().genesis().clone());
    for firm in &mut genesis.firms {
        runtime.block_on(links.redirect_address(&mut firm.ledger_address)).unwrap();
    }
    let config_file = cluster.open_cluster().get_node(name).unwrap().config_file();
    let mut config: GatewayConfig = read_toml(&config_file).unwrap();
    config.node.genesis_file = cluster.get_path("genesis.json");
    write_json(&config.node.genesis_file, &genesis).unwrap();
    write_toml(&config_file, &config).unwrap();
    cluster.run_command(&format!("cluster start {name}")).expect_success();
    links
}

/// The gateway's wait for the ledger has a timeout, which a slow host can exceed, so the trial is repeated.
#[test]
fn receipt_has_a_void_that_the_ledger_had_before_the_request() {
    let (cluster, runtime) =
        (start_cluster("--voidable --void-window 30s"), Runtime::new().unwrap());
    let links = redirect_ledger_links(&cluster, &runtime, "m02");
    let verify = || cluster.run_command("advice verify advice.json --idempotency-key k");
    let mut trial_count = 0;
    wait_until("the receipt has the void", || {
        trial_count += 1;
        write_payments(&cluster, "p.csv", &[&format!("p{trial_count},m01,m02,C1,1")]);
        cluster.run_command("submit p.csv --wait").expect_success();
        cluster
            .write_file("advice.json", cluster.run_command("advice create p.csv").expect_success());
        verify().expect_success();
        links.set_cut(true);
        cluster.run_command("void p.csv").expect_success();
        let execution = std::thread::scope(|scope| {
            let verification = scope.spawn(verify);
            std::thread::sleep(Duration::from_secs(1));
            links.set_cut(false);
            verification.join().unwrap()
        });
        execution.stderr.contains("is voided").then_some(())
    });
}

/// A gateway that starts with an empty disk takes version 1 for every earlier position.
#[test]
fn voided_payment_gets_no_receipt_from_an_advice_without_its_certificate() {
    let cluster = start_cluster("--void-if-failed --voidable --void-window 30s");
    let rows = ["a,m01,m02,C1,90", "b,m01,m02,LISTED1,70", "c,m01,m02,C1,10"];
    write_payments(&cluster, "p.csv", &rows);
    cluster.run_command("submit p.csv --wait").expect_success();
    let early = cluster.run_command("advice create p.csv --payment-id c").expect_success();
    cluster.write_file("early.json", early);
    cluster.write_file("v.csv", "member,payment_id\nm01,c\n");
    assert_eq!(run_and_select(&cluster, "void v.csv", &["finality"]), json!([["voided"]]));
    let mut advices = cluster.run_command("advice create p.csv --all --member m01").expect_json();
    for advice in advices.as_array_mut().unwrap() {
        advice["version"] = json!(1);
        advice.as_object_mut().unwrap().remove("certificate");
    }
    cluster.write_file("advices.json", advices.to_string());
    prune_blocks(&cluster);
    cluster.run_command("cluster stop m02").expect_success();
    std::fs::remove_dir_all(cluster.get_path("cluster/nodes/m02/data")).unwrap();
    cluster.run_command("cluster start m02 --disk-lost").expect_success();
    let execution = cluster.run_command("advice verify advices.json --idempotency-key k");
    let rows: Vec<Value> = serde_json::from_str(&execution.stdout).unwrap();
    assert_eq!(json!(select_columns(&rows, &["valid"])), json!([[true], [false], [false]]));
    cluster.run_command("advice verify early.json").expect_error(&["voided"]);
}

#[test]
fn advices_from_the_void_window_have_the_final_answer_after_pruning_and_the_loss_of_the_index() {
    let cluster = start_cluster("--voidable --void-window 30s");
    write_payments(&cluster, "p.csv", &["a,m01,m02,C1,9", "b,m01,m02,C1,9"]);
    write_payments(&cluster, "q.csv", &["c,m01,m02,C1,9", "d,m01,m02,C1,9"]);
    for (name, option) in [("p", ""), ("q", "--compact")] {
        cluster.run_command(&format!("submit {name}.csv --wait")).expect_success();
        let advices = cluster.run_command(&format!("advice create {name}.csv --all {option}"));
        cluster.write_file(&format!("{name}.json"), advices.expect_success());
    }
    let run_until_available = |arguments: &str| {
        let is_available = |it: &Execution| !it.stderr.contains("HTTP 503");
        wait_until(arguments, || Some(cluster.run_command(arguments)).filter(is_available))
    };
    let verify = |file: &str| {
        let execution = run_until_available(&format!("advice verify {file} --idempotency-key k"));
        let rows: Vec<Value> = serde_json::from_str(&execution.stdout).expect(&execution.stderr);
        json!(select_columns(&rows, &["valid", "finality"]))
    };
    // The full advices are first presented after the pruning, and the compact ones are retried.
    assert_eq!(verify("q.json"), json!(vec![json!([true, "voidable"]); 2]));
    cluster.write_file("v.csv", "member,payment_id\nm01,b\nm01,d\n");
    assert_eq!(
        run_and_select(&cluster, "void v.csv", &["finality"]),
        json!([["voided"], ["voided"]])
    );
    // A gateway creates a full advice in place of a compact one once its floor has passed the payment.
    write_payments(&cluster, "later.csv", &["e,m02,m01,C1,9"]);
    cluster.run_command("submit later.csv --wait").expect_success();
    cluster.run_command("schedule set --block-retention 4s").expect_success();
    wait_until("the payments are below the floor of m02", || {
        let execution = cluster.run_command("advice create later.csv --compact");
        (serde_json::from_str::<Value>(&execution.stdout).ok()?["version"] == 2).then_some(())
    });
    for loses_index in [false, true] {
        if loses_index {
            cluster.run_command("cluster stop m02").expect_success();
            std::fs::remove_dir_all(cluster.get_path("cluster/nodes/m02/data/index")).unwrap();
            cluster.run_command("cluster start m02").expect_success();
        }
        for file in ["p.json", "q.json"] {
            assert_eq!(verify(file), json!([[true, "final"], [false, "voided"]]), "{file}");
        }
        let check_return = |original: &str| {
            let row = format!("r,m02,m01,C1,D1,9,EUR,{DATE},{original}");
            cluster.write_file("r.csv", format!("{PAYMENT_HEADER},original_payment_id\n{row}\n"));
            run_until_available("check r.csv")
        };
        check_return("c").expect_success();
        check_return("d").expect_error(&["verified as final"]);
    }
}

#[test]
fn require_final_accepts_only_the_certificate_of_a_final_payment() {
    let cluster = start_cluster("--voidable --void-window 30s");
    write_payments(&cluster, "p.csv", &["a,m01,m02,C1,90", "b,m01,m02,C1,10"]);
    let positions = run_and_select(&cluster, "submit p.csv --wait", &["position"]);
    let (final_position, voided_position) = (&positions[0][0], &positions[1][0]);
    cluster.write_file("v.csv", "member,payment_id\nm01,b\n");
    assert_eq!(run_and_select(&cluster, "void v.csv", &["finality"]), json!([["voided"]]));
    let export = |position| cluster.run_command(&format!("certificate {position}")).expect_json();
    let verify = |certificate: &Value, option: &str| {
        cluster.write_file("c.json", certificate.to_string());
        let arguments = "verify c.json --genesis cluster/genesis.json --output json";
        cluster.run_offline(&format!("{arguments} {option}"))
    };
    let voidable = wait_until("the ledger has the verdict", || {
        Some(export(final_position)).filter(|it| it["claims"]["provisional"] == false)
    });
    verify(&voidable, "--require-final").expect_error(&["was voidable", "void window"]);

    let voided = wait_until("the ledger has the verdict", || {
        let certificate = export(voided_position);
        assert_eq!(certificate["claims"]["finality"], "voided");
        Some(certificate).filter(|it| it["claims"]["provisional"] == false)
    });
    verify(&voided, "--require-final").expect_error(&["is voided"]);
    let execution = verify(&voided, "");
    assert!(execution.stderr.contains("is voided"), "{}", execution.stderr);
    assert_eq!(execution.expect_json()["finality"], "voided");
    let mut without_claim = voided.clone();
    without_claim["claims"].as_object_mut().unwrap().remove("finality");
    verify(&without_claim, "--require-final").expect_error(&["claims"]);

    let settled = wait_until("the payment is final", || {
        Some(export(final_position)).filter(|it| it["claims"]["finality"] == "final")
    });
    assert_eq!(verify(&settled, "--require-final").expect_json()["finality"], "final");
    verify(&json!([settled, voided]), "--require-final").expect_error(&["1 of 2"]);

    cluster.write_file("list.txt", "LISTED1\nLISTED2\n");
    cluster.run_command("policy set --sanctions list.txt").expect_success();
    cluster.run_command("reaudit --rule sanctions --wait").expect_success();
    let arguments = format!("reaudit --rule sanctions --certificate {voided_position}");
    let reaudit = cluster.run_command(&arguments).expect_json();
    assert_eq!(verify(&reaudit, "").expect_json()["stored_keys_only"], true);
    verify(&reaudit, "--require-final").expect_error(&["does not prove its payment's finality"]);
}

#[test]
fn bench_voids_its_fraction() {
    let cluster = TestCluster::create();
    let up = TestCluster::format_up_arguments(1);
    cluster.run_command(&format!("{up} --voidable --void-window 30s")).expect_success();
    let report =
        cluster.run_command("bench --rate 20 --duration 2 --void-fraction 0.25").expect_json();
    assert_eq!([&report["audited"], &report["voided"], &report["late_voids"]], [40, 10, 0]);
}

#[test]
fn exposure_has_the_final_payments_and_survives_a_restart() {
    let cluster = start_cluster("--void-if-failed --gateways-per-member 2");
    cluster.run_command("schedule set --checkpoint-interval 1s").expect_success();
    let rows = [
        "a,m01,m02,C1,90.01",
        "b,m01,m02,LISTED1,70",
        "c,m01,m03,C1,80",
        "d,m01,m03,C1,80",
        "e,m02,m01,C1,7",
    ];
    write_payments(&cluster, "p.csv", &rows);
    cluster.run_command("submit p.csv --wait").expect_success();
    let arguments = format!("exposure {DATE} --member m01");
    wait_until("a checkpoint covers the payments", || {
        (run_and_select(&cluster, &arguments, &["last_position"]) == json!([[5], [5]]))
            .then_some(())
    });
    let get_rows = || {
        cluster.run_offline(&format!("{arguments} --cluster cluster --output csv")).expect_success()
    };
    let expected = "counterparty,currency,sent,daily_limit,headroom,last_position\n\
        m02,EUR,90.01,150.00,59.99,5\nm03,EUR,160.00,150.00,-10.00,5\n";
    assert_eq!(get_rows(), expected);
    cluster.run_command("cluster stop m01").expect_success();
    assert_eq!(get_rows(), expected, "from the second process");
    cluster.run_command("cluster start m01").expect_success();
    assert_eq!(get_rows(), expected, "after a restart");
    cluster.run_command(&format!("exposure {DATE}")).expect_error(&["--member"]);
    close_day(&cluster, [0; 3]);
    cluster.run_command(&arguments).expect_error(&["is closed"]);
}

/// Returns a message whose transactions have one `EndToEndId` and no UETR, so that their ids follow from their order.
fn format_bulk_message(amounts: &[u8]) -> String {
    let format_parts = |&amount: &u8| {
        let message = format_pacs008("M-1", 1, amount, DATE).replace("174c", "NONE");
        let (start, end) = (message.find("<CdtTrfTxInf>").unwrap(), message.rfind("</").unwrap());
        [&message[..start], &message[start..end], &message[end..]].map(str::to_owned)
    };
    let [header, _, trailer] = format_parts(&1);
    let transactions = String::from_iter(amounts.iter().map(|it| format_parts(it)[1].clone()));
    header.replace("<NbOfTxs>1", &format!("<NbOfTxs>{}", amounts.len())) + &transactions + &trailer
}

#[test]
fn void_and_lookup_of_a_file_concern_only_payments_with_its_content() {
    for gateway_count in [1, 2] {
        let options = format!("--voidable --void-window 30s --gateways-per-member {gateway_count}");
        let cluster = start_cluster(&options);
        cluster.write_file("bulk.xml", format_bulk_message(&[1, 2, 3]));
        cluster.write_file("other.xml", format_bulk_message(&[4]));
        cluster.write_file("mixed.xml", format_bulk_message(&[4, 2]));
        cluster.run_command("submit bulk.xml --wait").expect_success();
        for command in ["void other.xml", "lookup other.xml"] {
            assert_eq!(cluster.run_command(command).expect_error(&["other content"]), "[]\n");
        }
        cluster.run_command("void mixed.xml").expect_error(&["other content"]);
        let rows = cluster.run_command("lookup bulk.xml").expect_rows();
        let are_voided = Vec::from_iter(rows.iter().map(|row| row["finality"] == "voided"));
        assert_eq!(are_voided, [false, true, false]);

        // No process has ordered the payment, so only its owner knows the content.
        cluster.run_command("cluster stop f01-a1 f02-a1").expect_success();
        write_payments(&cluster, "p.csv", &["a,m01,m02,C1,5"]);
        write_payments(&cluster, "q.csv", &["a,m01,m02,C1,6"]);
        let client = cluster.create_client("m01");
        let submit = client.submit_payments(cluster.read_payments("p.csv"), Wait::None, TIMEOUT);
        Runtime::new().unwrap().block_on(submit).unwrap();
        for command in ["void q.csv", "lookup q.csv"] {
            cluster.run_command(command).expect_error(&["other content"]);
        }
        assert_eq!(run_and_select(&cluster, "void p.csv", &["finality"]), json!([["voided"]]));
    }
}

#[test]
fn closed_stdout_prevents_no_void_and_is_no_success() {
    let cluster = start_cluster("");
    let rows = String::from_iter((0..20_000).map(|index| format!("m01,p{index}\n")));
    cluster.write_file("v.csv", format!("member,payment_id\n{rows}"));
    write_payments(&cluster, "p.csv", &["p19999,m01,m02,C1,5"]);
    for arguments in ["void v.csv", "lookup p.csv", "check p.csv", "submit p.csv", "policy show"] {
        let (_, closed_pipe) = std::io::pipe().unwrap();
        Execution::from_command(cluster.build_cluster_command(arguments).stdout(closed_pipe))
            .expect_error(&[]);
    }
    assert_eq!(run_and_select(&cluster, "lookup p.csv", &["finality"]), json!([["voided"]]));
}

#[test]
fn void_of_a_part_of_a_bulk_message_voids_that_part() {
    let cluster = start_cluster("--voidable --void-window 30s");
    cluster.write_file("bulk.xml", format_bulk_message(&[1, 2, 3, 3, 3, 4]));
    cluster.write_file("part.xml", format_bulk_message(&[3, 1, 3]));
    cluster.run_command("submit bulk.xml --wait").expect_success();
    let expected = json!([["M-1/E//4"], ["M-1/E"], ["M-1/E//3"]]);
    for command in ["lookup part.xml", "void part.xml", "void part.xml"] {
        assert_eq!(run_and_select(&cluster, command, &["payment_id"]), expected, "{command}");
    }
    let rows = cluster.run_command("lookup bulk.xml").expect_rows();
    let are_voided = Vec::from_iter(rows.iter().map(|row| row["finality"] == "voided"));
    assert_eq!(are_voided, [true, false, true, true, false, false]);
}

#[test]
fn void_of_a_part_of_a_bulk_message_confirms_no_other_id() {
    let cluster = start_cluster("--voidable --void-window 30s");
    cluster.write_file("bulk.xml", format_bulk_message(&[1, 2, 3]));
    cluster.write_file("third.xml", format_bulk_message(&[3]));
    let table = cluster.run_offline("validate bulk.xml --output csv").expect_success();
    let lines = Vec::from_iter(table.lines());
    cluster.write_file("third.csv", [lines[0], lines[3]].join("\n"));
    cluster.run_command("submit third.csv --wait").expect_success();
    cluster.run_command("void third.xml").expect_success();
    let statuses = run_and_select(&cluster, "lookup bulk.xml", &["status", "finality"]);
    assert_eq!(statuses, json!([["unknown", null], ["unknown", null], ["accepted", "voided"]]));
}

/// Returns a message without a serial number or an `EndToEndId`, with one transaction for each of `transaction_ids`.
fn format_unreferenced_message(transaction_ids: &[String]) -> String {
    let message = format_bulk_message(&vec![1; transaction_ids.len()])
        .replace("M-1", "SEPA-BULK")
        .replace(">E<", ">NOTPROVIDED<");
    let parts = message.split_inclusive("</EndToEndId>").enumerate();
    String::from_iter(parts.map(|(index, part)| match transaction_ids.get(index) {
        Some(id) => format!("{part}<TxId>{id}</TxId>"),
        None => part.to_owned(),
    }))
}

#[test]
fn void_of_a_large_part_finds_transactions_whose_ids_have_their_references() {
    let cluster = start_cluster("--voidable --void-window 30s");
    let ids = Vec::from_iter((0..220).map(|index| format!("TX-{index}")));
    cluster.write_file("bulk.xml", format_unreferenced_message(&ids));
    cluster.write_file(
        "part.xml",
        format_unreferenced_message(&[&ids[70..120], &ids[200..]].concat()),
    );
    cluster.run_command("submit bulk.xml --wait").expect_success();
    // The void window may end first on a loaded machine, so `finality` is not compared.
    let payments = cluster.run_command("lookup bulk.xml").expect_rows();
    let columns = ["payment_id", "status"];
    let expected = select_columns(&[&payments[70..120], &payments[200..]].concat(), &columns);
    assert_eq!(run_and_select(&cluster, "void part.xml", &columns), json!(expected));
}

#[test]
fn void_of_a_numbered_transaction_without_a_payment_is_an_error() {
    let cluster = start_cluster("");
    // The ids of these transactions end with a hash, so no other number can be probed.
    let ids = ["A", "B"].map(|it| it.repeat(70));
    cluster.write_file("bulk.xml", format_unreferenced_message(&ids));
    cluster.write_file("part.xml", format_unreferenced_message(&ids[1..]));
    cluster.write_file("unknown.xml", format_bulk_message(&[1]));
    cluster.run_command("submit bulk.xml --wait").expect_success();
    for command in ["void part.xml", "void unknown.xml", "void unknown.xml"] {
        assert_eq!(cluster.run_command(command).expect_error(&["found no payment"]), "[]\n");
    }
    let finalities = run_and_select(&cluster, "submit unknown.xml --wait", &["finality"]);
    assert_eq!(finalities, json!([["voided"]]));
}
