//! The cell by which a converted payment keeps its former records.
//!
//! It is a JSON array with one object for each former record, which maps each differing field to its
//! current and its former value.

use std::collections::BTreeMap;

use curlew_rules::PaymentRecord;
use serde_json::{Map, Value};

use crate::InputError;

/// The further column of a converted file in which a payment has former records.
pub const FORMER_FIELDS_COLUMN: &str = "former_fields";

/// A payment has up to 3 members, 3 counterparties and 2 forms of its lists, and its form of 0.3.0.
const MAX_RECORD_COUNT: usize = 19;

type Differences = BTreeMap<String, [Value; 2]>;

/// Returns the cell of `record` that is read as `former_records`.
pub fn format_former_fields(record: &PaymentRecord, former_records: &[PaymentRecord]) -> String {
    let current = to_fields(record);
    let differences = Vec::from_iter(former_records.iter().map(to_fields).map(|former| {
        let pairs = current.keys().chain(former.keys()).map(|field| {
            (
                field.clone(),
                [&current, &former].map(|it| it.get(field).cloned().unwrap_or_default()),
            )
        });
        Differences::from_iter(pairs.filter(|(_, [current, former])| current != former))
    }));
    serde_json::to_string(&differences).expect("the keys are strings")
}

/// Returns the former records of `record` that `cell` describes. A row that was edited in a differing
/// field, such as a copy with another `payment_id`, is another payment and has none.
pub fn parse_former_fields(
    cell: &str,
    record: &PaymentRecord,
) -> Result<Vec<PaymentRecord>, InputError> {
    // The parser's own error may quote a party.
    let build_error = || {
        InputError::new("differs from the output of `curlew validate`; convert the message again")
            .with_field(FORMER_FIELDS_COLUMN)
    };
    let list: Vec<Differences> = serde_json::from_str(cell).map_err(|_| build_error())?;
    if list.len() > MAX_RECORD_COUNT {
        return Err(build_error());
    }
    let apply_differences = |differences: Differences| {
        let mut fields = to_fields(record);
        for (field, [current, former]) in differences {
            if normalize_value(fields.remove(&field).unwrap_or_default())
                != normalize_value(current)
            {
                return None;
            }
            fields.extend((!former.is_null()).then_some((field, former)));
        }
        Some(serde_json::from_value(fields.into()).map_err(|_| build_error()))
    };
    list.into_iter().filter_map(apply_differences).collect()
}

fn to_fields(record: &PaymentRecord) -> Map<String, Value> {
    serde_json::to_value(record).and_then(serde_json::from_value).expect("a record is an object")
}

/// A list cell does not preserve the spaces and quotes around its values.
fn normalize_value(value: Value) -> Value {
    let Value::Array(items) = value else { return value };
    let characters = items.iter().filter_map(Value::as_str).flat_map(str::chars);
    String::from_iter(characters.filter(|character| character.is_alphanumeric())).into()
}
