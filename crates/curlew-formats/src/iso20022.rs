//! The data types that all ISO 20022 messages share.

mod envelope;

use curlew_rules::{Currency, PartyKind, SettlementDate};
pub(crate) use envelope::{MessageFinder, MessageStart, MessageType, check_no_nested_message};

use crate::InputError;
use crate::xml::Element;

/// The most elements in a header, which is searched once for each transaction or statement.
const MAX_HEADER_ELEMENT_COUNT: usize = 1000;

pub(crate) fn check_header_size(header: &Element) -> Result<(), InputError> {
    let mut element_count = 0;
    header.visit_descendants(&mut |_, _| element_count += 1);
    if element_count > MAX_HEADER_ELEMENT_COUNT {
        let cause = format!("has more than {MAX_HEADER_ELEMENT_COUNT} elements");
        return Err(header.build_error(&header.name, cause));
    }
    Ok(())
}

/// Fails if `text`, which is `field` of `parent`, has more than `max_length` characters.
pub(crate) fn check_text_length(
    parent: &Element,
    field: &str,
    text: &str,
    max_length: usize,
) -> Result<(), InputError> {
    let length = text.chars().count();
    if length > max_length {
        let cause = format!("has {length} characters, expected at most {max_length}");
        return Err(parent.build_error(field, cause));
    }
    Ok(())
}

/// Returns the element at `path`, which must have text and occur once.
pub(crate) fn get_required<'a>(parent: &'a Element, path: &str) -> Result<&'a Element, InputError> {
    if parent.get_children(path).count() > 1 {
        return Err(parent.build_error(path, "occurs twice"));
    }
    (parent.find(path).filter(|element| !element.text().is_empty()))
        .ok_or_else(|| parent.build_error(path, "is missing"))
}

/// Returns the date of an `xs:date` or `xs:dateTime` as written, whatever its time zone.
pub(crate) fn parse_date_element(element: &Element) -> Result<SettlementDate, InputError> {
    let text = match element.text().split_at_checked("YYYY-MM-DD".len()) {
        Some((date, suffix)) if suffix.starts_with(['T', 'Z', '+', '-']) => date,
        _ => element.text(),
    };
    text.parse().map_err(|error| element.build_error(&element.name, error))
}

/// Returns the currency of an amount element.
pub(crate) fn parse_currency(element: &Element) -> Result<Currency, InputError> {
    (element.get_attribute("Ccy").parse())
        .map_err(|error| element.build_error(&format!("{}/@Ccy", element.name), error))
}

/// Classifies an element by its own name and not by its role, so that the roles of every version,
/// underlying transfers included, are covered without being enumerated.
fn classify_element(parent: &Element, element: &Element) -> Option<PartyKind> {
    match (parent.name.as_str(), element.name.as_str()) {
        _ if element.text().is_empty() => None,
        // The recipient of a regulatory report and a branch office are not parties.
        ("Authrty" | "BrnchId", "Nm") => None,
        (_, "Nm") => Some(PartyKind::Name),
        (_, "BIC" | "BICFI" | "AnyBIC" | "BICOrBEI" | "LEI" | "IBAN" | "MmbId" | "TaxId")
        | ("Othr" | "Prxy", "Id")
        | (_, "RegnId") => Some(PartyKind::Identifier),
        _ => None,
    }
}

/// Returns the texts of `kind` below `root`, in document order.
pub(crate) fn collect_texts(root: Option<&Element>, kind: PartyKind) -> Vec<&str> {
    let mut texts = Vec::new();
    if let Some(root) = root {
        root.visit_descendants(&mut |parent, element| {
            if classify_element(parent, element) == Some(kind) {
                texts.push(element.text());
            }
        });
    }
    texts
}
