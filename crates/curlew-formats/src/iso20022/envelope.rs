//! Finds the messages of a file among envelopes and application headers, and refuses whatever else may
//! hold a payment or a balance.

use crate::InputError;
use crate::xml::{Element, XmlReader};

/// The parts of a business message, which no envelope has.
const CONTENT_ELEMENTS: [&str; 6] = ["GrpHdr", "CdtTrfTxInf", "PmtId", "Stmt", "Bal", "Ntry"];

/// The messages that a reader takes.
#[derive(Clone, Copy)]
pub(crate) struct MessageType {
    pub(crate) description: &'static str,
    pub(crate) element_names: &'static [&'static str],
}

/// A message element that the reader has entered.
pub(crate) struct MessageStart {
    pub(crate) element: Element,
    pub(crate) application_header: Option<Element>,
}

pub(crate) struct MessageFinder {
    message_type: MessageType,
    message_count: usize,
    /// The application headers, without those of batches.
    header_count: usize,
    /// The headers of envelopes that repeat an amount. Each needs a message.
    amount_header_count: usize,
}

impl MessageFinder {
    pub(crate) fn new(message_type: MessageType) -> Self {
        Self { message_type, message_count: 0, header_count: 0, amount_header_count: 0 }
    }

    /// Skips envelopes and application headers up to the next message element.
    pub(crate) fn enter_message(
        &mut self,
        reader: &mut XmlReader,
    ) -> Result<Option<MessageStart>, InputError> {
        let MessageType { description, element_names } = self.message_type;
        let (mut is_in_document, mut application_header) = (false, None);
        // The depth of the open header of an envelope, and whether that header has an amount.
        let (mut header_depth, mut has_amount) = (None, false);
        // The depth of the latest `AppHdr`, and of the next element if it descends from the next sibling.
        let mut batch_depths = None;
        while let Some(element) = reader.enter_element()? {
            let (name, depth) = (element.name.as_str(), reader.get_depth());
            if element_names.contains(&name) {
                self.message_count += 1;
                return Ok(Some(MessageStart { element, application_header }));
            }
            if header_depth.is_none_or(|header_depth| depth <= header_depth) {
                (header_depth, has_amount) = (is_envelope_header(name).then_some(depth), false);
            }
            let is_amount = !element.get_attribute("Ccy").is_empty() && !name.starts_with("Ttl");
            if CONTENT_ELEMENTS.contains(&name)
                || (is_amount && header_depth.is_none())
                || (is_in_document && !matches!(name, "AppHdr" | "Document"))
            {
                let cause = format!("unsupported message type, expected {description}");
                return Err(element.build_error(name, cause));
            }
            is_in_document = name == "Document";
            self.amount_header_count += usize::from(is_amount && !has_amount);
            has_amount |= is_amount;
            batch_depths = batch_depths
                .filter(|&(_, expected_depth)| depth == expected_depth)
                .map(|(batch_depth, _)| (batch_depth, depth + 1));
            if name == "AppHdr" {
                // The previous header is a batch's if the content after it starts with this header.
                let is_in_batch = batch_depths.is_some_and(|(batch_depth, _)| depth > batch_depth);
                self.header_count += usize::from(!is_in_batch);
                batch_depths = Some((depth, depth));
                let header = reader.read_content(element)?;
                check_no_nested_message(&header)?;
                application_header = Some(header);
            }
        }
        if self.message_count == 0 {
            return Err(InputError::new(format!("the XML holds no {description} message")));
        }
        if self.header_count > self.message_count {
            let Self { header_count, message_count, .. } = self;
            let cause = format!(
                "occurs {header_count} times, but the file has {message_count} {description} messages"
            );
            return Err(InputError::new(cause).with_field("AppHdr"));
        }
        if self.amount_header_count > self.message_count {
            let Self { amount_header_count, message_count, .. } = self;
            return Err(InputError::new(format!(
                "{amount_header_count} envelope headers have an amount, but the file has \
                 {message_count} {description} messages"
            )));
        }
        Ok(None)
    }
}

/// ISO 20022 abbreviates these words, so no part of an unsupported message has such a name.
fn is_envelope_header(element_name: &str) -> bool {
    let name = element_name.to_ascii_lowercase();
    ["header", "meta", "metadata"].iter().any(|ending| name.ends_with(ending))
}

/// Fails if a message, a transaction or a statement is nested in `parent`, where it would not be read.
pub(crate) fn check_no_nested_message(parent: &Element) -> Result<(), InputError> {
    let mut result = Ok(());
    parent.visit_descendants(&mut |_, element| {
        if result.is_ok() && matches!(element.name.as_str(), "GrpHdr" | "CdtTrfTxInf" | "Stmt") {
            result =
                Err(element.build_error(&element.name, format!("is nested in {}", parent.name)));
        }
    });
    result
}
