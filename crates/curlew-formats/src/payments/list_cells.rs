//! The cells of `other_identifiers`, `other_names` and `address_lines`, which hold several values.
//!
//! If a value contains a separator, each value is enclosed in quotes, and its own quotes are doubled.

use std::borrow::Cow;

use curlew_rules::PaymentRecord;

const LIST_SEPARATORS: [char; 3] = [';', '|', '\n'];

/// Returns the cell of a payments file that is read as `values`.
pub fn format_list_cell(values: &[String]) -> String {
    let cell = values.join(";");
    if split_values(&cell) == values {
        return cell;
    }
    Vec::from_iter(values.iter().map(|value| format!("\"{}\"", value.replace('"', "\"\""))))
        .join(";")
}

/// Returns the values of `cell` that are not empty.
pub(super) fn split_values(cell: &str) -> Vec<Cow<'_, str>> {
    split_quoted_values(cell).unwrap_or_else(|| split_unquoted_values(cell))
}

/// Like [`split_values`] without its rule for quotes, as in releases up to 0.2.0.
pub(super) fn split_unquoted_values(cell: &str) -> Vec<Cow<'_, str>> {
    let values = cell.split(LIST_SEPARATORS).map(str::trim);
    values.filter(|value| !value.is_empty()).map(Cow::from).collect()
}

/// Returns `record` as releases up to 0.2.0 read it after their conversion to CSV, if that splits a value.
pub(super) fn split_converted_lists(record: &PaymentRecord) -> Option<PaymentRecord> {
    let lists = [&record.other_identifiers, &record.other_names, &record.address_lines];
    lists.into_iter().flatten().any(|value| value.contains(LIST_SEPARATORS)).then(|| {
        let [other_identifiers, other_names, address_lines] = lists.map(|values| {
            split_unquoted_values(&values.join(";")).into_iter().map(String::from).collect()
        });
        PaymentRecord { other_identifiers, other_names, address_lines, ..record.clone() }
    })
}

/// Returns the parts of `cell` that are one value if a line break wraps it and separates nothing.
pub(super) fn find_wrapped_values(cell: &str) -> impl Iterator<Item = &str> {
    let parts = cell.split(&LIST_SEPARATORS[..2]).map(str::trim);
    let is_quoted = split_quoted_values(cell).is_some();
    parts.filter(move |part| part.contains('\n') && !is_quoted)
}

/// Returns `None` unless every value of `cell` is quoted, and one has a separator or a quote. In any
/// other cell the quotes are part of the names.
fn split_quoted_values(cell: &str) -> Option<Vec<Cow<'_, str>>> {
    let (mut values, mut value, mut rest) = (Vec::new(), String::new(), cell.strip_prefix('"')?);
    while !rest.is_empty() {
        let (text, after_quote) = rest.split_once('"')?;
        value += text;
        rest = if let Some(after_pair) = after_quote.strip_prefix('"') {
            value.push('"');
            after_pair
        } else {
            values.push(Cow::from(std::mem::take(&mut value)));
            if after_quote.is_empty() {
                let needs_quotes = |it: &Cow<str>| it.contains(LIST_SEPARATORS) || it.contains('"');
                return values.iter().any(needs_quotes).then_some(values);
            }
            after_quote.strip_prefix(";\"")?
        };
    }
    None
}
