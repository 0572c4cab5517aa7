//! The names and identifiers of one entry of an official list, and their extraction from prose.

use std::sync::LazyLock;

use curlew_rules::{EntryKind, is_distinctive_name, is_placeholder, list_embedded_identifiers};
use regex::Regex;

use super::scanner::{FoundBic, TextKind, count_digits, find_bics, find_numbers, is_date};
use crate::identifier::{Scheme, classify_identifier, compact_identifier, is_imo_number};

/// A label that contains one of these introduces a description and not an identifier.
const DESCRIPTIVE_LABEL_TERMS: &str = "date|year|sanction|executive order|directive|information|\
    determination|prohibited|type|flag|model|operator|gender|nationality of|\
    country|citizen |dob|pob|linked to|locode|http";

/// A label that contains one of these introduces what may be the proxy of an account.
pub(super) const CONTACT_LABEL_TERMS: [&str; 4] = ["website", "email", "phone", "fax"];

/// A shorter telephone number lacks its country and area codes, and unrelated accounts have it too.
const MIN_PHONE_DIGIT_COUNT: usize = 9;

/// An email address, a web address or a telephone number.
static CONTACT: LazyLock<Regex> = LazyLock::new(|| {
    let host = r"[\w-]+(?:\.[\w-]+)*\.\p{L}[\w-]+";
    let phone = r"\+?\(?\+?\d(?:[ .-]{0,2}(?:\d\)?|\(\d\d+\)|\(0\)))+";
    Regex::new(&format!(
        r#"[\w.+%'-]+@{host}|(?:https?://)?{host}(?:/[^\s;,"]*)?|(?<phone>{phone})"#
    ))
    .expect("valid pattern")
});

/// A label that contains one of these introduces an identifier that may have no digit.
const CODE_LABEL_TERMS: [&str; 7] = [
    "currency address",
    "wallet",
    "call sign",
    "tail number",
    "ticker",
    "micex code",
    "alpha code",
];

/// A word of this many letters is a wallet address under any label.
const MIN_ADDRESS_LENGTH: usize = 25;

/// The fewest digits of a number that identifies a party. Years and list markers have fewer.
pub(super) const MIN_NUMBER_DIGIT_COUNT: usize = 6;

/// Separates the values in a cell of identifiers, and a value from its label.
static VALUE_SEPARATOR: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"[;,|:\r\n\t]|\s[-–—/]\s|\(\w\)|\s(?:and|or)\s").expect("valid pattern")
});

/// A vessel, tax or registration number, a call sign or a wallet address after its label.
static LABELED_CODE: LazyLock<Regex> = LazyLock::new(|| {
    let end = r"\)?(?i:\s*(?:number|no\b))?[\s:.#-]*";
    let number = format!(r"\b(?:{NUMBER_LABELS}){end}(\d{{7,15}})\b");
    let call_sign = format!(r"(?i:\b(?:call ?sign|tail number)){end}([A-Z0-9][A-Z0-9-]{{3,7}})\b");
    let address = format!(
        r"(?i:\b(?:address|wallet)){end}(?:[A-Z]{{2,5}} )?([A-Za-z0-9]{{{MIN_ADDRESS_LENGTH},}})"
    );
    Regex::new(&format!("{number}|{call_sign}|{address}")).expect("valid pattern")
});

const NUMBER_LABELS: &str = "IMO|MMSI|INN|TIN|OGRN(?:IP)?|OKPO|UNP|ИНН|ОГРН(?:ИП)?|ОКПО|УНП|\
    (?i:registration|tax(?:payer)?(?: id| identification)?)";

/// Separates the names in a field that holds several.
pub(super) static NAME_SEPARATOR: LazyLock<Regex> = LazyLock::new(|| {
    let abbreviations = r"(?:[af]\.k\.a|[af]/k/a|d/b/a|t/a|(?-i:aka|fka|dba))\b\.?";
    let phrases = r"(?:(?:also|formerly) known as|(?:trading|doing business) as|formerly)\b";
    Regex::new(&format!(r"(?i)[;|\r\n]| / | (?-i:[b-z])\) |[ (](?-i:AKA|FKA|DBA)[ :]|\(?\b(?:{abbreviations}|{phrases})"))
        .expect("valid pattern")
});

/// Whether `word` has the digits of an identifier and is no date.
pub(super) fn is_number(word: &str) -> bool {
    count_digits(word) >= MIN_NUMBER_DIGIT_COUNT && !is_date(word)
}

/// Whether `text` has a digit, and is no date, year or group of thousands.
fn is_private_code(text: &str) -> bool {
    match text.parse::<u32>() {
        Ok(number) => text.len() > 4 || (text.len() == 4 && !(1900..2100).contains(&number)),
        Err(_) => count_digits(text) > 0 && !is_date(text),
    }
}

/// Returns the email addresses in `text`.
pub(super) fn iter_email_addresses(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split_whitespace().filter(|word| word.contains('@'));
    let contacts = words.flat_map(|word| CONTACT.find_iter(word)).map(|contact| contact.as_str());
    contacts.filter(|contact| contact.contains('@'))
}

