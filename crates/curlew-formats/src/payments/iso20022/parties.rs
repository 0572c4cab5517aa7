//! Finds the parties, agents and members of a transaction.

use std::collections::HashSet;

use curlew_rules::{
    GUARANTEED_PARTY_COUNT, PartyKind, PaymentRecord, is_incomplete_name, is_placeholder,
};

use crate::identifier::get_institution_bic;
use crate::iso20022::collect_texts;
use crate::xml::Element;
use crate::{InputError, MemberCodes};

/// The most bytes in the party values of a group header together.
const MAX_HEADER_PARTY_BYTES: usize = 2048;

/// The most party values in a group header, repetitions included.
const MAX_HEADER_PARTY_COUNT: usize = 2 * GUARANTEED_PARTY_COUNT;

/// Bounds what [`collect_parties`] copies from `header` to each payment.
pub(super) fn check_header_parties(header: &Element) -> Result<(), InputError> {
    let kinds = [PartyKind::Identifier, PartyKind::Name];
    let texts = kinds.into_iter().flat_map(|kind| collect_texts(Some(header), kind));
    let mut lengths: Vec<_> = texts.map(str::len).collect();
    header.visit_descendants(&mut |_, party| {
        lengths.extend(collect_address_names(party).iter().map(String::len));
    });
    let (value_count, byte_count) = (lengths.len(), lengths.iter().sum::<usize>());
    if value_count > MAX_HEADER_PARTY_COUNT || byte_count > MAX_HEADER_PARTY_BYTES {
        let cause = format!(
            "has {value_count} names (Nm, AdrLine) and identifiers of {byte_count} bytes together, \
             expected at most {MAX_HEADER_PARTY_COUNT} of {MAX_HEADER_PARTY_BYTES} bytes"
        );
        return Err(header.build_error("GrpHdr", cause));
    }
    Ok(())
}

/// Returns a record with only its party fields set.
pub(super) fn collect_parties(header: &Element, transaction: &Element) -> PaymentRecord {
    use PartyKind::{Identifier, Name};
    let get_first = |roles: &[&str], kind| {
        let mut texts = roles.iter().flat_map(|role| collect_texts(transaction.find(role), kind));
        texts.next().map(str::to_owned)
    };
    let record = PaymentRecord {
        debtor: get_first(&["Dbtr", "DbtrAcct"], Identifier).unwrap_or_default(),
        creditor: get_first(&["Cdtr", "CdtrAcct"], Identifier).unwrap_or_default(),
        debtor_name: get_first(&["Dbtr"], Name),
        creditor_name: get_first(&["Cdtr"], Name),
        debtor_agent: get_first(&["DbtrAgt"], Identifier),
        creditor_agent: get_first(&["CdtrAgt"], Identifier),
        ..PaymentRecord::default()
    };
    let [other_identifiers, other_names] = [Identifier, Name].map(|kind| {
        let parties = record.iter_parties().filter(|&(_, other_kind, _)| other_kind == kind);
        let mut seen_texts: HashSet<&str> = parties.map(|(_, _, text)| text).collect();
        ([transaction, header].into_iter())
            .flat_map(|root| collect_texts(Some(root), kind))
            .filter(|text| seen_texts.insert(text))
            .map(str::to_owned)
            .collect()
    });
    let mut address_lines = Vec::new();
    for root in [transaction, header] {
        root.visit_descendants(&mut |_, party| address_lines.extend(collect_address_names(party)));
    }
    PaymentRecord { other_identifiers, other_names, address_lines, ..record }
}

/// Returns the address lines of `party` that may be a name: those after `c/o`, and all of them if the
/// party has no name. A conversion from MT numbers the lines, and continues a long name on the second.
fn collect_address_names(party: &Element) -> Vec<String> {
    let Some(address) = party.find("PstlAdr") else { return Vec::new() };
    let lines = address.get_children("AdrLine").map(|line| line.text().trim_start_matches("1/"));
    let lines: Vec<_> = lines.filter(|line| !line.is_empty()).collect();
    let mut names = Vec::new();
    if is_placeholder(party.get_text("Nm")) {
        names.extend(lines.iter().map(|&line| line.to_owned()));
        names.extend(lines.get(..2).map(|first_lines| first_lines.join(" ")));
    } else if let (name, Some(line)) = (party.get_text("Nm"), lines.first())
        && is_incomplete_name(name)
    {
        names.push(format!("{name} {line}"));
    }
    let parts = lines.iter().filter_map(|line| line.split_at_checked("c/o".len()));
    let recipients = parts.filter(|(mark, _)| mark.eq_ignore_ascii_case("c/o"));
    names.extend(recipients.map(|(_, name)| name.trim().to_owned()));
    names
}

/// Returns the member of the first institution among `roles` that `member_codes` has. Without
/// `member_codes`, the first institution's code is the member's name.
pub(super) fn resolve_member(
    header: &Element,
    transaction: &Element,
    roles: [&str; 3],
    member_codes: Option<&MemberCodes>,
) -> Result<String, InputError> {
    let mut codes = (roles.iter())
        .filter_map(|role| transaction.find(role).or(header.find(role))?.find("FinInstnId"))
        .flat_map(|institution| collect_texts(Some(institution), PartyKind::Identifier));
    let (member, cause) = match member_codes {
        Some(member_codes) => (
            codes.find_map(|code| member_codes.get_member(code)),
            "none has a code that is in the member directory",
        ),
        None => (
            codes.next().map(|code| get_institution_bic(code).unwrap_or(code)),
            "none is an institution with a code",
        ),
    };
    member.map(str::to_owned).ok_or_else(|| transaction.build_error(&roles.join(", "), cause))
}
