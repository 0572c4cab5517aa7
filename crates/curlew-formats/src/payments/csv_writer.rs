//! Writes payments as CSV.

use std::io::{self, Write};

use curlew_rules::PaymentRecord;

use super::csv_reader::{
    ADDRESS_WORDS_COLUMN, ORIGINAL_ID_COLUMN, OTHER_LINES_COLUMN, PAYMENT_COLUMNS,
};
use super::list_cells::format_list_cell;
use crate::escape_spreadsheet_text;

/// Writes a CSV file, with every column, that [`read_payments`](crate::read_payments) reads back.
pub struct PaymentWriter<W: Write>(csv::Writer<W>);

impl<W: Write> PaymentWriter<W> {
    /// Writes the header to `output`, which needs no buffering.
    pub fn new(output: W) -> io::Result<Self> {
        let mut writer = csv::Writer::from_writer(output);
        writer.write_record(PAYMENT_COLUMNS.into_iter().chain([
            ADDRESS_WORDS_COLUMN,
            ORIGINAL_ID_COLUMN,
            OTHER_LINES_COLUMN,
        ]))?;
        Ok(Self(writer))
    }

    /// Writes one row.
    pub fn write_payment(&mut self, record: &PaymentRecord) -> io::Result<()> {
        let cells: [&str; PAYMENT_COLUMNS.len() + 3] = [
            &record.payment_id,
            &record.member,
            &record.counterparty,
            &record.debtor,
            &record.creditor,
            &record.amount,
            &record.currency,
            &record.settlement_date,
            record.debtor_name.as_deref().unwrap_or_default(),
            record.creditor_name.as_deref().unwrap_or_default(),
            record.debtor_agent.as_deref().unwrap_or_default(),
            record.creditor_agent.as_deref().unwrap_or_default(),
            &format_list_cell(&record.other_identifiers),
            &format_list_cell(&record.other_names),
            &format_list_cell(&record.address_lines),
            &format_list_cell(&record.address_words),
            record.original_payment_id.as_deref().unwrap_or_default(),
            &format_list_cell(&record.other_address_lines),
        ];
        for cell in cells {
            self.0.write_field(escape_spreadsheet_text(cell).as_bytes())?;
        }
        Ok(self.0.write_record(None::<&[u8]>)?)
    }

    /// Flushes the rows and returns the output.
    pub fn finish(self) -> io::Result<W> {
        self.0.into_inner().map_err(|error| error.into_error())
    }
}
