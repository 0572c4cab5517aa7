//! Reads ISO 20022 credit transfers between institutions, pacs.008 and pacs.009, and their returns, pacs.004.

mod ids;
mod members;
mod parties;
mod returns;
mod totals;
mod uetr_ids;

use std::collections::VecDeque;

use curlew_rules::{Currency, PaymentRecord, parse_amount};
pub use ids::IdSeries;
use ids::{PaymentIds, TransactionIds};
use members::MemberResolver;
use returns::ReturnIds;
use totals::Totals;
use uetr_ids::UetrIds;

use super::list_cells::split_converted_lists;
use super::{LocatedPayment, PaymentOptions, PaymentOrigin};
use crate::InputError;
use crate::iso20022::{
    MessageFinder, MessageStart, MessageType, check_header_size, check_no_nested_message,
    get_required, parse_currency, parse_date_element,
};
use crate::source::Source;
use crate::xml::{Element, XmlReader};

/// The early versions of pacs.009 have the element `FinInstnCdtTrf`.
const MESSAGE_TYPE: MessageType = MessageType {
    description: "pacs.008, pacs.009 or pacs.004",
    element_names: &["FIToFICstmrCdtTrf", "FICdtTrf", "FinInstnCdtTrf", RETURN_ELEMENT],
};

const RETURN_ELEMENT: &str = "PmtRtr";

/// The most transactions in one message, whose references are counted in memory.
const MAX_TRANSACTION_COUNT: usize = 500_000;

/// The most payments that are held until their message has been checked.
const MAX_BUFFERED_COUNT: usize = 1024;

/// The elements that give the sending and the receiving member.
const MEMBER_ROLES: [[&str; 3]; 2] =
    [["InstgAgt", "DbtrAgt", "Dbtr"], ["InstdAgt", "CdtrAgt", "Cdtr"]];

/// Ends the references of a former record. Earlier releases sent no references, so the record matches
/// their payments and conflicts with any that this reader gave.
pub(super) const FORMER_REFERENCES_SUFFIX: &str = "//former";

/// The messages of one file.
pub(super) struct IsoPayments<'a> {
    pub(super) reader: XmlReader<'a>,
    finder: MessageFinder,
    members: MemberResolver,
    open_message: Option<OpenMessage>,
    buffered_payments: VecDeque<LocatedPayment>,
    /// The payments so far that have no settlement date.
    undated_count: usize,
    /// Whether releases up to 0.2.0 read only the second reading of the text.
    was_read_as_utf8: bool,
}

/// A message whose group header has been read.
struct OpenMessage {
    element: Element,
    header: Element,
    ids: PaymentIds,
    uetr_ids: UetrIds,
    return_ids: ReturnIds,
    totals: Totals,
    /// The error of the first invalid payment.
    payment_error: Option<InputError>,
}

impl<'a> IsoPayments<'a> {
    pub(super) fn new(source: Source<'a>, options: PaymentOptions) -> Self {
        Self {
            was_read_as_utf8: source.was_read_as_utf8,
            reader: XmlReader::new(source),
            finder: MessageFinder::new(MESSAGE_TYPE),
            members: MemberResolver::new(options.member_codes),
            open_message: None,
            buffered_payments: VecDeque::new(),
            undated_count: 0,
        }
    }

    pub(super) fn get_warnings(&self) -> Vec<String> {
        let count = self.undated_count;
        let date_warning = (count > 0).then(|| {
            format!(
                "IntrBkSttlmDt is missing in {count} of the payments; the date of CreDtTm is used"
            )
        });
        date_warning.into_iter().chain(self.reader.get_encoding_warning()).collect()
    }

    pub(super) fn read_payment(&mut self) -> Result<Option<LocatedPayment>, InputError> {
        while self.buffered_payments.is_empty()
            && let Some(message) = self.take_message()?
        {
            self.open_message = self.read_message(message)?;
        }
        Ok(self.buffered_payments.pop_front())
    }

