//! Reads the booked balances of ISO 20022 bank-to-customer statements (camt.053).

use curlew_rules::{Currency, MAX_PARTY_LENGTH, PartyKind, SettlementDate, parse_balance};
use jiff::Timestamp;

use super::pages::PageChecker;
use super::period::{EntrySums, split_into_days};
use super::{BalanceOptions, BalanceRow};
use crate::InputError;
use crate::identifier::get_institution_bic;
use crate::iso20022::{
    MessageFinder, MessageStart, MessageType, check_header_size, check_no_nested_message,
    check_text_length, collect_texts, get_required, parse_currency, parse_date_element,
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

pub(super) fn read_rows(
    source: Source,
    options: &BalanceOptions,
    warnings: &mut Vec<String>,
    mut add_row: impl FnMut(BalanceRow) -> Result<(), InputError>,
) -> Result<(), InputError> {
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
            let balances = find_booked_balances(&statement)?;
            let row = convert_statement(&statement, header.as_ref(), balances, member)?;
            if entries.reconcile_balances(&row) == Some(false) {
                warnings.push(format!(
                    "line {}: the booked entries do not lead from the opening to the closing balance",
                    row.line
                ));
            }
            if let Some(pagination) = statement.find("StmtPgntn") {
                pages.add_page(pagination, [&row; 2], None)?;
            }
            outer_rows.get_or_insert_with(|| [row.clone(), row.clone()])[1] = row.clone();
            let rows = split_into_days(&statement, balances, &entries, row, warnings)?;
            rows.into_iter().try_for_each(&mut add_row)?;
        }
        if let Some(pagination) = header.as_ref().and_then(|header| header.find("MsgPgntn"))
            && let Some(outer_rows) = &outer_rows
        {
            pages.add_page(pagination, outer_rows.each_ref(), header.as_ref())?;
        }
    }
    pages.check_completeness()
}

/// Completes `statement` without its entries, so that their number does not bound its size.
fn read_statement(
    reader: &mut XmlReader,
    mut statement: Element,
) -> Result<(Element, EntrySums), InputError> {
    let (mut entries, mut closing_date) = (EntrySums::default(), None);
    while let Some(child) = reader.read_child()? {
        check_no_nested_message(&child)?;
        if child.name == "Stmt" {
            return Err(child.build_error("Stmt", "is nested in Stmt"));
        } else if child.name == "Ntry" {
            // The schema puts the balances before the entries.
            let date = closing_date.get_or_insert_with(|| {
                find_date(&statement, find_booked_balances(&statement).ok()?[1]).ok()
            });
            entries.add_entry(&child, *date)?;
        } else if statement.children.len() < MAX_CHILD_COUNT {
            statement.children.push(child);
        } else {
            let cause = format!("has more than {MAX_CHILD_COUNT} elements besides its entries");
            return Err(statement.build_error("Stmt", cause));
        }
    }
    Ok((statement, entries))
}

/// Returns the opening and the closing balance. At a page break, either may be an interim balance.
fn find_booked_balances(statement: &Element) -> Result<[&Element; 2], InputError> {
    // PRCD is the closing balance of the previous statement, which some banks send instead of OPBD.
    let opening = match find_balance(statement, "OPBD")? {
        Some(opening) => Some(opening),
        None => find_balance(statement, "PRCD")?,
    };
    let mut interim_balances = statement.get_children("Bal").filter(|it| has_code(it, "ITBD"));
    let cause = "the statement has no opening booked balance (OPBD or PRCD)";
    let opening = opening
        .or_else(|| interim_balances.next())
        .ok_or_else(|| statement.build_error("Bal", cause))?;
    let cause = "the statement has no closing booked balance (CLBD)";
    let closing = find_balance(statement, "CLBD")?.or(interim_balances.last());
    Ok([opening, closing.ok_or_else(|| statement.build_error("Bal", cause))?])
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

fn convert_statement(
    statement: &Element,
    header: Option<&Element>,
    [opening, closing]: [&Element; 2],
    member: String,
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
        member,
        currency,
        date: find_date(statement, closing)?,
        balances: [opening_balance, closing_balance],
        is_intermediate: [opening, closing].map(is_intermediate),
        account: Some(account.to_owned()),
        index: 0,
        sequence: read_sequence(statement, header),
        idle_days: None,
        ambiguous_date: None,
    })
}

fn find_balance<'a>(statement: &'a Element, code: &str) -> Result<Option<&'a Element>, InputError> {
    let mut balances = statement.get_children("Bal").filter(|balance| has_code(balance, code));
    match (balances.next(), balances.next()) {
        (_, Some(second)) => {
            Err(second.build_error("Bal", format!("{code} occurs twice in the statement")))
        }
        (first, None) => Ok(first),
    }
}

fn find_date(statement: &Element, closing: &Element) -> Result<SettlementDate, InputError> {
    let element =
        closing.find("Dt/Dt").or(closing.find("Dt/DtTm")).or(statement.find("FrToDt/ToDtTm"));
    parse_date_element(element.ok_or_else(|| closing.build_error("Dt", "is missing"))?)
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
