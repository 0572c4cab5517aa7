//! Identifies a transaction by its UETR, which stays the same when it is sent again in another message.

use std::collections::HashMap;

use curlew_rules::{PaymentRecord, format_uetr_id};

use super::ids::{MAX_REFERENCES_LENGTH, shorten_text};
use crate::xml::Element;

/// The nil UUID, and the least one that the schema allows.
const PLACEHOLDERS: [u128; 2] = [0, 0x4000_8000_0000_0000_0000];

/// The UETR ids of one message's transactions.
pub(super) struct UetrIds {
    /// A transfer and its cover share a UETR, and differ in this.
    message_type: &'static str,
    counts_by_uetr: HashMap<u128, u32>,
}

impl UetrIds {
    pub(super) fn new(message: &Element, header: &Element) -> Self {
        let is_customer_transfer = message.name == "FIToFICstmrCdtTrf";
        let message_type =
            select_message_type(is_customer_transfer, header.get_text("SttlmInf/SttlmMtd"));
        Self { message_type, counts_by_uetr: HashMap::new() }
    }

    /// Returns `record` with the id and the references of the message's next `transaction`, if that has a UETR.
    pub(super) fn identify_record(
        &mut self,
        transaction: &Element,
        record: &PaymentRecord,
    ) -> Option<PaymentRecord> {
        let uetr = parse_uetr(transaction.get_text("PmtId/UETR"))?;
        let count = self.counts_by_uetr.entry(uetr).or_insert(0);
        *count += 1;
        // A message holds a transaction once, so a second one with its UETR must conflict with it.
        let references = format!("{count}/{}", transaction.get_text("PmtId/EndToEndId"));
        let is_internal = record.member.eq_ignore_ascii_case(&record.counterparty);
        Some(PaymentRecord {
            payment_id: format_uetr_id(self.message_type, uetr, is_internal),
            message_references: shorten_text(references, MAX_REFERENCES_LENGTH),
            ..record.clone()
        })
    }
}

/// Returns the prefix of the id of a transfer with `settlement_method`.
pub(super) fn select_message_type(
    is_customer_transfer: bool,
    settlement_method: &str,
) -> &'static str {
    match (is_customer_transfer, settlement_method) {
        (true, _) => "pacs.008",
        (_, "COVE") => "pacs.009.adv",
        _ => "pacs.009",
    }
}

/// Parses a UUID in any letter case, with or without its punctuation.
pub(super) fn parse_uetr(text: &str) -> Option<u128> {
    let digits = text.trim_start_matches("urn:uuid:").replace(['-', '{', '}', ' '], "");
    let is_uuid = digits.len() == 32 && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
    u128::from_str_radix(&digits, 16).ok().filter(|uetr| is_uuid && !PLACEHOLDERS.contains(uetr))
}