    /// Returns the message that is partly read, or else the next one.
    fn take_message(&mut self) -> Result<Option<OpenMessage>, InputError> {
        if self.open_message.is_some() {
            return Ok(self.open_message.take());
        }
        let Some(MessageStart { element, application_header }) =
            self.finder.enter_message(&mut self.reader)?
        else {
            return Ok(None);
        };
        let header = (self.reader.read_child()?)
            .filter(|child| child.name == "GrpHdr")
            .ok_or_else(|| element.build_error("GrpHdr", "is missing"))?;
        check_header(&header)?;
        let amount_name =
            if element.name == RETURN_ELEMENT { "RtrdIntrBkSttlmAmt" } else { "IntrBkSttlmAmt" };
        let ids = PaymentIds::new(&header, application_header.as_ref())?;
        Ok(Some(OpenMessage {
            uetr_ids: UetrIds::new(&element, &header),
            element,
            header,
            ids,
            return_ids: ReturnIds::default(),
            totals: Totals::new(amount_name),
            payment_error: None,
        }))
    }

    /// Buffers the next payments of `message`, and returns it unless it has ended.
    fn read_message(
        &mut self,
        mut message: OpenMessage,
    ) -> Result<Option<OpenMessage>, InputError> {
        let is_return = message.element.name == RETURN_ELEMENT;
        while let Some(mut transaction) = self.reader.read_child()? {
            check_no_nested_message(&transaction)?;
            match transaction.name.as_str() {
                "CdtTrfTxInf" if !is_return => {}
                "TxInf" if is_return => returns::assign_roles(&mut transaction)?,
                // It applies to every transaction, as the header does.
                "OrgnlGrpInf" if is_return && message.header.find("OrgnlGrpInf").is_none() => {
                    message.header.children.push(transaction);
                    check_header(&message.header)?;
                    continue;
                }
                "SplmtryData" => continue,
                name => return Err(transaction.build_error(name, "is not part of the message")),
            }
            let OpenMessage { element, header, ids, uetr_ids, return_ids, totals, payment_error } =
                &mut message;
            if totals.transaction_count == MAX_TRANSACTION_COUNT {
                let cause = format!("has more than {MAX_TRANSACTION_COUNT} transactions");
                return Err(element.build_error(&element.name, cause));
            }
            let transfer_ids = (!is_return).then_some(ids);
            let (mut record, mut origin) =
                self.convert_transaction(header, &transaction, totals, transfer_ids)?;
            // Release 0.3.0 read the transaction without these lines, and with the id of its message.
            let extended = parties::add_identifier_lines([&transaction, header], &record);
            if is_return {
                record =
                    return_ids.identify_record(header, &transaction, extended.unwrap_or(record))?;
            } else if let Some(current) = uetr_ids
                .identify_record(&transaction, extended.as_ref().unwrap_or(&record))
                .or(extended)
            {
                if current.payment_id != record.payment_id {
                    (origin.number_offset, origin.is_numbered) = (None, false);
                }
                origin.former_records.insert(0, std::mem::replace(&mut record, current));
            }
            record.other_address_lines =
                parties::list_other_address_lines([&transaction, header], &record);
            if payment_error.is_none() {
                match record.check_fields() {
                    Ok(()) => {
                        self.buffered_payments.push_back(((transaction.line, record), origin))
                    }
                    Err(error) => {
                        *payment_error =
                            Some(InputError::from_payment_error(transaction.line, error));
                    }
                }
            }
            if self.buffered_payments.len() == MAX_BUFFERED_COUNT {
                return Ok(Some(message));
            }
        }
        if is_return && message.totals.transaction_count == 0 {
            let cause = "is missing; the return of a whole group has no amounts of its payments";
            return Err(message.element.build_error("TxInf", cause));
        }
        // A mismatch is reported first: it means that the message is corrupt or incomplete.
        message.totals.check_header(&message.header)?;
        message.payment_error.map_or(Ok(None), Err)
    }

