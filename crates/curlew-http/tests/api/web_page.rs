//! Who can read the web page and its data.

use std::sync::Arc;
use std::time::Duration;

use curlew_http::{ApiConfig, HttpMetrics, ServerError};
use reqwest::Method;
use serde_json::Value;

use crate::support::*;

const VALIDITY: Duration = Duration::from_secs(3600);

const VIEWER_PATHS: [&str; 5] = [
    "/v1/days/{date}",
    "/v1/certificates/{position}",
    "/v1/overview",
    "/v1/payments",
    "/v1/verdicts",
];

async fn get_status_code(fixture: &Fixture, method: Method, url: &str, token: &str) -> u16 {
    let client = fixture.configure_http_client().build().unwrap();
    client.request(method, url).bearer_auth(token).send().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn viewer_token_opens_only_the_reads_of_the_page() {
    let fixture = Fixture::start().await;
    let viewer = fixture.client.create_viewer_token(VALIDITY).await.unwrap();
    let description: Value = read_json(fixture.send_get("/openapi.json").await).await;
    let paths = description["paths"].as_object().unwrap();
    for (path, item) in paths.iter().filter(|(path, _)| path.starts_with("/v1/")) {
        for method in item.as_object().unwrap().keys() {
            let is_open = method == "get" && VIEWER_PATHS.contains(&path.as_str());
            let url = fixture.get_url(&path.replace("{position}", "0"));
            let method: Method = method.to_uppercase().parse().unwrap();
            let status_code = get_status_code(&fixture, method.clone(), &url, &viewer.token).await;
            assert_eq!(status_code != 401, is_open, "{method} {path}");
        }
    }
}

#[tokio::test]
async fn viewer_token_survives_a_restart_but_not_a_new_key() {
    let mut fixture = Fixture::start().await;
    let viewer = fixture.client.create_viewer_token(VALIDITY).await.unwrap();
    let url = fixture.get_url("/v1/overview");
    for (secret, expected) in [(fixture.config.viewer.secret.clone(), 200), ([2; 32].into(), 401)] {
        fixture.stop_server().await;
        fixture.config.viewer.secret = secret;
        fixture.restart_server().await;
        assert_eq!(get_status_code(&fixture, Method::GET, &url, &viewer.token).await, expected);
    }
}

#[tokio::test]
async fn plain_listener_takes_no_api_token_and_no_submission() {
    let fixture = Fixture::start().await;
    let viewer = fixture.client.create_viewer_token(VALIDITY).await.unwrap();
    let origin = format!("http://{}", viewer.loopback_address.unwrap());
    for (method, path, token, expected) in [
        (Method::GET, "/v1/overview", &viewer.token, 200),
        (Method::GET, "/v1/overview", &fixture.token, 401),
        (Method::POST, "/v1/payments", &viewer.token, 405),
        (Method::POST, "/v1/viewer-tokens", &fixture.token, 404),
    ] {
        let actual = get_status_code(&fixture, method, &format!("{origin}{path}"), token).await;
        assert_eq!(actual, expected, "{path}");
    }
}

#[tokio::test]
async fn plain_listener_is_limited_to_loopback() {
    let fixture = Fixture::start().await;
    let web_listen_address = Some("0.0.0.0:0".parse().unwrap());
    let config = ApiConfig { web_listen_address, ..fixture.config.clone() };
    let backend = Arc::clone(&fixture.backend);
    let result = curlew_http::serve(config, backend, HttpMetrics::default(), String::new).await;
    assert!(matches!(result, Err(ServerError::WebAddress(_))), "{result:?}");
}

#[tokio::test]
async fn every_asset_is_served_without_a_token_under_a_strict_policy() {
    let fixture = Fixture::start().await;
    let client = fixture.configure_http_client().build().unwrap();
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/web/assets")).unwrap() {
        let entry = entry.unwrap();
        let path = format!("/assets/{}", entry.file_name().display());
        let url = fixture.get_url(&path.replace("/assets/index.html", "/"));
        let response = client.get(url).send().await.unwrap();
        assert_eq!(response.status(), 200, "{path}");
        let policy = response.headers()["content-security-policy"].to_str().unwrap();
        assert!(policy.starts_with("default-src 'none'") && !policy.contains("unsafe"), "{policy}");
        assert_eq!(response.bytes().await.unwrap(), std::fs::read(entry.path()).unwrap());
    }
}
