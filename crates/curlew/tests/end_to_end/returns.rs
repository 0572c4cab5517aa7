//! A member returns a payment that it has received, as a row or as a pacs.004.

use curlew_client::api::{AdviceQuery, CheckQuery, PaymentResult, SubmitQuery, Wait};
use serde_json::{Value, json};

use crate::harness::{Execution, PAYMENT_HEADER, TIMEOUT, TestCluster, format_pacs008, wait_until};
use crate::voids::{DATE, close_day, run_and_select, start_cluster, write_payments};

const UNKNOWN: &[&str] = &["line 2", "original_payment_id", "verified as final"];
const FAILED: &[&str] = &["line 2", "original_payment_id", "failed a rule"];

/// Runs `command` on the return `ID,MEMBER,COUNTERPARTY,AMOUNT,ORIGINAL_ID`.
fn run_on_return(cluster: &TestCluster, command: &str, row: &str) -> Execution {
    let [id, member, counterparty, amount, original] = Vec::from_iter(row.split(','))[..] else {
        panic!("expected 5 fields in {row}")
    };
    let row = format!("{id},{member},{counterparty},C1,D1,{amount},EUR,{DATE},{original}");
    cluster.write_file("r.csv", format!("{PAYMENT_HEADER},original_payment_id\n{row}\n"));
    cluster.run_command(&format!("{command} r.csv"))
}

fn submit_return(cluster: &TestCluster, row: &str) -> Execution {
    run_on_return(cluster, "submit --wait", row)
}

/// Delivers the advices of `file` under `key`.
fn deliver_advices(cluster: &TestCluster, file: &str, key: &str) -> Execution {
    let advices = cluster.run_command(&format!("advice create {file} --all")).expect_success();
    cluster.write_file("advices.json", advices);
    cluster.run_command(&format!("advice verify advices.json --idempotency-key {key}"))
}

/// Returns a pacs.004 of EUR `amount` from the agent `sender` to `receiver`, each a `FinInstnId`'s content.
fn format_pacs004([sender, receiver]: [&str; 2], references: &str, amount: u8) -> String {
    format!(
        "<Document><PmtRtr><GrpHdr><MsgId>R-1</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf>{references}\
         <RtrdIntrBkSttlmAmt Ccy='EUR'>{amount}</RtrdIntrBkSttlmAmt><IntrBkSttlmDt>{DATE}</IntrBkSttlmDt>\
         <InstgAgt><FinInstnId>{sender}</FinInstnId></InstgAgt><InstdAgt><FinInstnId>{receiver}</FinInstnId></InstdAgt>\
         <RtrChain><Dbtr><Pty><Nm>Stilt</Nm></Pty></Dbtr><Cdtr><Pty><Nm>Knot</Nm></Pty></Cdtr></RtrChain>\
         </TxInf></PmtRtr></Document>"
    )
}

