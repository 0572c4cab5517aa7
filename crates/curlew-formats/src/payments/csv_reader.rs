//! Reads payments from a table.

use std::borrow::Cow;

use curlew_rules::{
    MAX_PARTY_LENGTH, PaymentError, PaymentFault, PaymentRecord, ValidatedFields, contains_iban,
    is_placeholder, is_rounded_number, is_screened, is_spreadsheet_error,
};

use super::list_cells::{find_wrapped_values, split_unquoted_values, split_values};
use super::{LocatedPayment, PaymentOrigin};
use crate::InputError;
use crate::compat::former_fields::{FORMER_FIELDS_COLUMN, parse_former_fields};
use crate::identifier::{contains_institution_code, contains_wallet_address};
use crate::source::Source;
use crate::table::{
    AmountReader, DateReader, Header, ROUNDED_NUMBER, Row, Table, has_title_word, normalize_title,
    parse_currency_cell, unescape_spreadsheet_text,
};

/// The columns of a payments file, in the order that they are written.
pub const PAYMENT_COLUMNS: [&str; 15] = [
    "payment_id",
    "member",
    "counterparty",
    "debtor",
    "creditor",
    "amount",
    "currency",
    "settlement_date",
    "debtor_name",
    "creditor_name",
    "debtor_agent",
    "creditor_agent",
    "other_identifiers",
    "other_names",
    "address_lines",
];

/// The further column of a file that was converted from ISO 20022 messages.
pub const REFERENCES_COLUMN: &str = "message_references";

/// The further column of such a file for [`PaymentRecord::address_words`].
pub const ADDRESS_WORDS_COLUMN: &str = "address_words";

/// The further column of such a file for [`PaymentRecord::other_address_lines`].
pub const OTHER_LINES_COLUMN: &str = "other_address_lines";

/// The further column of a file with returns.
pub const ORIGINAL_ID_COLUMN: &str = "original_payment_id";

/// The columns that hold one value each. The first [`REQUIRED_COLUMN_COUNT`] are required.
const COLUMNS: [&str; 12] = *PAYMENT_COLUMNS.first_chunk().unwrap();
const REQUIRED_COLUMN_COUNT: usize = 8;

/// An unknown column whose title contains one of these may name a party.
const PARTY_STEMS: &str = "debtor creditor dbtr cdtr name agent swift iban account acct bank \
    benef payer payee originator party intermediar ultimate remitter recipient sender receiver \
    customer client vendor supplier buyer seller company institution correspondent identifier \
    routing vessel consign shipper importer exporter notify carrier forwarder charterer applicant \
    drawee drawer guarantor insurer broker owner holder merchant manufacturer purchaser borrower \
    lender issuer enduser ordering partner entity organi person wallet passport behalf \
    bénéfic empfänger empfaenger begünstig auftraggeber ordenante";

/// Like [`PARTY_STEMS`], for abbreviations that also occur inside other words.
const PARTY_WORDS: [&str; 8] = ["bic", "bicfi", "lei", "aba", "agt", "imo", "mmsi", "ubo"];

/// Like [`PARTY_STEMS`], for terms that end the title.
const PARTY_ENDINGS: &str = "payto paidto careof";

/// A column whose title ends with one of these holds a place or a party, and is screened as an address.
const ADDRESS_ENDINGS: [&str; 4] = ["billto", "shipto", "soldto", "deliverto"];

/// In a column such as `paid_by`, any other value may be a party. Spaces and punctuation are omitted.
const PAYMENT_METHODS: &str = "card creditcard debitcard cash cheque check transfer banktransfer \
    credittransfer wire wiretransfer directdebit standingorder sepa sepacredittransfer \
    sepadirectdebit ach bacs chaps eft fedwire rtgs swift";

/// A title with one of these endings describes a party or a file, and does not name a party.
const ATTRIBUTE_ENDINGS: &str = "street city town country postcode zip type date \
    currency amount fee fees charges ref reference status note notes filename batchname";

/// A title with one of these terms names a party even if it ends with `address`.
const NON_POSTAL_TERMS: &str = "name wallet crypto chain coin token swift iban proxy";

const MIN_WALLET_ADDRESS_LENGTH: usize = 26;

/// A payments table whose header has been read.
pub(super) struct CsvPayments<'a> {
    table: Table<'a>,
    converter: RowConverter,
}

