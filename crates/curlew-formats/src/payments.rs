//! Payment files.

mod csv_reader;
mod csv_writer;
mod iso20022;
mod list_cells;

use std::io::Read;

pub use crate::compat::former_fields::{
    FORMER_FIELDS_COLUMN, format_former_fields, parse_former_fields,
};
pub use csv_reader::{
    ADDRESS_WORDS_COLUMN, ORIGINAL_ID_COLUMN, OTHER_LINES_COLUMN, PAYMENT_COLUMNS,
    REFERENCES_COLUMN, validate_new_row,
};
pub use csv_writer::PaymentWriter;
use curlew_rules::{PaymentRecord, is_uetr_id};
pub use list_cells::format_list_cell;

use crate::source::Source;
use crate::table::{BYTE_ORDER_MARK, has_title_word};
use crate::{InputError, MemberCodes};
use csv_reader::CsvPayments;
pub use iso20022::IdSeries;
use iso20022::IsoPayments;

/// What the reader needs besides the file.
#[derive(Clone, Debug, Default)]
pub struct PaymentOptions {
    /// Maps the agents of ISO 20022 messages to members. Without it, an agent's 8-character BIC or
    /// other code is taken as the member's name.
    pub member_codes: Option<MemberCodes>,
}

/// What a file says about the identity of a payment besides its id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PaymentOrigin {
    /// The other forms in which earlier releases may have accepted the payment: with the id and the
    /// fields that they derived from the file, or with the padding of its id, which their API kept.
    pub former_records: Vec<PaymentRecord>,
    /// Where the id has the number of its transaction among those of the file's message with its `EndToEndId`.
    /// A file with only a part of that message gives the transaction another number.
    pub number_offset: Option<usize>,
    /// Whether the id depends on the transaction's order in its message, even if it has no `number_offset`.
    pub is_numbered: bool,
}

impl PaymentOrigin {
    /// Returns the form that release 0.3.0 gave `record`, if its UETR identifies it now. That form has the id
    /// of its message, and is the first of the former records.
    pub fn get_message_record(&self, record: &PaymentRecord) -> Option<&PaymentRecord> {
        self.get_release_0_3_record().filter(|_| is_uetr_id(&record.payment_id))
    }

    /// Returns the form that release 0.3.0 gave the payment's ISO 20022 transaction, if that has changed.
    pub fn get_release_0_3_record(&self) -> Option<&PaymentRecord> {
        self.former_records.first().filter(|former| {
            !former.message_references.is_empty()
                && !former.message_references.ends_with(iso20022::FORMER_REFERENCES_SUFFIX)
        })
    }

    /// Whether a conversion of `record` to CSV must keep the former records. That of releases up to 0.2.0
    /// removed the padding of an id too, but kept a byte order mark and their reading of the other fields.
    pub fn needs_former_fields(&self, record: &PaymentRecord) -> bool {
        self.former_records.iter().any(|former| {
            former.payment_id == record.payment_id
                || !former.message_references.is_empty()
                || former.payment_id.starts_with(BYTE_ORDER_MARK)
        })
    }
}

/// A payment with the line on which it starts, and its origin.
pub type LocatedPayment = ((u64, PaymentRecord), PaymentOrigin);

/// Starts to read payments from `reader`, which needs no buffering.
pub fn read_payments<'a>(
    reader: impl Read + Send + 'a,
    options: PaymentOptions,
) -> Result<PaymentReader<'a>, InputError> {
    let source = Source::new(reader)?;
    Ok(PaymentReader::new(match source.is_xml() {
        true => Format::Iso20022(IsoPayments::new(source, options).into()),
        false => Format::Csv(CsvPayments::new(source)?.into()),
    }))
}

/// Like [`read_payments`] for ISO 20022 alone, without a DOCTYPE. The tree of a transaction takes up to 50 times its
/// `max_transaction_bytes`, so a server needs a lower limit than that of a file.
pub fn read_payment_messages<'a>(
    reader: impl Read + Send + 'a,
    options: PaymentOptions,
    max_transaction_bytes: usize,
) -> Result<PaymentReader<'a>, InputError> {
    let source = Source::new(reader)?;
    if !source.is_xml() {
        return Err(InputError::new("the text does not start with `<`, expected ISO 20022 XML"));
    }
    let mut payments = IsoPayments::new(source, options);
    payments.reader.restrict_input(max_transaction_bytes);
    Ok(PaymentReader::new(Format::Iso20022(payments.into())))
}

/// Yields each payment of a file with the line on which it starts, and ends after an error. A file
/// without payments yields an error. An error may refute the payments before it, as the totals of a long
/// message do, so a caller reads the file to its end before it submits any.
///
/// Amounts and dates are rewritten in the spelling that [`PaymentRecord`] requires. The caller
/// checks each record with [`validate_new_row`], and locates a failure with
/// [`InputError::from_payment_error`].
pub struct PaymentReader<'a> {
    format: Format<'a>,
    has_payment: bool,
    is_finished: bool,
}

enum Format<'a> {
    Csv(Box<CsvPayments<'a>>),
    Iso20022(Box<IsoPayments<'a>>),
}

impl<'a> PaymentReader<'a> {
    fn new(format: Format<'a>) -> Self {
        Self { format, has_payment: false, is_finished: false }
    }

    /// Returns what a user should know about the payments read so far: CSV columns that are
    /// ignored, ISO 20022 payments without a settlement date, and an ambiguous encoding.
    pub fn get_warnings(&self) -> Vec<String> {
        match &self.format {
            Format::Csv(payments) => payments
                .ignored_columns()
                .map(|title| match has_title_word(title, &["uetr"]) {
                    true => format!(
                        "column {title:?} is ignored: only payment_id identifies a payment, and that of \
                         an ISO 20022 transaction is pacs.008:UETR or pacs.009:UETR"
                    ),
                    false => format!("column {title:?} is ignored"),
                })
                .collect(),
            Format::Iso20022(payments) => payments.get_warnings(),
        }
    }

    /// Like [`Iterator::next`], with the payment's origin.
    pub fn read_with_origin(&mut self) -> Option<Result<LocatedPayment, InputError>> {
        if self.is_finished {
            return None;
        }
        let result = self.read_payment();
        self.is_finished = !matches!(result, Ok(Some(_)));
        result.transpose()
    }

    fn read_payment(&mut self) -> Result<Option<LocatedPayment>, InputError> {
        let payment = match &mut self.format {
            Format::Csv(payments) => payments.read_payment()?,
            Format::Iso20022(payments) => payments.read_payment()?,
        };
        self.has_payment |= payment.is_some();
        if self.has_payment {
            Ok(payment)
        } else {
            Err(InputError::new("the file has no payments"))
        }
    }
}

impl Iterator for PaymentReader<'_> {
    type Item = Result<(u64, PaymentRecord), InputError>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.read_with_origin()?.map(|(row, _)| row))
    }
}