#[derive(Default)]
pub(super) struct Entry {
    pub(super) reference: String,
    /// Whether the primary name is in another row with the same reference.
    pub(super) is_alias: bool,
    pub(super) kind: EntryKind,
    /// The primary name comes first.
    pub(super) names: Vec<String>,
    pub(super) identifiers: Vec<String>,
    /// Those of `names` and `identifiers` that are a part or a reordering of a published value.
    pub(super) guessed_values: Vec<String>,
    /// Those of `identifiers` that have the label of a BIC.
    pub(super) declared_bics: Vec<String>,
    pub(super) warnings: Vec<String>,
}

impl Entry {
    /// `kind_name` is the publisher's term for what the entry is.
    pub(super) fn new(reference: &str, kind_name: &str) -> Self {
        let kind = match kind_name.to_ascii_lowercase().as_str() {
            "individual" | "person" => EntryKind::Person,
            "entity" | "enterprise" | "company" | "organization" | "-0-" => EntryKind::Organization,
            "vessel" | "ship" | "aircraft" | "airplane" => EntryKind::Vehicle,
            _ => EntryKind::Unknown,
        };
        Self { reference: reference.to_owned(), kind, ..Self::default() }
    }

    /// Adds `name`, and its parts if it has several names.
    pub(super) fn add_name(&mut self, name: &str) {
        if !name.trim().is_empty() {
            self.names.push(name.trim().to_owned());
        }
        let parts =
            NAME_SEPARATOR.split(name).filter(|&part| part != name && is_distinctive_name(part));
        for part in parts.map(str::trim) {
            self.names.push(part.to_owned());
            self.guessed_values.push(part.to_owned());
        }
    }

    /// Like [`Self::add_name_parts`], for a list that does not state which part is the family name.
    pub(super) fn add_guessed_name_parts(&mut self, given_names: &[&str], family_name: &str) {
        let start = self.names.len();
        self.add_name_parts(given_names, family_name);
        let prefix = format!("{family_name}, ");
        let inverted_names = self.names[start..].iter().filter(|name| name.starts_with(&prefix));
        self.guessed_values.extend(inverted_names.cloned());
    }

    /// Adds a name with its family name last and first. For an organization, one part is the whole
    /// name and the others are empty.
    pub(super) fn add_name_parts(&mut self, given_names: &[&str], family_name: &str) {
        let given_names: Vec<&str> =
            given_names.iter().copied().filter(|name| !name.is_empty()).collect();
        let given_names = given_names.join(" ");
        self.add_name(&format!("{given_names} {family_name}"));
        if !given_names.is_empty() && !family_name.is_empty() {
            self.add_name(&format!("{family_name}, {given_names}"));
        }
    }

    /// Adds `value`, unless `label` shows that it describes the entry. A value that is not what its
    /// label says is added with a warning.
    pub(super) fn add_labeled_identifier(&mut self, label: &str, value: &str) {
        let lowercase_label = label.to_lowercase();
        if CONTACT_LABEL_TERMS.iter().any(|term| lowercase_label.contains(term)) {
            return self.add_contacts(value);
        }
        if DESCRIPTIVE_LABEL_TERMS.split('|').any(|term| lowercase_label.contains(term)) {
            return self.add_remarks(value);
        }
        if CODE_LABEL_TERMS.iter().any(|term| lowercase_label.contains(term))
            && !is_placeholder(value)
        {
            self.identifiers.push(value.to_owned());
        }
        let expected_scheme = match lowercase_label.as_str() {
            "legal entity number" | "le number" | "lei" => Some((Scheme::Lei, "LEI")),
            "swift/bic" | "swift bic" => Some((Scheme::Bic, "BIC")),
            _ => None,
        };
        if ["swift", "bic"]
            .iter()
            .any(|term| lowercase_label.split(['/', ' ']).any(|it| it == *term))
            && classify_identifier(&compact_identifier(value)) == Some(Scheme::Bic)
        {
            self.declared_bics.push(value.to_owned());
        }
        if let Some((scheme, scheme_name)) = expected_scheme
            && classify_identifier(&compact_identifier(value)) != Some(scheme)
        {
            self.warnings.push(format!("{label} {value} is not a valid {scheme_name}"));
            self.identifiers.push(value.to_owned());
        }
        self.add_identifier(value);
    }

    /// Adds `value` and the numbers in it, as in `IMO 9263382` or `(1) 123456 (2) 654321`. Text
    /// without a digit is a placeholder such as `Unknown`, unless it is a BIC or a wallet address.
    pub(super) fn add_identifier(&mut self, value: &str) {
        let scheme = classify_identifier(&compact_identifier(value));
        let is_address = value.len() >= MIN_ADDRESS_LENGTH
            && value.bytes().all(|byte| byte.is_ascii_alphabetic());
        if scheme.is_some()
            || is_address
            || value.contains(|character: char| character.is_ascii_digit())
        {
            self.identifiers.push(value.to_owned());
        }
        if scheme.is_none() {
            if let Some((number, _remark)) = value.split_once(" (") {
                let (start, guessed_count) = (self.identifiers.len(), self.guessed_values.len());
                self.add_identifier(number);
                self.guessed_values.truncate(guessed_count);
                self.guessed_values.extend_from_slice(&self.identifiers[start..]);
            }
            self.add_numbers(value);
        } else {
            // `BIC IMOUIRPE` as a whole has the syntax of another BIC, and a labeled number may have that of an LEI.
            self.add_remarks(value);
        }
    }