struct RowConverter {
    indices: [usize; COLUMNS.len()],
    references_index: usize,
    address_words_index: usize,
    other_lines_index: usize,
    former_fields_index: usize,
    original_id_index: usize,
    other_identifier_indices: Vec<usize>,
    other_name_indices: Vec<usize>,
    address_line_indices: Vec<usize>,
    /// The columns with one of [`ADDRESS_ENDINGS`].
    recipient_indices: Vec<usize>,
    ignored_columns: Vec<(usize, String)>,
    /// The ignored columns whose title may mean a payment method or a party.
    payment_method_indices: Vec<usize>,
    amounts: AmountReader,
    dates: DateReader,
}

impl<'a> CsvPayments<'a> {
    pub(super) fn new(source: Source<'a>) -> Result<Self, InputError> {
        let header = Header::find(&source, &COLUMNS[..REQUIRED_COLUMN_COUNT])?;
        let mut converter = RowConverter::new(&header)?;
        let [amount_index, date_index] = header.get_indices(["amount", "settlement_date"])?;
        header.sample_rows(&source, |row| {
            converter.amounts.observe_cell(row.get(amount_index));
            converter.dates.observe_cell(row.get(date_index));
        });
        Ok(Self { table: Table::new(source, header)?, converter })
    }

    pub(super) fn ignored_columns(&self) -> impl Iterator<Item = &str> {
        self.converter.ignored_columns.iter().map(|(_, title)| title.as_str())
    }

    pub(super) fn read_payment(&mut self) -> Result<Option<LocatedPayment>, InputError> {
        self.table.read_row(|row| {
            let record = self.converter.convert_row(row)?;
            let cell = row.get(self.converter.former_fields_index);
            let former_records = match cell {
                "" => self.converter.list_former_records(row, &record),
                _ => parse_former_fields(cell, &record)?,
            };
            Ok((
                (row.line, record),
                PaymentOrigin { former_records, number_offset: None, is_numbered: false },
            ))
        })
    }
}

impl RowConverter {
    fn new(header: &Header) -> Result<Self, InputError> {
        let mut converter = Self {
            indices: header.get_indices(COLUMNS)?,
            references_index: header.get_indices([REFERENCES_COLUMN])?[0],
            address_words_index: header.get_indices([ADDRESS_WORDS_COLUMN])?[0],
            other_lines_index: header.get_indices([OTHER_LINES_COLUMN])?[0],
            former_fields_index: header.get_indices([FORMER_FIELDS_COLUMN])?[0],
            original_id_index: header.get_indices([ORIGINAL_ID_COLUMN])?[0],
            other_identifier_indices: Vec::new(),
            other_name_indices: Vec::new(),
            address_line_indices: Vec::new(),
            recipient_indices: Vec::new(),
            ignored_columns: Vec::new(),
            payment_method_indices: Vec::new(),
            amounts: AmountReader::new(header.separator),
            dates: DateReader::default(),
        };
        for (index, title) in header.titles.iter().enumerate() {
            let normalized_title: String = normalize_title(title).collect();
            if title.is_empty()
                || converter.indices.contains(&index)
                || [
                    converter.references_index,
                    converter.address_words_index,
                    converter.other_lines_index,
                    converter.former_fields_index,
                    converter.original_id_index,
                ]
                .contains(&index)
            {
                continue;
            } else if normalized_title.starts_with("otheridentifier") {
                converter.other_identifier_indices.push(index);
            } else if normalized_title.starts_with("othername") {
                converter.other_name_indices.push(index);
            } else if normalized_title == "addresslines" {
                converter.address_line_indices.push(index);
            } else if ADDRESS_ENDINGS.iter().any(|ending| normalized_title.ends_with(ending)) {
                converter.recipient_indices.push(index);
            } else if is_party_title(title, &normalized_title) {
                return Err(build_unscreened_error(title).with_line(header.line));
            } else {
                if normalized_title.ends_with("paidby") {
                    converter.payment_method_indices.push(index);
                }
                converter.ignored_columns.push((index, title.clone()));
            }
        }
        Ok(converter)
    }

