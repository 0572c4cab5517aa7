//! Dates in the spellings of spreadsheets.

use curlew_rules::{DateError, SettlementDate};
use jiff::civil::Date;

use super::convention::Convention;
use crate::InputError;

/// `strptime` formats that have one reading.
const UNAMBIGUOUS_FORMATS: [&str; 11] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d.%m.%Y",
    "%d %b %Y",
    "%d %B %Y",
    "%d-%b-%Y",
    "%b %d, %Y",
    "%B %d, %Y",
    "%b %d %Y",
    "%B %d %Y",
];

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum FieldOrder {
    #[default]
    DayFirst,
    MonthFirst,
}

/// Rewrites the dates of one file as `YYYY-MM-DD`.
#[derive(Default)]
pub(crate) struct DateReader {
    order: Convention<FieldOrder>,
    /// The last cell and its result. Consecutive rows mostly have the same date.
    cache: Option<(String, String)>,
}

impl DateReader {
    /// Learns the file's order of day and month from `cell`, if `cell` is valid in only one order.
    pub(crate) fn observe_cell(&mut self, cell: &str) {
        match parse_in_both_orders(remove_time(cell)) {
            [Some(_), None] => self.order.record_evidence(FieldOrder::DayFirst),
            [None, Some(_)] => self.order.record_evidence(FieldOrder::MonthFirst),
            _ => {}
        }
    }

    /// If `cell` `may_be_truncated`, it must not be the start of another date.
    pub(crate) fn read_cell(
        &mut self,
        cell: &str,
        may_be_truncated: bool,
    ) -> Result<String, InputError> {
        if may_be_truncated
            && is_date(cell)
            && is_date(&format!("{cell}0"))
            && remove_time(cell) == cell
        {
            return Err(InputError::new(
                "the file ends within a date that may lack the second digit of its day; if the file is \
                 complete, write the day with 2 digits",
            ));
        }
        if let Some((cached_cell, text)) = &self.cache
            && cached_cell == cell
        {
            return Ok(text.clone());
        }
        if cell.parse::<SettlementDate>().is_ok() {
            return Ok(cell.to_owned());
        }
        let text = self.parse_cell(cell)?.to_string();
        self.cache = Some((cell.to_owned(), text.clone()));
        Ok(text)
    }

    fn parse_cell(&mut self, cell: &str) -> Result<SettlementDate, InputError> {
        self.observe_cell(cell);
        let text = remove_time(cell);
        match (parse_in_both_orders(text), self.order) {
            ([None, None], _) => {
                parse_unambiguous_date(text).ok_or_else(|| InputError::new(DateError))
            }
            ([Some(date), Some(other_date)], _) if date == other_date => Ok(date),
            ([Some(date), _], Convention::Known(FieldOrder::DayFirst))
            | ([_, Some(date)], Convention::Known(FieldOrder::MonthFirst)) => Ok(date),
            _ => Err(InputError::new(
                "is ambiguous: the file does not show whether the day or the month comes first; \
                 write dates as YYYY-MM-DD",
            )),
        }
    }
}

/// Whether `cell` is a date in any accepted spelling.
pub(crate) fn is_date(cell: &str) -> bool {
    let text = remove_time(cell);
    parse_in_both_orders(text) != [None, None] || parse_unambiguous_date(text).is_some()
}

fn parse_unambiguous_date(text: &str) -> Option<SettlementDate> {
    (UNAMBIGUOUS_FORMATS.iter())
        .chain((text.len() == 8).then_some(&"%Y%m%d"))
        .find_map(|format| parse_date(format, text))
}

/// Removes a time of day, such as the `00:00:00` that database exports append.
fn remove_time(cell: &str) -> &str {
    if let [date @ .., b'T', b'0'..=b'2', b'0'..=b'9'] =
        cell.as_bytes().get(..11).unwrap_or_default()
        && date.iter().all(u8::is_ascii_digit)
    {
        return &cell[..date.len()];
    }
    let Some((before_colon, _)) = cell.split_once(':') else { return cell };
    let before_hour = before_colon.trim_end_matches(|character: char| character.is_ascii_digit());
    before_hour.strip_suffix([' ', 'T']).map_or(cell, |date| date.trim_end_matches([' ', ',']))
}

/// Returns the readings of `text` with the day first and with the month first.
fn parse_in_both_orders(text: &str) -> [Option<SettlementDate>; 2] {
    let formats =
        if text.contains('/') { ["%d/%m/%Y", "%m/%d/%Y"] } else { ["%d-%m-%Y", "%m-%d-%Y"] };
    formats.map(|format| parse_date(format, text))
}

fn parse_date(format: &str, text: &str) -> Option<SettlementDate> {
    Date::strptime(format, text).ok()?.try_into().ok()
}
