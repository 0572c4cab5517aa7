//! A loaded sanctions list and the reports about it.

use std::fmt;

use curlew_rules::{
    ExemptionList, KeyBasis, ListedKey, SanctionsMatch, ScreeningKey, derive_party_keys,
};

use super::stated::split_known_label;

/// The layout of a sanctions file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ListFormat {
    /// One identifier or name a line.
    #[default]
    Plain,
    /// OFAC's `sdn.xml` or `consolidated.xml`.
    OfacXml,
    /// OFAC's `sdn.csv` or `cons_prim.csv` with their alias and comment files.
    OfacCsv,
    /// The EU's consolidated financial sanctions list, as XML.
    EuXml,
    /// The UN Security Council's consolidated list, as XML.
    UnXml,
    /// The UK's OFSI consolidated list or UK Sanctions List, as CSV.
    UkCsv,
    /// OpenSanctions' `targets.simple.csv`.
    OpenSanctionsCsv,
    /// A CSV file with the type of each party.
    TypedCsv,
}

impl fmt::Display for ListFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Plain => "plain list",
            Self::OfacXml => "OFAC XML",
            Self::OfacCsv => "OFAC CSV",
            Self::EuXml => "EU XML",
            Self::UnXml => "UN XML",
            Self::UkCsv => "UK CSV",
            Self::OpenSanctionsCsv => "OpenSanctions CSV",
            Self::TypedCsv => "typed CSV",
        })
    }
}

/// A listed person, organization or vessel. Prints as its name followed by its reference.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListEntry {
    /// The publisher's id of the entry; empty in a plain list.
    pub reference: String,
    /// The primary name, or the line of a plain list.
    pub name: String,
}

impl fmt::Display for ListEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.reference.as_str() {
            "" => formatter.write_str(&self.name),
            reference => write!(formatter, "{} ({reference})", self.name),
        }
    }
}

/// What a list holds. Prints as one line, without the warnings.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// The layout of the file.
    pub format: ListFormat,
    /// The entries.
    pub entry_count: usize,
    /// The entries with a valid BIC or LEI.
    pub entries_with_bic_or_lei: usize,
    /// The distinct BICs; two branches count as two.
    pub bic_count: usize,
    /// The distinct LEIs with valid check digits.
    pub lei_count: usize,
    /// The distinct IBANs with valid check digits.
    pub iban_count: usize,
    /// The distinct other identifiers, such as registration and passport numbers.
    pub other_identifier_count: usize,
    /// The distinct names and aliases.
    pub name_count: usize,
    /// The distinct screening keys.
    pub key_count: usize,
    /// The entries that may be no person and have a name of one word.
    pub single_name_entry_count: usize,
    /// The entries without a type that also match without a middle word, as a person does.
    pub untyped_entry_count: usize,
    /// Invalid identifiers, which are loaded all the same, and parts of the list that are missing.
    pub warnings: Vec<String>,
}

impl Coverage {
    /// Describes the entries that can fail an unrelated party, since its text does not show the difference.
    pub fn describe_ambiguities(&self) -> impl Iterator<Item = String> {
        let descriptions = [
            (
                self.single_name_entry_count,
                "have a name of one word, so they also fail a person of that family name who is written as \
                 `Family, Given`; `--exempt` clears such a person",
            ),
            (
                self.untyped_entry_count,
                "may name a person or an organization, so they also match without their middle words; a \
                 typed list has one reading",
            ),
        ];
        let descriptions = descriptions.into_iter().filter(|&(count, _)| count > 0);
        descriptions.map(|(count, text)| format!("{count} entries {text}"))
    }
}

/// What a match assumes and its input does not state. Prints with the remedy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MatchAssumption {
    /// A part of the query, such as the word before the comma of `Castillo, Maria`, is a whole name or a BIC.
    WholeName,
    /// An entry has a type or parts that its list does not state.
    EntryReading,
    /// A part or another form of an entry that already has a label or a type is the whole entry.
    EntryVariant,
}