#[test]
fn day_with_withheld_timed_out_voided_and_returned_payments_passes_unless_a_voided_one_was_settled()
{
    let cluster = start_cluster("--void-if-failed --voidable --void-window 30s");
    let rows = [
        "kept,m01,m02,C1,50",
        "returned,m01,m02,C1,40",
        "withheld,m01,m02,LISTED1,30",
        "voided,m01,m02,C1,20",
        "settled,m01,m03,C1,10",
    ];
    write_payments(&cluster, "p.csv", &rows);
    cluster.run_command("submit p.csv --wait").expect_success();
    cluster.write_file("v.csv", "member,payment_id\nm01,voided\nm01,settled\n");
    assert_eq!(
        run_and_select(&cluster, "void v.csv", &["finality"]),
        json!([["voided"], ["voided"]])
    );
    // A return that is followed by a void would refund twice.
    deliver_advices(&cluster, "p.csv", "k").expect_error(&["3 of 5", "can still be voided"]);
    submit_return(&cluster, "r,m02,m01,40,returned").expect_error(UNKNOWN);

    // Without two of the seven auditors, the payment is pending at its sender's timeout.
    cluster.run_command("cluster stop f01-a1 f02-a1").expect_success();
    write_payments(&cluster, "q.csv", &["timed-out,m01,m02,C1,7"]);
    cluster.run_command("submit q.csv --wait --timeout 0.5");
    assert_eq!(run_and_select(&cluster, "void q.csv", &["finality"]), json!([["voided"]]));
    cluster.run_command("cluster start f01-a1 f02-a1").expect_success();
    assert_eq!(run_and_select(&cluster, "submit q.csv --wait", &["finality"]), json!([["voided"]]));

    wait_until("the original is final", || {
        (run_and_select(&cluster, "lookup p.csv", &["finality"])[1][0] == "final").then_some(())
    });
    deliver_advices(&cluster, "p.csv", "k").expect_error(&["3 of 5"]);
    for original in ["withheld", "voided", "timed-out"] {
        submit_return(&cluster, &format!("r,m02,m01,5,{original}")).expect_error(UNKNOWN);
    }
    let submit_message = |return_id: &str, amount| {
        let agents =
            ["m02", "m01"].map(|it| format!("<ClrSysMmbId><MmbId>{it}</MmbId></ClrSysMmbId>"));
        let references =
            format!("<RtrId>{return_id}</RtrId><OrgnlEndToEndId>returned</OrgnlEndToEndId>");
        cluster.write_file("r.xml", format_pacs004([&agents[0], &agents[1]], &references, amount));
        run_and_select(&cluster, "submit r.xml --wait", &["payment_id", "finality"])[0].take()
    };
    assert_eq!(submit_message("", 40), json!(["return:m01:returned", "voidable"]));
    assert_eq!(run_and_select(&cluster, "void r.xml", &["finality"]), json!([["voided"]]));
    assert_eq!(submit_message("", 40), json!(["return:m01:returned", "voided"]));
    // Two partial returns replace the voided one.
    assert_eq!(submit_message("1", 25), json!(["return:m01:returned//1", "voidable"]));
    assert_eq!(submit_message("2", 15), json!(["return:m01:returned//2", "voidable"]));
    // m03 has credited the payment that m01 voided.
    let expected = json!([["pass", "pass"], ["pass", "pass"], ["pass", "fail"]]);
    assert_eq!(close_day(&cluster, [-50, 50, 10]), expected);
}

#[test]
fn return_needs_a_passed_original_from_its_counterparty_and_its_advice_binds_the_link() {
    let cluster = start_cluster("");
    let rows = [
        "a,m01,m02,C1,9",
        "b,m01,m02,LISTED1,9",
        "c,m01,m02,C1,101",
        "d,m01,m02,C2,9",
        "a,m03,m01,C1,9",
    ];
    write_payments(&cluster, "p.csv", &rows);
    cluster.run_command("submit p.csv --wait").expect_success();
    submit_return(&cluster, "r,m02,m01,9,a").expect_error(UNKNOWN);
    deliver_advices(&cluster, "p.csv", "k").expect_success();
    for command in ["check", "submit"] {
        for (row, expected) in [
            ("r,m02,m03,9,a", UNKNOWN),
            ("r,m03,m01,9,a", UNKNOWN),
            ("r,m02,m01,9,A", UNKNOWN),
            ("r,m02,m01,9,b", FAILED),
            ("r,m02,m01,9,c", FAILED),
        ] {
            run_on_return(&cluster, command, row).expect_error(expected);
        }
    }
    assert_eq!(cluster.run_command("verdicts").expect_rows().len(), rows.len());
    let first = submit_return(&cluster, "s,m02,m01,9,d").expect_rows()[0]["position"].take();
    cluster.write_file("list.txt", "LISTED1\nC2\n");
    cluster.run_command("policy set --sanctions list.txt").expect_success();
    cluster.run_command("reaudit --rule sanctions --wait").expect_success();
    // The lookup makes the returner's gateway catch up with the re-audit.
    cluster.run_command("lookup r.csv").expect_success();
    submit_return(&cluster, "s2,m02,m01,9,d").expect_error(FAILED);
    assert_eq!(submit_return(&cluster, "s,m02,m01,9,d").expect_rows()[0]["position"], first);

    for other_link in ["a", ""] {
        submit_return(&cluster, &format!("s,m02,m01,9,{other_link}"))
            .expect_error(&["other content"]);
    }
    run_on_return(&cluster, "check", "r,m02,m01,9,a").expect_success();
    submit_return(&cluster, "r,m02,m01,9,a").expect_success();
    let converted = cluster.run_offline("validate r.csv --output csv").expect_success();
    cluster.write_file("r.csv", converted);
    let advice = cluster.run_command("advice create r.csv --payment-id r").expect_json();
    assert_eq!(advice["payment"]["original_payment_id"], "a");
    for link in [json!("d"), Value::Null, json!("a")] {
        let mut advice = advice.clone();
        advice["payment"]["original_payment_id"] = link.clone();
        cluster.write_file("advice.json", advice.to_string());
        let execution = cluster.run_command("advice verify advice.json");
        assert_eq!(execution.exit_code == Some(0), link == "a", "{execution:?}");
    }
}