    /// Adds the `cell` of a column of identifiers, with a warning if it has text and none of them.
    pub(super) fn add_identifier_cell(&mut self, cell: &str) {
        let identifier_count = self.identifiers.len();
        self.add_identifier(cell);
        if self.identifiers.len() == identifier_count && !is_placeholder(cell) {
            self.warnings.push(format!("{cell:?} has no identifier, and is not loaded"));
        }
    }

    /// Adds each value in the `cell` of a member's own list, even if it has the syntax of no identifier.
    pub(super) fn add_declared_identifiers(&mut self, cell: &str) {
        self.identifiers.push(cell.to_owned());
        let values = cell.split([';', '|', '\r', '\n']).map(str::trim);
        for value in values.filter(|value| !is_placeholder(value)) {
            self.add_extracted_identifier(value, cell);
            // These separators also precede a remark, such as `20095 Hamburg`.
            let parts = value.split([',', '\t']).flat_map(|part| part.split(" / ")).map(str::trim);
            for (index, part) in parts.enumerate() {
                if is_private_code(part) && (index == 0 || !part.contains(' ')) {
                    self.add_extracted_identifier(part, cell);
                }
            }
        }
        self.add_identifier(cell);
    }

    /// Adds the email addresses, web addresses and telephone numbers in `text`.
    pub(super) fn add_contacts(&mut self, text: &str) {
        for contact in CONTACT.captures_iter(text) {
            let digit_count = contact[0].bytes().filter(u8::is_ascii_digit).count();
            if contact.name("phone").is_none() || digit_count >= MIN_PHONE_DIGIT_COUNT {
                // The trunk prefix is not dialled after a country code.
                let value = contact[0].replace("(0)", "");
                self.guessed_values.extend((value != text.trim()).then(|| value.clone()));
                self.identifiers.push(value);
            }
        }
    }

    /// Adds the identifiers in `text`, which has only those and their labels.
    pub(super) fn add_numbers(&mut self, text: &str) {
        let words =
            text.split(|character: char| character.is_whitespace() || ",;:()|".contains(character));
        let words = words.map(|word| word.trim_matches(|it: char| !it.is_alphanumeric()));
        // A register's prefix makes a short number an identifier, as in `HRB 12345`.
        let is_code = |part: &&str| {
            is_number(part)
                || (count_digits(part) >= 3
                    && part.contains(char::is_uppercase)
                    && !part.contains(char::is_lowercase))
        };
        let parts = VALUE_SEPARATOR.split(text).map(|part| part.trim().trim_end_matches('.'));
        for value in words.chain(parts).filter(is_code) {
            self.add_extracted_identifier(value, text);
        }
        self.add_scanned_identifiers(text, TextKind::Identifiers);
    }

    /// Adds the identifiers in the prose `text`.
    pub(super) fn add_remarks(&mut self, text: &str) {
        self.add_scanned_identifiers(text, TextKind::Prose);
    }

    /// Adds the identifier `value`, which is `text` or a part of it that may be none.
    fn add_extracted_identifier(&mut self, value: &str, text: &str) {
        self.identifiers.push(value.to_owned());
        self.guessed_values.extend((value != text.trim()).then(|| value.to_owned()));
    }

    /// Adds what the syntax of each part of `text` shows to be an identifier, and the codes that only a label does.
    fn add_scanned_identifiers(&mut self, text: &str, kind: TextKind) {
        for FoundBic { code, is_declared } in find_bics(text, kind) {
            self.add_extracted_identifier(&code, text);
            self.declared_bics.extend(is_declared.then_some(code));
        }
        self.identifiers.extend(list_embedded_identifiers(text));
        for value in
            find_numbers(text, kind).iter().map(String::as_str).chain(iter_email_addresses(text))
        {
            self.add_extracted_identifier(value, text);
        }
        let codes = LABELED_CODE.captures_iter(text).map(|captures| captures.extract::<1>().1[0]);
        self.identifiers.extend(codes.filter(|code| !is_placeholder(code)).map(str::to_owned));
        let words = text.split(|character: char| !character.is_ascii_alphanumeric());
        // One label may precede a list of vessels with their numbers, or of wallet addresses.
        let has_imo_label = text.contains("IMO");
        let has_wallet_label = text.to_lowercase().contains("wallet");
        let is_identifier = |word: &&str| {
            (has_imo_label && is_imo_number(word))
                || (has_wallet_label && word.len() >= MIN_ADDRESS_LENGTH)
        };
        self.identifiers.extend(words.filter(is_identifier).map(str::to_owned));
    }
}
