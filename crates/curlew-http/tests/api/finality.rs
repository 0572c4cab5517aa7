//! `voidable` is no final fact, so a repetition states it only after a proof of recency.

use curlew_api::{Finality, INCOMPLETE_HEADER};
use curlew_http::RecencyQuery;
use serde_json::Value;

use crate::support::*;

/// Returns a gateway with one payment that has its verdicts and `finality`.
async fn start_with_payment(finality: Finality) -> Fixture {
    let fixture = Fixture::start().await;
    fixture.backend.lock_state().finality = finality;
    fixture.send_post("/v1/payments?wait=none", &build_payment(0)).await;
    fixture.backend.accept_payments(1);
    fixture.backend.decide_payments(1);
    fixture
}

/// Returns the status, whether the response is marked, and its `finality`.
async fn repeat_payment(fixture: &Fixture) -> (u16, bool, Value) {
    let response = fixture.send_post("/v1/payments?wait=verdict", &build_payment(0)).await;
    let (status, is_marked) =
        (response.status(), response.headers().contains_key(INCOMPLETE_HEADER));
    let body: Value = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
    (status.as_u16(), is_marked, body["finality"].clone())
}

#[tokio::test]
async fn repetition_has_a_void_that_preceded_it_and_starts_no_query() {
    let fixture = start_with_payment(Finality::Voidable).await;
    assert_eq!(repeat_payment(&fixture).await, (200, false, "voidable".into()));
    fixture.backend.lock_state().has_unapplied_void = true;
    assert_eq!(repeat_payment(&fixture).await, (200, false, "voided".into()));
    assert_eq!(fixture.backend.lock_state().recency_queries, [RecencyQuery::Periodic; 2]);
}

#[tokio::test]
async fn stale_gateway_repeats_only_a_final_fact_without_a_mark() {
    for (finality, has_replicas, expected) in [
        (Finality::Voidable, true, (503, false, Value::Null)),
        (Finality::Voidable, false, (200, true, "voidable".into())),
        (Finality::Voided, true, (200, false, "voided".into())),
        (Finality::Final, true, (200, false, "final".into())),
    ] {
        let fixture = start_with_payment(finality).await;
        fixture.backend.lock_state().is_stale = true;
        fixture.backend.lock_state().has_replicas = has_replicas;
        assert_eq!(repeat_payment(&fixture).await, expected);
    }
}
