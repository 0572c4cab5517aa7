//! Payments whose ids and screening keys release 0.2.0 derived differently.

use curlew_client::api::{PaymentState, Wait};
use serde_json::{Value, json};

use crate::fixture::extract_cluster_from;
use crate::harness::{TIMEOUT, select_columns, wait_until};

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
        let receipts = cluster
            .run_command("advice verify advices.json --idempotency-key k --allow-unbound-id");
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

    // The former id of the second payment is the id of the first.
    let [first, second] = [("PAY", ">28/1<"), ("PAY/28", ">1<")].map(|(message_id, reference)| {
        let text = text.replace("PAY/27", message_id);
        list_new_rows(&text.replace(">1</EndToEndId", &format!("{reference}/EndToEndId")))
    });
    assert_ne!(first[0][1], second[0][1], "two payments have one position");

    let convert_payment = |text: &str, id_part: &str| {
        cluster.write_file("payments.xml", text);
        let command =
            format!("validate payments.xml --member-codes {DIRECTORY}/members.csv --output csv");
        let table = cluster.run_offline(&command).expect_success();
        [table.lines().next(), table.lines().find(|it| it.contains(id_part))]
            .map(|it| it.unwrap().to_owned())
    };
    let submit_lines = |lines: [String; 2]| {
        cluster.write_file("converted.csv", lines.join("\n"));
        cluster.run_command("submit converted.csv --wait")
    };
    // Release 0.2.0 sends no references, and does not escape the id.
    let convert_to_former = |lines: [String; 2]| {
        lines.map(|line| {
            let cells = Vec::from_iter(line.split(',').take(curlew_formats::PAYMENT_COLUMNS.len()));
            cells.join(",").replace("%2F", "/")
        })
    };
    let later_text = text.replace("PAY/27", "PAY/29");
    let rows = submit_lines(convert_to_former(convert_payment(&later_text, "F29"))).expect_rows();
    assert_eq!(list_new_rows(&later_text), select_columns(&rows, &columns));

    // Release 0.2.0 takes `CdtrAgt` for the counterparty if it does not find the code of `InstdAgt`.
    let agent = "<InstdAgt><FinInstnId><BICFI>ALFADEFF</BICFI></FinInstnId></InstdAgt><Dbtr>";
    let routed_text = text.replace("PAY/27", "PAY/30").replace("<Dbtr>", agent);
    let lines = convert_to_former(convert_payment(&routed_text, "F30"));
    let rows = submit_lines(lines.map(|it| it.replace("m01,m01", "m01,m02"))).expect_rows();
    assert_eq!(list_new_rows(&routed_text), select_columns(&rows, &columns));

    // Another UETR under one id is a conflict, and a request without references is a repetition.
    let [first, second] = [1, 2].map(|uetr| {
        let reference = format!("E-3</EndToEndId><UETR>{uetr}</UETR>");
        text.replace("M-3", "M-5").replace("E-3</EndToEndId>", &reference)
    });
    let (expected, lines) = (list_new_rows(&first), convert_payment(&first, "M-5"));
    assert_eq!(list_new_rows(&first), expected);
    for (lines, has_references) in [(lines.clone(), true), (convert_to_former(lines), false)] {
        assert_eq!(select_columns(&submit_lines(lines).expect_rows(), &columns), expected);
        let advices = cluster.run_command("advice create converted.csv --all").expect_success();
        cluster.write_file("advices.json", advices.replace("INSTR-3", "INSTR-4"));
        assert_eq!(advices.contains("message_references"), has_references);
        if has_references {
            let execution = cluster.run_command("advice verify advices.json --allow-unbound-id");
            assert!(execution.expect_error(&["1 of 1"]).contains("does not open"));
        }
        cluster.write_file("advices.json", advices);
        cluster
            .run_command("advice verify advices.json --idempotency-key k --allow-unbound-id")
            .expect_success();
    }
    run_on_text("submit", &second).expect_error(&["line 28", "other content"]);
    submit_lines(convert_payment(&second, "M-5")).expect_error(&["line 2", "other content"]);
}

