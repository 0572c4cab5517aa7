//! Entry points for the fuzz targets.

use curlew_api::{Advice, PaymentRecord};

use crate::parsing::{parse_document, parse_payments};

/// Returns the payments of `body`, read as a submission or as an advice.
pub fn parse_body(body: &str) -> Option<Vec<PaymentRecord>> {
    let records = parse_payments(body).map(|list| list.records.into_iter().flatten().collect());
    records.or_else(|_| parse_document(body).map(|advice: Advice| vec![advice.payment])).ok()
}
