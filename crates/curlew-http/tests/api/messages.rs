//! Bodies of ISO 20022 messages, and returns.

use std::time::Duration;

use curlew_api::{
    CheckQuery, MAX_PAYMENT_COUNT, PaymentResult, ProblemKind, SubmitQuery, Verdict, Wait,
};
use reqwest::{Method, Response};

use crate::support::*;

fn format_transaction(reference: usize, creditor: &str) -> String {
    format!(
        "\r\n<CdtTrfTxInf><PmtId><EndToEndId>E{reference}</EndToEndId></PmtId>\
         <IntrBkSttlmAmt Ccy='EUR'>731.25</IntrBkSttlmAmt><Dbtr><Nm>Müller</Nm></Dbtr>\
         <Cdtr><Nm>{creditor}</Nm></Cdtr></CdtTrfTxInf>"
    )
}

/// Returns a pacs.008 from m01 to m02 with a transaction for each of `creditors`.
fn format_message(creditors: &[&str]) -> String {
    let [sender, receiver] = ["m01", "m02"].map(|name| {
        format!("<FinInstnId><ClrSysMmbId><MmbId>{name}</MmbId></ClrSysMmbId></FinInstnId>")
    });
    let transactions =
        creditors.iter().enumerate().map(|(index, it)| format_transaction(index, it));
    format!(
        "<Document><FIToFICstmrCdtTrf><GrpHdr><MsgId>M-1</MsgId><NbOfTxs>{}</NbOfTxs>\
         <IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt><InstgAgt>{sender}</InstgAgt><InstdAgt>{receiver}</InstdAgt>\
         </GrpHdr>{}</FIToFICstmrCdtTrf></Document>",
        creditors.len(),
        String::from_iter(transactions)
    )
}

async fn post_body(fixture: &Fixture, target: &str, media_type: &str, body: Vec<u8>) -> Response {
    let request = fixture.build_request(Method::POST, target).header("content-type", media_type);
    request.body(body).send().await.unwrap()
}

/// Starts a gateway whose backend gives each payment its verdicts.
async fn start_deciding_fixture() -> Fixture {
    let fixture = Fixture::start().await;
    let backend = fixture.backend.clone();
    tokio::spawn(async move {
        loop {
            backend.accept_payments(usize::MAX);
            backend.decide_payments(usize::MAX);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    });
    fixture
}

#[tokio::test]
async fn every_saved_form_of_a_message_is_the_same_payment() {
    let (fixture, text) = (start_deciding_fixture().await, format_message(&["Stilt"]));
    let utf16 = format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let latin1 = format!("<?xml version='1.0' encoding='ISO-8859-1'?>{text}");
    let enveloped = format!("<Envelope><AppHdr><BizMsgIdr>B</BizMsgIdr></AppHdr>{text}</Envelope>");
    let prefixed = text.replace('<', "<a:").replace("<a:/", "</a:");
    let mut positions = Vec::new();
    for (media_type, body) in [
        ("application/xml", text.clone().into_bytes()),
        ("Text/XML; charset=utf-8", format!("\u{feff}\r\n{text}\r\n").into_bytes()),
        ("application/xml", utf16),
        ("application/xml", latin1.chars().map(|it| it as u8).collect()),
        ("application/xml", enveloped.into_bytes()),
        ("application/xml", prefixed.into_bytes()),
    ] {
        let response = post_body(&fixture, "/v1/payments", media_type, body).await;
        assert_eq!(response.status(), 200, "form {}", positions.len());
        let [result]: [PaymentResult; 1] = read_json(response).await;
        assert_eq!(result.payment_id, "M-1/E0");
        positions.push(result.state.get_position().unwrap());
    }
    assert_eq!(positions, [positions[0]; 6]);
}

#[tokio::test]
async fn charset_that_contradicts_the_body_is_refused() {
    let (fixture, text) = (start_deciding_fixture().await, format_message(&["Stilt"]));
    let declare = |encoding| format!("<?xml version='1.0' encoding='{encoding}'?>{text}");
    let encode_latin1 = |text: &str| Vec::from_iter(text.chars().map(|it| it as u8));
    let latin1 = encode_latin1(&declare("ISO-8859-1"));
    for (parameter, body) in [
        ("charset=windows-1251", latin1.clone()),
        ("a=b; Charset=\"WINDOWS-1251\"", latin1.clone()),
        ("charset = windows-1251", latin1.clone()),
        ("charset=UTF-8", latin1.clone()),
        ("charset=ISO-8859-1", encode_latin1(&text)),
        ("charset=ISO-8859-1", text.clone().into()),
        ("charset=UTF-7", text.replace('ü', "+APw-").into()),
        ("charset=ISO-2022-JP", text.replace('ü', "u").into()),
    ] {
        for target in ["/v1/payments", "/v1/payments/check", "/v1/advice"] {
            let media_type = format!("application/xml; {parameter}");
            let response = post_body(&fixture, target, &media_type, body.clone()).await;
            assert_eq!(response.status(), 415, "{target} {parameter}");
        }
    }
    assert_eq!(fixture.backend.lock_state().request_lengths, [0; 0]);
    let utf16 = format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_be_bytes).collect();
    for (parameter, body) in [
        ("charset=latin1", latin1),
        ("charset=\"utf-8\"", declare("UTF-8").into()),
        ("charset=utf-8;", declare("ISO-8859-1").into()),
        ("charset=UTF-16", utf16),
        ("charset=ISO-8859-1", text.replace('ü', "&#252;").into()),
    ] {
        let media_type = format!("text/xml;{parameter}");
        let response = post_body(&fixture, "/v1/payments", &media_type, body).await;
        assert_eq!(response.status(), 200, "{parameter}");
    }
}

