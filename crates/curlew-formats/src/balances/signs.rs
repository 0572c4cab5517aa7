//! Classifies the cells of a balance table's ignored columns by whether they hold a sign.

use std::collections::BTreeMap;

use csv::StringRecord;

use crate::InputError;
use crate::table::{has_title_word, normalize_title};

/// An ignored column whose title ends with one of these may hold the sign of a balance.
const SIGN_ENDINGS: [&str; 4] = ["debit", "credit", "sign", "indicator"];

/// So may one whose title contains one of these.
const SIGN_STEMS: &str =
    "drcr crdr cdtdbt dbtcdt debitcredit creditdebit debitflag creditflag negative overdrawn";

/// In an ignored column of any title, these cells mark a debit balance.
const DEBIT_WORDS: &str = "dr dbt dbit deb debit débit debet debito débito debe dare soll neg \
    negative minus od overdrawn débiteur debiteur deudor devedor debitore negativ negativo négatif \
    negatief дебет";

/// These may too, except in a column with one of [`DESCRIPTION_WORDS`] in its title.
const DEBIT_SYMBOLS: [&str; 7] = ["d", "db", "s", "af", "overdraft", "\u{2212}", "-1"];

/// A dash may be a sign, unless its column has no `+` and a title with one of [`ATTRIBUTE_STEMS`].
const DASHES: [&str; 2] = ["-", "\u{2013}"];

/// Parts of the titles of an account's attributes.
const ATTRIBUTE_STEMS: &str = "account approv bank branch cost department division entity kosten \
    owner project region review segment author city company created desk export location office \
    prepared source system team updated user version";

/// Like [`ATTRIBUTE_STEMS`], for terms that also occur inside other words.
const ATTRIBUTE_WORDS: [&str; 9] = ["bic", "by", "id", "line", "no", "nr", "number", "page", "row"];

/// Under a title with `type` or one of these words, [`DEBIT_SYMBOLS`] and [`DASHES`] are signs. Unlike
/// `type`, these take precedence over the other words of the title.
const SIGN_TITLE_WORDS: [&str; 6] = ["side", "sign", "polarity", "vz", "vorzeichen", "знак"];

/// The words beside a mark in a phrase such as `in debit` or `DR BAL`.
const BALANCE_WORDS: [&str; 6] = ["balance", "bal", "saldo", "solde", "account", "in"];

/// A column with one of these as the stem of its title may hold only [`CREDIT_MARKS`].
const SIDE_TITLES: [&str; 7] = ["dc", "cd", "sh", "afbij", "bijaf", "sollhaben", "sens"];

const CREDIT_MARKS: &str = "+ c cr cdt crdt cred credit crédit credito crédito créditeur crediteur \
    acreedor credor h haben haber avere bij pos positive plus";

/// The states of a statement, which say nothing about its signs.
const STATUS_WORDS: &str = "active approved booked closed confirmed draft final na ok open posted \
    reconciled";

const DESCRIPTION_WORDS: [&str; 33] = [
    "country",
    "product",
    "note",
    "notes",
    "comment",
    "comments",
    "remark",
    "remarks",
    "memo",
    "description",
    "reference",
    "frequency",
    "rating",
    "total",
    "net",
    "difference",
    "limit",
    "interest",
    "rate",
    "fee",
    "fees",
    "charges",
    "count",
    "date",
    "name",
    "bank",
    "branch",
    "sent",
    "received",
    "inflow",
    "outflow",
    "turnover",
    "weekday",
];

const SIGN_COLUMN: &str = "the column seems to hold the sign of a balance; write a debit balance \
    as a negative number, and remove the column";

/// A column with more distinct values holds no sign. Two balances have 4 combinations of signs.
const MAX_SIGN_VALUE_COUNT: usize = 4;

/// The most characters in a sign, without punctuation and [`BALANCE_WORDS`].
const MAX_SIGN_LENGTH: usize = 16;

/// A value of an ignored column that the file alone does not distinguish from the mark of a debit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PossibleSign {
    /// The index of the column among [`ignored_columns`](super::BalanceFile::ignored_columns).
    pub column_index: usize,
    /// The text of the first cell with the value.
    pub cell: String,
    /// The lines that have the value, in ascending order.
    pub lines: Vec<u64>,
}

/// What the title of an ignored column shows about its cells.
#[derive(Clone, Copy, PartialEq, Eq)]
enum TitleKind {
    /// It has one of [`DESCRIPTION_WORDS`].
    Description,
    /// It is one of [`SIDE_TITLES`].
    Side,
    /// It has one of [`ATTRIBUTE_STEMS`].
    Attribute,
    Unknown,
}

pub(super) struct IgnoredColumn {
    pub(super) title: String,
    kind: TitleKind,
    /// Whether the title has `type` or one of [`SIGN_TITLE_WORDS`].
    has_sign_word: bool,
    has_plus: bool,
    has_dash: bool,
    /// The first cell and the lines of each mark that may be a sign.
    marks: BTreeMap<String, (String, Vec<u64>)>,
    /// The number of distinct `marks` that are no debit symbols, up to one above the maximum.
    unknown_mark_count: usize,
    /// Whether a cell has the syntax of a sign under a title such as `account_type`.
    pub(super) has_type_cell: bool,
    /// The cell of each row.
    pub(super) cells: StringRecord,
}

