//! The OpenAPI description against the running server.

use std::collections::BTreeSet;

use curlew_api::{NDJSON, PaymentRecord, Wait};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

use crate::statements::build_statement;
use crate::support::*;

const DATE: &str = "2027-01-08";

/// Sends requests and checks them and their responses against the description.
struct Checker {
    description: Value,
    /// The path, method and media type of each successful response.
    covered: BTreeSet<[String; 3]>,
}

impl Checker {
    async fn new(fixture: &Fixture) -> Self {
        let description = read_json(fixture.send_get("/openapi.json").await).await;
        Self { description, covered: BTreeSet::new() }
    }

    fn list_operations(&self) -> Vec<(String, String, Value)> {
        let paths = self.description["paths"].as_object().unwrap();
        let operations = paths.iter().flat_map(|(path, item)| {
            let methods = item.as_object().unwrap().iter();
            methods.map(|(method, operation)| (path.clone(), method.clone(), operation.clone()))
        });
        operations.collect()
    }

    fn validate_document(&self, content: &Value, document: &[u8]) {
        let schema =
            json!({"allOf": [content["schema"]], "components": self.description["components"]});
        let document: Value = serde_json::from_slice(document).unwrap();
        if let Err(error) = jsonschema::validate(&schema, &document) {
            panic!("{document} does not match {content}: {error}");
        }
    }

    async fn check_exchange(&mut self, request: RequestBuilder, expected_status: u16) {
        let (client, request) = request.build_split();
        let request = request.unwrap();
        let path = request.url().path().replace("/0", "/{position}").replace(DATE, "{date}");
        let method = request.method().as_str().to_lowercase();
        let operation = &self.description["paths"][&path][&method];
        for (name, _) in request.url().query_pairs() {
            let parameters = operation["parameters"].as_array().unwrap();
            assert!(parameters.iter().any(|parameter| parameter["name"] == *name), "{name}");
        }
        if let (Some(body), 200) = (request.body(), expected_status) {
            let content = &operation["requestBody"]["content"]["application/json"];
            self.validate_document(content, body.as_bytes().unwrap());
        }

        let mut response = client.execute(request).await.unwrap();
        assert_eq!(response.status(), expected_status, "{method} {path}");
        let content_type = response.headers()["content-type"].to_str().unwrap();
        let media_type = content_type.split(';').next().unwrap().to_owned();
        let content = &operation["responses"][expected_status.to_string()]["content"][&media_type];
        assert!(content.is_object(), "{method} {path} lacks {expected_status} {media_type}");
        if media_type == NDJSON {
            let chunk = response.chunk().await.unwrap().unwrap();
            for line in chunk.split_inclusive(|&byte| byte == b'\n') {
                self.validate_document(content, line);
            }
        } else if media_type.ends_with("json") {
            self.validate_document(content, &response.bytes().await.unwrap());
        }
        if expected_status == 200 {
            self.covered.insert([path, method, media_type]);
        }
    }
}

