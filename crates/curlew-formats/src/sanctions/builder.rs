//! Turns the entries of any list format into keys and a coverage report.

use std::collections::{BTreeMap, HashMap, HashSet};

use curlew_rules::{
    EntryKind, KeyBasis, ListedKey, MAX_SANCTIONS_KEY_COUNT, NameAmbiguity, ScreeningKey,
    derive_embedded_bic_key, derive_misread_bank_keys, derive_whole_keys, expand_listed_identifier,
    expand_listed_name, find_name_ambiguity, find_shortened_business_name, has_business_term,
    is_screened,
};

use super::annotations::{LineValues, is_numbered_name, is_word, split_line, split_type_label};
use super::entry::{Entry, MIN_NUMBER_DIGIT_COUNT, is_number};
use super::labels::{NormalizedLine, normalize_label};
use super::persons::{
    ends_with_family_name, is_family_name, is_name_with_bic_syntax, may_be_unlabeled_bic,
};
use super::stated::{derive_checksummed_key, derive_entry_keys, derive_line_keys, parse_bic_line};
use super::typed::TYPED_FORM;
use super::{Coverage, ListEntry, ListFormat, SanctionsList};
use crate::InputError;
use crate::identifier::{Scheme, classify_identifier, compact_identifier};

/// Bounds memory while a list is read. Entries may repeat keys, so it exceeds the key limit.
const MAX_INDEX_LENGTH: usize = 10 * MAX_SANCTIONS_KEY_COUNT;

/// Further warnings are only counted.
const MAX_WARNING_COUNT: usize = 100;

/// Whether `text` is a number such as a local licence number, which unrelated accounts have too.
fn is_short_number(text: &str) -> bool {
    let digit_count = text.chars().filter(|character| character.is_numeric()).count();
    !text.contains(char::is_alphabetic) && (1..MIN_NUMBER_DIGIT_COUNT).contains(&digit_count)
}

/// Returns the keys of `name` on a plain list's line of `kind`. The label of a person does not show which
/// word is the family name, so it removes no reading.
fn expand_line_name(name: &str, kind: EntryKind) -> Vec<ScreeningKey> {
    if kind == EntryKind::Organization {
        return expand_listed_name(name, kind);
    }
    let mut keys = expand_listed_name(name, EntryKind::Unknown);
    if kind == EntryKind::Person || ends_with_family_name(name) {
        keys.extend(expand_listed_name(name, EntryKind::Person));
    }
    keys
}

#[derive(Default)]
pub(super) struct ListBuilder {
    entries: Vec<ListEntry>,
    entry_indices_by_reference: HashMap<String, u32>,
    index: Vec<(ListedKey, u32)>,
    standard_identifiers: HashSet<(Scheme, String)>,
    other_identifiers: HashSet<ScreeningKey>,
    names: HashSet<ScreeningKey>,
    entries_with_bic_or_lei: HashSet<u32>,
    single_name_entries: HashSet<u32>,
    untyped_entries: HashSet<u32>,
    /// The lines of a plain list that need a type.
    ambiguous_lines: Vec<u64>,
    /// What the first of `ambiguous_lines` matches only as a person.
    first_shortened_name: Option<String>,
    /// Whether numbers of fewer than [`MIN_NUMBER_DIGIT_COUNT`] digits are listed.
    keeps_short_numbers: bool,
    /// Those that are not, each with the reference of its first entry.
    short_numbers: BTreeMap<String, String>,
    warnings: Vec<String>,
    warning_count: usize,
}

impl ListBuilder {
    /// Returns the builder of a member's own list, in which each number is intended.
    pub(super) fn with_short_numbers() -> Self {
        Self { keeps_short_numbers: true, ..Self::default() }
    }

    /// Adds the `whole_text` on `line` of a plain list.
    pub(super) fn add_line(&mut self, line: u64, whole_text: &str) -> Result<(), InputError> {
        let normalized_line = normalize_label(whole_text);
        let name = match &normalized_line {
            Some(NormalizedLine::Labeled(text)) => text,
            _ => whole_text,
        };
        if !is_screened(split_type_label(name).1) {
            self.add_warning(format!("line {line}: is a placeholder, which matches no party"));
            return Ok(());
        }
        let entry_index = self.entries.len() as u32;
        self.entries.push(ListEntry { reference: String::new(), name: name.to_owned() });
        let (start, mut stated_keys) = (self.index.len(), derive_line_keys(name));
        stated_keys.extend(derive_whole_keys(whole_text));
        self.add_reading(line, entry_index, name, &mut stated_keys);
        match normalized_line {
            // `customer:000017` may be an identifier as a whole.
            Some(NormalizedLine::Labeled(_)) if !whole_text.contains(char::is_whitespace) => {
                self.add_keys(entry_index, &expand_listed_identifier(whole_text));
            }
            Some(NormalizedLine::Ambiguous(text)) => {
                self.add_warning(format!(
                    "line {line}: has an unknown label, or a colon within its value, and is listed in \
                     both readings"
                ));
                self.add_reading(line, entry_index, &text, &mut stated_keys);
            }
            _ => {}
        }
        self.mark_stated_keys(start, &stated_keys);
        self.check_length()
    }

