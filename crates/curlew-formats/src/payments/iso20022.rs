//! Reads ISO 20022 credit transfers between institutions: pacs.008 and pacs.009.

mod parties;
mod totals;

use std::collections::{HashMap, VecDeque};

use curlew_rules::{Currency, MAX_PAYMENT_ID_LENGTH, PaymentRecord, parse_amount};
use totals::Totals;

use crate::iso20022::{
    check_header_size, check_text_length, get_required, parse_currency, parse_date_element,
};
use crate::source::Source;
use crate::xml::{Element, XmlReader};
use crate::{InputError, MemberCodes};

/// The message elements of pacs.008, pacs.009 and the early versions of pacs.009.
const MESSAGE_ELEMENTS: [&str; 3] = ["FIToFICstmrCdtTrf", "FICdtTrf", "FinInstnCdtTrf"];

/// The most transactions in one message. They are held until the group header has been checked.
const MAX_TRANSACTION_COUNT: usize = 500_000;

/// A payment id also has a `/` and at least 1 character of `EndToEndId`.
const MAX_MESSAGE_ID_LENGTH: usize = MAX_PAYMENT_ID_LENGTH - 2;

/// The messages of one file.
pub(super) struct IsoPayments<'a> {
    reader: XmlReader<'a>,
    member_codes: Option<MemberCodes>,
    checked_payments: VecDeque<(u64, PaymentRecord)>,
    has_message: bool,
    undated_count: usize,
}

impl<'a> IsoPayments<'a> {
    pub(super) fn new(source: Source<'a>, member_codes: Option<MemberCodes>) -> Self {
        let (reader, checked_payments) = (XmlReader::new(source), VecDeque::new());
        Self { reader, member_codes, checked_payments, has_message: false, undated_count: 0 }
    }

    /// The payments so far that have no settlement date.
    pub(super) fn undated_count(&self) -> usize {
        self.undated_count
    }

    pub(super) fn read_payment(&mut self) -> Result<Option<(u64, PaymentRecord)>, InputError> {
        while self.checked_payments.is_empty()
            && let Some(message) = self.enter_message()?
        {
            self.has_message = true;
            self.read_message(&message)?;
        }
        if !self.has_message {
            return Err(InputError::new("the XML holds no pacs.008 or pacs.009 message"));
        }
        Ok(self.checked_payments.pop_front())
    }

    /// Skips envelopes and application headers up to the next message element.
    fn enter_message(&mut self) -> Result<Option<Element>, InputError> {
        let mut is_in_document = false;
        while let Some(element) = self.reader.enter_element()? {
            let name = element.name.as_str();
            if MESSAGE_ELEMENTS.contains(&name) {
                return Ok(Some(element));
            }
            if name == "GrpHdr" || (is_in_document && !matches!(name, "AppHdr" | "Document")) {
                let cause = "unsupported message type, expected pacs.008 or pacs.009";
                return Err(element.build_error(name, cause));
            }
            is_in_document = name == "Document";
        }
        Ok(None)
    }

    fn read_message(&mut self, message: &Element) -> Result<(), InputError> {
        let header = (self.reader.read_child()?)
            .filter(|child| child.name == "GrpHdr")
            .ok_or_else(|| message.build_error("GrpHdr", "is missing"))?;
        // Every payment gets a copy of the header's id and parties.
        check_header_size(&header)?;
        parties::check_header_parties(&header)?;
        let message_id = get_required(&header, "MsgId")?.text();
        check_text_length(&header, "MsgId", message_id, MAX_MESSAGE_ID_LENGTH)?;
        let mut totals = Totals::default();
        let mut payment_error = None;
        let mut counts_by_reference = HashMap::new();
        while let Some(transaction) = self.reader.read_child()? {
            match transaction.name.as_str() {
                "CdtTrfTxInf" => {}
                "SplmtryData" => continue,
                name => return Err(transaction.build_error(name, "is not part of the message")),
            }
            if self.checked_payments.len() == MAX_TRANSACTION_COUNT {
                let cause = format!("has more than {MAX_TRANSACTION_COUNT} transactions");
                return Err(message.build_error(&message.name, cause));
            }
            let mut record = self.convert_transaction(&header, &transaction, &mut totals)?;
            // An EndToEndId may repeat, often as NOTPROVIDED.
            let reference = get_required(&transaction, "PmtId/EndToEndId")?.text();
            let count = counts_by_reference.entry(reference.to_owned()).or_insert(0);
            *count += 1;
            record.payment_id = match count {
                1 => format!("{message_id}/{reference}"),
                _ => format!("{message_id}/{reference}//{count}"),
            };
            if let (None, Err(error)) = (&payment_error, record.validate()) {
                payment_error = Some(InputError::from_payment_error(transaction.line, error));
            }
            self.checked_payments.push_back((transaction.line, record));
        }
        // A mismatch is reported first: it means that the message is corrupt or incomplete.
        totals.check_header(&header)?;
        payment_error.map_or(Ok(()), Err)
    }

    /// Returns the payment without its id, and adds it to `totals`.
    fn convert_transaction(
        &mut self,
        header: &Element,
        transaction: &Element,
        totals: &mut Totals,
    ) -> Result<PaymentRecord, InputError> {
        let amount = get_required(transaction, "IntrBkSttlmAmt")?;
        let (minor_units, currency) = parse_amount_element(amount)?;
        let date_element =
            [transaction, header].into_iter().find_map(|parent| parent.find("IntrBkSttlmDt"));
        self.undated_count += usize::from(date_element.is_none());
        let date = parse_date_element(match date_element {
            Some(element) => element,
            None => get_required(header, "CreDtTm")?,
        })?;
        totals.add_transaction(minor_units, currency, date);
        let get_member =
            |roles| parties::resolve_member(header, transaction, roles, self.member_codes.as_ref());
        Ok(PaymentRecord {
            member: get_member(["InstgAgt", "DbtrAgt", "Dbtr"])?,
            counterparty: get_member(["InstdAgt", "CdtrAgt", "Cdtr"])?,
            amount: amount.text().to_owned(),
            currency: currency.to_string(),
            settlement_date: date.to_string(),
            ..parties::collect_parties(header, transaction)
        })
    }
}

/// Returns the minor units and the currency of an amount element.
fn parse_amount_element(element: &Element) -> Result<(u64, Currency), InputError> {
    let currency = parse_currency(element)?;
    let minor_units = parse_amount(element.text(), currency)
        .map_err(|error| element.build_error(&element.name, error))?;
    Ok((minor_units, currency))
}
