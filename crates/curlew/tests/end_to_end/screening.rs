//! The auditors, a re-audit and `curlew screen` agree on which parties are listed.

use curlew_client::api::{SubmitQuery, Wait};
use serde_json::{Value, json};

use crate::harness::{
    Execution, PAYMENT_HEADER, TIMEOUT, TestCluster, format_pacs008, select_columns,
};

const LIST: &str = "Shrikebank Joint Stock Company\nIvo Petrovich Ploversky\nWhimbrel\n\
    Redshank Overseas Shipping and Trading Ltd\nCommercial Bank JSC\nSHRKGB2L # added in May\n";

/// The first [`LISTED_COUNT`] are variants of entries of [`LIST`].
const PARTIES: [&str; 13] = [
    "Ivo Ploversky",
    "Shrikebank JSC",
    "AO Shrikebank",
    "Shrikebank",
    "MR IVO PETROVICH PLOVERSKY",
    "M/V Whimbrel",
    "REDSHANK OVERSEAS SHIPPING AND TRAD",
    "Redshank Overseas Shipping & Trading Limited",
    "SHRKGB2LAXXX",
    "IBAN GB74 SHRK 6016 1331 9268 19",
    "Commercial Bank",
    "Whimbrel Foods GmbH",
    "Shrikebank Leasing JSC",
];
const LISTED_COUNT: usize = 10;

/// Submits a payment to each party, with up to 21 further names, so that every size class occurs.
fn submit_payments(cluster: &TestCluster, id_prefix: &str) -> Vec<Value> {
    let header = "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date,creditor_name,other_names";
    let rows = PARTIES.iter().enumerate().map(|(index, party)| {
        let name_count = [0, 1, 2, 4, 10, 21][index % 6];
        let names = String::from_iter((0..name_count).map(|number| format!("Agent {number} Ltd;")));
        format!("{id_prefix}{index},m01,m02,D1,,1.00,EUR,2027-01-08,{party},{names}\n")
    });
    cluster.write_file("payments.csv", format!("{header}\n{}", String::from_iter(rows)));
    cluster.run_command("submit payments.csv --wait --allow-larger-size-class").expect_rows()
}

/// Sets the policy from `options`, and asserts that `screen`, new payments and a re-audit of
/// `stored_payments` fail exactly the variants from `first_listed_index`.
fn check_policy(
    cluster: &TestCluster,
    stored_payments: &[Value],
    options: &str,
    first_listed_index: usize,
) {
    let version =
        cluster.run_command(&format!("policy set {options}")).expect_json()["version"].clone();
    let mut command =
        cluster.build_command("screen --sanctions list.txt --exempt exempt.txt --output json");
    let screened = Execution::from_command(command.args(PARTIES)).expect_rows();
    let reaudited = cluster.run_command("reaudit --rule sanctions --wait").expect_rows();
    let submitted = submit_payments(cluster, &format!("v{version}-"));
    for (index, party) in PARTIES.iter().enumerate() {
        let position = &stored_payments[index]["position"];
        let reaudit = reaudited.iter().find(|row| row["position"] == *position).unwrap();
        let is_listed = (first_listed_index..LISTED_COUNT).contains(&index);
        let expected = if is_listed { "fail" } else { "pass" };
        assert_eq!(screened[index]["listed"], is_listed, "{options}: {party}");
        assert_eq!(
            [&submitted[index]["sanctions"], &reaudit["verdict"]],
            [expected; 2],
            "{options}: {party}"
        );
    }
}

#[test]
fn verdicts_and_reaudits_agree_with_screen_on_variants_and_exemptions() {
    let cluster = TestCluster::start(1);
    let payments = submit_payments(&cluster, "p");
    assert!(payments.iter().all(|payment| payment["sanctions"] == "pass"));
    cluster.run_command("refresh --wait").expect_success();
    cluster.write_file("list.txt", LIST);
    cluster.write_file("exempt.txt", PARTIES[0]);
    cluster.run_command("policy set --exempt exempt.txt").expect_success();
    check_policy(&cluster, &payments, "--sanctions list.txt", 1);

    cluster.write_file("sdn.xml", "404: Not Found");
    cluster.run_command("policy set --sanctions sdn.xml").expect_error(&["sdn.xml", "download"]);
    cluster.write_file("exempt.txt", "# Nobody is exempt.");
    check_policy(&cluster, &payments, "--exempt exempt.txt", 0);
}