#[tokio::test]
async fn invalid_body_names_its_cause_and_queues_nothing() {
    let (fixture, text) = (Fixture::start().await, format_message(&["Stilt"; 2]));
    let long_text = format_message(&["Stilt"; 2000]);
    let padding = format!("{}</CdtTrfTxInf>", "<a/>".repeat(100_000));
    let entity = "<!DOCTYPE Document [<!ENTITY e 'Stilt'>]>";
    for (body, status, expected) in [
        (String::new(), 400, "empty"),
        ("payment_id,member\n".into(), 400, "expected ISO 20022 XML"),
        (text.replace("731.25", "731.255"), 400, "line 2: IntrBkSttlmAmt"),
        (text[..text.len() - 5].into(), 400, "truncated"),
        (text.replace("FIToFICstmrCdtTrf", "CstmrCdtTrfInitn"), 400, "unsupported message type"),
        (long_text.replace(">2000<", ">2001<"), 400, "NbOfTxs is 2001"),
        (text.replace("</CdtTrfTxInf>", &padding), 400, "longer than 256 KiB"),
        (text.replace("Stilt", &"<a>".repeat(100)), 400, "nested more than 64"),
        (format!("{entity}{}", text.replace("Stilt", "&e;")), 400, "has a DOCTYPE"),
        (format!("<!DOCTYPE Document SYSTEM 'a.dtd'>{text}"), 400, "has a DOCTYPE"),
        (text.replace("Stilt", "&e;"), 400, "undefined entity"),
        (format_message(&["Stilt"; MAX_PAYMENT_COUNT + 1]), 413, "over 4096 transactions"),
    ] {
        for target in ["/v1/payments", "/v1/payments/check", "/v1/advice"] {
            let response =
                post_body(&fixture, target, "application/xml", body.clone().into()).await;
            let problem = read_problem(response).await;
            assert!(problem.status == status && problem.detail.contains(expected), "{problem:?}");
            assert!(!["731", "Stilt", "Müller"].iter().any(|it| problem.detail.contains(it)));
        }
    }
    let response = post_body(&fixture, "/v1/statements", "application/xml", text.into()).await;
    assert_eq!(response.status(), 415);
    assert_eq!(fixture.backend.lock_state().request_lengths, [0; 0]);
}

