//! Payment files that `validate` converts to CSV on both sides of the upgrade.

use serde_json::Value;

use crate::fixture::extract_cluster_from;
use crate::harness::select_columns;

const DIRECTORY: &str = "fixture/../0.2.0/former-ids";

#[test]
fn converted_payment_with_an_escaped_id_keeps_its_position() {
    let (cluster, _ports) = extract_cluster_from(&format!("{DIRECTORY}/clusters.tar.xz"), "former");
    cluster.run_command("cluster up").expect_success();
    let command = format!(
        "validate {DIRECTORY}/payments.xml --member-codes {DIRECTORY}/members.csv --output csv"
    );
    let table = cluster.run_offline(&command).expect_success();
    let lines = [table.lines().next(), table.lines().find(|it| it.contains("PAY%2F27"))];
    cluster.write_file("converted.csv", lines.map(Option::unwrap).join("\n"));
    let actual = cluster.run_command("submit converted.csv --wait").expect_rows().remove(0);
    assert_eq!(actual["status"], "accepted");

    let content = std::fs::read(cluster.get_path(DIRECTORY).join("submit.json")).unwrap();
    let rows: Vec<Value> = serde_json::from_slice(&content).unwrap();
    let expected = rows.iter().find(|row| row["payment_id"] == "PAY/27/1").unwrap();
    assert_eq!(actual["position"], expected["position"], "the payment has a second position");

    // A second conversion changes nothing.
    cluster.write_file("converted.csv", &table);
    assert_eq!(cluster.run_offline("validate converted.csv --output csv").expect_success(), table);
    let columns = ["payment_id", "position", "sanctions"];
    for command in ["lookup converted.csv", "submit converted.csv --wait"] {
        let actual = cluster.run_command(command).expect_rows();
        assert_eq!(select_columns(&actual, &columns), select_columns(&rows, &columns), "{command}");
    }

    // A copy of a row with another id is a new payment.
    cluster.write_file("copy.csv", table.replacen("PAY%2F27/1", "COPY", 1));
    let copy = cluster.run_command("submit copy.csv --wait").expect_rows().remove(1);
    assert_eq!([&copy["payment_id"], &copy["status"]], ["COPY", "accepted"]);
    cluster.write_file("broken.csv", table.replace("}]", ""));
    cluster.run_command("submit broken.csv").expect_error(&["line 2: former_fields: "]);

    // The conversion of release 0.2.0 split a name at its semicolon.
    let text = std::fs::read_to_string(cluster.get_path(DIRECTORY).join("payments.xml")).unwrap();
    let party = "<UltmtDbtr><Nm>Stilt; Knot</Nm></UltmtDbtr><Dbtr>";
    cluster.write_file("split.xml", text.replace("PAY/27", "PAY/28").replace("<Dbtr>", party));
    let command = command.replace(&format!("{DIRECTORY}/payments.xml"), "split.xml");
    let table = cluster.run_offline(&command).expect_success();
    let lines = [0, 2].map(|index| table.lines().nth(index).unwrap());
    let former_lines = lines.map(|line| {
        let cells = Vec::from_iter(line.split(',').take(curlew_formats::PAYMENT_COLUMNS.len()));
        cells.join(",").replace("%2F", "/").replace('"', "")
    });
    let [expected, actual] = [former_lines.join("\n"), lines.join("\n")].map(|text| {
        cluster.write_file("split.csv", text);
        cluster.run_command("submit split.csv --wait").expect_rows()
    });
    assert_eq!(select_columns(&actual, &columns), select_columns(&expected, &columns));
}

#[test]
fn converted_recipient_repeats_and_a_corrected_message_conflicts() {
    let (cluster, _ports) = extract_cluster_from(&format!("{DIRECTORY}/clusters.tar.xz"), "former");
    cluster.run_command("cluster up").expect_success();
    let submit_conversion = |arguments: &str| {
        let table = cluster.run_offline(&format!("validate {arguments} --output csv"));
        cluster.write_file("converted.csv", table.expect_success());
        cluster.run_command("submit converted.csv")
    };
    let codes = format!("--member-codes {DIRECTORY}/members.csv");
    let rows = submit_conversion(&format!("{DIRECTORY}/payments.xml {codes}")).expect_rows();

    // Release 0.2.0 ignored `ship_to`, so it read this row as the fixture's third payment.
    let table = std::fs::read_to_string(cluster.get_path("converted.csv")).unwrap();
    let [header, row] = [0, 3].map(|index| {
        let cells = table.lines().nth(index).unwrap().split(',');
        Vec::from_iter(cells.take(curlew_formats::PAYMENT_COLUMNS.len())).join(",")
    });
    cluster.write_file("recipient.csv", format!("{header},ship_to\n{row},Hamburg"));
    assert_eq!(
        submit_conversion("recipient.csv").expect_rows()[0]["position"],
        rows[2]["position"]
    );

    let text = std::fs::read_to_string(cluster.get_path(DIRECTORY).join("payments.xml")).unwrap();
    let message = text.split_inclusive("</FIToFICstmrCdtTrf>").nth(1).unwrap();
    for (original, correction) in [("20.00", "21.00"), ("2027-01-07", "2027-01-08")] {
        cluster.write_file("corrected.xml", message.replace(original, correction));
        let arguments = format!("corrected.xml {codes}");
        cluster.run_command(&format!("submit {arguments}")).expect_error(&["other content"]);
        submit_conversion(&arguments).expect_error(&["other content"]);
    }
}