#[test]
fn reaudit_pass_has_its_scope_in_every_output_and_check_screens_the_unstored_keys() {
    let cluster = TestCluster::start(1);
    // With the debtor, the creditor and the name, these leave one key of the default class, for the likelier BIC.
    let identifiers = String::from_iter((0..20).map(|index| format!("X{index};")));
    let row = |id, identifiers| {
        format!("{id},m01,m02,D1,C1,1,EUR,2027-01-08,XBLKFRPPQ REFXEVLFRPPQQQQ,{identifiers}")
    };
    let header = format!("{PAYMENT_HEADER},creditor_name,other_identifiers");
    cluster.write_file("p.csv", [header, row("full", &*identifiers), row("small", "")].join("\n"));
    let execution = cluster.run_command("check p.csv");
    assert!(execution.stderr.contains("1 payments have readings"), "{}", execution.stderr);
    let counts = select_columns(&execution.expect_rows(), &["unstored_key_count"]);
    assert!(counts[0][0] != 0 && counts[1][0] == 0, "{counts:?}");
    let payments = cluster.run_command("submit p.csv --wait").expect_rows();
    let advice = cluster.run_command("advice create p.csv --payment-id full").expect_success();
    cluster.write_file("advice.json", advice);
    cluster.write_file("list.txt", "XEVLFRPP");
    cluster.run_command("policy set --sanctions list.txt --allow-large-removal").expect_success();
    let columns = ["verdict", "stored_keys_only"];
    let mut rows = cluster.run_command("reaudit --rule sanctions --wait").expect_rows();
    rows.sort_by_key(|row| row["position"] != payments[0]["position"]);
    assert_eq!(json!(select_columns(&rows, &columns)), json!([["pass", true], ["fail", false]]));
    let checks = cluster.run_command("check p.csv").expect_rows();
    assert_eq!(select_columns(&checks, &["sanctions"]), [["fail"]; 2]);

    let position = &payments[0]["position"];
    let arguments = format!("reaudit --rule sanctions --certificate {position}");
    cluster
        .write_file("c.json", json!([cluster.run_command(&arguments).expect_json()]).to_string());
    for format in ["table", "csv"] {
        let run = |arguments: &str| {
            cluster.run_offline(&format!("{arguments} --output {format}")).expect_success()
        };
        for arguments in
            ["verdicts", "lookup p.csv", "advice verify advice.json --idempotency-key k"]
        {
            let output = run(&format!("{arguments} --cluster cluster"));
            assert_eq!(output.matches("stored_keys_only").count(), 1, "{arguments}: {output}");
        }
        let output = run("reaudit --rule sanctions --cluster cluster");
        assert!(output.contains("stored_keys_only") && output.contains("true"), "{output}");
        let output = run("verify c.json --genesis cluster/genesis.json");
        // The other one is `valid`.
        assert_eq!(output.matches("true").count(), 2, "{output}");
    }
}

#[test]
fn policy_set_screen_and_check_report_an_ambiguous_name() {
    let cluster = TestCluster::start(1);
    let assert_notices = |execution: &Execution, fragments: &[&str]| {
        for fragment in fragments {
            assert!(execution.stderr.contains(fragment), "{fragment}: {}", execution.stderr);
        }
    };
    cluster.write_file("list.txt", "Castillo S.A.\nStilt Plover Bank\n");
    cluster
        .run_command("policy set --sanctions list.txt --allow-large-removal")
        .expect_error(&["list.txt: line 2: is ambiguous", "`Organization: `"]);
    cluster.write_file("list.txt", "Castillo S.A.\nStilt Plover Knot\n");
    let execution = cluster.run_command("policy set --sanctions list.txt --allow-large-removal");
    assert_notices(
        &execution,
        &["1 entries may name a person", "1 entries have a name of one word"],
    );
    execution.expect_success();

    let mut command = cluster.build_command("screen --sanctions list.txt --output json");
    let execution =
        Execution::from_command(command.args(["Castillo, Maria", "Stilt Knot", "Castillo SA"]));
    assert_notices(
        &execution,
        &[
            r#""Castillo, Maria" matches only if its first part"#,
            r#""Stilt Knot" matches only if the entry"#,
        ],
    );
    assert_eq!(execution.stderr.matches("matches only if").count(), 2);
    assert_eq!(select_columns(&execution.expect_rows(), &["listed"]), [[true]; 3]);

    let rows = ["Castillo, Maria", "Castillo SA", "Maria Castillo"]
        .map(|name| format!("{0},m01,m02,D1,C1,1,EUR,2027-01-08,\"{name}\"\n", name.len()));
    cluster.write_file("p.csv", format!("{PAYMENT_HEADER},creditor_name\n{}", rows.concat()));
    let execution = cluster.run_command("check p.csv");
    assert_notices(&execution, &["line 2: creditor_name: matches only if its first part"]);
    let actual = select_columns(&execution.expect_rows(), &["sanctions", "ambiguous_fields"]);
    assert_eq!(json!(actual), json!([["fail", ["creditor_name"]], ["fail", []], ["pass", []]]));
}

/// Writes a payment to each of `names`, whose index is its id.
fn write_named_payments(cluster: &TestCluster, names: &[&str]) {
    let format_row = |(id, name)| format!("{id},m01,m02,D1,C1,1,EUR,2027-01-08,\"{name}\"\n");
    let rows = String::from_iter(names.iter().enumerate().map(format_row));
    cluster.write_file("p.csv", format!("{PAYMENT_HEADER},creditor_name\n{rows}"));
}

/// Returns the `sanctions_match` of each row of the command with `arguments`.
fn read_match_marks(cluster: &TestCluster, arguments: &str) -> Value {
    let rows = cluster.run_command(arguments).expect_rows();
    Value::from_iter(rows.iter().map(|row| row.get("sanctions_match").unwrap().clone()))
}