    /// Adds the keys of `labeled_text`, which is one reading of `line`, to the entry at `entry_index`, and those
    /// of its identifiers with a checksum to `stated_keys`.
    fn add_reading(
        &mut self,
        line: u64,
        entry_index: u32,
        labeled_text: &str,
        stated_keys: &mut Vec<ScreeningKey>,
    ) {
        let (kind, text) = split_type_label(labeled_text);
        let LineValues { values, possible_values, leading_words, family_names, inverted_names } =
            split_line(text);
        if values[0] != text {
            self.add_keys(entry_index, &ScreeningKey::derive_for_listed_identifier(text));
        }
        let readings = [&possible_values, leading_words.as_slice()].concat().join(" and as ");
        // `BIC: XBLKGB2L` as a whole has the syntax of another BIC.
        let declared_bic = parse_bic_line(text);
        if !readings.is_empty() && declared_bic.is_none() {
            self.add_warning(format!(
                "line {line}: is ambiguous, and is also listed as {readings}"
            ));
        }
        for name in inverted_names.iter().chain(&leading_words) {
            self.add_keys(entry_index, &expand_listed_name(name, EntryKind::Unknown));
        }
        for name in family_names {
            self.add_keys(entry_index, &ScreeningKey::derive_for_listed_name(&name));
        }
        // A value with a label, a dash or an identifier is followed by its name alone.
        let is_annotation = |word: &str| {
            word.ends_with(':')
                || word.chars().all(|it| "-–—".contains(it))
                || (values.iter().chain(&possible_values).any(|value| value == word)
                    && !is_name_with_bic_syntax(word, text))
        };
        let mut shortened_name = None;
        for (index, value) in values.iter().chain(&possible_values).enumerate() {
            stated_keys.extend(derive_checksummed_key(value));
            let is_written_as_name = is_name_with_bic_syntax(value, text);
            let mut is_standard = false;
            if index < values.len() || !is_family_name(value, text) {
                let mut keys = expand_listed_identifier(value);
                if is_written_as_name {
                    let bank_keys = derive_misread_bank_keys(value);
                    keys.retain(|key| !bank_keys.contains(key));
                }
                self.add_keys(entry_index, &keys);
                if !is_written_as_name {
                    self.add_keys(entry_index, derive_embedded_bic_key(value).as_slice());
                    let identifier =
                        declared_bic.as_ref().filter(|_| index >= values.len()).unwrap_or(value);
                    is_standard = self.count_standard_identifier(entry_index, identifier);
                } else if may_be_unlabeled_bic(value) {
                    let key = ScreeningKey::for_bic_word(&value.as_bytes()[..8]);
                    self.add_keys(entry_index, &[key]);
                }
            }
            // As in an official list, a number matches without its punctuation.
            if index < values.len() && is_number(value) && !value.split_whitespace().any(is_word) {
                self.add_keys(entry_index, &ScreeningKey::derive_for_listed_name(value));
            }
            // The words of `Li, Yi` and `Bo Yi Xu` are too short for `is_word`.
            let is_phrase = value.contains([',', ' ']) && !value.contains(char::is_numeric);
            let has_word = is_phrase || !value.is_ascii() || value.split_whitespace().any(is_word);
            // One word beside a number is its prefix, unless it is a legal form.
            let is_code = value.split_whitespace().any(is_number)
                && value.split_whitespace().filter(|word| is_word(word)).count() < 2
                && !has_business_term(value);
            let is_name = (has_word && !is_code) || is_numbered_name(value);
            // A line that has several values is not one itself.
            if !is_standard && (usize::from(values.len() > 1)..values.len()).contains(&index) {
                match is_name {
                    true => self.names.insert(ScreeningKey::from_name(value)),
                    false => self.other_identifiers.insert(ScreeningKey::from_identifier(value)),
                };
            }
            if is_name {
                let keys = expand_line_name(value, kind);
                self.add_keys(entry_index, &keys);
                if !is_standard && index < values.len() {
                    self.count_ambiguity(entry_index, value, kind);
                }
                if kind == EntryKind::Unknown && !value.split_whitespace().any(is_annotation) {
                    shortened_name =
                        shortened_name.or_else(|| find_shortened_business_name(value, &keys));
                }
            }
        }
        if let Some(name) = shortened_name {
            self.first_shortened_name.get_or_insert(name);
            self.ambiguous_lines.push(line);
        }
    }

