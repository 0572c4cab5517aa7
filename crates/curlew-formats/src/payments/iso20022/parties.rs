//! Finds the parties and agents of a transaction.

use std::collections::{BTreeSet, HashSet};
use std::sync::LazyLock;

use curlew_rules::{
    GUARANTEED_PARTY_COUNT, MAX_PARTY_LENGTH, PartyKind, PaymentRecord, format_person_name,
    is_incomplete_name, is_placeholder, list_address_identifiers, list_address_words,
};
use regex::Regex;

use crate::InputError;
use crate::iso20022::collect_texts;
use crate::xml::Element;

/// The most bytes in the party values of a group header together.
const MAX_HEADER_PARTY_BYTES: usize = 2048;

/// The most party values in a group header, repetitions included.
const MAX_HEADER_PARTY_COUNT: usize = 2 * GUARANTEED_PARTY_COUNT;

/// The codes of the documents that only a natural person has. An organization may have a customer number in `PrvtId`.
const PERSONAL_DOCUMENT_CODES: [&str; 5] = ["ARNU", "CCPT", "DRLC", "NIDN", "SOSE"];

const CONTACT_ELEMENTS: [&str; 5] = ["EmailAdr", "PhneNb", "MobNb", "FaxNb", "URLAdr"];

/// What precedes the name of a recipient in an address line.
static CARE_OF: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)\bc/o|\b(?:c ?/ ?o|care of)\b|℅").expect("valid pattern"));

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

/// Returns a record with only its party fields set, and the one that releases up to 0.2.0 read.
pub(super) fn collect_parties(
    header: &Element,
    transaction: &Element,
) -> (PaymentRecord, PaymentRecord) {
    let record = assign_fields(header, transaction, false);
    let address_lines = collect_address_lines([transaction, header], collect_former_address_names);
    let former_record = PaymentRecord { address_lines, ..record.clone() };
    match record.check_placeholders() {
        Ok(()) => (record, former_record),
        Err(_) => (assign_fields(header, transaction, true), former_record),
    }
}

/// Returns `record` with the further parts of address lines that may have an identifier, if there are any.
pub(super) fn add_identifier_lines(
    roots: [&Element; 2],
    record: &PaymentRecord,
) -> Option<PaymentRecord> {
    let mut other_lines = collect_address_lines(roots, copy_address_lines);
    other_lines.retain(|line| !record.address_lines.contains(line));
    let (mut lines, mut words) = (Vec::new(), BTreeSet::new());
    for line in &other_lines {
        let parts = list_address_identifiers(line);
        if !parts.contains(line) {
            let is_screened = |word: &String| parts.iter().any(|it| it.eq_ignore_ascii_case(word));
            words.extend(list_address_words(line).into_iter().filter(|word| !is_screened(word)));
        }
        lines.extend(parts.into_iter().filter(|part| !record.address_lines.contains(part)));
    }
    (!lines.is_empty() || !words.is_empty()).then(|| PaymentRecord {
        address_lines: [record.address_lines.clone(), lines].concat(),
        address_words: words.into_iter().collect(),
        ..record.clone()
    })
}

/// Returns the contacts, and the address lines that `record` does not have as a whole, sorted and distinct. A name after `c/o` may
/// continue on the next line.
pub(super) fn list_other_address_lines(
    roots: [&Element; 2],
    record: &PaymentRecord,
) -> Vec<String> {
    let lines = collect_address_lines(roots, |party| {
        let lines = copy_address_lines(party);
        let pairs = lines.windows(2).filter(|pair| CARE_OF.is_match(&pair[0]));
        let joined_lines = Vec::from_iter(pairs.map(|pair| pair.join(" ")));
        [joined_lines, lines, collect_contacts(party)].concat()
    });
    let known_lines = HashSet::<_>::from_iter(&record.address_lines);
    let mut other_lines = BTreeSet::new();
    for line in lines.iter().filter(|line| !known_lines.contains(line)) {
        // The schema allows 70 characters, and is not checked.
        let characters = Vec::from_iter(line.chars());
        other_lines.extend(characters.chunks(MAX_PARTY_LENGTH).map(String::from_iter));
    }
    other_lines.into_iter().collect()
}

/// Returns the children of `parent` that a list may have as the identifier of a party.
fn collect_contacts(parent: &Element) -> Vec<String> {
    let is_contact = |child: &&Element| {
        let is_branch_id = (&*parent.name, &*child.name) == ("BrnchId", "Id");
        (is_branch_id || CONTACT_ELEMENTS.contains(&&*child.name)) && !child.text().is_empty()
    };
    parent.children.iter().filter(is_contact).map(|child| child.text().to_owned()).collect()
}

fn copy_address_lines(party: &Element) -> Vec<String> {
    let address = party.find("PstlAdr").or(party.find("Adr"));
    address.map(read_address_lines).unwrap_or_default().into_iter().map(str::to_owned).collect()
}

/// Makes `record` also screen the values that only `second`, its reading in another encoding, has.
pub(super) fn add_second_reading(record: &mut PaymentRecord, second: &PaymentRecord) {
    fn iter_values(record: &PaymentRecord) -> impl Iterator<Item = &str> {
        let lines = record.address_lines.iter().map(String::as_str);
        record.iter_parties().map(|(.., text)| text).chain(lines)
    }
    let mut seen_texts: HashSet<&str> = iter_values(record).collect();
    let texts = iter_values(second).filter(|text| seen_texts.insert(text));
    let texts = Vec::from_iter(texts.map(str::to_owned));
    record.address_lines.extend(texts);
}

