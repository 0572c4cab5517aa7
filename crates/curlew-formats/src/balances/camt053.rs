//! Reads the booked balances of ISO 20022 bank-to-customer statements (camt.053).

use std::collections::BTreeMap;

use curlew_rules::{Currency, MAX_PARTY_LENGTH, PartyKind, parse_balance};
use jiff::Timestamp;

use super::dates::{MAX_DAY_COUNT, Period, WrittenDate, add_days};
use super::entries::EntrySums;
use super::pages::PageChecker;
use super::statement::Statement;
use super::{BalanceOptions, BalanceRow, MAX_ROW_COUNT, build_row_count_error};
use crate::InputError;
use crate::identifier::get_institution_bic;
use crate::iso20022::{
    MessageFinder, MessageStart, MessageType, check_header_size, check_no_nested_message,
    check_text_length, collect_texts, get_required, parse_currency,
};
use crate::source::Source;
use crate::xml::{Element, XmlReader};

const MESSAGE_ELEMENT: &str = "BkToCstmrStmt";

const MESSAGE_TYPE: MessageType =
    MessageType { description: "camt.053", element_names: &[MESSAGE_ELEMENT] };

/// The most children of a statement other than its entries, which are not kept.
const MAX_CHILD_COUNT: usize = 1000;

pub(super) fn has_message(source: &Source) -> bool {
    String::from_utf8_lossy(source.prefix()).contains(MESSAGE_ELEMENT)
}

/// Returns each `Stmt` of `source` as a statement of one page.
pub(super) fn read_pages(
    source: Source,
    options: &BalanceOptions,
    warnings: &mut Vec<String>,
) -> Result<Vec<Statement>, InputError> {
    let mut statements = Vec::new();
    let mut reader = XmlReader::new(source);
    let (mut finder, mut pages) = (MessageFinder::new(MESSAGE_TYPE), PageChecker::default());
    while let Some(MessageStart { application_header, .. }) = finder.enter_message(&mut reader)? {
        let addressee = application_header.as_ref().and_then(|header| header.find("To"));
        addressee.map(check_header_size).transpose()?;
        let (mut header, mut outer_rows) = (None::<Element>, None::<[BalanceRow; 2]>);
        while let Some(element) = reader.enter_child()? {
            if element.name != "Stmt" {
                let element = reader.read_content(element)?;
                check_no_nested_message(&element)?;
                match element.name.as_str() {
                    "GrpHdr" if header.is_none() => check_header_size(header.insert(element))?,
                    "SplmtryData" => {}
                    name => return Err(element.build_error(name, "is not part of the message")),
                }
                continue;
            }
            let (statement, entries) = read_statement(&mut reader, element)?;
            let recipient = header.as_ref().and_then(|header| header.find("MsgRcpt"));
            let member = resolve_member(&statement, [recipient, addressee], options)?;
            let parts = convert_parts(&statement, header.as_ref(), entries, &member)?;
            let [first, last] = [0, parts.len() - 1].map(|index| &parts[index].pages[0]);
            if let Some(pagination) = statement.find("StmtPgntn") {
                pages.add_page(pagination, [first, last], None)?;
            }
            outer_rows.get_or_insert_with(|| [first.clone(), last.clone()])[1] = last.clone();
            for mut part in parts {
                let BalanceRow { line, balances, currency, .. } = part.pages[0];
                if statements.len() == MAX_ROW_COUNT {
                    return Err(build_row_count_error(line));
                }
                let is_reconciled = part.entries.reconcile_balances(balances, currency);
                if !part.entries.is_empty() && is_reconciled == Some(false) {
                    warnings.push(format!(
                        "line {line}: the booked entries do not lead from the opening to the closing balance"
                    ));
                }
                part.pages[0].index = statements.len();
                statements.push(part);
            }
        }
        if let Some(pagination) = header.as_ref().and_then(|header| header.find("MsgPgntn"))
            && let Some(outer_rows) = &outer_rows
        {
            pages.add_page(pagination, outer_rows.each_ref(), header.as_ref())?;
        }
    }
    pages.check_completeness().map(|()| statements)
}

/// Completes `statement` without its entries, so that their number does not bound its size.
fn read_statement(
    reader: &mut XmlReader,
    mut statement: Element,
) -> Result<(Element, EntrySums), InputError> {
    let (mut entries, mut period) = (EntrySums::default(), None);
    while let Some(child) = reader.read_child()? {
        check_no_nested_message(&child)?;
        if child.name == "Stmt" {
            return Err(child.build_error("Stmt", "is nested in Stmt"));
        } else if child.name == "Ntry" {
            // The schema puts the period and the balances before the entries.
            let period = period.get_or_insert_with(|| read_period(&statement).ok().flatten());
            entries.add_entry(&child, *period)?;
        } else if statement.children.len() < MAX_CHILD_COUNT {
            statement.children.push(child);
        } else {
            let cause = format!("has more than {MAX_CHILD_COUNT} elements besides its entries");
            return Err(statement.build_error("Stmt", cause));
        }
    }
    Ok((statement, entries))
}

