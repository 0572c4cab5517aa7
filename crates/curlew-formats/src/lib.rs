//! Readers for payment, balance, limit, member and sanctions files, described in `docs/reference/input-files.md`.
//!
//! Every reader recognizes the format from the content. An [`InputError`] names the file, line and
//! field, and never holds an amount or a party of a payment.

mod balances;
mod compat;
mod error;
mod identifier;
mod iso20022;
mod limits;
mod member_codes;
mod payment_ids;
mod payments;
mod sanctions;
mod source;
mod table;
mod xml;

pub use balances::{
    BALANCE_COLUMNS, BalanceFile, BalanceOptions, DateRange, EARLIER_DATE_COLUMN, INFERRED_COLUMN,
    PossibleSign, is_balance_file, read_balances,
};
pub use error::InputError;
pub use limits::read_limits;
pub use member_codes::{MemberCodes, read_member_codes};
pub use payment_ids::{PaymentKey, read_payment_ids, read_payment_keys};
pub use payments::{
    ADDRESS_WORDS_COLUMN, FORMER_FIELDS_COLUMN, IdSeries, LocatedPayment, ORIGINAL_ID_COLUMN,
    OTHER_LINES_COLUMN, PAYMENT_COLUMNS, PaymentOptions, PaymentOrigin, PaymentReader,
    PaymentWriter, REFERENCES_COLUMN, format_former_fields, format_list_cell, parse_former_fields,
    read_payment_messages, read_payments, validate_new_row,
};
pub use sanctions::{
    Coverage, ListDifference, ListEntry, ListFormat, MatchAssumption, SanctionsList,
    read_exemptions, read_sanctions,
};
pub use source::check_charset;
pub use table::escape_spreadsheet_text;
