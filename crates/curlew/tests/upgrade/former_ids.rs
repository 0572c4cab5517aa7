//! Payments whose ids and screening keys release 0.2.0 derived differently.

use serde_json::{Value, json};

use crate::fixture::extract_cluster_from;
use crate::harness::{select_columns, wait_until};

const DIRECTORY: &str = "fixture/../0.2.0/former-ids";

#[test]
fn earlier_payments_keep_their_ids_and_advices_and_new_ones_are_distinct() {
    let (cluster, _ports) = extract_cluster_from(&format!("{DIRECTORY}/clusters.tar.xz"), "former");
    cluster.run_command("cluster up").expect_success();
    let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), cluster.create_client("m01"));
    wait_until("the revised rules hold", || {
        runtime.block_on(client.get_status()).ok()?.first_revised_position
    });
    let read_fixture =
        |name| std::fs::read_to_string(cluster.get_path(DIRECTORY).join(name)).unwrap();
    let run_on_text = |command: &str, text: &str| {
        cluster.write_file("payments.xml", text);
        cluster
            .run_command(&format!("{command} payments.xml --member-codes {DIRECTORY}/members.csv"))
    };
    let (text, columns) = (read_fixture("payments.xml"), ["payment_id", "position", "sanctions"]);
    let expected: Vec<Value> = serde_json::from_str(&read_fixture("submit.json")).unwrap();
    for command in ["lookup", "submit --wait"] {
        let rows = run_on_text(command, &text).expect_rows();
        assert_eq!(
            select_columns(&rows, &columns),
            select_columns(&expected, &columns),
            "{command}"
        );
    }

    cluster.write_payments("padded.csv", &["INV-4  ,m01,m02,D1,C1,40.00,EUR,2027-01-07"]);
    cluster.write_file("ids.txt", "INV-4  \n");
    for command in ["lookup padded.csv", "lookup ids.txt --ids --member m01", "submit padded.csv"] {
        assert_eq!(cluster.run_command(command).expect_rows()[0]["position"], 4, "{command}");
    }

    let created = ["advice create --all", "advice create --all --compact"]
        .map(|it| run_on_text(it, &text).expect_success());
    for advices in created.into_iter().chain([read_fixture("advices.json")]) {
        cluster.write_file("advices.json", advices);
        let receipts = cluster.run_command("advice verify advices.json --idempotency-key k");
        assert_eq!(select_columns(&receipts.expect_rows(), &["sanctions"]), [["pass"]; 3]);
    }

    // Both new payments have the former id of the first one, and one has its content too.
    let other_text = text.replace("INSTR-1", "INSTR-4");
    let texts =
        [&*text, &other_text, &other_text.replace("INSTR-4", "INSTR-5").replace("10.00", "11.00")];
    let list_new_rows = |text: &str| {
        let rows = run_on_text("submit --wait", text).expect_rows();
        Vec::from_iter(
            select_columns(&rows, &columns).into_iter().filter(|it| it[1].as_u64() > Some(4)),
        )
    };
    assert_eq!(list_new_rows(texts[2]).len(), 1);
    let new_rows = list_new_rows(&texts.concat());
    assert_eq!(new_rows.len(), 2);
    assert_eq!(list_new_rows(&[texts[1], texts[0], texts[2]].concat()), new_rows);

    assert_eq!(list_new_rows(&text.replace("M-3", "M-4"))[0][2], json!("fail"));

    // The CSV row is what the `submit` of release 0.2.0 sends for the first payment.
    let later_text = text.replace("PAY/27", "PAY/29");
    cluster.write_file("payments.xml", &later_text);
    let command =
        format!("validate payments.xml --member-codes {DIRECTORY}/members.csv --output csv");
    let table = cluster.run_offline(&command).expect_success().replace("%2F", "/");
    cluster.write_file(
        "former.csv",
        Vec::from_iter(table.lines().take(1).chain(table.lines().find(|it| it.contains("PAY/29"))))
            .join("\n"),
    );
    let expected =
        select_columns(&cluster.run_command("submit former.csv --wait").expect_rows(), &columns);
    assert_eq!(list_new_rows(&later_text), expected);
}

#[test]
#[should_panic(expected = "two payments have one position")]
fn known_issue_equal_payments_whose_ids_differ_in_the_split_at_a_slash_are_distinct() {
    let (cluster, _ports) = extract_cluster_from(&format!("{DIRECTORY}/clusters.tar.xz"), "former");
    cluster.run_command("cluster up").expect_success();
    let text = std::fs::read_to_string(cluster.get_path(DIRECTORY).join("payments.xml")).unwrap();
    // The former id of the second is the id of the first, which no earlier release submitted.
    let [first, second] = [("PAY", ">28/1<"), ("PAY/28", ">1<")].map(|(message_id, reference)| {
        let text = text.replace("PAY/27", message_id);
        cluster.write_file(
            "payments.xml",
            text.replace(">1</EndToEndId", &format!("{reference}/EndToEndId")),
        );
        let command = format!("submit --wait payments.xml --member-codes {DIRECTORY}/members.csv");
        select_columns(&cluster.run_command(&command).expect_rows(), &["position"])
    });
    assert_ne!(first, second, "two payments have one position");
}