/// Returns the `FrToDt` of `statement`, unless it ends over a year before every balance, as a constant
/// of the bank's software does.
fn read_period(statement: &Element) -> Result<Option<Period>, InputError> {
    let dates = statement.get_children("Bal").flat_map(|it| WrittenDate::read_child(it, "Dt"));
    let first_date = dates.flatten().map(|it| it.date).min();
    Ok(Period::read(statement)?.filter(|period| {
        first_date.is_none_or(|date| date <= add_days(period.end.date, MAX_DAY_COUNT.into()))
    }))
}

/// Returns one statement for each closing balance of `statement`, and at least one.
fn convert_parts(
    statement: &Element,
    header: Option<&Element>,
    mut entries: EntrySums,
    member: &str,
) -> Result<Vec<Statement>, InputError> {
    let (period, mut pairs) = (read_period(statement)?, pair_booked_balances(statement)?);
    if pairs.len() > 1 && is_previous_closing(pairs[0], period, &entries)? {
        pairs.remove(0);
    }
    let parts = pairs.iter().enumerate().map(|(index, &[opening, closing])| {
        let closing_date = (WrittenDate::read_child(closing, "Dt")?.or(period.map(|it| it.end)))
            .ok_or_else(|| closing.build_error("Dt", "is missing"))?;
        let row = convert_balances(statement, header, [opening, closing], closing_date, member)?;
        let is_last = index + 1 == pairs.len();
        Ok(Statement {
            balances: row.balances,
            // Each later part starts at the closing balance of the one before it.
            period: (period.filter(|_| index == 0)).map(|period| {
                if is_last { period } else { Period { end: closing_date.to_end(), ..period } }
            }),
            opening: WrittenDate::read_child(opening, "Dt")?,
            is_previous_closing: has_code(opening, "PRCD") || has_code(opening, "CLBD"),
            closing: closing_date,
            entries: if is_last {
                std::mem::take(&mut entries)
            } else {
                entries.take_until(row.date)
            },
            pages: vec![row],
        })
    });
    parts.collect()
}

/// Whether a `CLBD` only repeats the `PRCD` of its date, and so ends no day of the statement.
fn is_previous_closing(
    [opening, closing]: [&Element; 2],
    period: Option<Period>,
    entries: &EntrySums,
) -> Result<bool, InputError> {
    let read_date =
        |balance| Ok::<_, InputError>(WrittenDate::read_child(balance, "Dt")?.map(|it| it.date));
    let Some(date) = read_date(closing)? else { return Ok(false) };
    Ok(has_code(opening, "PRCD")
        && read_date(opening)? == Some(date)
        && parse_signed_amount(opening)? == parse_signed_amount(closing)?
        && period.is_none_or(|it| {
            it.start.date > date || (it.start.date == date && !it.start.is_midnight())
        })
        && entries.iter_bookings().all(|it| it.date > date))
}

/// Returns each closing balance with its opening balance. At a page break, either may be an interim balance.
fn pair_booked_balances(statement: &Element) -> Result<Vec<[&Element; 2]>, InputError> {
    let [mut openings, mut closings] =
        [list_balances(statement, "OPBD")?, list_balances(statement, "CLBD")?];
    // PRCD is the closing balance of the previous statement, which some banks send instead of OPBD.
    if openings.is_empty() {
        openings = list_balances(statement, "PRCD")?;
    }
    let mut interim_balances = statement.get_children("Bal").filter(|it| has_code(it, "ITBD"));
    if openings.is_empty() {
        let cause = "the statement has no opening booked balance (OPBD or PRCD)";
        openings.push(interim_balances.next().ok_or_else(|| statement.build_error("Bal", cause))?);
    }
    if closings.is_empty() {
        let cause = "the statement has no closing booked balance (CLBD)";
        closings.push(interim_balances.last().ok_or_else(|| statement.build_error("Bal", cause))?);
    }
    if openings.len() == 1 {
        openings.extend(&closings[..closings.len() - 1]);
    }
    if openings.len() != closings.len() {
        let cause =
            "the statement has several opening balances, expected one, or one for each CLBD";
        return Err(openings[1].build_error("Bal", cause));
    }
    Ok(openings.into_iter().zip(closings).map(<[_; 2]>::from).collect())
}