impl IgnoredColumn {
    pub(super) fn new(title: &str) -> Result<Self, InputError> {
        if is_sign_title(title) {
            return Err(InputError::new(SIGN_COLUMN).with_field(title));
        }
        let lowercase_title = title.to_lowercase();
        let has_any_word =
            |words: &[&str]| [title, &lowercase_title].iter().any(|it| has_title_word(it, words));
        let kind = if has_any_word(&SIGN_TITLE_WORDS) {
            TitleKind::Unknown
        } else if has_title_word(title, &DESCRIPTION_WORDS) {
            TitleKind::Description
        } else if is_side_title(title) {
            TitleKind::Side
        } else if ATTRIBUTE_STEMS.split(' ').any(|stem| lowercase_title.contains(stem))
            || has_title_word(title, &ATTRIBUTE_WORDS)
        {
            TitleKind::Attribute
        } else {
            TitleKind::Unknown
        };
        Ok(Self {
            title: title.to_owned(),
            kind,
            has_sign_word: has_any_word(&SIGN_TITLE_WORDS) || has_any_word(&["type"]),
            has_plus: false,
            has_dash: false,
            marks: BTreeMap::new(),
            unknown_mark_count: 0,
            has_type_cell: false,
            cells: StringRecord::new(),
        })
    }

    /// Fails if `cell` is the mark of a debit, and records it if it may be one.
    pub(super) fn observe_cell(&mut self, line: u64, cell: &str) -> Result<(), InputError> {
        self.cells.push_field(cell);
        let mark = extract_mark(cell);
        let is_any_of = |marks: &str| marks.split(' ').any(|it| it == mark);
        let is_dash = DASHES.contains(&&*mark);
        self.has_plus |= mark == "+";
        self.has_dash |= is_dash;
        let is_possible_sign = match self.kind {
            _ if mark.is_empty() || is_any_of(CREDIT_MARKS) || is_any_of(STATUS_WORDS) => false,
            TitleKind::Description => false,
            TitleKind::Side => true,
            TitleKind::Attribute => {
                self.has_type_cell |= self.has_sign_word && has_sign_syntax(cell, &mark);
                DEBIT_SYMBOLS.contains(&&*mark)
            }
            TitleKind::Unknown => has_sign_syntax(cell, &mark),
        };
        let is_sign =
            self.kind == TitleKind::Side || (self.has_sign_word && is_debit_symbol(&mark));
        if is_any_of(DEBIT_WORDS)
            || (is_possible_sign && is_sign)
            || (self.has_plus && self.has_dash)
        {
            return Err(InputError::new(SIGN_COLUMN).with_field(&self.title));
        }
        if let Some((_, lines)) = self.marks.get_mut(&mark) {
            lines.push(line);
        } else if is_possible_sign
            && (is_debit_symbol(&mark) || self.unknown_mark_count <= MAX_SIGN_VALUE_COUNT)
        {
            self.unknown_mark_count += usize::from(!is_debit_symbol(&mark));
            self.marks.insert(mark, (cell.to_owned(), vec![line]));
        }
        Ok(())
    }

    /// Returns the values that may be signs. A file that `has_negative_balance` needs no column for them.
    pub(super) fn into_possible_signs(
        self,
        column_index: usize,
        has_negative_balance: bool,
    ) -> impl Iterator<Item = PossibleSign> {
        let may_hold_signs =
            !has_negative_balance && self.unknown_mark_count <= MAX_SIGN_VALUE_COUNT;
        (self.marks.into_iter())
            .filter(move |(mark, _)| may_hold_signs || is_debit_symbol(mark))
            .map(move |(_, (cell, lines))| PossibleSign { column_index, cell, lines })
    }
}

fn is_debit_symbol(mark: &str) -> bool {
    DEBIT_SYMBOLS.contains(&mark) || DASHES.contains(&mark)
}

/// Whether `cell`, which has `mark`, is a short text without a digit or a code of up to 2 characters.
fn has_sign_syntax(cell: &str, mark: &str) -> bool {
    match cell.contains(char::is_numeric) {
        true => cell.chars().count() <= 2,
        false => mark.chars().count() <= MAX_SIGN_LENGTH,
    }
}

fn is_sign_title(title: &str) -> bool {
    let normalized_title: String = normalize_title(title).collect();
    SIGN_ENDINGS.iter().any(|ending| normalized_title.ends_with(ending))
        || SIGN_STEMS.split(' ').any(|stem| normalized_title.contains(stem))
}

/// Returns `cell` in lower case, without punctuation and [`BALANCE_WORDS`].
fn extract_mark(cell: &str) -> String {
    let cell = cell.to_lowercase();
    let words = cell.trim_end_matches("balance").trim_end_matches("saldo");
    let words = words.split(['.', '(', ')', '\'', ' ', '_']);
    String::from_iter(words.filter(|word| !BALANCE_WORDS.contains(word)))
}

fn is_side_title(title: &str) -> bool {
    let mut stem = String::from_iter(normalize_title(title));
    for affix in ["opening", "closing", "balance", "flag", "mark", "ind"] {
        stem = stem.replace(affix, "");
    }
    SIDE_TITLES.contains(&&*stem) || (stem.is_empty() && title.contains("+/-"))
}
