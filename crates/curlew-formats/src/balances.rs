//! Balance files: tables and camt.053 statements.

mod business_days;
mod camt053;
mod combination;
mod csv_reader;
mod dates;
mod entries;
mod idle_days;
mod pages;
mod signs;
mod statement;

use std::collections::BTreeSet;
use std::io::Read;

pub use csv_reader::{BALANCE_COLUMNS, EARLIER_DATE_COLUMN, INFERRED_COLUMN};
use curlew_rules::{Currency, SettlementDate, StatementRecord};
pub use dates::DateRange;
pub use signs::PossibleSign;

use crate::source::Source;
use crate::{InputError, MemberCodes};

/// The most statements in one file.
const MAX_ROW_COUNT: usize = 1_000_000;

/// What the reader needs besides the file. Without `member_codes` and `member`, the member of a camt.053
/// statement is the BIC of the account's owner or of the recipient, or else the account's identifier.
#[derive(Clone, Debug, Default)]
pub struct BalanceOptions {
    /// Maps the account, its owner or the recipient of the message to a member.
    pub member_codes: Option<MemberCodes>,
    /// The member of every statement, if there are no `member_codes`.
    pub member: Option<String>,
    /// The business days of the file, which a camt.053 statement needs if its own day is not certain.
    pub days: Option<DateRange>,
}

/// The content of a balance file. Each record comes with the line on which it starts.
#[derive(Debug, Default)]
pub struct BalanceFile {
    /// Every row, or every day of each `Stmt` element.
    pub rows: Vec<(u64, StatementRecord)>,
    /// One statement for each member, currency and date. Repetitions are left out, and camt.053
    /// statements that continue one another are combined.
    pub statements: Vec<(u64, StatementRecord)>,
    /// The further days on which a camt.053 shows an unchanged balance, such as a weekend. The member
    /// owes such a statement only if the network has payments on that day. The file does not state these
    /// balances, so a caller must check them against other data.
    pub idle_statements: Vec<(u64, StatementRecord)>,
    /// The lines of a table that have [`INFERRED_COLUMN`] set.
    pub inferred_lines: BTreeSet<u64>,
    /// The `statements` that may also cover an earlier day, each with that day: their opening balance
    /// is not later, and their entries do not rule it out. A caller must check them against other data.
    pub ambiguous_statements: Vec<((u64, StatementRecord), SettlementDate)>,
    /// The titles of the columns that are not read. One may hold a sign in an unknown notation.
    pub ignored_columns: Vec<String>,
    /// The values of those columns that may mark a debit. A caller must not drop one, unless other data
    /// confirms the balances of its rows.
    pub possible_signs: Vec<PossibleSign>,
    /// The indices of those columns that have short cells under a title such as `account_type`. They
    /// need no confirmation, but other data may show that they are signs.
    pub type_column_indices: Vec<usize>,
    /// For each ignored column, its cell in each of `rows`.
    pub ignored_cells: Vec<csv::StringRecord>,
    /// Whether the file holds ISO 20022 messages, which name no member.
    pub is_camt053: bool,
    /// What a user should know about the file.
    pub warnings: Vec<String>,
}

#[derive(Clone)]
struct BalanceRow {
    /// The index in the file. One line may have several statements.
    index: usize,
    line: u64,
    member: String,
    currency: Currency,
    date: SettlementDate,
    /// The opening and the closing balance.
    balances: [i128; 2],
    /// Whether each of `balances` is at a page break.
    is_intermediate: [bool; 2],
    /// The identifier of the account; a table has none.
    account: Option<String>,
    /// What orders the statements of one day, most significant first: the start of the period, the
    /// electronic and the legal sequence number, the page number and the creation time.
    sequence: [Option<i64>; 5],
    /// Whether the bank marks the statement as a copy or a duplicate.
    is_copy: bool,
    /// Whether a table marks the row as one of [`BalanceFile::idle_statements`].
    is_inferred: bool,
    idle_days: Option<IdleDays>,
    /// An earlier day that the row may also cover.
    ambiguous_date: Option<SettlementDate>,
}

/// The days without entries that directly precede a row's date.
#[derive(Clone, Copy)]
struct IdleDays {
    first_date: SettlementDate,
    /// Whether the statement covers several days, and not only follows an earlier balance.
    is_within_period: bool,
}