    /// Returns the payment with its origin, and adds it to `totals`. Without `ids`, it has no id.
    fn convert_transaction(
        &mut self,
        header: &Element,
        transaction: &Element,
        totals: &mut Totals,
        ids: Option<&mut PaymentIds>,
    ) -> Result<(PaymentRecord, PaymentOrigin), InputError> {
        let amount = get_required(transaction, totals.amount_name)?;
        let (minor_units, currency) = parse_amount_element(amount)?;
        let date_element =
            [transaction, header].into_iter().find_map(|parent| parent.find("IntrBkSttlmDt"));
        self.undated_count += usize::from(date_element.is_none());
        let date = parse_date_element(match date_element {
            Some(element) => element,
            None => get_required(header, "CreDtTm")?,
        })?;
        totals.add_transaction(minor_units, currency, date);
        let [members, counterparties] = MEMBER_ROLES.map(|roles| {
            let member = self.members.resolve_member(header, transaction, roles);
            member.map(|it| self.members.list_former_members(header, transaction, roles, &it))
        });
        let (members, counterparties) = (members?, counterparties?);
        let build_record = |payment_id, parties| PaymentRecord {
            payment_id,
            member: members[0].clone(),
            counterparty: counterparties[0].clone(),
            amount: amount.text().to_owned(),
            currency: currency.to_string(),
            settlement_date: date.to_string(),
            ..parties
        };
        let second_readings = [header, transaction].map(Element::build_second_reading);
        let second_roots = match &second_readings {
            [None, None] => None,
            [left, right] => {
                Some([left.as_ref().unwrap_or(header), right.as_ref().unwrap_or(transaction)])
            }
        };
        let former_roots = second_roots.filter(|_| self.was_read_as_utf8);
        let former_roots = former_roots.unwrap_or([header, transaction]);
        let ids = ids.map(|it| it.derive_id(transaction, former_roots)).transpose()?;
        let TransactionIds { payment_id, former_id, references, number_offset, is_numbered } =
            ids.unwrap_or_default();
        let (mut parties, mut former_parties) = parties::collect_parties(header, transaction);
        if let Some([header, transaction]) = second_roots {
            let (second_parties, second_former_parties) =
                parties::collect_parties(header, transaction);
            parties::add_second_reading(&mut parties, &second_parties);
            if self.was_read_as_utf8 {
                former_parties = second_former_parties;
            }
        }
        let record = build_record(payment_id, parties);
        let mut former_records = Vec::new();
        let former = former_id.map(|id| build_record(id, former_parties));
        let converted_former = former.as_ref().and_then(split_converted_lists);
        for mut former in former.into_iter().chain(converted_former) {
            for member in &members {
                for counterparty in &counterparties {
                    (former.member, former.counterparty) = (member.clone(), counterparty.clone());
                    if former != record {
                        let message_references = references.clone() + FORMER_REFERENCES_SUFFIX;
                        former_records.push(PaymentRecord { message_references, ..former.clone() });
                    }
                }
            }
        }
        Ok((
            PaymentRecord { message_references: references, ..record },
            PaymentOrigin { former_records, number_offset, is_numbered },
        ))
    }
}

/// Bounds `header`, whose id and parties every payment gets a copy of.
fn check_header(header: &Element) -> Result<(), InputError> {
    check_header_size(header)?;
    check_no_nested_message(header)?;
    parties::check_header_parties(header)
}

/// Returns the minor units and the currency of an amount element.
fn parse_amount_element(element: &Element) -> Result<(u64, Currency), InputError> {
    let currency = parse_currency(element)?;
    let minor_units = parse_amount(element.text(), currency)
        .map_err(|error| element.build_error(&element.name, error))?;
    Ok((minor_units, currency))
}
