//! Derives from its message a payment id that differs for any two transactions. Since release 0.4.0, only
//! a transaction without a UETR is submitted under it.

use std::collections::HashMap;

use curlew_crypto::Digest;
use curlew_rules::{MAX_PAYMENT_ID_LENGTH, is_placeholder};

use crate::InputError;
use crate::iso20022::{check_text_length, get_required};
use crate::xml::Element;

/// A payment id also has a `/` and at least 1 character of `EndToEndId`.
const MAX_MESSAGE_ID_LENGTH: usize = MAX_PAYMENT_ID_LENGTH - 2;

/// What messages write for an absent reference besides the placeholders, without punctuation.
const ABSENT_REFERENCES: [&str; 5] = ["NONREF", "NOREF", "NOREFERENCE", "NOTUSED", "NOTAPPLICABLE"];

/// Longer references, which no valid message has, end with a hash.
pub(super) const MAX_REFERENCES_LENGTH: usize = 256;

/// The hexadecimal digits of the hash that replaces the end of an id that is too long.
const HASH_DIGIT_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct TransactionIds {
    pub(super) payment_id: String,
    /// The id that releases up to 0.2.0 derived, unless it was too long.
    pub(super) former_id: Option<String>,
    /// `MsgId`, `InstrId`, `TxId` and `UETR`. Two transactions that differ in them are not one payment.
    pub(super) references: String,
    /// See [`PaymentOrigin::number_offset`](crate::PaymentOrigin::number_offset). An id that may end with a hash has none.
    pub(super) number_offset: Option<usize>,
    pub(super) is_numbered: bool,
}

/// The ids of one message's transactions.
pub(super) struct PaymentIds {
    message_id: String,
    /// `BizMsgIdr` and `CreDtTm`.
    message_references: [String; 2],
    /// By a hash of `EndToEndId`, which may repeat, often as `NOTPROVIDED`.
    counts_by_reference: HashMap<[u8; 16], u32>,
}

impl PaymentIds {
    pub(super) fn new(
        header: &Element,
        application_header: Option<&Element>,
    ) -> Result<Self, InputError> {
        let message_id = get_required(header, "MsgId")?.text();
        let business_id = application_header.map_or("", |header| header.get_text("BizMsgIdr"));
        let creation_time = header.get_text("CreDtTm");
        for (field, text) in
            [("MsgId", message_id), ("BizMsgIdr", business_id), ("CreDtTm", creation_time)]
        {
            check_text_length(header, field, text, MAX_MESSAGE_ID_LENGTH)?;
        }
        Ok(Self {
            message_id: message_id.to_owned(),
            message_references: [business_id, creation_time].map(str::to_owned),
            counts_by_reference: HashMap::new(),
        })
    }

    /// Returns the ids of the message's next `transaction`. `former_roots` are the group header and
    /// the transaction as releases up to 0.2.0 decoded them.
    pub(super) fn derive_id(
        &mut self,
        transaction: &Element,
        former_roots: [&Element; 2],
    ) -> Result<TransactionIds, InputError> {
        let (message_id, reference) =
            (&self.message_id, get_required(transaction, "PmtId/EndToEndId")?.text());
        let count = self.counts_by_reference.entry(hash_text(reference)).or_insert(0);
        *count += 1;
        let former_id = format!(
            "{}/{}{}",
            former_roots[0].get_text("MsgId"),
            former_roots[1].get_text("PmtId/EndToEndId"),
            format_suffix(*count)
        );
        let own_references =
            ["PmtId/InstrId", "PmtId/TxId", "PmtId/UETR"].map(|path| transaction.get_text(path));
        let message_references = self.message_references.each_ref().map(String::as_str);
        let payment_id =
            format_id(message_id, message_references, reference, own_references, *count);
        let references = join_references([message_id.as_str()].into_iter().chain(own_references));
        Ok(TransactionIds {
            number_offset: (payment_id.chars().count() < MAX_PAYMENT_ID_LENGTH)
                .then(|| format_prefix(message_id, reference).len()),
            is_numbered: true,
            payment_id,
            former_id: Some(former_id).filter(|id| id.chars().count() <= MAX_PAYMENT_ID_LENGTH),
            references: shorten_text(references, MAX_REFERENCES_LENGTH),
        })
    }
}

