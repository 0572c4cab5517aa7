//! The OpenAPI description, derived from the handlers and the types that they use.

use axum::Json;
use curlew_api::{
    Advice, AdviceReceipt, ItemOutcome, PaymentCheck, PaymentLookup, PaymentRecord, PaymentResult,
    Problem, StatementCheck, StatementRecord, StatementResult, VoidResult,
};
use utoipa::openapi::path::Operation;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, RefOr, Response};
use utoipa::{OpenApi, ToSchema};

use crate::monitoring;
use crate::routes::{
    advice, check, days, network, overview, payments, reaudits, statements, totals, verdicts, voids,
};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Curlew gateway API",
        description = "Submit a member's payments for audit, and read the signed verdicts.",
    ),
    paths(
        payments::submit_payments,
        payments::get_payment,
        payments::look_up_payments,
        check::check_payments,
        voids::void_payments,
        verdicts::list_verdicts,
        verdicts::stream_verdicts,
        verdicts::get_certificate,
        statements::submit_statements,
        totals::check_statements,
        totals::get_day_totals,
        totals::get_day_headroom,
        days::get_day_report,
        days::list_exposure_verdicts,
        days::get_daily_certificate,
        reaudits::list_reaudits,
        reaudits::list_reaudit_verdicts,
        reaudits::get_reaudit_certificate,
        advice::create_advices,
        advice::verify_advices,
        network::get_policy_summary,
        network::get_encoded_policy,
        network::list_policy_versions,
        network::list_members,
        network::get_genesis,
        network::get_status,
        network::count_holders,
        network::get_holders,
        overview::get_overview,
        overview::create_viewer_token,
        monitoring::get_health,
        monitoring::get_readiness,
        monitoring::get_metrics,
        get_description,
    ),
    components(schemas(Problem)),
    security(("bearer_token" = [])),
)]
pub(crate) struct Description;

/// One payment, or an array of up to 4,096.
#[derive(serde::Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "only the schema is used")]
pub(crate) enum Payments {
    One(Box<PaymentRecord>),
    Many(Vec<PaymentRecord>),
}

/// ISO 20022 messages as a file holds them: pacs.008, pacs.009 or pacs.004, with up to 4,096 transactions.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "only the schema is used")]
pub(crate) struct Messages(Vec<u8>);

/// One result for one payment, or an array in the order of the request.
#[derive(serde::Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "only the schema is used")]
pub(crate) enum PaymentResults {
    One(PaymentResult),
    Many(Vec<PaymentResult>),
}

/// One balance statement, or an array of up to 1,024.
#[derive(serde::Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "only the schema is used")]
pub(crate) enum Statements {
    One(Box<StatementRecord>),
    Many(Vec<StatementRecord>),
}

/// One result for one statement, or an array in the order of the request.
#[derive(serde::Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "only the schema is used")]
pub(crate) enum StatementResults {
    One(StatementResult),
    Many(Vec<StatementResult>),
}

/// One comparison for one statement, or an array in the order of the request.
#[derive(serde::Serialize, ToSchema)]
#[serde(untagged)]
pub(crate) enum StatementChecks {
    One(StatementCheck),
    Many(Vec<StatementCheck>),
}

/// Defines the schema of an [`ItemOutcome`]. utoipa would inline a type argument, and client generators
/// reject such a copy inside a union.
macro_rules! define_outcome_schema {
    ($name:ident, $result:ident) => {
        /// The outcome of one item of an array. It has exactly one of the two fields.
        #[derive(ToSchema)]
        #[expect(dead_code, reason = "only the schema is used")]
        pub(crate) struct $name {
            /// What a request with only this item returns.
            #[schema(required = false)]
            result: $result,
            /// Its error, which affects no other item.
            #[schema(required = false)]
            problem: Problem,
        }
    };
}

define_outcome_schema!(PaymentCheckOutcome, PaymentCheck);
define_outcome_schema!(PaymentLookupOutcome, PaymentLookup);
define_outcome_schema!(VoidOutcome, VoidResult);
define_outcome_schema!(AdviceOutcome, Advice);
define_outcome_schema!(AdviceReceiptOutcome, AdviceReceipt);

/// The outcomes in the order of the request.
#[derive(ToSchema)]
#[expect(dead_code, reason = "only the schema is used")]
pub(crate) struct PaymentLookups(Vec<PaymentLookupOutcome>);

/// The outcomes in the order of the request.
#[derive(ToSchema)]
#[expect(dead_code, reason = "only the schema is used")]
pub(crate) struct VoidResults(Vec<VoidOutcome>);

/// One check for one payment, or the outcomes in the order of the request.
#[derive(serde::Serialize, ToSchema)]
#[serde(untagged)]
pub(crate) enum PaymentChecks {
    One(PaymentCheck),
    #[schema(value_type = Vec<PaymentCheckOutcome>)]
    Many(Vec<ItemOutcome<PaymentCheck>>),
}

/// One advice, or an array of up to 4,096.
#[derive(serde::Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "only the schema is used")]
pub(crate) enum Advices {
    One(Box<Advice>),
    Many(Vec<Advice>),
}

/// One advice for one payment, or the outcomes in the order of the request.
#[derive(serde::Serialize, ToSchema)]
#[serde(untagged)]
pub(crate) enum CreatedAdvices {
    One(Box<Advice>),
    #[schema(value_type = Vec<AdviceOutcome>)]
    Many(Vec<ItemOutcome<Advice>>),
}

/// One receipt for one advice, or the outcomes in the order of the request.
#[derive(serde::Serialize, ToSchema)]
#[serde(untagged)]
pub(crate) enum AdviceReceipts {
    One(AdviceReceipt),
    #[schema(value_type = Vec<AdviceReceiptOutcome>)]
    Many(Vec<ItemOutcome<AdviceReceipt>>),
}

/// A policy in binary. Without a schema, a generated client discards the body.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "only the schema is used")]
pub(crate) struct EncodedPolicy(Vec<u8>);

/// Get this description
#[utoipa::path(get, path = "/openapi.json", tag = "monitoring", security(()),
    responses((status = 200, description = "The OpenAPI description", body = Object)))]
pub(crate) async fn get_description() -> Json<openapi::OpenApi> {
    let mut description = Description::openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("bearer_token", scheme);
    for item in description.paths.paths.values_mut() {
        [&mut item.get, &mut item.post].into_iter().flatten().for_each(add_error_responses);
    }
    Json(description)
}

/// Adds the errors that follow from the shape of `operation`, and gives every error a body.
fn add_error_responses(operation: &mut Operation) {
    let needs_token = operation.security.is_none();
    let has_body = operation.request_body.is_some();
    let responses = &mut operation.responses.responses;
    for (applies, status, description) in [
        (true, "400", "The query, path or body is malformed"),
        (needs_token, "401", "The bearer token is missing or unknown"),
        (has_body, "408", "The body did not arrive in time"),
        (has_body, "413", "The body has too many bytes or rows"),
        (has_body, "415", "The content type is none of those of the request body"),
        (needs_token, "429", "The gateway is overloaded; retry after `Retry-After` seconds"),
        (needs_token, "500", "The gateway failed"),
        (needs_token, "503", "The gateway is not ready; retry after `Retry-After` seconds"),
    ] {
        if applies {
            responses.insert(status.into(), Response::new(description).into());
        }
    }
    for (status, response) in responses {
        if let (false, RefOr::T(response)) = (status.starts_with('2'), response) {
            let content = Content::new(Some(Ref::from_schema_name(Problem::name())));
            response.content.insert(Problem::MEDIA_TYPE.into(), content.into());
        }
    }
}
