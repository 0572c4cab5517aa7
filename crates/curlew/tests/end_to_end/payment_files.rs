//! Every command that reads a member's payments takes what `submit` takes and prints.

use serde_json::json;

use crate::harness::{PAYMENT_HEADER, TestCluster, format_pacs008, select_columns};

#[test]
fn repeated_row_gets_one_advice() {
    let cluster = TestCluster::start(1);
    let rows = ["a", "b", "a"].map(|id| format!("{id},m01,m02,D,C,1.00,EUR,2027-01-08"));
    cluster.write_payments("p.csv", &rows);
    cluster.run_command("submit p.csv --wait").expect_success();
    let advices = cluster.run_command("advice create p.csv --all").expect_success();
    cluster.write_file("advices.json", advices);
    assert_eq!(cluster.run_command("advice verify advices.json").expect_rows().len(), 2);
}

#[test]
fn repeated_payment_has_the_order_of_its_first_row_and_the_references_of_its_copy() {
    let cluster = TestCluster::start(1);
    let submit_rows = |rows: &[(&str, &str)]| {
        let rows = rows.iter().map(|(id, it)| format!("\n{id},m01,m02,D,C,1,EUR,2027-01-08,{it}"));
        let text = format!("{PAYMENT_HEADER},message_references{}", String::from_iter(rows));
        cluster.write_file("p.csv", text);
        cluster.run_command("submit p.csv --wait")
    };
    let rows = [("a", ""), ("b", ""), ("c", ""), ("b", "B"), ("a", "A"), ("a", ""), ("d", "D")];
    let reports = submit_rows(&rows).expect_rows();
    assert_eq!(Vec::from_iter(reports.iter().map(|it| &it["payment_id"])), ["a", "b", "c", "d"]);
    submit_rows(&[("a", "A"), ("b", "B")]).expect_success();
    submit_rows(&[("a", "B"), ("b", "A")]).expect_error(&["line 2", "line 3"]);
}

#[test]
fn large_payments_are_split_into_requests_below_the_body_limit() {
    let cluster = TestCluster::start(1);
    let names =
        Vec::from_iter(('a'..='t').map(|it| format!("{}{it}", "公司".repeat(250)))).join(";");
    let row_count = curlew_client::api::MAX_BODY_BYTES / names.len() + 1;
    let rows = (0..row_count).map(|id| format!("\np{id},m01,m02,D,C,1.00,EUR,2027-01-08,{names}"));
    cluster.write_file("p.csv", format!("{PAYMENT_HEADER},other_names{}", String::from_iter(rows)));
    for command in
        ["submit p.csv --wait --allow-larger-size-class", "advice create p.csv --all --compact"]
    {
        assert_eq!(cluster.run_command(command).expect_rows().len(), row_count, "{command}");
    }
}

#[test]
fn lookup_reads_the_ids_that_submit_prints_in_any_encoding() {
    let cluster = TestCluster::start(1);
    cluster.write_payments("p.csv", &["-Nx4,m01,m02,D,C,1.00,EUR,2027-01-08"]);
    let table = cluster.run_command("submit p.csv --wait --output csv").expect_success();
    let text = format!("\u{feff}{}\r\n", table.split(',').find(|it| it.ends_with("-Nx4")).unwrap());
    let utf16_bytes = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [text.into_bytes(), utf16_bytes] {
        cluster.write_file("ids.txt", bytes);
        let rows = cluster.run_command("lookup ids.txt --ids --member m01").expect_rows();
        assert_eq!(
            json!(select_columns(&rows, &["payment_id", "status"])),
            json!([["-Nx4", "accepted"]])
        );
    }
    cluster.write_file("ids.txt", "\n");
    assert!(cluster.run_command("lookup ids.txt --ids --member m01").expect_rows().is_empty());
}

#[test]
fn lookup_reads_quoted_ids_and_carriage_returns_and_rejects_utf16_without_a_mark() {
    let cluster = TestCluster::start(1);
    let cells = [r#""INV ""1"",2""#, r#""b""#];
    cluster
        .write_payments("p.csv", &cells.map(|id| format!("{id},m01,m02,D,C,1.00,EUR,2027-01-08")));
    cluster.run_command("submit p.csv --wait").expect_success();
    let look_up_ids = |text: &str| {
        cluster.write_file("ids.txt", text);
        cluster.run_command("lookup ids.txt --ids --member m01")
    };
    for line_end in ["\n", "\r"] {
        let rows = look_up_ids(&cells.join(line_end)).expect_rows();
        assert_eq!(select_columns(&rows, &["status"]), [["accepted"]; 2]);
    }
    look_up_ids("b\0\n\0").expect_error(&["UTF-8"]);
}

#[test]
fn transaction_that_is_sent_again_in_another_message_is_no_second_payment() {
    let cluster = TestCluster::start(1);
    let submit_message = |message_id: &str, amount: u8| {
        cluster.write_file("p.xml", format_pacs008(message_id, 1, amount, "2027-01-08"));
        cluster.run_command("submit p.xml --wait")
    };
    let columns = ["payment_id", "position", "sanctions"];
    let expected = select_columns(&submit_message("M-1", 5).expect_rows(), &columns);
    let rows = submit_message("M-2", 5).expect_rows();
    assert_eq!(select_columns(&rows, &columns), expected);
    assert_eq!(rows[0]["earlier_release"], false);
    let table = cluster.run_offline("validate p.xml --output csv").expect_success();
    cluster.write_file("p.csv", table);
    for command in ["submit p.csv", "lookup p.csv", "lookup p.xml"] {
        assert_eq!(select_columns(&cluster.run_command(command).expect_rows(), &columns), expected);
    }
    let advices = cluster.run_command("advice create p.xml --all").expect_success();
    cluster.write_file("advices.json", advices);
    cluster.run_command("advice verify advices.json").expect_success();
    submit_message("M-3", 6).expect_error(&["line 1", "other content"]);
}

#[test]
fn json_of_a_message_is_valid_input_of_the_api() {
    let workspace = crate::harness::Workspace::create();
    let party = "<UltmtDbtr><Nm>Stint; Ruff</Nm></UltmtDbtr><Dbtr>";
    workspace
        .write_file("p.xml", format_pacs008("M-1", 1, 5, "2027-01-08").replace("<Dbtr>", party));
    let text = workspace.run_offline("validate p.xml --output json").expect_success();
    let records: Vec<curlew_rules::PaymentRecord> = serde_json::from_str(&text).unwrap();
    assert_eq!(records[0].other_names, ["Stint; Ruff"]);
}

#[test]
fn conversion_keeps_the_words_of_an_address_that_may_be_a_bic() {
    let workspace = crate::harness::Workspace::create();
    let party = "<UltmtDbtr><Nm>Stint</Nm><PstlAdr><AdrLine>Xevlfrpp Lane</AdrLine></PstlAdr></UltmtDbtr><Dbtr>";
    workspace
        .write_file("p.xml", format_pacs008("M-1", 1, 5, "2027-01-08").replace("<Dbtr>", party));
    let csv = workspace.run_offline("validate p.xml --output csv").expect_success();
    workspace.write_file("p.csv", csv);
    for name in ["p.xml", "p.csv"] {
        let text =
            workspace.run_offline(&format!("validate {name} --output json")).expect_success();
        let records: Vec<curlew_rules::PaymentRecord> = serde_json::from_str(&text).unwrap();
        assert_eq!(records[0].address_words, ["XEVLFRPP"], "{name}");
        assert_eq!(records[0].other_address_lines, ["Xevlfrpp Lane"], "{name}");
    }
}