/// Whether the text of `reader` starts like a balance file rather than a payments file.
pub fn is_balance_file(reader: impl Read + Send) -> bool {
    Source::new(reader).is_ok_and(|source| match source.is_xml() {
        true => camt053::has_message(&source),
        false => csv_reader::has_balance_column(&source),
    })
}

/// Reads a whole balance file from `reader`, which needs no buffering.
pub fn read_balances(
    reader: impl Read + Send,
    options: &BalanceOptions,
) -> Result<BalanceFile, InputError> {
    let source = Source::new(reader)?;
    let (mut rows, mut warnings) = (Vec::new(), Vec::new());
    let is_camt053 = source.is_xml();
    let mut add_row = |row: BalanceRow| {
        if rows.len() == MAX_ROW_COUNT {
            return Err(build_row_count_error(row.line));
        }
        rows.push(BalanceRow { index: if is_camt053 { row.index } else { rows.len() }, ..row });
        Ok(())
    };
    let mut columns = Vec::new();
    if is_camt053 {
        let pages = camt053::read_pages(source, options, &mut warnings)?;
        for statements in statement::join_pages(&pages)? {
            business_days::assign_days(&statements, options.days, &mut warnings, &mut add_row)?;
        }
        rows.sort_by_key(|row| row.index);
    } else {
        columns = csv_reader::read_rows(source, add_row)?;
    }
    if let Some(days) = options.days
        && let Some(row) = rows.iter().find(|row| !days.contains(row.date))
    {
        let cause = format!("is {}, which contradicts --date {days}", row.date);
        return Err(InputError::new(cause).with_line(row.line).with_field("settlement_date"));
    }
    let ignored_columns = Vec::from_iter(columns.iter().map(|column| column.title.clone()));
    let has_negative_balance = rows.iter().any(|row| row.balances.iter().any(|&it| it < 0));
    let ignored_cells = columns.iter_mut().map(|it| std::mem::take(&mut it.cells)).collect();
    let type_column_indices =
        (0..columns.len()).filter(|&index| columns[index].has_type_cell).collect();
    let possible_signs = (columns.into_iter().enumerate())
        .flat_map(|(index, column)| column.into_possible_signs(index, has_negative_balance))
        .collect();
    warnings.extend(ignored_columns.iter().map(|title| format!("column {title:?} is ignored")));
    if rows.is_empty() {
        return Err(InputError::new("the file has no balances"));
    }
    let (inferred_rows, stated_rows): (Vec<_>, Vec<_>) =
        rows.iter().partition(|row| row.is_inferred);
    let mut statements = combination::combine_rows(&stated_rows, &mut warnings)?;
    let [business_days, mut other_days] =
        idle_days::list_idle_days(&stated_rows, &statements, &inferred_rows)?;
    let inferred_lines = inferred_rows.iter().map(|row| row.line).collect();
    other_days.retain(|row| options.days.is_none_or(|days| days.contains(row.date)));
    let ambiguous_statements = statements
        .iter()
        .filter(|_| options.days.is_none())
        .filter_map(|it| it.ambiguous_date.map(|date| (it.to_record(), date)))
        .collect();
    rows.extend_from_slice(&business_days);
    statements.extend(business_days);
    let [rows, statements, idle_statements] = [rows, statements, other_days].map(|mut rows| {
        rows.sort_by_key(|row| (row.index, row.date));
        rows.iter().map(BalanceRow::to_record).collect()
    });
    Ok(BalanceFile {
        rows,
        statements,
        idle_statements,
        inferred_lines,
        ambiguous_statements,
        ignored_columns,
        possible_signs,
        type_column_indices,
        ignored_cells,
        is_camt053,
        warnings,
    })
}

fn build_row_count_error(line: u64) -> InputError {
    InputError::new(format!("the file has more than {MAX_ROW_COUNT} statements")).with_line(line)
}

fn build_missing_page_error(line: u64) -> InputError {
    InputError::new("the statement has several pages, and the file lacks the first or the last")
        .with_line(line)
}

impl BalanceRow {
    /// Returns what one statement is filed for.
    fn get_key(&self) -> (String, Currency, SettlementDate) {
        (self.member.to_ascii_lowercase(), self.currency, self.date)
    }

    fn to_record(&self) -> (u64, StatementRecord) {
        (self.line, StatementRecord::new(&self.member, self.currency, self.date, self.balances))
    }
}