#[test]
fn failure_says_whether_it_rests_on_a_guess_in_every_answer() {
    let cluster = TestCluster::start(1);
    cluster.write_file("list.txt", "Castillo S.A.\nSparkasse Knot Dunlin\n");
    cluster.run_command("policy set --sanctions list.txt --allow-large-removal").expect_success();
    let names = ["Castillo, Maria", "Sparkasse Dunlin", "Castillo SA", "Maria Castillo"];
    write_named_payments(&cluster, &names);
    let classified = json!(["ambiguous", "ambiguous", "unambiguous", null]);
    let unclassified = json!(["unclassified", "unclassified", "unclassified", null]);
    assert_eq!(read_match_marks(&cluster, "check p.csv"), classified);
    assert_eq!(read_match_marks(&cluster, "submit p.csv --wait"), classified);
    for format in ["table", "csv"] {
        let arguments = format!("submit p.csv --wait --cluster cluster --output {format}");
        let output = cluster.run_offline(&arguments).expect_success();
        assert_eq!(output.matches("ambiguous").count(), 3, "{output}");
    }

    // Without the parties, no answer claims certainty or distinguishes the failures.
    assert_eq!(read_match_marks(&cluster, "lookup p.csv"), unclassified);
    let get_expected = |verdict: &Value| json!((verdict == "fail").then_some("unclassified"));
    for row in cluster.wait_for_listing(names.len()) {
        assert_eq!(row["sanctions_match"], get_expected(&row["sanctions"]));
    }
    cluster.write_file("c.json", cluster.run_command("certificate --failed").expect_success());
    let rows = cluster.run_offline("verify c.json --genesis cluster/genesis.json --output json");
    assert_eq!(select_columns(&rows.expect_rows(), &["sanctions_match"]), [["unclassified"]; 3]);

    cluster.run_command("cluster stop m01").expect_success();
    std::fs::remove_dir_all(cluster.get_path("cluster/nodes/m01/data")).unwrap();
    cluster.run_command("cluster start m01 --disk-lost").expect_success();
    assert_eq!(read_match_marks(&cluster, "submit p.csv --wait"), classified);

    // The new list would give the second failure as unambiguous.
    cluster.write_file("list.txt", "Castillo S.A.\nSparkasse Knot Dunlin\nSparkasse Dunlin\n");
    cluster.run_command("policy set --sanctions list.txt").expect_success();
    assert_eq!(read_match_marks(&cluster, "submit p.csv --wait"), unclassified);
    let expected = json!(["ambiguous", "unambiguous", "unambiguous", null]);
    assert_eq!(read_match_marks(&cluster, "check p.csv"), expected);
    let reaudits = cluster.run_command("reaudit --rule sanctions --wait").expect_rows();
    assert_eq!(reaudits.iter().filter(|row| row["verdict"] == "fail").count(), 3);
    for row in reaudits {
        assert_eq!(row["sanctions_match"], get_expected(&row["verdict"]));
    }
    let rows = cluster.run_command("lookup p.csv --failed").expect_rows();
    assert_eq!(select_columns(&rows, &["sanctions_reaudit_scope"]), [["unclassified"]; 3]);
    cluster.write_file(
        "advice.json",
        cluster.run_command("advice create p.csv --all").expect_success(),
    );
    assert_eq!(read_match_marks(&cluster, "advice verify advice.json"), classified);

    // A response that is no stream has the mark too.
    let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), cluster.create_client("m01"));
    let message = format_pacs008("M", 1, 1, "2027-01-08").replace("Stilt", names[0]);
    let query = SubmitQuery { wait: Wait::Verdict, ..Default::default() };
    let results = runtime.block_on(client.submit_messages(message, query, TIMEOUT)).unwrap();
    assert_eq!(json!(results)[0]["sanctions_match"], "ambiguous");
}

#[test]
fn message_with_another_address_line_is_a_conflict() {
    let cluster = crate::voids::start_cluster("");
    cluster.write_file("list.txt", "LISTED1\n7707083893\n");
    cluster.run_command("policy set --sanctions list.txt").expect_success();
    let submit_message = |uetr_digit, line: &str| {
        let message = crate::harness::format_pacs008("M-1", uetr_digit, 5, crate::voids::DATE);
        let address = format!("</Nm><PstlAdr><AdrLine>{line}</AdrLine></PstlAdr>");
        cluster.write_file(
            "p.xml",
            message.replacen("</Nm>", &address, usize::from(!line.is_empty())),
        );
        cluster.run_command("submit p.xml --wait")
    };
    let get_position =
        |uetr_digit, line| submit_message(uetr_digit, line).expect_rows()[0]["position"].take();
    let position = get_position(1, "Quay Street");
    for line in ["Mill Lane", "INN 7707083893"] {
        submit_message(1, line).expect_error(&["other content"]);
    }
    // Release 0.4.0 reads the message without its line.
    assert_eq!(["QUAY STREET", ""].map(|line| get_position(1, line)), [position.clone(), position]);
    assert_eq!(get_position(2, ""), get_position(2, "Quay Street"));
    submit_message(2, "INN 7707083893").expect_error(&["other content"]);
}