#[tokio::test]
async fn check_shows_the_size_class_and_the_verdict_of_the_member_version() {
    let fixture = Fixture::start().await;
    let numbers = String::from_iter((0..12).map(|index| format!("/77070838{index:02}")));
    let text = format_message(&[&format!("Knot{numbers}"), &format!("Knot c/o{LISTED_PARTY}")]);
    let query = CheckQuery::default();
    fixture.backend.lock_state().has_earlier_keys = true;
    let checks = fixture.client.check_messages(text.clone(), &query).await.unwrap();
    assert!(checks[0].as_ref().unwrap().upgraded_key_count > Some(12));
    let check = checks[1].as_ref().unwrap();
    assert_eq!((check.sanctions, check.upgraded_key_count), (Verdict::Pass, None));

    fixture.backend.lock_state().has_earlier_keys = false;
    let checks = fixture.client.check_messages(text, &query).await.unwrap();
    assert_eq!(checks[0].as_ref().unwrap_err().field.as_deref(), Some("size_class"));
    assert_eq!(checks[1].as_ref().unwrap().sanctions, Verdict::Fail);
}

#[tokio::test]
async fn client_gets_a_result_for_each_transaction() {
    let fixture = start_deciding_fixture().await;
    let names = String::from_iter((0..20).map(|index| format!("</Nm><Nm>Party {index}")));
    let text = format_message(&["Stilt", LISTED_PARTY, &format!("Knot{names}")]);
    for allow_larger_size_class in [false, true] {
        let query = CheckQuery { allow_larger_size_class };
        let checks = fixture.client.check_messages(text.clone(), &query).await.unwrap();
        assert_eq!(checks[1].as_ref().unwrap().matched_fields, ["creditor_name"]);
        assert_eq!(checks[2].is_ok(), allow_larger_size_class);
        let query =
            SubmitQuery { wait: Wait::Verdict, allow_larger_size_class, ..Default::default() };
        let results = fixture.client.submit_messages(text.clone(), query, TIMEOUT).await.unwrap();
        let verdicts = [0, 1].map(|index| results[index].state.get_verdicts().sanctions);
        assert_eq!(verdicts, [Verdict::Pass, Verdict::Fail]);
        let expected = (!allow_larger_size_class).then_some((ProblemKind::InvalidPayment, Some(2)));
        assert_eq!(results[2].problem.as_ref().map(|it| (it.kind, it.index)), expected);
    }
}

#[tokio::test]
async fn overloaded_gateway_rejects_messages_before_it_parses_them() {
    let fixture = Fixture::start().await;
    for (excess_delay, status) in [(Some(Duration::from_millis(100)), 429), (None, 400)] {
        fixture.backend.lock_state().excess_delay = excess_delay;
        let response = post_body(&fixture, "/v1/payments", "application/xml", "<a>".into()).await;
        assert_eq!(response.status(), status);
    }
}

#[tokio::test]
async fn only_a_request_with_a_return_has_its_references_checked() {
    let (fixture, mut payments) = (start_deciding_fixture().await, build_payments(2));
    for target in ["/v1/payments/check", "/v1/payments"] {
        assert_eq!(fixture.send_post(target, &payments[0]).await.status(), 200);
    }
    assert_eq!(fixture.backend.lock_state().reference_check_count, 0);

    payments[1].original_payment_id = Some("unknown".into());
    for target in ["/v1/payments/check", "/v1/payments"] {
        let problem = read_problem(fixture.send_post(target, &payments[1]).await).await;
        assert_eq!((problem.status, problem.field.as_deref()), (422, Some("original_payment_id")));
    }
    assert_eq!(fixture.send_post("/v1/payments", &payments).await.status(), 207);
    // Each of the two submissions repeats its check after a proof of recency, since the ledger could make it valid.
    assert_eq!(fixture.backend.lock_state().reference_check_count, 5);
}
