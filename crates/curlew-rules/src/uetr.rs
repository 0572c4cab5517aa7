//! The payment id of an ISO 20022 transaction that has a UETR.

/// Returns an id such as `pacs.008:174c245f-2682-4291-ad67-2a41e530cd27`. A transfer between two branches of
/// one member `is_internal`, and may precede that member's transfer of the same UETR to another.
pub fn format_uetr_id(message_type: &str, uetr: u128, is_internal: bool) -> String {
    let digits = format!("{uetr:032x}");
    let groups = [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]);
    format!("{message_type}:{}{}", groups.join("-"), if is_internal { ":internal" } else { "" })
}

/// Whether `payment_id` has the form of [`format_uetr_id`]. The id of any other transaction has a `/`.
pub fn is_uetr_id(payment_id: &str) -> bool {
    payment_id.starts_with("pacs.00") && payment_id.contains(':') && !payment_id.contains('/')
}

/// Ends the `original_payment_id` of a pacs.004 that names only a message and an `EndToEndId`. Several transactions
/// of a message may have one `EndToEndId`, and their ids differ by a number that a return does not state.
pub const UNKNOWN_NUMBER_SUFFIX: &str = "//?";