    /// Adds an entry of an official list, or extends the one with the same reference.
    pub(super) fn add_entry(&mut self, entry: Entry) -> Result<(), InputError> {
        let Entry { reference, names, .. } = &entry;
        if reference.is_empty() {
            return Err(InputError::new("an entry has no id; the file may be truncated"));
        }
        if names.is_empty() {
            let cause =
                format!("entry {reference} has no name; the list's layout may have changed");
            return Err(InputError::new(cause));
        }
        self.add_values(entry)
    }

    /// Like [`Self::add_entry`], for an entry that has a name or an identifier.
    pub(super) fn add_values(&mut self, entry: Entry) -> Result<(), InputError> {
        let (start, stated_keys) = (self.index.len(), derive_entry_keys(&entry));
        let Entry { reference, is_alias, kind, names, identifiers, warnings, .. } = entry;
        for warning in warnings {
            self.add_warning(format!("entry {reference}: {warning}"));
        }
        let name = names.iter().chain(&identifiers).next().cloned().unwrap_or_default();
        let next_index = self.entries.len() as u32;
        let entry_index =
            *self.entry_indices_by_reference.entry(reference.clone()).or_insert(next_index);
        if entry_index == next_index {
            self.entries.push(ListEntry { reference: reference.clone(), name });
        } else if !is_alias {
            self.entries[entry_index as usize].name = name;
        }
        let keeps_short_numbers = self.keeps_short_numbers;
        let is_omitted = |text: &str| !keeps_short_numbers && is_short_number(text);
        for number in names.iter().chain(&identifiers).filter(|text| is_omitted(text)) {
            self.short_numbers.entry(number.clone()).or_insert_with(|| reference.clone());
        }
        for name in names.iter().filter(|name| !is_omitted(name)) {
            let mut keys = expand_listed_name(name, kind);
            self.names.extend(keys.first());
            self.count_ambiguity(entry_index, name, kind);
            keys.sort_unstable();
            keys.dedup();
            self.add_keys(entry_index, &keys);
        }
        let mut seen_identifiers = HashSet::new();
        for identifier in
            identifiers.iter().filter(|it| !is_omitted(it) && seen_identifiers.insert(*it))
        {
            let keys = expand_listed_identifier(identifier);
            self.add_keys(entry_index, &keys);
            if !self.count_standard_identifier(entry_index, identifier) {
                self.other_identifiers.extend(keys.first());
            }
            self.add_keys(entry_index, derive_embedded_bic_key(identifier).as_slice());
            // Publishers punctuate numbers that payments mostly write without punctuation.
            self.add_keys(entry_index, &ScreeningKey::derive_for_listed_name(identifier));
        }
        self.mark_stated_keys(start, &stated_keys);
        self.check_length()
    }

    pub(super) fn add_warning(&mut self, warning: String) {
        self.warning_count += 1;
        if self.warning_count <= MAX_WARNING_COUNT {
            self.warnings.push(warning);
        }
    }

    fn count_ambiguity(&mut self, entry_index: u32, name: &str, kind: EntryKind) {
        match find_name_ambiguity(name, kind) {
            Some(NameAmbiguity::SingleName) => self.single_name_entries.insert(entry_index),
            Some(NameAmbiguity::Untyped) => self.untyped_entries.insert(entry_index),
            None => false,
        };
    }

    /// Refuses a plain list with lines that need a type, and names all of them up to a limit.
    fn check_types(&mut self) -> Result<(), InputError> {
        self.ambiguous_lines.dedup();
        let (Some(name), [line, other_lines @ ..]) =
            (&self.first_shortened_name, &self.ambiguous_lines[..])
        else {
            return Ok(());
        };
        let mut cause = format!(
            "is ambiguous: it matches {name:?} if it names a person, and not if it names an \
             organization; start a line of one name with `Organization: ` or `Person: `, or use \
             {TYPED_FORM}"
        );
        if !other_lines.is_empty() {
            let numbers = other_lines.iter().take(MAX_WARNING_COUNT).map(u64::to_string);
            let ending = if other_lines.len() > MAX_WARNING_COUNT { ", ..." } else { "" };
            let (count, numbers) = (other_lines.len(), Vec::from_iter(numbers).join(", "));
            cause += &format!(". Further such lines ({count}): {numbers}{ending}");
        }
        Err(InputError::new(cause).with_line(*line))
    }