fn assign_fields(
    header: &Element,
    transaction: &Element,
    skips_placeholders: bool,
) -> PaymentRecord {
    use PartyKind::{Identifier, Name};
    let get_agent = |role| {
        collect_texts(transaction.find(role), Identifier).first().map(|&code| code.to_owned())
    };
    let (debtor, debtor_name) =
        identify_party(transaction, ["Dbtr", "DbtrAcct"], skips_placeholders);
    let (creditor, creditor_name) =
        identify_party(transaction, ["Cdtr", "CdtrAcct"], skips_placeholders);
    let record = PaymentRecord {
        debtor,
        creditor,
        debtor_name,
        creditor_name,
        debtor_agent: get_agent("DbtrAgt"),
        creditor_agent: get_agent("CdtrAgt"),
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
    let address_lines = collect_address_lines([transaction, header], collect_address_names);
    let mut record = PaymentRecord { other_identifiers, other_names, address_lines, ..record };
    format_person_names([transaction, header], &mut record);
    record
}

/// Keeps the family name of each natural person in `record` from matching a listed organization.
fn format_person_names(roots: [&Element; 2], record: &mut PaymentRecord) {
    let (mut person_names, mut other_names) = (HashSet::new(), HashSet::new());
    for root in roots {
        root.visit_descendants(&mut |party, element| {
            if element.name == "Nm" && element.text().contains([',', '/']) {
                let names = if is_person(party) { &mut person_names } else { &mut other_names };
                names.insert(element.text());
            }
        });
    }
    let names = record.debtor_name.iter_mut().chain(&mut record.creditor_name);
    for name in names.chain(&mut record.other_names) {
        if person_names.contains(&**name)
            && !other_names.contains(&**name)
            && let Some(person_name) = format_person_name(name)
        {
            *name = person_name;
        }
    }
}

/// Whether `party` has a date of birth or a personal document.
fn is_person(party: &Element) -> bool {
    let is_document = |id: &Element| PERSONAL_DOCUMENT_CODES.contains(&id.get_text("SchmeNm/Cd"));
    party.find("Id/PrvtId").is_some_and(|id| {
        !id.get_text("DtAndPlcOfBirth/BirthDt").is_empty()
            || id.get_children("Othr").any(is_document)
    })
}

/// Returns the first identifier and the first name of the party in `role`. If neither identifies it
/// and `skips_placeholders`, a later identifier does, or else its first address line.
fn identify_party(
    transaction: &Element,
    [role, account]: [&str; 2],
    skips_placeholders: bool,
) -> (String, Option<String>) {
    let party = transaction.find(role);
    let identifiers = [party, transaction.find(account)]
        .map(|it| collect_texts(it, PartyKind::Identifier))
        .concat();
    let mut identifier = identifiers.first().copied().unwrap_or_default();
    let mut name = collect_texts(party, PartyKind::Name).first().map(|&name| name.to_owned());
    if skips_placeholders
        && is_placeholder(identifier)
        && name.as_deref().is_none_or(is_placeholder)
    {
        match identifiers.iter().find(|text| !is_placeholder(text)) {
            Some(later_identifier) => identifier = later_identifier,
            None => {
                let mut lines = party.into_iter().flat_map(collect_address_names);
                name = lines.find(|line| !is_placeholder(line)).or(name);
            }
        }
    }
    (identifier.to_owned(), name)
}

fn collect_address_lines(
    roots: [&Element; 2],
    collect_names: impl Fn(&Element) -> Vec<String>,
) -> Vec<String> {
    let mut lines = Vec::new();
    for root in roots {
        root.visit_descendants(&mut |_, party| lines.extend(collect_names(party)));
    }
    lines
}

/// Returns the parts of the address of `party` that may be a name: its own, `CareOf`, and what follows `c/o`.
fn collect_address_names(party: &Element) -> Vec<String> {
    let Some(address) = party.find("PstlAdr").or(party.find("Adr")) else { return Vec::new() };
    let lines = read_address_lines(address);
    let mut names = collect_own_names(party, &lines);
    let recipients = lines.iter().flat_map(|line| CARE_OF.split(line).skip(1));
    let recipients =
        recipients.chain(address.get_children("CareOf").flat_map(|it| CARE_OF.split(it.text())));
    names.extend(recipients.map(str::trim).filter(|name| !name.is_empty()).map(str::to_owned));
    names
}

/// Like [`collect_address_names`] in release 0.2.0, whose commitments bind the keys of these names.
fn collect_former_address_names(party: &Element) -> Vec<String> {
    let lines = party.find("PstlAdr").map(read_address_lines).unwrap_or_default();
    let parts = lines.iter().filter_map(|line| line.split_at_checked("c/o".len()));
    let recipients = parts.filter(|(mark, _)| mark.eq_ignore_ascii_case("c/o"));
    let mut names = collect_own_names(party, &lines);
    names.extend(recipients.map(|(_, name)| name.trim().to_owned()));
    names
}

/// A conversion from MT numbers the lines.
fn read_address_lines(address: &Element) -> Vec<&str> {
    let lines = address.get_children("AdrLine").map(|line| line.text().trim_start_matches("1/"));
    lines.filter(|line| !line.is_empty()).collect()
}

/// Returns all address `lines` if `party` has no name. A long name may continue on the next line.
fn collect_own_names(party: &Element, lines: &[&str]) -> Vec<String> {
    let mut names = Vec::new();
    if is_placeholder(party.get_text("Nm")) {
        names.extend(lines.iter().map(|&line| line.to_owned()));
        names.extend(lines.get(..2).map(|first_lines| first_lines.join(" ")));
    } else if let (name, Some(line)) = (party.get_text("Nm"), lines.first())
        && is_incomplete_name(name)
    {
        names.push(format!("{name} {line}"));
    }
    names
}