/// Returns the id of the transaction number `count` among those of a message with the `EndToEndId` `reference`.
/// `message_references` are `BizMsgIdr` and `CreDtTm`, and `own_references` are `InstrId`, `TxId` and `UETR`.
pub(super) fn format_id(
    message_id: &str,
    message_references: [&str; 2],
    reference: &str,
    own_references @ [.., uetr]: [&str; 3],
    count: u32,
) -> String {
    let suffix = format_suffix(count);
    let mut payment_id = format_prefix(message_id, reference);
    // A `MsgId` without a serial number or a time may be a constant of the sending program.
    let may_be_constant = !message_id.contains(|digit| ('1'..='9').contains(&digit));
    if is_absent(message_id) || (may_be_constant && is_absent(reference)) {
        let message_references = message_references.into_iter().filter(|_| uetr.is_empty());
        let references = own_references.into_iter().chain(message_references);
        payment_id += &format!("//{count}/{}", join_references(references));
    } else {
        payment_id += &suffix;
    }
    match payment_id == format!("{message_id}/{reference}{suffix}") {
        true => payment_id,
        false => shorten_text(payment_id, MAX_PAYMENT_ID_LENGTH),
    }
}

/// The first `/` of an id ends the `MsgId`, and the last `//` starts the suffix.
fn format_prefix(message_id: &str, reference: &str) -> String {
    format!("{}/{}", escape_separator(message_id, "/"), escape_separator(reference, "//"))
}

/// The ids of the transactions of one message that differ only in their number.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct IdSeries {
    prefix: String,
    /// The references that follow the number, with their separator.
    references: String,
}

impl IdSeries {
    /// Returns the series and the number of `payment_id`, which has its
    /// [`number_offset`](crate::PaymentOrigin::number_offset).
    pub fn parse_id(payment_id: &str, number_offset: usize) -> Option<(Self, u32)> {
        let (prefix, suffix) = payment_id.split_at_checked(number_offset)?;
        let suffix = if suffix.is_empty() { "1" } else { suffix.strip_prefix("//")? };
        let (number, references) = suffix.split_at(suffix.find('/').unwrap_or(suffix.len()));
        Some((Self { prefix: prefix.into(), references: references.into() }, number.parse().ok()?))
    }

    /// Returns the id of the transaction with `number`.
    pub fn format_id(&self, number: u32) -> String {
        match self.references.as_str() {
            "" => self.prefix.clone() + &format_suffix(number),
            references => format!("{}//{number}{references}", self.prefix),
        }
    }
}

fn format_suffix(count: u32) -> String {
    if count == 1 { String::new() } else { format!("//{count}") }
}

/// Replaces the end of `text` with a hash if it has more than `max_length` characters.
pub(super) fn shorten_text(text: String, max_length: usize) -> String {
    if text.chars().count() <= max_length {
        return text;
    }
    let start = String::from_iter(text.chars().take(max_length - HASH_DIGIT_COUNT));
    format!("{start}{:0HASH_DIGIT_COUNT$x}", u128::from_be_bytes(hash_text(&text)))
}

pub(super) fn is_absent(reference: &str) -> bool {
    let letters = reference.replace(|character: char| !character.is_alphanumeric(), "");
    is_placeholder(reference)
        || letters.bytes().all(|byte| byte == b'0')
        || ABSENT_REFERENCES.iter().any(|text| text.eq_ignore_ascii_case(&letters))
}

/// Joins the `references` that are not empty by `/`.
pub(super) fn join_references<'a>(references: impl IntoIterator<Item = &'a str>) -> String {
    let references = references.into_iter().filter(|text| !text.is_empty());
    Vec::from_iter(references.map(|text| escape_separator(text, "/"))).join("/")
}

/// Percent-encodes `separator`, which consists of slashes, and any `%` that would be read as the start
/// of an encoded character.
fn escape_separator(text: &str, separator: &str) -> String {
    let text = text.replace("%25", "%2525").replace("%2F", "%252F");
    text.replace(separator, &"%2F".repeat(separator.len()))
}

pub(super) fn hash_text(text: &str) -> [u8; 16] {
    *Digest::compute("curlew/payment-id", text).0.first_chunk().expect("a digest has 32 bytes")
}