impl fmt::Display for MatchAssumption {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::WholeName => {
                "matches only if its first part, or another part, is a whole name or a BIC; if that is a \
                 person's family name, write the given names first, or have the person exempted"
            }
            Self::EntryReading => {
                "matches only if the entry has the type or the parts that were guessed for it; start \
                 its line with `Organization: ` or `Person: `, or use a typed list"
            }
            Self::EntryVariant => {
                "matches only if the entry is also known by a part or another form of its text; if it \
                 is another party, have it exempted"
            }
        })
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}: {} entries ({} with a BIC or LEI), {} BICs, {} LEIs, {} IBANs, {} other \
             identifiers, {} names, {} keys",
            self.format,
            self.entry_count,
            self.entries_with_bic_or_lei,
            self.bic_count,
            self.lei_count,
            self.iban_count,
            self.other_identifier_count,
            self.name_count,
            self.key_count
        )
    }
}

/// The screening keys of one list and the entries that they came from.
#[derive(Clone, Debug)]
pub struct SanctionsList {
    pub(super) entries: Vec<ListEntry>,
    /// Keys with indices into `entries`, sorted and distinct by key and index.
    pub(super) index: Vec<(ListedKey, u32)>,
    pub(super) keys: Vec<ScreeningKey>,
    pub(super) coverage: Coverage,
}

impl SanctionsList {
    /// The keys, sorted and distinct.
    pub fn keys(&self) -> &[ScreeningKey] {
        &self.keys
    }

    /// What the list holds.
    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    /// Removes the keys of `exemptions`, as a policy with them does.
    pub fn remove_keys(&mut self, exemptions: &ExemptionList) {
        let exempt_keys = exemptions.select_keys(|key| self.keys.binary_search(&key).is_ok());
        self.keys.retain(|key| exempt_keys.binary_search(key).is_err());
        self.index.retain(|(listed, _)| exempt_keys.binary_search(&listed.key).is_err());
    }

    /// Returns the keys with their bases, with repetitions.
    pub fn iter_listed_keys(&self) -> impl Iterator<Item = ListedKey> {
        self.index.iter().map(|&(listed, _)| listed)
    }

    fn iter_index_rows(&self, key: ScreeningKey) -> impl Iterator<Item = &(ListedKey, u32)> {
        let start = self.index.partition_point(|(listed, _)| listed.key < key);
        self.index[start..].iter().take_while(move |(listed, _)| listed.key == key)
    }

    /// Returns the entries that list `key`, in file order.
    pub fn get_entries(&self, key: ScreeningKey) -> impl Iterator<Item = &ListEntry> {
        self.iter_index_rows(key).map(|&(_, entry_index)| &self.entries[entry_index as usize])
    }

    /// Returns the first entry that a payment would match with `query` in any party field.
    pub fn find_entry(&self, query: &str) -> Option<&ListEntry> {
        derive_party_keys(query).iter().find_map(|&key| self.get_entries(key).next())
    }

    /// Returns the assumption without which `query` would match no entry. It has one exactly if its match is
    /// [`SanctionsMatch::Ambiguous`].
    pub fn find_assumption(&self, query: &str) -> Option<MatchAssumption> {
        let get_basis = |key| self.iter_index_rows(key).map(|(listed, _)| listed.basis).min();
        if SanctionsMatch::classify_value(query, get_basis)? != SanctionsMatch::Ambiguous {
            return None;
        }
        let has_untyped_entry = || {
            let mut entries =
                derive_party_keys(query).into_iter().flat_map(|key| self.get_entries(key));
            entries
                .any(|entry| entry.reference.is_empty() && split_known_label(&entry.name).is_none())
        };
        let assume_stated = |key| get_basis(key).and(Some(KeyBasis::Stated));
        Some(match SanctionsMatch::classify_value(query, assume_stated)? {
            SanctionsMatch::Ambiguous => MatchAssumption::WholeName,
            _ if has_untyped_entry() => MatchAssumption::EntryReading,
            _ => MatchAssumption::EntryVariant,
        })
    }
}

/// How the keys of a proposed policy differ from those of the policy in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListDifference {
    /// The keys that only the proposed policy lists.
    pub added_key_count: usize,
    /// The keys that only the policy in force lists.
    pub removed_key_count: usize,
}

impl ListDifference {
    /// Compares two slices of sorted, distinct keys.
    pub fn compute(current_keys: &[ScreeningKey], proposed_keys: &[ScreeningKey]) -> Self {
        let kept_count =
            proposed_keys.iter().filter(|key| current_keys.binary_search(key).is_ok()).count();
        Self {
            added_key_count: proposed_keys.len() - kept_count,
            removed_key_count: current_keys.len() - kept_count,
        }
    }
}