#[tokio::test]
async fn payment_that_is_pending_under_its_former_id_gets_no_second_id() {
    let (cluster, _ports) = extract_cluster_from(&format!("{DIRECTORY}/clusters.tar.xz"), "former");
    cluster.run_command("cluster up").expect_success();
    let text = std::fs::read_to_string(cluster.get_path(DIRECTORY).join("payments.xml")).unwrap();
    cluster.write_file("payments.xml", text.replace("PAY/27", "PAY/29"));
    let arguments = format!("payments.xml --member-codes {DIRECTORY}/members.csv --output csv");
    cluster.write_file(
        "new.csv",
        cluster.run_offline(&format!("validate {arguments}")).expect_success(),
    );
    let mut record = cluster
        .read_payments("new.csv")
        .into_iter()
        .find(|it| it.payment_id.contains("%2F"))
        .unwrap();
    let (client, new_id) = (cluster.create_client("m01"), record.payment_id.clone());
    record.payment_id = new_id.replace("%2F", "/");

    // The payment stays pending for three acceptance timeouts.
    cluster.run_command("cluster stop f01-a1 f02-a1").expect_success();
    client.submit_payments([record.clone()], Wait::None, TIMEOUT).await.unwrap();
    cluster.run_command(&format!("submit {arguments} --timeout 1"));
    let has_new_id = client.get_payments(&[&new_id]).await.unwrap()[0].is_ok();
    let former = client.get_payments(&[&record.payment_id]).await.unwrap().remove(0).unwrap();
    assert!(
        !(has_new_id && former.result.state == PaymentState::Pending),
        "both ids were submitted"
    );
}

#[test]
fn payment_keeps_its_former_id_after_a_byte_order_mark_or_the_loss_of_its_key() {
    let (cluster, _ports) = extract_cluster_from(&format!("{DIRECTORY}/clusters.tar.xz"), "former");
    cluster.run_command("cluster up").expect_success();
    let submit_row = |id_cell: &str, amount: u8| {
        cluster
            .write_payments("p.csv", &[format!("{id_cell},m01,m02,D,C,{amount},EUR,2027-01-07")]);
        cluster.run_command("submit p.csv --wait")
    };
    // Inside quotes the mark is part of the id, which no new payment may have.
    for (marked_cell, cell) in [
        ("\"\u{feff}a\"", "\u{feff}a"),
        ("\"\u{feff} b\"", "\u{feff} b "),
        ("\"\u{feff}\"\"c\"\"\"", "\u{feff}\"c\""),
    ] {
        submit_row(marked_cell, 7).expect_error(&["line 2", "byte order mark"]);
        let expected = submit_row(cell, 7).expect_rows()[0]["position"].take();
        submit_row(cell, 8).expect_error(&["line 2", "other content"]);
        assert_eq!(submit_row(cell, 7).expect_rows()[0]["position"], expected);
        let table = cluster.run_offline("validate p.csv --output csv").expect_success();
        cluster.write_file("converted.csv", table);
        assert_eq!(
            cluster.run_command("submit converted.csv").expect_rows()[0]["position"],
            expected
        );
    }

    cluster.run_command("gateway rotate-key m01").expect_success();
    submit_row("PAY/28/1", 20).expect_success();
    cluster.run_command("gateway rotate-key m01").expect_success();
    cluster.run_command("cluster stop m01").expect_success();
    let config_file = "cluster/nodes/m01/config.toml";
    let config = std::fs::read_to_string(cluster.get_path(config_file)).unwrap();
    cluster.write_file(config_file, config.replace("former_key_files", "# "));
    let error = cluster.run_command("cluster start m01").stderr;
    let lost_key = &error.split_once("former key ").expect(&error).1[..64];
    let setting = format!("lost_keys = [\"{lost_key}\"] # ");
    cluster.write_file(config_file, config.replace("former_key_files", &setting));
    cluster.run_command("cluster start m01").expect_success();
    let text = std::fs::read_to_string(cluster.get_path(DIRECTORY).join("payments.xml")).unwrap();
    let submit_message = |date| {
        let message = text.split_inclusive("</FIToFICstmrCdtTrf>").nth(1).unwrap();
        cluster
            .write_file("p.xml", message.replace("PAY/27", "PAY/28").replace("2027-01-07", date));
        cluster.run_command(&format!("submit p.xml --member-codes {DIRECTORY}/members.csv"))
    };
    submit_message("2027-01-07").expect_error(&["other content"]);
    // The date is public, so it shows another payment without the key.
    assert_eq!(submit_message("2027-01-08").expect_rows()[0]["payment_id"], "PAY%2F28/1");
}
