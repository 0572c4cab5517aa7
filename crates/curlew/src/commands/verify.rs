//! `curlew verify`.

mod document;

use std::collections::HashMap;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, ensure};
use clap::Args;
use curlew_crypto::Digest;
use curlew_crypto::parallel::map_in_parallel;
use curlew_messages::Genesis;
use curlew_messages::certificate::{
    Claims, DailyCertificate, ReauditCertificate, TransactionCertificate,
};
use curlew_node::config::load_genesis;
use curlew_rules::{Finality, ObjectsOnly, SanctionsMatch};
use futures::TryStreamExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use self::document::Document;
use crate::bulk::{Documents, read_documents};
use crate::output::{Cell, Format, RowWriter, print_object};

/// The fields of a row. Each kind of certificate has some of the claims among them.
const COLUMNS: [&str; 24] = [
    "index",
    "valid",
    "position",
    "member",
    "well_formed",
    "counterparty_limit",
    "sanctions",
    "rule",
    "verdict",
    "daily_exposure",
    "daily_conservation",
    "provisional",
    "error",
    "currency",
    "settlement_date",
    "policy_version",
    "unverified",
    "unauthenticated",
    "written_off",
    "earlier_key_encoding",
    "stored_keys_only",
    "finality",
    "sanctions_match",
    "missing_statement",
];

/// The claims that identify a verdict. Two certificates of one verdict can have different signers.
const SUBJECT_CLAIMS: [&str; 7] =
    ["position", "rule", "policy_version", "checkpoint", "member", "currency", "settlement_date"];

#[derive(Args)]
pub struct VerifyArguments {
    /// A certificate in JSON, or many: an array, or one after another; `-` is stdin
    file: PathBuf,
    /// The genesis of the network, from a source that you trust
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Fail if a payment's certificate does not prove that its finality is `final`
    #[arg(long)]
    require_final: bool,
    /// Accept a provisional certificate, although 4 retired auditor keys could have forged it
    #[arg(long, conflicts_with = "require_final")]
    allow_provisional: bool,
}

#[derive(Serialize)]
struct Verification {
    valid: bool,
    #[serde(flatten)]
    claims: Value,
}

pub async fn run_verify(arguments: &VerifyArguments, format: Format) -> anyhow::Result<()> {
    let genesis = load_genesis(&arguments.genesis)?;
    let verify =
        |Document(document)| verify_certificate(document, &genesis, arguments).map(add_match_mark);
    let chunks = match read_documents(&arguments.file, "certificate").await? {
        Documents::Many(chunks) => chunks,
        Documents::Single(document) => {
            let describe = || format!("certificate {} is invalid", arguments.file.display());
            let claims = verify(document).with_context(describe)?;
            return Ok(print_object(format, &Verification { valid: true, claims })?);
        }
    };
    let (mut chunks, mut rows) = (pin!(chunks), RowWriter::open_stdout(format, &COLUMNS)?);
    let (mut count, mut invalid_count) = (0u64, 0);
    let mut first_indices = HashMap::new();
    while let Some(documents) = chunks.try_next().await? {
        for result in map_in_parallel(documents, 1, verify) {
            // A repetition would make the rows count a verdict twice.
            let result = result.and_then(|claims| {
                let subject = json!(SUBJECT_CLAIMS.map(|name| &claims[name])).to_string();
                let key = Digest::compute("verify/subject", subject);
                let first_index = *first_indices.entry(key).or_insert(count);
                ensure!(first_index == count, "it repeats the certificate at index {first_index}");
                Ok(claims)
            });
            let is_valid = result.is_ok();
            let mut row = result.unwrap_or_else(|error| json!({"error": format!("{error:#}")}));
            (row["index"], row["valid"]) = (count.into(), is_valid.into());
            rows.write_row(&COLUMNS.map(|name| match &row[name] {
                Value::String(text) => Cell::Text(text),
                Value::Bool(value) => Cell::Boolean(*value),
                value => value.as_u64().into(),
            }))?;
            (count, invalid_count) = (count + 1, invalid_count + u64::from(!is_valid));
        }
    }
    rows.finish()?;
    ensure!(count > 0, "{} has no certificate", arguments.file.display());
    ensure!(invalid_count == 0, "{invalid_count} of {count} certificates are invalid");
    Ok(())
}

/// Marks a failure of `sanctions` among `claims`. A certificate has no parties, so it classifies none.
fn add_match_mark(mut claims: Value) -> Value {
    let fails_first_audit = claims["well_formed"] == "pass" && claims["sanctions"] == "fail";
    if fails_first_audit || (claims["rule"] == "sanctions" && claims["verdict"] == "fail") {
        claims["sanctions_match"] = SanctionsMatch::Unclassified.name().into();
    }
    claims
}

/// Returns the claims that `document` proves.
fn verify_certificate(
    document: Value,
    genesis: &Genesis,
    arguments: &VerifyArguments,
) -> anyhow::Result<Value> {
    if document["claims"].get("checkpoint").is_some() {
        return Ok(json!(parse_certificate::<DailyCertificate>(document)?.verify(genesis)?));
    }
    if document["claims"].get("rule").is_some() {
        ensure!(
            !arguments.require_final,
            "a re-audit's certificate does not prove its payment's finality, as `--require-final` \
             requires; omit the option, or verify the certificate of the first audit"
        );
        return Ok(json!(parse_certificate::<ReauditCertificate>(document)?.verify(genesis)?));
    }
    let certificate: TransactionCertificate = parse_certificate(document)?;
    let claims = certificate.verify(genesis)?;
    ensure!(
        !claims.provisional || arguments.allow_provisional,
        "{}; `--allow-provisional` accepts this one",
        super::certificate::describe_provisional(claims)
    );
    super::certificate::warn_if_provisional(claims);
    if let Some(cause) = describe_finality(claims) {
        ensure!(
            !arguments.require_final,
            "{cause}; `--require-final` expects the finality `final`"
        );
        print_notice!("warning: {cause}");
    }
    let (_, terms, _) = certificate.get_commitment();
    let (settlement_date, currency) = (Some(terms.settlement_date), Some(terms.currency));
    Ok(json!(Claims { settlement_date, currency, ..claims.clone() }))
}

/// Returns why `claims` do not show a final payment. They can omit only the finality `final`.
fn describe_finality(claims: &Claims) -> Option<String> {
    let position = claims.position;
    match claims.finality? {
        Finality::Final => None,
        Finality::Voided => Some(format!("the payment at position {position} is voided")),
        Finality::Voidable => Some(format!(
            "the payment at position {position} was voidable when the certificate was exported, and \
             may be voided; `curlew certificate {position}` has its finality after the void window"
        )),
    }
}

fn parse_certificate<T: DeserializeOwned>(document: Value) -> anyhow::Result<T> {
    T::deserialize(ObjectsOnly(document)).context("cannot read certificate")
}
