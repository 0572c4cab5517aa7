//! The payments of a body of ISO 20022 messages, as the reader of payment files gives them.

use curlew_api::{MAX_PAYMENT_COUNT, MAX_TRANSACTION_BYTES, PaymentRecord, Problem, ProblemKind};
use curlew_formats::{
    InputError, PaymentOptions, check_charset, format_former_fields, read_payment_messages,
};

use crate::ApiConfig;
use crate::body::{PaymentBody, XmlBody};
use crate::error::ApiError;
use crate::parsing::{RecordList, parse_independent_records};

/// Returns all transactions of `body`, or fails as a whole: the totals at its end can refute any of them.
/// They have their `former_fields` only with `keeps_former_fields`.
pub(crate) fn parse_messages(
    config: &ApiConfig,
    body: &XmlBody,
    keeps_former_fields: bool,
) -> Result<Vec<PaymentRecord>, ApiError> {
    if let Some(charset) = &body.charset {
        check_charset(&body.bytes, charset)
            .map_err(|error| ApiError::new(ProblemKind::UnsupportedMediaType, error.to_string()))?;
    }
    let options = PaymentOptions { member_codes: config.member_codes.clone() };
    let mut reader = read_payment_messages(&body.bytes[..], options, MAX_TRANSACTION_BYTES)?;
    let mut transactions = Vec::new();
    while let Some(((_, mut record), origin)) = reader.read_with_origin().transpose()? {
        if transactions.len() == MAX_PAYMENT_COUNT {
            let detail = format!(
                "the messages have over {MAX_PAYMENT_COUNT} transactions; `curlew submit` takes larger files"
            );
            return Err(ApiError::new(ProblemKind::TooLarge, detail));
        }
        if keeps_former_fields && !origin.former_records.is_empty() {
            record.former_fields = format_former_fields(&record, &origin.former_records);
        }
        transactions.push(record);
    }
    Ok(transactions)
}

/// Parses `body` for a request that submits nothing. Messages count as an array.
pub(crate) fn parse_payment_records(
    config: &ApiConfig,
    body: &PaymentBody,
    keeps_former_fields: bool,
) -> Result<RecordList<Result<PaymentRecord, ApiError>>, ApiError> {
    match body {
        PaymentBody::Json(body) => parse_independent_records(&body.text, "payment"),
        PaymentBody::Xml(body) => {
            let records = parse_messages(config, body, keeps_former_fields)?.into_iter().map(Ok);
            Ok(RecordList { records: records.collect(), is_array: true })
        }
    }
}

impl From<InputError> for ApiError {
    fn from(error: InputError) -> Self {
        let problem = Problem::new(ProblemKind::MalformedRequest, error.to_string());
        Problem { field: error.field().map(str::to_owned), ..problem }.into()
    }
}