#[test]
fn return_is_refused_in_another_currency_and_if_it_would_fail_together_with_its_original() {
    const FAILING: &[&str] = &["line 2", "original_payment_id", "as its original would"];
    let cluster = start_cluster("");
    let set_limits = |rows: &str| {
        let header = "member,counterparty,currency,transaction_limit,daily_limit";
        cluster.write_file(
            "limits.csv",
            format!("{header}\n*,*,EUR,100,150\n*,*,USD,100,150\n{rows}"),
        );
        cluster.run_command("policy set --limits limits.csv").expect_success();
    };
    set_limits("");
    write_payments(&cluster, "p.csv", &["a,m01,m02,C1,90"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    deliver_advices(&cluster, "p.csv", "k").expect_success();
    let row = format!("r,m02,m01,C1,D1,9,USD,{DATE},a");
    cluster.write_file("r.csv", format!("{PAYMENT_HEADER},original_payment_id\n{row}\n"));
    cluster.run_command("submit r.csv").expect_error(&["line 2", "another currency"]);

    // A failure of only the return names no payment.
    set_limits("m02,m01,EUR,50,150\nm01,m02,EUR,70,150\n");
    submit_return(&cluster, "r,m02,m01,80,a").expect_error(FAILING);
    assert_eq!(
        submit_return(&cluster, "r,m02,m01,60,a").expect_rows()[0]["counterparty_limit"],
        "fail"
    );
    cluster.write_file("list.txt", "LISTED1\nC1\n");
    cluster.run_command("policy set --sanctions list.txt").expect_success();
    submit_return(&cluster, "s,m02,m01,9,a").expect_error(FAILING);
    assert_eq!(cluster.run_command("verdicts").expect_rows().len(), 2);
}

#[test]
fn any_majority_of_processes_finds_the_original_and_a_new_verification_replaces_lost_logs() {
    let cluster = start_cluster("--gateways-per-member 3");
    write_payments(&cluster, "p.csv", &["a,m01,m02,C1,9"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    cluster.run_command("cluster stop m02-g3").expect_success();
    deliver_advices(&cluster, "p.csv", "k").expect_success();
    cluster.run_command("cluster start m02-g3").expect_success();
    cluster.run_command("cluster stop m02").expect_success();
    let position = submit_return(&cluster, "r,m02,m01,4,a").expect_rows()[0]["position"].take();

    cluster.run_command("cluster stop m02-g2 m02-g3").expect_success();
    for name in ["m02", "m02-g2", "m02-g3"] {
        for directory in ["data", "advice-mirror"] {
            std::fs::remove_dir_all(cluster.get_path(format!("cluster/nodes/{name}/{directory}")))
                .unwrap();
        }
    }
    cluster.run_command("cluster start m02 m02-g2 m02-g3 --disk-lost").expect_success();
    assert_eq!(submit_return(&cluster, "r,m02,m01,4,a").expect_rows()[0]["position"], position);
    submit_return(&cluster, "r2,m02,m01,5,a").expect_error(UNKNOWN);
    deliver_advices(&cluster, "p.csv", "other").expect_error(&["not confirmed"]);
    submit_return(&cluster, "r2,m02,m01,5,a").expect_success();
}

#[test]
fn api_takes_transfers_and_returns_as_messages_under_the_ids_of_submit() {
    let cluster = TestCluster::create();
    cluster.write_file("codes.csv", "member,bic\nm01,ALFADEFF\nm02,BETAGB2L\n");
    let up = TestCluster::format_up_arguments(1);
    cluster.run_command(&format!("{up} --member-codes codes.csv")).expect_success();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let [sender, receiver] = ["m01", "m02"].map(|it| cluster.create_client(it));
    let submit = |client: &curlew_client::Client, text: &str| -> Vec<PaymentResult> {
        let query = SubmitQuery { wait: Wait::Verdict, ..Default::default() };
        runtime.block_on(client.submit_messages(text.to_owned(), query, TIMEOUT)).unwrap()
    };
    let agents = ["<BICFI>BETAGB2L</BICFI>", "<BICFI>ALFADEFFXXX</BICFI>"];
    let format_transfer = |message_id| {
        format_pacs008(message_id, 1, 9, DATE)
            .replace("<ClrSysMmbId><MmbId>m02</MmbId></ClrSysMmbId>", agents[0])
            .replace("<ClrSysMmbId><MmbId>m01</MmbId></ClrSysMmbId>", agents[1])
    };
    // The two transactions of the message M-2 have no UETR, and one EndToEndId.
    let pair = format_transfer("M-2").replace("UETR", "X").replace("<NbOfTxs>1", "<NbOfTxs>2");
    let transaction = &pair[pair.find("<CdtTrfTxInf>").unwrap()..pair.find("</FIToFI").unwrap()];
    let transfers = format_transfer("M-1") + &pair.replace(transaction, &transaction.repeat(2));
    let results = submit(&sender, &transfers);
    cluster.write_file("p.xml", &transfers);
    let expected =
        Vec::from_iter(results.iter().map(|it| json!([it.payment_id, it.state.get_position()])));
    let arguments = "submit p.xml --member-codes codes.csv";
    assert_eq!(run_and_select(&cluster, arguments, &["payment_id", "position"]), json!(expected));
    let advices =
        runtime.block_on(sender.create_message_advices(transfers, &AdviceQuery::default()));
    for advice in advices.unwrap() {
        runtime.block_on(receiver.verify_advice(&advice.unwrap())).unwrap();
    }

    let uetr = "<OrgnlUETR>174c245f-2682-4291-ad67-2a41e530cd21</OrgnlUETR>";
    let text = format_pacs004(agents, uetr, 4);
    let checks = runtime.block_on(receiver.check_messages(text.clone(), &CheckQuery::default()));
    let result = submit(&receiver, &text).remove(0);
    assert_eq!(result.payment_id, format!("return:m01:{}", results[0].payment_id));
    assert_eq!(checks.unwrap().remove(0).unwrap().payment_id, result.payment_id);
    cluster.write_file("r.xml", text.replace("R-1", "R-2"));
    let actual = run_and_select(&cluster, "submit r.xml --member-codes codes.csv", &["position"]);
    assert_eq!(actual, json!([[result.state.get_position().unwrap()]]));
    let group = "<OrgnlGrpInf><OrgnlMsgId>M-2</OrgnlMsgId></OrgnlGrpInf><OrgnlEndToEndId>E</OrgnlEndToEndId>";
    for (references, expected) in [
        (uetr.to_owned(), Some("other content")),
        (group.to_owned(), Some("several transactions")),
        (format!("<RtrId>2</RtrId>{uetr}"), None),
    ] {
        let result = submit(&receiver, &format_pacs004(agents, &references, 5)).remove(0);
        assert_eq!(result.state.get_position().is_some(), expected.is_none(), "{references}");
        assert!(result.problem.zip(expected).is_none_or(|(it, text)| it.detail.contains(text)));
    }
    assert_eq!(close_day(&cluster, [-18, 18, 0]), json!(vec![["pass", "pass"]; 3]));
}

/// The agents of a message from m02 to m01.
const RETURN_AGENTS: [&str; 2] = [
    "<ClrSysMmbId><MmbId>m02</MmbId></ClrSysMmbId>",
    "<ClrSysMmbId><MmbId>m01</MmbId></ClrSysMmbId>",
];

fn submit_pacs004(cluster: &TestCluster, references: &str) -> Execution {
    cluster.write_file("r.xml", format_pacs004(RETURN_AGENTS, references, 5));
    cluster.run_command("submit r.xml --wait")
}

fn format_references(message_id: &str, reference: &str) -> String {
    format!(
        "<OrgnlGrpInf><OrgnlMsgId>{message_id}</OrgnlMsgId></OrgnlGrpInf>\
         <OrgnlEndToEndId>{reference}</OrgnlEndToEndId>"
    )
}

#[test]
fn return_without_a_uetr_is_never_linked_to_another_transaction_with_its_end_to_end_id() {
    let cluster = start_cluster("");
    // These are the ids of messages without UETRs. m02 never gets the advice of `M-3/E//2`.
    let ids = ["M-1/E", "M-2/NOTPROVIDED", "M-3/E", "NONREF/E//1/"];
    let rows = ids.map(|id| format!("{id},m01,m02,C1,9"));
    let rows = Vec::from_iter(rows.iter().map(String::as_str));
    let later_rows =
        ["M-1/E//2,m01,m03,C1,9", "M-1/E//3,m01,m02,LISTED1,9", "M-1/E//4,m01,m02,C1,9"];
    write_payments(&cluster, "p.csv", &[&rows[..], &later_rows].concat());
    write_payments(&cluster, "q.csv", &["M-3/E//2,m01,m02,C1,9"]);
    for file in ["p.csv", "q.csv"] {
        cluster.run_command(&format!("submit {file} --wait")).expect_success();
    }
    deliver_advices(&cluster, "p.csv", "k").expect_success();
    let expected = &["original_payment_id", "several transactions", "in the original's advice"];
    for (message_id, reference) in
        [("M-1", "E"), ("M-2", "NOTPROVIDED"), ("M-3", "E"), ("NONREF", "E")]
    {
        submit_pacs004(&cluster, &format_references(message_id, reference)).expect_error(expected);
    }

    // The converted return is refused until it has the id in the advice.
    submit_pacs004(&cluster, &format_references("M-1", "E")).expect_error(expected);
    let converted = cluster.run_offline("validate r.xml --output csv").expect_success();
    for (id, error) in
        [("M-1/E//?", Some(&expected[..])), ("M-1/E//3", Some(FAILED)), ("M-1/E", None)]
    {
        cluster.write_file("r.csv", converted.replace("M-1/E//?", id));
        let execution = cluster.run_command("submit r.csv --wait");
        match error {
            Some(error) => drop(execution.expect_error(error)),
            None => drop(execution.expect_success()),
        }
    }
    submit_pacs004(&cluster, "<OrgnlEndToEndId>M-1/E//4</OrgnlEndToEndId>").expect_success();
    let advice = cluster.run_command("advice create r.xml --payment-id return:m01:M-1/E//4");
    assert_eq!(advice.expect_json()["payment"]["original_payment_id"], "M-1/E//4");
}

/// Release 0.3.0 gave a transaction with a UETR the id `MsgId/EndToEndId`, and a sender's own program still may.
#[test]
fn refused_return_of_an_original_with_another_id_than_its_uetr_names_a_remedy_that_works() {
    let cluster = start_cluster("");
    write_payments(&cluster, "p.csv", &["M-1/E,m01,m02,C1,9"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    deliver_advices(&cluster, "p.csv", "k").expect_success();
    let uetr = "<OrgnlUETR>174c245f-2682-4291-ad67-2a41e530cd21</OrgnlUETR>";
    submit_pacs004(&cluster, &(format_references("M-1", "E") + uetr))
        .expect_error(&["release 0.3.0", "as OrgnlEndToEndId without OrgnlUETR and OrgnlMsgId"]);
    submit_pacs004(&cluster, "<OrgnlEndToEndId>M-1/E</OrgnlEndToEndId>").expect_success();
}

#[test]
fn return_without_a_uetr_finds_its_original_by_the_transaction_id() {
    let cluster = start_cluster("");
    // The transactions have one `EndToEndId`. The second fails its limit, and the third and fourth share a `TxId`.
    let transactions =
        [(1, 9), (2, 101), (3, 9), (3, 9)].into_iter().chain([(4, 4); 8]).chain([(5, 5), (6, 4)]);
    let messages =
        Vec::from_iter(transactions.map(|(digit, amount)| {
            format_pacs008("M-1", digit, amount, DATE).replace("UETR", "TxId")
        }));
    let elements =
        messages.iter().map(|it| &it[it.find("<CdtTrfTxInf>").unwrap()..it.rfind("</").unwrap()]);
    let header =
        format!("<GrpHdr><MsgId>M-1</MsgId><NbOfTxs>{}</NbOfTxs></GrpHdr>", messages.len());
    let elements = String::from_iter(elements);
    cluster
        .write_file("p.xml", format!("<FIToFICstmrCdtTrf>{header}{elements}</FIToFICstmrCdtTrf>"));
    cluster.run_command("submit p.xml --wait").expect_success();
    deliver_advices(&cluster, "p.xml", "k").expect_success();
    let advice = cluster.run_command("advice create p.xml --payment-id M-1/E").expect_success();
    cluster.write_file("forged.json", advice.replace("2a41e530cd21", "2a41e530cd27"));
    cluster
        .run_command("advice verify forged.json --idempotency-key k")
        .expect_error(&["does not open"]);
    let ambiguous = &["several transactions"][..];
    for (digit, error) in [
        (1, None),
        (2, Some(&FAILED[1..])),
        (3, Some(ambiguous)),
        (5, None),
        (6, Some(&["a lower amount"][..])),
        (7, Some(ambiguous)),
    ] {
        let references = format!(
            "<RtrId>R{digit}</RtrId>{}<OrgnlTxId>174c245f-2682-4291-ad67-2a41e530cd2{digit}</OrgnlTxId>",
            format_references("M-1", "E")
        );
        let execution = submit_pacs004(&cluster, &references);
        match error {
            Some(error) => drop(execution.expect_error(error)),
            None => drop(execution.expect_success()),
        }
    }
}

#[test]
fn return_finds_its_original_after_transactions_to_other_members() {
    let cluster = start_cluster("");
    let transactions = String::from_iter([("m03", 1); 40].into_iter().chain([("m02", 2)]).map(
        |(receiver, digit)| {
            let message = format_pacs008("M-1", digit, 9, DATE)
                .replace("UETR", "TxId")
                .replace("m02", receiver);
            message[message.find("<CdtTrfTxInf>").unwrap()..message.rfind("</").unwrap()].to_owned()
        },
    ));
    let header = "<GrpHdr><MsgId>M-1</MsgId><NbOfTxs>41</NbOfTxs></GrpHdr>";
    cluster.write_file(
        "p.xml",
        format!("<FIToFICstmrCdtTrf>{header}{transactions}</FIToFICstmrCdtTrf>"),
    );
    cluster.run_command("submit p.xml --wait").expect_success();
    deliver_advices(&cluster, "p.xml", "k").expect_success();
    let references = format!(
        "{}<OrgnlTxId>174c245f-2682-4291-ad67-2a41e530cd22</OrgnlTxId>",
        format_references("M-1", "E")
    );
    submit_pacs004(&cluster, &references).expect_success();
}

#[test]
fn return_above_the_amount_of_its_original_does_not_pass() {
    let cluster = start_cluster("");
    write_payments(&cluster, "p.csv", &["a,m01,m02,C1,9"]);
    cluster.run_command("submit p.csv --wait").expect_success();
    deliver_advices(&cluster, "p.csv", "k").expect_success();
    submit_return(&cluster, "r,m02,m01,9.01,a")
        .expect_error(&["original_payment_id", "a lower amount"]);
    submit_return(&cluster, "r,m02,m01,9,a").expect_success();
}