    fn convert_row(&mut self, row: Row) -> Result<PaymentRecord, InputError> {
        let cells = self.indices.map(|index| unescape_spreadsheet_text(row.get(index)));
        self.check_cells(row, &cells)?;
        let [payment_id, member, counterparty, debtor, creditor, amount, code, date, optional @ ..] =
            cells;
        let [.., date_index, _, _, _, _] = self.indices;
        let [debtor_name, creditor_name, debtor_agent, creditor_agent] =
            optional.map(|cell| (!cell.is_empty()).then(|| cell.to_owned()));
        let currency = parse_currency_cell(code)?;
        let [other_identifiers, other_names, address_lines] = self.read_lists(row, split_values);
        let mut record = PaymentRecord {
            payment_id: payment_id.to_owned(),
            member: member.to_owned(),
            counterparty: counterparty.to_owned(),
            debtor: debtor.to_owned(),
            creditor: creditor.to_owned(),
            amount: (self.amounts.read_cell(row.line, amount, currency))
                .map_err(|error| error.with_field("amount"))?,
            currency: code.to_ascii_uppercase(),
            settlement_date: (self.dates.read_cell(date, row.may_be_truncated(date_index)))
                .map_err(|error| error.with_field("settlement_date"))?,
            debtor_name,
            creditor_name,
            debtor_agent,
            creditor_agent,
            other_identifiers,
            other_names,
            address_lines,
            address_words: split_lists(row, &[self.address_words_index], split_values),
            other_address_lines: split_lists(row, &[self.other_lines_index], split_values),
            message_references: unescape_spreadsheet_text(row.get(self.references_index))
                .to_owned(),
            original_payment_id: parse_original_id(row.get(self.original_id_index))?,
            former_fields: String::new(),
            allow_larger_size_class: false,
        };
        // A line break may separate two values or wrap one, so both readings are screened.
        let list_indices = self.other_identifier_indices.iter().chain(&self.other_name_indices);
        let wrapped_values = list_indices.flat_map(|&index| find_wrapped_values(row.get(index)));
        let wrapped_values = wrapped_values.filter(|it| it.chars().count() <= MAX_PARTY_LENGTH);
        record.address_lines.extend(wrapped_values.map(str::to_owned));
        record.address_lines.extend(list_recipients(row, &self.recipient_indices));
        Ok(record)
    }

    fn read_lists(&self, row: Row, split_cell: SplitCell) -> [Vec<String>; 3] {
        [&self.other_identifier_indices, &self.other_name_indices, &self.address_line_indices]
            .map(|indices| split_lists(row, indices, split_cell))
    }

    /// Returns the forms other than `record` in which releases up to 0.2.0 may have accepted `row`.
    fn list_former_records(&self, row: Row, record: &PaymentRecord) -> Vec<PaymentRecord> {
        let (lists, mut records) = (self.read_lists(row, split_unquoted_values), Vec::new());
        if lists.each_ref()
            != [&record.other_identifiers, &record.other_names, &record.address_lines]
        {
            let [other_identifiers, other_names, address_lines] = lists;
            records.push(PaymentRecord {
                other_identifiers,
                other_names,
                address_lines,
                ..record.clone()
            });
        }
        let id_cell = row.get_untrimmed(self.indices[0]);
        let marked_id = row.build_marked_cell().filter(|_| self.indices[0] == 0);
        let padded_id = (id_cell != record.payment_id).then(|| id_cell.to_owned());
        let with_former_lists = records.first().cloned();
        for payment_id in marked_id.into_iter().chain(padded_id) {
            let contents = with_former_lists.iter().chain([record]).cloned();
            records
                .extend(contents.map(|it| PaymentRecord { payment_id: payment_id.clone(), ..it }));
        }
        records
    }

    fn check_cells(&self, row: Row, cells: &[&str; COLUMNS.len()]) -> Result<(), InputError> {
        for (&field, cell) in COLUMNS.iter().zip(cells) {
            let is_required = matches!(
                field,
                "payment_id" | "member" | "amount" | "currency" | "settlement_date"
            );
            if cell.is_empty() && is_required {
                return Err(InputError::new(PaymentFault::Empty).with_field(field));
            }
            if is_rounded_cell(field, cell) {
                return Err(InputError::new(ROUNDED_NUMBER).with_field(field));
            }
        }
        let has_party = |(index, title): &&(usize, String)| {
            let cell = row.get(*index);
            is_party_identifier(cell)
                || is_wallet_address(title, cell)
                || (self.payment_method_indices.contains(index) && !is_payment_method(cell))
        };
        match self.ignored_columns.iter().find(has_party) {
            Some((_, title)) => Err(build_unscreened_error(title)),
            None => Ok(()),
        }
    }
}

