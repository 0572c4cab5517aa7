//! Balance files: tables and camt.053 statements.

mod camt053;
mod csv_reader;
mod period;

use std::collections::HashMap;
use std::io::Read;

pub use csv_reader::BALANCE_COLUMNS;
use curlew_rules::{Currency, SettlementDate, StatementRecord};

use crate::source::Source;
use crate::{InputError, MemberCodes};

/// The most statements in one file.
const MAX_ROW_COUNT: usize = 1_000_000;

/// How the member of a camt.053 statement is found. Without either option, its name is the BIC of
/// the account's owner or of the recipient, or else the account's identifier.
#[derive(Clone, Debug, Default)]
pub struct BalanceOptions {
    /// Maps the account, its owner or the recipient of the message to a member.
    pub member_codes: Option<MemberCodes>,
    /// The member of every statement, if there are no `member_codes`.
    pub member: Option<String>,
}

/// The content of a balance file. Each record comes with the line on which it starts.
#[derive(Debug, Default)]
pub struct BalanceFile {
    /// Every row, or every day of each `Stmt` element.
    pub rows: Vec<(u64, StatementRecord)>,
    /// One statement for each member, currency and date. Repetitions are left out, and camt.053
    /// statements that continue one another are combined.
    pub statements: Vec<(u64, StatementRecord)>,
    /// Whether the file holds ISO 20022 messages, which name no member.
    pub is_camt053: bool,
    /// What a user should know about the file.
    pub warnings: Vec<String>,
}

#[derive(Clone)]
struct BalanceRow {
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
    let add_row = |row: BalanceRow| {
        if rows.len() == MAX_ROW_COUNT {
            let cause = format!("the file has more than {MAX_ROW_COUNT} statements");
            return Err(InputError::new(cause).with_line(row.line));
        }
        rows.push(row);
        Ok(())
    };
    let is_camt053 = source.is_xml();
    match is_camt053 {
        true => camt053::read_rows(source, options, &mut warnings, add_row)?,
        false => csv_reader::read_rows(source, &mut warnings, add_row)?,
    }
    if rows.is_empty() {
        return Err(InputError::new("the file has no balances"));
    }
    let statements = combine_rows(&rows, &mut warnings)?;
    let [rows, statements] =
        [rows, statements].map(|rows| rows.iter().map(BalanceRow::to_record).collect());
    Ok(BalanceFile { rows, statements, is_camt053, warnings })
}

fn combine_rows(
    rows: &[BalanceRow],
    warnings: &mut Vec<String>,
) -> Result<Vec<BalanceRow>, InputError> {
    let mut statements: Vec<BalanceRow> = Vec::new();
    let mut indices_by_key = HashMap::new();
    for row in rows {
        let key = (row.member.to_ascii_lowercase(), row.currency, row.date);
        let index = *indices_by_key.entry(key).or_insert(statements.len());
        let Some(first) = statements.get_mut(index) else {
            let mut row = row.clone();
            if let Some(previous) =
                statements.last_mut().filter(|it| it.has_page_break_before(&row))
            {
                (previous.is_intermediate[1], row.is_intermediate[0]) = (false, false);
            }
            statements.push(row);
            continue;
        };
        let (line, first_line) = (row.line, first.line);
        let is_same_account = first.account == row.account;
        if is_same_account && row.account.is_some() && first.balances[1] == row.balances[0] {
            (first.balances[1], first.is_intermediate[1]) =
                (row.balances[1], row.is_intermediate[1]);
            warnings.push(format!(
                "line {line}: the statement continues the one on line {first_line}; they are \
                 submitted as one"
            ));
        } else if !is_same_account || first.balances != row.balances {
            let difference = if is_same_account { "other balances" } else { "another account" };
            let cause =
                format!("line {first_line} has {difference} for this member, currency and date");
            return Err(InputError::new(cause).with_line(line));
        }
    }
    match statements.iter().find(|statement| statement.is_intermediate.contains(&true)) {
        Some(partial) => Err(InputError::new(
            "the statement has several pages, and the file lacks the first or the last",
        )
        .with_line(partial.line)),
        None => Ok(statements),
    }
}

impl BalanceRow {
    /// Whether this day ends a page, and the later day `next` starts the following page.
    fn has_page_break_before(&self, next: &Self) -> bool {
        self.is_intermediate[1]
            && next.is_intermediate[0]
            && self.date < next.date
            && (&self.account, self.currency, self.balances[1])
                == (&next.account, next.currency, next.balances[0])
    }

    fn to_record(&self) -> (u64, StatementRecord) {
        (self.line, StatementRecord::new(&self.member, self.currency, self.date, self.balances))
    }
}