#[tokio::test]
async fn every_described_response_matches_server() {
    let fixture = Fixture::start().await;
    let mut checker = Checker::new(&fixture).await;
    let mut payments = build_payments(3);
    payments[0].counterparty = "m01".into();
    fixture.client.submit_payments(payments.clone(), Wait::None, TIMEOUT).await.unwrap();
    fixture.backend.accept_payments(2);
    fixture.backend.decide_payments(1);
    let advice = fixture.client.create_advice(&payments[0]).await.unwrap();

    let post = |target, body: Value| fixture.build_post(target, body.to_string());
    let get = |target| fixture.build_request(Method::GET, target);
    let submit = "/v1/payments?wait=none&timeout_ms=0";
    for (request, status) in [
        (post(submit, json!(payments)), 200),
        (post(submit, json!(payments[0])), 200),
        (post(submit, json!(payments)).header("accept", NDJSON), 200),
        (post(submit, json!([build_payment(0), payments[1], 7])), 207),
        (post(submit, json!([build_payment(0), payments[1], 7])).header("accept", NDJSON), 207),
        (post(submit, json!({})), 400),
        (post(submit, json!(build_payment(0))), 409),
        (post(submit, json!(PaymentRecord::default())), 422),
        (post("/v1/statements?timeout_ms=0&as_of=1", json!(build_statement("EUR"))), 200),
        (post("/v1/statements?timeout_ms=0&as_of=1", json!([build_statement("EUR")])), 200),
        (post("/v1/statements?as_of=1", json!(build_statement("XXX"))), 422),
        (post("/v1/statements/check", json!(build_statement("EUR"))), 200),
        (post("/v1/statements/check", json!([build_statement("EUR")])), 200),
        (post("/v1/statements/check", json!(build_statement("XXX"))), 422),
        (get("/v1/days/2027-01-08/headroom"), 200),
        (get("/v1/days/2027-01-08/totals"), 200),
        (post("/v1/advice", json!(payments[0])), 200),
        (post("/v1/advice", json!(payments[2])), 409),
        (post("/v1/advice/verify", json!(advice)), 200),
        (post("/v1/advice/verify", json!(advice)), 409),
        (post("/v1/advice?compact=true", json!(payments)), 200),
        (post("/v1/advice/verify?idempotency_key=a", json!([advice, advice])), 200),
        (post("/v1/advice/verify?idempotency_key=", json!([advice])), 400),
        (post("/v1/advice/verify", json!([])), 200),
        (get("/v1/payments?payment_id=0"), 200),
        (get("/v1/payments?payment_id=unknown"), 404),
        (get("/v1/verdicts?from=0&limit=10&member=m01"), 200),
        (get("/v1/verdicts?date=2027-01-08&failed=true&to=9"), 200),
        (get("/v1/verdicts?date=today"), 400),
        (post("/v1/payments/check", json!(payments[0])), 200),
        (post("/v1/payments/check", json!([payments[0], PaymentRecord::default()])), 200),
        (post("/v1/payments/check", json!(PaymentRecord::default())), 422),
        (post("/v1/payments/void?timeout_ms=0", json!(["0", "2", "unknown", " "])), 200),
        (post("/v1/payments/lookup", json!(["0", "unknown"])), 200),
        (post("/v1/payments/lookup", json!(vec!["0"; 4097])), 413),
        (get("/v1/verdicts/stream?from=0&member=m01"), 200),
        (get("/v1/verdicts/stream?from=100"), 200),
        (get("/v1/certificates/0"), 200),
        (get("/v1/overview?range=1h"), 200),
        (get("/v1/overview?range=2h"), 400),
        (fixture.build_request(Method::POST, "/v1/viewer-tokens?valid_seconds=60"), 200),
        (fixture.build_request(Method::POST, "/v1/viewer-tokens?valid_seconds=0"), 400),
        (get("/v1/days/2027-01-08?member=m02"), 200),
        (get("/v1/days/2027-01-08?member=unknown"), 400),
        (get("/v1/days/2027-01-08/exposure?from=3&member=m02"), 200),
        (get("/v1/days/2027-01-08/certificate?member=m01&currency=EUR&checkpoint=1"), 200),
        (get("/v1/days/2027-01-08/certificate?member=m01&currency=EUR"), 404),
        (get("/v1/reaudits"), 200),
        (get("/v1/reaudits/verdicts?rule=sanctions&policy_version=2&from=3&member=m01"), 200),
        (get("/v1/reaudits/verdicts?rule=counterparty_limit&policy_version=2"), 404),
        (get("/v1/reaudits/verdicts?rule=well_formed&policy_version=2"), 400),
        (get("/v1/reaudits/certificate?rule=sanctions&policy_version=2&position=3"), 200),
        (get("/v1/reaudits/certificate?rule=counterparty_limit&policy_version=2&position=3"), 404),
        (get("/v1/holders?unavailable_auditors=f01-a1"), 200),
        (get("/v1/holders/0"), 200),
        (get("/v1/members?allow_incomplete=true"), 200),
    ] {
        checker.check_exchange(request, status).await;
    }
    for (path, method, operation) in checker.list_operations() {
        if method == "get" && operation["parameters"].is_null() {
            checker.check_exchange(fixture.build_request(Method::GET, &path), 200).await;
        }
        for media_type in operation["responses"]["200"]["content"].as_object().unwrap().keys() {
            let key = [path.clone(), method.clone(), media_type.clone()];
            assert!(checker.covered.contains(&key), "{key:?} was not requested");
        }
    }
}

#[tokio::test]
async fn every_v1_operation_requires_token() {
    let fixture = Fixture::start().await;
    let mut checker = Checker::new(&fixture).await;
    let client = fixture.configure_http_client().build().unwrap();
    for (path, method, operation) in checker.list_operations() {
        let needs_token = path.starts_with("/v1/") || path == "/metrics";
        assert_eq!(operation["security"].is_null(), needs_token, "{path}");
        let url = fixture.get_url(&path.replace("{position}", "0").replace("{date}", DATE));
        let request = client.request(method.to_uppercase().parse().unwrap(), url);
        checker.check_exchange(request, if needs_token { 401 } else { 200 }).await;
    }
}

#[tokio::test]
async fn every_operation_rejects_an_unknown_query_parameter() {
    let fixture = Fixture::start().await;
    for (path, method, _) in Checker::new(&fixture).await.list_operations() {
        let target = path.replace("{position}", "0").replace("{date}", DATE) + "?version=1";
        let response = match method.as_str() {
            "get" => fixture.send_get(&target).await,
            _ => fixture.send_post(&target, &json!([])).await,
        };
        assert_eq!(response.status(), 400, "{method} {target}");
        let detail = read_problem(response).await.detail;
        assert!(detail.contains("`version`"), "{method} {target}: {detail}");
    }
}

/// openapi-python-client drops every operation that uses another kind of union.
#[tokio::test]
async fn no_union_has_an_object_without_a_name() {
    let checker = Checker::new(&Fixture::start().await).await;
    let mut values = vec![&checker.description];
    while let Some(value) = values.pop() {
        for variant in value["oneOf"].as_array().into_iter().flatten() {
            let schema = variant.get("items").unwrap_or(variant);
            assert!(schema["properties"].is_null() && schema["allOf"].is_null(), "{value}");
        }
        values.extend(value.as_object().into_iter().flat_map(|object| object.values()));
        values.extend(value.as_array().into_iter().flatten());
    }
}
