//! Payments, balances, limits, member and sanctions files.

use std::fs;
use std::path::Path;

use curlew_formats::{
    BALANCE_COLUMNS, BalanceOptions, PaymentOptions, PaymentWriter, read_balances, read_limits,
    read_member_codes, read_payments, read_sanctions,
};
use curlew_rules::{MemberDirectory, PaymentRecord, Policy, SizeClass, StatementRecord};
use tempfile::TempDir;

const OFAC_FILES: [&str; 4] = ["sdn.csv", "alt.csv", "add.csv", "sdn_comments.csv"];

/// Separates the files of one input.
const FORM_FEED: u8 = 0x0c;

fn read_repository_file(path: &str) -> Vec<u8> {
    fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(path)).unwrap()
}

fn read_fixture(name: &str) -> Vec<u8> {
    read_repository_file(&format!("crates/curlew-formats/tests/fixtures/{name}"))
}

fn write_files(names: &[&str], input: &[u8]) -> TempDir {
    let directory = TempDir::new().unwrap();
    for (name, content) in names.iter().zip(input.splitn(names.len(), |&byte| byte == FORM_FEED)) {
        fs::write(directory.path().join(name), content).unwrap();
    }
    directory
}

pub(crate) fn read_records(input: &[u8]) -> Option<Vec<PaymentRecord>> {
    let reader = read_payments(input, PaymentOptions::default()).ok()?;
    reader.map(|payment| payment.ok().map(|(_, record)| record)).collect()
}

/// A valid payment must have the same content after it is written as CSV and read again.
pub fn check_payments_file(input: &[u8]) -> Option<()> {
    let record = read_records(input)?.pop()?;
    let expected = record.validate().ok()?;
    let mut writer = PaymentWriter::new(Vec::new()).unwrap();
    writer.write_payment(&record).ok()?;
    let [copy] = read_records(&writer.finish().unwrap()).unwrap().try_into().unwrap();
    assert!(copy.validate() == Ok(expected));
    Some(())
}

/// CSV in two conventions, and ISO 20022.
pub fn create_payments_file_seeds() -> Vec<Vec<u8>> {
    let spreadsheet = "Report\r\nPayment ID;Member;Counterparty;Debtor;Creditor;Amount;Currency;Settlement Date\r\n\
        p1;m01;m02;\"A 1\";B2;1.250,50;eur;28.01.2027\r\n";
    let example = read_repository_file("examples/payments.csv");
    vec![
        example,
        spreadsheet.into(),
        read_fixture("pacs008.xml"),
        read_fixture("pacs009-cover.xml"),
    ]
}

/// The statements of a valid file must be read back unchanged from a plain table.
pub fn check_balances_file(input: &[u8]) -> Option<()> {
    let options = BalanceOptions { member: Some("m01".into()), ..BalanceOptions::default() };
    let (_, expected) = read_balances(input, &options).ok()?.statements.pop()?;
    let StatementRecord { currency, settlement_date, opening_balance, closing_balance, .. } =
        &expected;
    let header = BALANCE_COLUMNS.join(",");
    let table =
        format!("{header}\nm01,{currency},{settlement_date},{opening_balance},{closing_balance}");
    let (_, actual) = read_balances(table.as_bytes(), &options).unwrap().statements.remove(0);
    assert!(actual == StatementRecord { member: "m01".into(), ..expected });
    Some(())
}

/// CSV with several spellings of a debit balance, and camt.053.
pub fn create_balances_file_seeds() -> Vec<Vec<u8>> {
    let spreadsheet = "Member;Currency;Settlement Date;Opening Balance;Closing Balance\r\n\
        m01;EUR;28.01.2027;(1.250,50);7,00 DR\r\nm02;KWD;28.01.2027;0,500-;-3\r\n";
    vec![spreadsheet.into(), read_fixture("camt053.xml")]
}

/// Reads `input` as a member directory and as limits, whose rows must make a policy.
pub fn check_limits_file(input: &[u8]) -> Option<()> {
    let directory = write_files(&["table.csv"], input);
    let path = directory.path().join("table.csv");
    let members = MemberDirectory::new((1..=40).map(|number| format!("m{number:02}"))).unwrap();
    let limits = read_limits(&path, &members).ok().map(|rows| {
        Policy::new(members.member_count(), rows, [], SizeClass::Two).unwrap();
    });
    limits.max(read_member_codes(path).ok().map(drop))
}

/// Limits and a member directory.
pub fn create_limits_file_seeds() -> Vec<Vec<u8>> {
    let members = "member,bic,routing_number\nm01,ALFADEFF,\nm02,BETAGB2L001,011000099\n";
    vec![read_repository_file("examples/limits.csv"), members.into()]
}

/// Reads `input` as one list, or as OFAC's CSV files if it has several parts. Every key must be
/// distinct and lead to an entry.
pub fn check_sanctions_file(input: &[u8]) -> Option<()> {
    let names = if input.contains(&FORM_FEED) { &OFAC_FILES[..] } else { &["list"] };
    let directory = write_files(names, input);
    let list = read_sanctions(directory.path().join(names[0])).ok()?;
    assert!(list.keys().is_sorted_by(|first, second| first < second));
    assert!(list.keys().iter().all(|&key| list.get_entries(key).next().is_some()));
    Some(())
}

/// A list in each format.
pub fn create_sanctions_file_seeds() -> Vec<Vec<u8>> {
    let names = ["eu.xml", "ofac.xml", "un.xml", "uk.csv", "uk-ofsi.csv", "opensanctions.csv"];
    let mut seeds = Vec::from(names.map(read_fixture));
    seeds.push(OFAC_FILES.map(|name| read_fixture(&format!("ofac/{name}"))).join(&FORM_FEED));
    seeds.push(read_repository_file("examples/sanctions.txt"));
    seeds
}
