//! Prints daily verdicts. A verdict's cell is its value, and its marks have a column of their own.

use std::io;

use curlew_client::api::{DailyMark, DailyVerdicts, DayReport};
use curlew_rules::SettlementDate;

use crate::output::{Cell, Format, RowWriter};

const COLUMNS: [&str; 10] = [
    "member",
    "currency",
    "settlement_date",
    "daily_exposure",
    "daily_conservation",
    "checkpoint",
    "last_position",
    "policy_version",
    "daily_exposure_marks",
    "daily_conservation_marks",
];

/// The columns that a report has only in JSON.
const SOURCE_COLUMNS: [&str; 3] = ["checkpoint", "last_position", "policy_version"];

/// Writes some of the [`COLUMNS`].
pub struct VerdictWriter<W: io::Write> {
    writer: RowWriter<W>,
    columns: Vec<&'static str>,
}

/// Writes `report`. Tables and CSV have the columns of the marks only if a verdict has one. A missing
/// statement is routine, so it does not change the header that a script reads.
pub fn write_report(sink: impl io::Write, format: Format, report: &DayReport) -> io::Result<()> {
    let has_marks = (report.verdicts.iter().flat_map(list_marks).flatten())
        .any(|&mark| format == Format::Table || mark != DailyMark::MissingStatement);
    if report
        .verdicts
        .iter()
        .flat_map(list_marks)
        .any(|marks| marks.contains(&DailyMark::WrittenOff))
    {
        print_notice!(
            "warning: rules marked written_off were not evaluated, because a transaction has lost its \
             holders. Their `fail` is no finding against the member."
        );
    }
    let mut writer = VerdictWriter::new(sink, format, |column| {
        format == Format::Json
            || !SOURCE_COLUMNS.contains(column) && (has_marks || !column.ends_with("_marks"))
    })?;
    writer.write_rows(report.settlement_date, &report.verdicts)?;
    writer.finish()
}

impl<W: io::Write> VerdictWriter<W> {
    /// Returns a writer of intraday verdicts, which lack `daily_conservation`.
    pub fn for_exposure(sink: W, format: Format) -> io::Result<Self> {
        Self::new(sink, format, |column| !column.starts_with("daily_conservation"))
    }

    fn new(sink: W, format: Format, is_selected: impl Fn(&&str) -> bool) -> io::Result<Self> {
        let columns = Vec::from_iter(COLUMNS.into_iter().filter(is_selected));
        Ok(Self { writer: RowWriter::new(sink, format, &columns)?, columns })
    }

    /// Writes the `rows` of `date`.
    pub fn write_rows(&mut self, date: SettlementDate, rows: &[DailyVerdicts]) -> io::Result<()> {
        for row in rows {
            let [date, currency] = [date.to_string(), row.currency.to_string()];
            let [exposure_marks, conservation_marks] = list_marks(row).map(|marks| {
                marks.iter().map(DailyMark::to_string).reduce(|all, mark| format!("{all} {mark}"))
            });
            let cells: [Cell<'_>; COLUMNS.len()] = [
                row.member.as_str().into(),
                currency.as_str().into(),
                date.as_str().into(),
                row.daily_exposure.into(),
                row.daily_conservation.into(),
                row.checkpoint.into(),
                row.last_position.into(),
                row.policy_version.into(),
                exposure_marks.as_deref().into(),
                conservation_marks.as_deref().into(),
            ];
            let cells = COLUMNS.iter().zip(cells).filter(|(name, _)| self.columns.contains(name));
            self.writer.write_row(&Vec::from_iter(cells.map(|(_, cell)| cell)))?;
        }
        Ok(())
    }

    /// Ends the output.
    pub fn finish(self) -> io::Result<()> {
        self.writer.finish()
    }
}

fn list_marks(row: &DailyVerdicts) -> [&[DailyMark]; 2] {
    [&row.daily_exposure_marks, &row.daily_conservation_marks]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mark_never_hides_a_verdict() {
        let report = serde_json::json!({
            "settlement_date": "2027-01-08",
            "status": "closed",
            "verdicts": [{
                "member": "m01", "currency": "EUR",
                "daily_exposure": "fail", "daily_exposure_marks": ["unverified"],
                "daily_conservation": "pass", "daily_conservation_marks": [],
                "unverified": true, "unauthenticated": false,
                "checkpoint": 1, "last_position": 1, "policy_version": 1,
            }],
        });
        let mut output = Vec::new();
        write_report(&mut output, Format::Csv, &serde_json::from_value(report).unwrap()).unwrap();
        let expected = "member,currency,settlement_date,daily_exposure,daily_conservation,\
                        daily_exposure_marks,daily_conservation_marks\n\
                        m01,EUR,2027-01-08,fail,pass,unverified,\n";
        assert_eq!(String::from_utf8(output).unwrap(), expected);
    }
}