/// Returns `None` for the empty cell or the placeholder that an export has in the row of an ordinary payment.
fn parse_original_id(cell: &str) -> Result<Option<String>, InputError> {
    let cell = unescape_spreadsheet_text(cell);
    if is_rounded_number(cell) {
        return Err(InputError::new(ROUNDED_NUMBER).with_field(ORIGINAL_ID_COLUMN));
    }
    if is_spreadsheet_error(cell) {
        let cause = "is a spreadsheet's error value, expected a payment_id or an empty cell";
        return Err(InputError::new(cause).with_field(ORIGINAL_ID_COLUMN));
    }
    Ok((!is_placeholder(cell)).then(|| cell.to_owned()))
}

/// Whether `cell` is a rounded number that no repetition of a file can have either. The other spellings
/// are refused by [`validate_new_row`], which applies only to a new payment.
fn is_rounded_cell(field: &str, cell: &str) -> bool {
    let is_spreadsheet_form =
        matches!(cell.as_bytes(), [b'1'..=b'9', b'.' | b',', .., b'E', b'+', _, _]);
    field != "amount" && is_spreadsheet_form && is_rounded_number(cell)
}

/// Validates a file's `record` as a new payment. Unlike the API, it refuses a `payment_id` that is a
/// rounded number or only punctuation, which may stand for several payments.
pub fn validate_new_row(record: &PaymentRecord) -> Result<ValidatedFields, PaymentError> {
    if is_rounded_number(&record.payment_id) {
        return Err(PaymentError::new("payment_id", PaymentFault::RoundedNumber));
    }
    if !record.payment_id.is_empty() && is_placeholder(&record.payment_id) {
        return Err(PaymentError::new("payment_id", PaymentFault::PlaceholderId));
    }
    record.validate()
}

type SplitCell = fn(&str) -> Vec<Cow<'_, str>>;

fn split_lists(row: Row, indices: &[usize], split_cell: SplitCell) -> Vec<String> {
    let cells = indices.iter().map(|&index| unescape_spreadsheet_text(row.get(index)));
    cells.flat_map(split_cell).map(String::from).collect()
}

/// Returns each line of the addresses at `indices`, and what precedes its first and second comma: the
/// name in `Acme, Ltd., Hamburg` may end at either.
fn list_recipients(row: Row, indices: &[usize]) -> Vec<String> {
    let lines = split_lists(row, indices, split_values);
    let prefixes = lines.iter().flat_map(|line| {
        let ends = line.match_indices(',').map(|(offset, _)| offset).take(2);
        ends.chain([line.len()]).filter(|&end| end > 0).map(|end| line[..end].trim().to_owned())
    });
    prefixes.collect()
}

fn is_party_title(title: &str, normalized_title: &str) -> bool {
    let contains_any = |terms: &str| terms.split(' ').any(|term| normalized_title.contains(term));
    if normalized_title.ends_with("address") {
        return contains_any(NON_POSTAL_TERMS) || has_title_word(title, &["bic"]);
    }
    let ends_with_any = |terms: &str| terms.split(' ').any(|term| normalized_title.ends_with(term));
    (contains_any(PARTY_STEMS)
        || ends_with_any(PARTY_ENDINGS)
        || has_title_word(title, &PARTY_WORDS))
        && !ends_with_any(ATTRIBUTE_ENDINGS)
}

/// Whether `cell` holds an identifier beyond reasonable doubt.
fn is_party_identifier(cell: &str) -> bool {
    contains_iban(cell) || contains_institution_code(cell) || contains_wallet_address(cell)
}

/// Whether `cell` is in an address column, and has a code that is too long for a postal address.
fn is_wallet_address(title: &str, cell: &str) -> bool {
    let mut words = cell.split(|character: char| !character.is_ascii_alphanumeric());
    words.any(|word| word.len() >= MIN_WALLET_ADDRESS_LENGTH && word.contains(char::is_numeric))
        && title.to_ascii_lowercase().contains("addr")
}

fn is_payment_method(cell: &str) -> bool {
    !is_screened(cell) || PAYMENT_METHODS.split(' ').any(|it| normalize_title(cell).eq(it.chars()))
}

fn build_unscreened_error(title: &str) -> InputError {
    InputError::new(
        "the column seems to name a party that would not be screened; rename it to start with \
         other_identifier or other_name, or remove it",
    )
    .with_field(title)
}