    /// Counts `text` and returns true if it is a BIC, an LEI or an IBAN.
    fn count_standard_identifier(&mut self, entry_index: u32, text: &str) -> bool {
        let code = compact_identifier(text);
        let Some(scheme) = classify_identifier(&code) else { return false };
        if scheme != Scheme::Iban {
            self.entries_with_bic_or_lei.insert(entry_index);
        }
        self.standard_identifiers.insert((scheme, code));
        true
    }

    /// Adds `keys` as guessed.
    fn add_keys(&mut self, entry_index: u32, keys: &[ScreeningKey]) {
        let basis = KeyBasis::Guessed;
        self.index.extend(keys.iter().map(|&key| (ListedKey { key, basis }, entry_index)));
    }

    /// Marks the keys of `self.index[start..]` that are among `stated_keys`. It adds no key.
    fn mark_stated_keys(&mut self, start: usize, stated_keys: &[ScreeningKey]) {
        let stated_keys = HashSet::<_>::from_iter(stated_keys);
        for (listed, _) in &mut self.index[start..] {
            if stated_keys.contains(&listed.key) {
                listed.basis = KeyBasis::Stated;
            }
        }
    }

    fn check_length(&self) -> Result<(), InputError> {
        if self.index.len().max(self.entries.len()) > MAX_INDEX_LENGTH {
            let cause = format!("the list has more than {MAX_INDEX_LENGTH} keys, repeats included");
            return Err(InputError::new(cause));
        }
        Ok(())
    }

    pub(super) fn finish(mut self, format: ListFormat) -> Result<SanctionsList, InputError> {
        self.check_types()?;
        self.index
            .sort_unstable_by_key(|&(listed, entry_index)| (listed.key, entry_index, listed.basis));
        self.index.dedup_by_key(|&mut (listed, entry_index)| (listed.key, entry_index));
        let mut keys: Vec<ScreeningKey> = self.index.iter().map(|(listed, _)| listed.key).collect();
        keys.dedup();
        if keys.is_empty() && format != ListFormat::Plain {
            return Err(InputError::new(format!("the {format} list has no entries")));
        }
        if keys.len() > MAX_SANCTIONS_KEY_COUNT {
            return Err(InputError::new(format!(
                "the list has {} distinct keys, expected at most {MAX_SANCTIONS_KEY_COUNT}",
                keys.len()
            )));
        }
        if let count @ 1.. = self.warning_count - self.warnings.len() {
            self.warnings.push(format!("{count} more warnings are omitted"));
        }
        if let count @ 1.. = self.short_numbers.len() {
            let numbers = self.short_numbers.iter().take(MAX_WARNING_COUNT);
            let numbers =
                numbers.map(|(number, reference)| format!("{number} (entry {reference})"));
            let numbers = Vec::from_iter(numbers).join(", ");
            let ending = if count > MAX_WARNING_COUNT { ", ..." } else { "" };
            self.warnings.push(format!(
                "numbers of fewer than {MIN_NUMBER_DIGIT_COUNT} digits are not loaded, because \
                 unrelated accounts have them too: {numbers}{ending}; the list has {count}"
            ));
        }
        let count_identifiers =
            |scheme| self.standard_identifiers.iter().filter(|(other, _)| *other == scheme).count();
        let coverage = Coverage {
            format,
            entry_count: self.entries.len(),
            entries_with_bic_or_lei: self.entries_with_bic_or_lei.len(),
            bic_count: count_identifiers(Scheme::Bic),
            lei_count: count_identifiers(Scheme::Lei),
            iban_count: count_identifiers(Scheme::Iban),
            other_identifier_count: self.other_identifiers.len(),
            name_count: self.names.len(),
            key_count: keys.len(),
            single_name_entry_count: self.single_name_entries.len(),
            untyped_entry_count: self.untyped_entries.len(),
            warnings: self.warnings,
        };
        Ok(SanctionsList { entries: self.entries, index: self.index, keys, coverage })
    }
}
