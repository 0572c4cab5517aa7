//! Reads what is particular to a pacs.004: the roles of its parties, and the payment that it returns.

use std::collections::HashMap;

use curlew_rules::{MAX_PAYMENT_ID_LENGTH, PaymentRecord, UNKNOWN_NUMBER_SUFFIX, format_uetr_id};

use super::ids::{
    MAX_REFERENCES_LENGTH, format_id, hash_text, is_absent, join_references, shorten_text,
};
use super::uetr_ids::{parse_uetr, select_message_type};
use crate::InputError;
use crate::xml::Element;

/// Each role in a return, with the one that its party had in the original.
const ROLES: [[&str; 2]; 6] = [
    ["Dbtr", "Cdtr"],
    ["DbtrAcct", "CdtrAcct"],
    ["DbtrAgt", "CdtrAgt"],
    ["Cdtr", "Dbtr"],
    ["CdtrAcct", "DbtrAcct"],
    ["CdtrAgt", "DbtrAgt"],
];

/// Moves the parties of `transaction` to where a credit transfer has them. `RtrChain` has them in the
/// direction of the return, and `OrgnlTxRef` in the other.
pub(super) fn assign_roles(transaction: &mut Element) -> Result<(), InputError> {
    for [role, original_role] in ROLES {
        let element = take_child(transaction, "RtrChain", role)
            .or_else(|| take_child(transaction, "OrgnlTxRef", original_role));
        let Some(mut element) = element else { continue };
        // From version 8 on, a party is a choice between these two.
        if let [choice] = &mut element.children[..]
            && matches!(choice.name.as_str(), "Pty" | "Agt")
        {
            element.children = std::mem::take(&mut choice.children);
        }
        element.name = role.into();
        transaction.children.push(element);
    }
    if let Some(role) = ["Dbtr", "Cdtr"].into_iter().find(|role| transaction.find(role).is_none()) {
        let cause =
            "is missing, and OrgnlTxRef has no such party either; the return would pass unscreened";
        return Err(transaction.build_error(&format!("RtrChain/{role}"), cause));
    }
    Ok(())
}

fn take_child(root: &mut Element, parent_name: &str, name: &str) -> Option<Element> {
    let parent = root.children.iter_mut().find(|it| it.name == parent_name)?;
    let index = parent.children.iter().position(|it| it.name == name)?;
    Some(parent.children.remove(index))
}

/// The ids of one message's returns.
#[derive(Default)]
pub(super) struct ReturnIds {
    /// By a hash of the id.
    counts: HashMap<[u8; 16], u32>,
}

impl ReturnIds {
    /// Returns `record` with the id, the link and the references of the message's next `transaction`.
    ///
    /// The id follows from the original and `RtrId`, so a return that is sent again in another message is a
    /// repetition. A further return of the payment, or one that replaces a voided one, needs another `RtrId`.
    pub(super) fn identify_record(
        &mut self,
        header: &Element,
        transaction: &Element,
        record: PaymentRecord,
    ) -> Result<PaymentRecord, InputError> {
        let is_internal = record.member.eq_ignore_ascii_case(&record.counterparty);
        let OriginalReference { original_id, transaction_id, is_unique } =
            derive_original_id(header, transaction, is_internal)?;
        let mut payment_id = format!("return:{}:{original_id}", record.counterparty.to_lowercase());
        let own_ids = [transaction.get_text("RtrId"), transaction_id];
        if let Some(own_id) = own_ids.into_iter().find(|it| !is_absent(it)) {
            payment_id += &format!("//{own_id}");
        }
        let count = self.counts.entry(hash_text(&payment_id)).or_insert(0);
        *count += 1;
        // A message holds a return once, so a second one with its id must conflict with it.
        let references = join_references([&*count.to_string(), transaction.get_text("OrgnlTxId")]);
        let link = match is_unique {
            true => original_id,
            false => {
                let max_length = MAX_PAYMENT_ID_LENGTH - UNKNOWN_NUMBER_SUFFIX.len();
                shorten_text(original_id, max_length) + UNKNOWN_NUMBER_SUFFIX
            }
        };
        Ok(PaymentRecord {
            payment_id: shorten_text(payment_id, MAX_PAYMENT_ID_LENGTH),
            original_payment_id: Some(link),
            message_references: shorten_text(references, MAX_REFERENCES_LENGTH),
            ..record
        })
    }
}

/// What a return states about its original.
struct OriginalReference<'a> {
    /// The id that the reader gives the first transaction with these references.
    original_id: String,
    /// The original's `TxId`, if `original_id` has no reference of the transaction itself.
    transaction_id: &'a str,
    /// Whether no other transaction can have these references.
    is_unique: bool,
}

fn derive_original_id<'a>(
    header: &Element,
    transaction: &'a Element,
    is_internal: bool,
) -> Result<OriginalReference<'a>, InputError> {
    let group = transaction.find("OrgnlGrpInf").or(header.find("OrgnlGrpInf"));
    let [message_id, message_name, creation_time] = ["OrgnlMsgId", "OrgnlMsgNmId", "OrgnlCreDtTm"]
        .map(|name| group.map_or("", |it| it.get_text(name)));
    let own_references @ [_, transaction_id, uetr] =
        ["OrgnlInstrId", "OrgnlTxId", "OrgnlUETR"].map(|name| transaction.get_text(name));
    if let Some(uetr) = parse_uetr(uetr) {
        let settlement_method = transaction.get_text("OrgnlTxRef/SttlmInf/SttlmMtd");
        let message_type =
            select_message_type(is_customer_transfer(transaction, message_name), settlement_method);
        let original_id = format_uetr_id(message_type, uetr, is_internal);
        return Ok(OriginalReference { original_id, transaction_id: "", is_unique: true });
    }
    let reference = transaction.get_text("OrgnlEndToEndId");
    if reference.is_empty() || (message_id.is_empty() && is_absent(reference)) {
        let cause =
            "none identifies the original; expected the UETR, or the EndToEndId with OrgnlMsgId";
        return Err(transaction.build_error("OrgnlUETR, OrgnlEndToEndId", cause));
    }
    let original_id = match message_id {
        // No message had the original, so its sender chose its id.
        "" => reference.to_owned(),
        _ => format_id(message_id, ["", creation_time], reference, own_references, 1),
    };
    let transaction_id = if is_absent(reference) { transaction_id } else { "" };
    Ok(OriginalReference { original_id, transaction_id, is_unique: message_id.is_empty() })
}

/// Whether the original was a pacs.008. Without a known `message_name`, it was unless banks are both parties.
fn is_customer_transfer(transaction: &Element, message_name: &str) -> bool {
    let name = message_name.to_ascii_lowercase().replace(['.', ' ', '_'], "");
    let has_name = |names: &[&str]| names.iter().any(|it| name.contains(it));
    let is_bank = |role| transaction.find(role).is_some_and(|it| it.find("FinInstnId").is_some());
    has_name(&["pacs008", "mt103"])
        || !(has_name(&["pacs009", "mt20"]) || (is_bank("Dbtr") && is_bank("Cdtr")))
}
