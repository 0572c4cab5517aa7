//! The parsing of request documents, with errors that name the row and field but no value.

use std::fmt;

use curlew_api::json::{self, ObjectsOnly};
use curlew_api::{MAX_PAYMENT_COUNT, PaymentRecord, Problem, ProblemKind};
use serde::de::{DeserializeOwned, IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use serde_path_to_error::{Segment, Track};

use crate::error::ApiError;

/// The payments or statements of a submission.
pub(crate) struct RecordList<T> {
    pub records: Vec<T>,
    /// Whether the body is an array; otherwise it is one object.
    pub is_array: bool,
}

/// An item of a submission that is no payment.
pub(crate) struct MalformedPayment {
    /// Empty unless the item is an object with such a string.
    pub payment_id: String,
    pub error: ApiError,
}

/// Parses one payment, or an array in which an element that is no payment is an error only of its own item.
pub(crate) fn parse_payments(
    text: &str,
) -> Result<RecordList<Result<PaymentRecord, MalformedPayment>>, ApiError> {
    #[derive(Default, Deserialize)]
    struct Item {
        payment_id: String,
    }
    parse_items(text, "payment", |element, error| {
        let Item { payment_id } = json::from_str(element).unwrap_or_default();
        MalformedPayment { payment_id, error }
    })
}

/// Parses one record, which errors call `name`, or an array of up to `max_count`, which is at most
/// [`MAX_PAYMENT_COUNT`].
pub(crate) fn parse_records<T: DeserializeOwned>(
    text: &str,
    name: &str,
    max_count: usize,
) -> Result<RecordList<T>, ApiError> {
    if !text.trim_start_matches(BYTE_ORDER_MARK).trim_start().starts_with('[') {
        return Ok(RecordList { records: vec![parse_document(text)?], is_array: false });
    }
    let BoundedArray { records, row_count } = parse_document(text)?;
    if row_count > max_count {
        let detail = format!("{name} count is {row_count}, expected at most {max_count}");
        return Err(ApiError::new(ProblemKind::TooLarge, detail));
    }
    Ok(RecordList { records, is_array: true })
}

/// Like [`parse_records`], but an element of an array that is no `T` is an error only of its own item.
pub(crate) fn parse_independent_records<T: DeserializeOwned>(
    text: &str,
    name: &str,
) -> Result<RecordList<Result<T, ApiError>>, ApiError> {
    parse_items(text, name, |_, error| error)
}

/// `convert_error` gets the text and the error of each element that is no `T`.
fn parse_items<T: DeserializeOwned, E>(
    text: &str,
    name: &str,
    convert_error: impl Fn(&str, ApiError) -> E,
) -> Result<RecordList<Result<T, E>>, ApiError> {
    let RecordList { records, is_array } = match parse_records(text, name, MAX_PAYMENT_COUNT) {
        Ok(list) => list,
        Err(error) => {
            let list = parse_records::<Box<RawValue>>(text, name, MAX_PAYMENT_COUNT)?;
            let elements = list.is_array.then_some(list.records).ok_or(error)?;
            let parse_element = |text| parse_document(text).map_err(|it| convert_error(text, it));
            let records = elements.iter().map(|element| parse_element(element.get())).collect();
            return Ok(RecordList { records, is_array: true });
        }
    };
    Ok(RecordList { records: records.into_iter().map(Ok).collect(), is_array })
}

pub(crate) fn parse_document<T: DeserializeOwned>(text: &str) -> Result<T, ApiError> {
    let text = text.trim_start_matches(BYTE_ORDER_MARK);
    json::from_str(text).map_err(|error| {
        // Tracking the path allocates for every field, so only a failed parse is repeated with it.
        let mut track = Track::new();
        let mut source = serde_json::Deserializer::from_str(text);
        let source = serde_path_to_error::Deserializer::new(ObjectsOnly(&mut source), &mut track);
        let _ = T::deserialize(source);
        describe_error(&error, &track.path()).into()
    })
}

/// RFC 8259, section 8.1, lets a parser ignore it, and Windows tools write it.
const BYTE_ORDER_MARK: char = '\u{feff}';

fn describe_error(error: &serde_json::Error, path: &serde_path_to_error::Path) -> Problem {
    let message = error.to_string();
    let mut field = path.iter().rev().find_map(|segment| match segment {
        Segment::Map { key } => Some(key.as_str()),
        _ => None,
    });
    let mut reason = message.as_str();
    if let Some(rest) = message.strip_prefix("missing field `") {
        field = rest.split('`').next();
    } else if message.starts_with("invalid type") || message.starts_with("invalid value") {
        // The text before this quotes the value, which can be an amount or a party.
        reason = message.rfind("expected ").map_or("invalid value", |start| &message[start..]);
    }
    // Both can quote an unknown field's name.
    let (field, reason) = (field.map(truncate_text), truncate_text(reason));
    let detail = match field {
        Some(field) => format!("{field}: {reason}"),
        None => format!("invalid JSON body: {reason}"),
    };
    let index = match path.iter().next() {
        Some(Segment::Seq { index }) => Some(*index),
        _ => None,
    };
    let field = field.map(str::to_owned);
    Problem { index, field, ..Problem::new(ProblemKind::MalformedRequest, detail) }
}

fn truncate_text(text: &str) -> &str {
    const MAX_BYTES: usize = 1024;
    &text[..text.floor_char_boundary(MAX_BYTES)]
}

/// Returns each of `results` with its first part, and the second parts of the valid ones.
pub(crate) fn split_results<First, Second>(
    results: Vec<Result<(First, Second), ApiError>>,
) -> (Vec<Result<First, ApiError>>, Vec<Second>) {
    let mut second_parts = Vec::new();
    let split_pair = |result: Result<_, _>| {
        let (first, second) = result?;
        second_parts.push(second);
        Ok(first)
    };
    (results.into_iter().map(split_pair).collect(), second_parts)
}

/// An array of which only the first [`MAX_PAYMENT_COUNT`] rows are kept.
struct BoundedArray<T> {
    records: Vec<T>,
    row_count: usize,
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for BoundedArray<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self { records: Vec::new(), row_count: 0 })
    }
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for BoundedArray<T> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of objects")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut rows: A) -> Result<Self, A::Error> {
        while self.row_count < MAX_PAYMENT_COUNT {
            let Some(record) = rows.next_element()? else { return Ok(self) };
            self.records.push(record);
            self.row_count += 1;
        }
        while rows.next_element::<IgnoredAny>()?.is_some() {
            self.row_count += 1;
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn generate_records() -> impl Strategy<Value = Vec<PaymentRecord>> {
        let record = (".*", ".*", any::<Option<String>>()).prop_map(|(id, amount, debtor_name)| {
            PaymentRecord { payment_id: id, amount, debtor_name, ..PaymentRecord::default() }
        });
        prop::collection::vec(record, 0..5)
    }

    #[test]
    fn invalid_element_of_independent_records_is_an_error_only_of_its_item() {
        let parse = |text| parse_independent_records::<u8>(text, "number").ok();
        let records = parse(r#"[1, "x", {}, 4]"#).unwrap().records;
        assert_eq!(
            Vec::from_iter(records.into_iter().map(Result::ok)),
            [Some(1), None, None, Some(4)]
        );
        assert!(parse("{}").is_none() && parse("[1, 2").is_none());
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn encoded_payments_parse_to_same_records(records in generate_records()) {
            let text = serde_json::to_string_pretty(&records).unwrap();
            let actual = parse_payments(&text).unwrap().records.into_iter().flatten();
            prop_assert_eq!(Vec::from_iter(actual), records);
        }

        #[test]
        fn truncated_body_is_rejected(records in generate_records(), cut: prop::sample::Index) {
            let text = serde_json::to_string(&records).unwrap();
            let length = text.floor_char_boundary(cut.index(text.len()));
            prop_assert!(parse_payments(&text[..length]).is_err());
        }

        #[test]
        fn error_omits_mistyped_value(value in "(expected |, expected |`|\"|x){0,4}") {
            let text = serde_json::json!([{"other_names": format!("{value}secret")}]).to_string();
            let item = parse_payments(&text).unwrap().records.remove(0);
            let error = format!("{:?}", item.err().unwrap().error);
            prop_assert!(error.contains("other_names") && !error.contains("secret"), "{}", error);
        }
    }
}