/// Returns the distinct balances of type `code`, by date.
fn list_balances<'a>(statement: &'a Element, code: &str) -> Result<Vec<&'a Element>, InputError> {
    let mut balances_by_date = BTreeMap::new();
    for balance in statement.get_children("Bal").filter(|balance| has_code(balance, code)) {
        let date = WrittenDate::read_child(balance, "Dt")?.map(|it| it.date);
        let first = *balances_by_date.entry(date).or_insert(balance);
        if parse_signed_amount(first)? != parse_signed_amount(balance)? {
            let cause = format!("{code} occurs twice in the statement for one date");
            return Err(balance.build_error("Bal", cause));
        }
    }
    Ok(balances_by_date.into_values().collect())
}

fn has_code(balance: &Element, code: &str) -> bool {
    balance.get_text("Tp/CdOrPrtry/Cd") == code
}

/// Returns the fields of [`BalanceRow::sequence`].
fn read_sequence(statement: &Element, header: Option<&Element>) -> [Option<i64>; 5] {
    let find_text = |path, header_path| {
        statement.find(path).or_else(|| header?.find(header_path)).map_or("", Element::text)
    };
    let parse_time = |text: &str| {
        let time = text.parse().or_else(|_| format!("{text}Z").parse());
        time.ok().map(Timestamp::as_millisecond)
    };
    [
        parse_time(statement.get_text("FrToDt/FrDtTm")),
        statement.get_text("ElctrncSeqNb").parse().ok(),
        statement.get_text("LglSeqNb").parse().ok(),
        find_text("StmtPgntn/PgNb", "MsgPgntn/PgNb").parse().ok(),
        parse_time(find_text("CreDtTm", "CreDtTm")),
    ]
}

fn convert_balances(
    statement: &Element,
    header: Option<&Element>,
    [opening, closing]: [&Element; 2],
    closing_date: WrittenDate,
    member: &str,
) -> Result<BalanceRow, InputError> {
    // The row of each day gets a copy.
    let account = get_account(statement).unwrap_or_default();
    check_text_length(statement, "Acct/Id", account, MAX_PARTY_LENGTH)?;
    let ((opening_balance, currency), (closing_balance, closing_currency)) =
        (parse_signed_amount(opening)?, parse_signed_amount(closing)?);
    if currency != closing_currency {
        return Err(closing.build_error("Amt/@Ccy", "differs from the opening balance's"));
    }
    let is_intermediate =
        |balance: &Element| balance.get_text("Tp/SubTp/Cd") == "INTM" || has_code(balance, "ITBD");
    Ok(BalanceRow {
        line: statement.line,
        member: member.to_owned(),
        currency,
        date: closing_date.date,
        balances: [opening_balance, closing_balance],
        is_intermediate: [opening, closing].map(is_intermediate),
        account: Some(account.to_owned()),
        index: 0,
        sequence: read_sequence(statement, header),
        is_copy: statement.find("CpyDplctInd").is_some(),
        is_inferred: false,
        idle_days: None,
        ambiguous_date: None,
    })
}

/// Returns the amount of a balance or an entry, negative for a debit, and its currency.
pub(super) fn parse_signed_amount(parent: &Element) -> Result<(i128, Currency), InputError> {
    let amount = get_required(parent, "Amt")?;
    let currency = parse_currency(amount)?;
    let magnitude =
        parse_balance(amount.text(), currency).map_err(|error| amount.build_error("Amt", error))?;
    match get_required(parent, "CdtDbtInd")?.text() {
        _ if magnitude < 0 => {
            Err(amount.build_error("Amt", "must not be negative; CdtDbtInd has the sign"))
        }
        "CRDT" => Ok((magnitude, currency)),
        "DBIT" => Ok((-magnitude, currency)),
        _ => Err(parent.build_error("CdtDbtInd", "expected CRDT or DBIT")),
    }
}

fn get_account(statement: &Element) -> Option<&str> {
    collect_texts(statement.find("Acct/Id"), PartyKind::Identifier).first().copied()
}

fn resolve_member(
    statement: &Element,
    [recipient, addressee]: [Option<&Element>; 2],
    options: &BalanceOptions,
) -> Result<String, InputError> {
    let account = get_account(statement);
    let mut codes = [statement.find("Acct/Ownr"), recipient, addressee]
        .into_iter()
        .flat_map(|party| collect_texts(party, PartyKind::Identifier));
    let (member, cause) = match options {
        BalanceOptions { member_codes: Some(member_codes), .. } => (
            account.into_iter().chain(codes).find_map(|code| member_codes.get_member(code)),
            "neither the account, its owner nor the recipient is in the member directory",
        ),
        BalanceOptions { member, .. } => (
            member.as_deref().or_else(|| codes.find_map(get_institution_bic)).or(account),
            "the account has no identifier",
        ),
    };
    member.map(str::to_owned).ok_or_else(|| statement.build_error("Acct", cause))
}
