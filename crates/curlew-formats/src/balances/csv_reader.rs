//! Reads balances from a table.

use curlew_rules::{PaymentFault, parse_balance};

use super::BalanceRow;
use crate::InputError;
use crate::source::Source;
use crate::table::{
    AmountReader, DateReader, Header, Table, has_title_word, normalize_title, parse_currency_cell,
};

/// The columns of a balance file.
pub const BALANCE_COLUMNS: [&str; 5] =
    ["member", "currency", "settlement_date", "opening_balance", "closing_balance"];

/// An ignored column whose title ends with one of these may hold the sign of a balance.
const SIGN_ENDINGS: [&str; 4] = ["debit", "credit", "sign", "indicator"];

/// So may one whose title contains one of these.
const SIGN_STEMS: &str =
    "drcr crdr cdtdbt dbtcdt debitcredit creditdebit debitflag creditflag negative overdrawn";

/// In an ignored column of any title, these cells mark a debit balance.
const DEBIT_WORDS: &str = "dr dbt dbit deb debit débit debet debito débito debe dare soll neg \
    negative minus od overdrawn débiteur debiteur deudor devedor debitore negativ negativo négatif \
    negatief дебет";

/// These do too, except in a column with one of [`DESCRIPTION_WORDS`] in its title.
const DEBIT_SYMBOLS: [&str; 7] = ["d", "db", "s", "af", "overdraft", "\u{2212}", "-1"];

/// A dash may be a sign, unless its column has no `+` and a title with one of [`ATTRIBUTE_STEMS`].
const DASHES: [&str; 2] = ["-", "\u{2013}"];

/// Parts of the titles of an account's attributes.
const ATTRIBUTE_STEMS: &str = "account approv bank branch cost department division entity kosten \
    owner project region review segment";

/// The words beside a mark in a phrase such as `in debit` or `DR BAL`.
const BALANCE_WORDS: [&str; 6] = ["balance", "bal", "saldo", "solde", "account", "in"];

/// A column with one of these as the stem of its title may hold only [`CREDIT_MARKS`].
const SIDE_TITLES: [&str; 7] = ["dc", "cd", "sh", "afbij", "bijaf", "sollhaben", "sens"];

const CREDIT_MARKS: &str = "+ c cr cdt crdt cred credit crédit credito crédito créditeur crediteur \
    acreedor credor h haben haber avere bij pos positive plus";

const DESCRIPTION_WORDS: [&str; 27] = [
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
];

const SIGN_COLUMN: &str = "the column seems to hold the sign of a balance; write a debit balance \
    as a negative number, and remove the column";

pub(super) fn has_balance_column(source: &Source) -> bool {
    let has_column = |column| Header::find(source, &[column]).is_ok();
    BALANCE_COLUMNS[3..].iter().copied().any(has_column) && !has_column("payment_id")
}

/// Returns the titles of the ignored columns.
pub(super) fn read_rows(
    source: Source,
    mut add_row: impl FnMut(BalanceRow) -> Result<(), InputError>,
) -> Result<Vec<String>, InputError> {
    let header = Header::find(&source, &BALANCE_COLUMNS)?;
    let indices = header.get_indices(BALANCE_COLUMNS)?;
    let titles = header.titles.iter().enumerate();
    let ignored_columns = titles
        .filter(|(index, title)| !title.is_empty() && !indices.contains(index))
        .map(|(index, title)| (index, title.clone()));
    let ignored_columns = Vec::from_iter(ignored_columns);
    for (_, title) in &ignored_columns {
        if is_sign_title(title) {
            return Err(InputError::new(SIGN_COLUMN).with_line(header.line).with_field(title));
        }
    }
    let (mut amounts, mut dates) = (AmountReader::new(header.separator), DateReader::default());
    header.sample_rows(&source, |row| {
        let [_, _, date, balances @ ..] = indices.map(|index| row.get(index));
        dates.observe_cell(date);
        balances.iter().for_each(|cell| amounts.observe_cell(cell));
    });
    let mut table = Table::new(source, header)?;
    // For each ignored column, whether it has had a plus and whether it has had a dash.
    let mut seen_signs = vec![[false; 2]; ignored_columns.len()];
    while let Some(row) = table.read_row(|row| {
        for ((index, title), [has_plus, has_dash]) in ignored_columns.iter().zip(&mut seen_signs) {
            let mark = extract_mark(row.get(*index));
            *has_plus |= mark == "+";
            *has_dash |= DASHES.contains(&&*mark);
            if is_debit_mark(&mark, title) || (*has_plus && *has_dash) {
                return Err(InputError::new(SIGN_COLUMN).with_field(title));
            }
        }
        parse_row(row.line, indices.map(|index| row.get(index)), &mut amounts, &mut dates)
    })? {
        add_row(row)?;
    }
    Ok(ignored_columns.into_iter().map(|(_, title)| title).collect())
}

fn parse_row(
    line: u64,
    cells: [&str; 5],
    amounts: &mut AmountReader,
    dates: &mut DateReader,
) -> Result<BalanceRow, InputError> {
    if let Some((field, _)) = BALANCE_COLUMNS.iter().zip(cells).find(|(_, cell)| cell.is_empty()) {
        return Err(InputError::new(PaymentFault::Empty).with_field(field));
    }
    let [member, code, date, opening, closing] = cells;
    let currency = parse_currency_cell(code)?;
    let date = (dates.read_cell(date))
        .and_then(|text| text.parse().map_err(InputError::new))
        .map_err(|error| error.with_field("settlement_date"))?;
    let mut parse_cell = |cell| {
        parse_balance(&amounts.read_signed_cell(line, cell, currency)?, currency)
            .map_err(InputError::new)
    };
    let balances = [
        parse_cell(opening).map_err(|error| error.with_field("opening_balance"))?,
        parse_cell(closing).map_err(|error| error.with_field("closing_balance"))?,
    ];
    let member = member.to_owned();
    Ok(BalanceRow {
        line,
        member,
        currency,
        date,
        balances,
        is_intermediate: [false; 2],
        account: None,
        index: 0,
        sequence: Default::default(),
        idle_days: None,
        ambiguous_date: None,
    })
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

/// Whether `mark`, in the ignored column `title`, may make a balance negative.
fn is_debit_mark(mark: &str, title: &str) -> bool {
    let is_any_of = |marks: &str| marks.split(' ').any(|it| it == mark);
    if has_title_word(title, &DESCRIPTION_WORDS) {
        is_any_of(DEBIT_WORDS)
    } else if is_side_title(title) {
        !mark.is_empty() && !is_any_of(CREDIT_MARKS)
    } else {
        is_any_of(DEBIT_WORDS)
            || DEBIT_SYMBOLS.contains(&mark)
            || (DASHES.contains(&mark) && may_describe_balance(title))
    }
}

fn may_describe_balance(title: &str) -> bool {
    let title = title.to_lowercase();
    !ATTRIBUTE_STEMS.split(' ').any(|stem| title.contains(stem))
}

fn is_side_title(title: &str) -> bool {
    let mut stem = String::from_iter(normalize_title(title));
    for affix in ["opening", "closing", "balance", "flag", "mark", "ind"] {
        stem = stem.replace(affix, "");
    }
    SIDE_TITLES.contains(&&*stem) || (stem.is_empty() && title.contains("+/-"))
}
