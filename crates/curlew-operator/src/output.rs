//! Results as an aligned table, CSV or JSON, written row by row in bounded memory.

use std::borrow::Cow;
use std::io::{self, BufWriter, Stdout, Write};
use std::time::Duration;

use curlew_client::api::{Finality, PaymentStatus, RefusalReason, SanctionsMatch, Verdict};
use curlew_formats::escape_spreadsheet_text;
use serde::Serialize;
use unicode_width::UnicodeWidthStr;

/// The number of leading rows from which a table's column widths are computed.
const ALIGNMENT_ROW_COUNT: usize = 1000;

/// The value of `--output`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// Aligned columns.
    Table,
    /// Comma-separated values with a header row.
    Csv,
    /// JSON; a table is an array of objects.
    Json,
}

/// One value of a row.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(untagged)]
pub enum Cell<'a> {
    /// Untrusted text, which each format escapes.
    Text(&'a str),
    /// A signed decimal that this program formatted. It is a string in JSON, and never escaped.
    Decimal(&'a str),
    /// Untrusted texts, which are an array in JSON.
    List(&'a [String]),
    /// A count or a position.
    Integer(u64),
    /// A measurement.
    Number(f64),
    /// `true` or `false`.
    Boolean(bool),
    /// The name that the API gives the reason.
    Reason(RefusalReason),
    /// `null` in JSON, and empty otherwise.
    Missing,
}

impl<'a> From<&'a str> for Cell<'a> {
    fn from(text: &'a str) -> Self {
        Self::Text(text)
    }
}

impl From<u64> for Cell<'_> {
    fn from(integer: u64) -> Self {
        Self::Integer(integer)
    }
}

impl From<Verdict> for Cell<'_> {
    fn from(verdict: Verdict) -> Self {
        Self::Text(match verdict {
            Verdict::Pass => "pass",
            Verdict::Fail => "fail",
            Verdict::Pending => "pending",
            Verdict::WrittenOff => "written_off",
            Verdict::Unknown => "unknown",
            Verdict::Stale => "stale",
        })
    }
}

impl From<PaymentStatus> for Cell<'_> {
    fn from(status: PaymentStatus) -> Self {
        Self::Text(match status {
            PaymentStatus::Pending => "pending",
            PaymentStatus::Refused => "refused",
            PaymentStatus::Accepted => "accepted",
        })
    }
}

impl From<Finality> for Cell<'_> {
    fn from(finality: Finality) -> Self {
        Self::Text(match finality {
            Finality::Final => "final",
            Finality::Voidable => "voidable",
            Finality::Voided => "voided",
        })
    }
}

impl From<SanctionsMatch> for Cell<'_> {
    fn from(class: SanctionsMatch) -> Self {
        Self::Text(class.name())
    }
}

impl From<RefusalReason> for Cell<'_> {
    fn from(reason: RefusalReason) -> Self {
        Self::Reason(reason)
    }
}

impl From<f64> for Cell<'_> {
    fn from(number: f64) -> Self {
        Self::Number(number)
    }
}

impl From<bool> for Cell<'_> {
    fn from(boolean: bool) -> Self {
        Self::Boolean(boolean)
    }
}

impl<T: Into<Self>> From<Option<T>> for Cell<'_> {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Missing, Into::into)
    }
}

impl<'a> Cell<'a> {
    fn render(self, escape_text: fn(&str) -> Cow<'_, str>) -> Cow<'a, str> {
        match self {
            Self::Text(text) => escape_text(text),
            Self::Decimal(text) => text.into(),
            Self::List(texts) => {
                escape_text(&curlew_formats::format_list_cell(texts)).into_owned().into()
            }
            Self::Integer(integer) => integer.to_string().into(),
            Self::Number(number) => number.to_string().into(),
            Self::Boolean(boolean) => if boolean { "true" } else { "false" }.into(),
            Self::Reason(reason) => reason.to_string().into(),
            Self::Missing => "".into(),
        }
    }
}

/// Replaces the characters that would move a terminal's cursor or reorder its text with escapes.
pub fn escape_control_characters(text: &str) -> Cow<'_, str> {
    let is_control = |character: char| {
        character.is_control()
            || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    if !text.contains(is_control) {
        return text.into();
    }
    let mut escaped = String::new();
    for character in text.chars() {
        if is_control(character) {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped.into()
}

/// Writes the rows of one result. [`Self::finish`] completes the output.
pub struct RowWriter<W: Write = Stdout> {
    columns: Vec<String>,
    encoder: Encoder<W>,
}

enum Encoder<W: Write> {
    Table(TableEncoder<W>),
    Csv(Box<csv::Writer<W>>),
    Json { sink: BufWriter<W>, is_empty: bool },
}

impl RowWriter {
    /// Starts a result on stdout.
    pub fn open_stdout(format: Format, columns: &[&str]) -> io::Result<Self> {
        Self::new(io::stdout(), format, columns)
    }
}

impl<W: Write> RowWriter<W> {
    /// Starts a result with the header `columns` on `sink`.
    pub fn new(sink: W, format: Format, columns: &[&str]) -> io::Result<Self> {
        const BUFFER_BYTES: usize = 1 << 16;
        let encoder = match format {
            Format::Table => Encoder::Table(TableEncoder {
                sink: BufWriter::with_capacity(BUFFER_BYTES, sink),
                widths: vec![0; columns.len()],
                buffered_rows: Some(Vec::new()),
            }),
            Format::Csv => Encoder::Csv(Box::new(
                csv::WriterBuilder::new().buffer_capacity(BUFFER_BYTES).from_writer(sink),
            )),
            Format::Json => {
                Encoder::Json { sink: BufWriter::with_capacity(BUFFER_BYTES, sink), is_empty: true }
            }
        };
        let mut writer =
            Self { columns: columns.iter().map(|&name| name.to_owned()).collect(), encoder };
        if format != Format::Json {
            writer.write_row(&columns.iter().map(|&name| name.into()).collect::<Vec<_>>())?;
        }
        Ok(writer)
    }

    /// Appends a row with one cell for each column.
    pub fn write_row(&mut self, cells: &[Cell<'_>]) -> io::Result<()> {
        assert_eq!(cells.len(), self.columns.len(), "a row needs one cell for each column");
        match &mut self.encoder {
            Encoder::Table(table) => table.write_row(cells),
            Encoder::Csv(writer) => {
                for cell in cells {
                    writer
                        .write_field(cell.render(escape_spreadsheet_text).as_bytes())
                        .map_err(unwrap_csv_error)?;
                }
                writer.write_record(None::<&[u8]>).map_err(unwrap_csv_error)
            }
            Encoder::Json { sink, is_empty } => {
                sink.write_all(if std::mem::take(is_empty) { b"[\n" } else { b",\n" })?;
                let entries = self.columns.iter().zip(cells);
                let mut serializer = serde_json::Serializer::new(sink);
                Ok(serde::Serializer::collect_map(&mut serializer, entries)?)
            }
        }
    }

    /// Makes the rows written so far visible. This fixes a table's column widths.
    pub fn flush(&mut self) -> io::Result<()> {
        match &mut self.encoder {
            Encoder::Table(table) => table.write_buffered_rows().and_then(|()| table.sink.flush()),
            Encoder::Csv(writer) => writer.flush(),
            Encoder::Json { sink, .. } => sink.flush(),
        }
    }

    /// Flushes unless a table is still collecting the rows that determine its column widths.
    pub fn flush_if_streaming(&mut self) -> io::Result<()> {
        match &self.encoder {
            Encoder::Table(TableEncoder { buffered_rows: Some(_), .. }) => Ok(()),
            _ => self.flush(),
        }
    }

    /// Completes and flushes the output.
    pub fn finish(mut self) -> io::Result<()> {
        if let Encoder::Json { sink, is_empty } = &mut self.encoder {
            sink.write_all(if *is_empty { b"[]\n" } else { b"\n]\n" })?;
        }
        self.flush()
    }
}

/// Keeps the kind of an I/O error, which `From<csv::Error>` discards.
fn unwrap_csv_error(error: csv::Error) -> io::Error {
    match error.kind() {
        csv::ErrorKind::Io(source) => io::Error::new(source.kind(), error),
        _ => error.into(),
    }
}

struct TableEncoder<W: Write> {
    sink: BufWriter<W>,
    widths: Vec<usize>,
    /// The leading rows, until `widths` is fixed.
    buffered_rows: Option<Vec<Vec<String>>>,
}

impl<W: Write> TableEncoder<W> {
    fn write_row(&mut self, cells: &[Cell<'_>]) -> io::Result<()> {
        let texts = cells.iter().map(|cell| cell.render(escape_control_characters));
        let Some(rows) = &mut self.buffered_rows else {
            return self.write_line(texts);
        };
        let row: Vec<String> = texts.map(Cow::into_owned).collect();
        for (width, text) in self.widths.iter_mut().zip(&row) {
            *width = text.width().max(*width);
        }
        rows.push(row);
        if rows.len() > ALIGNMENT_ROW_COUNT {
            self.write_buffered_rows()?;
        }
        Ok(())
    }

    fn write_buffered_rows(&mut self) -> io::Result<()> {
        let rows = self.buffered_rows.take().unwrap_or_default();
        rows.iter().try_for_each(|row| self.write_line(row.iter()))
    }

    fn write_line(&mut self, texts: impl Iterator<Item = impl AsRef<str>>) -> io::Result<()> {
        const COLUMN_GAP: usize = 2;
        // Padding is deferred to the next non-empty cell, so that no line ends in spaces.
        let mut padding = 0;
        for (text, width) in texts.zip(&self.widths) {
            let text = text.as_ref();
            if !text.is_empty() {
                write!(self.sink, "{:padding$}{text}", "")?;
                padding = 0;
            }
            padding += width.saturating_sub(text.width()) + COLUMN_GAP;
        }
        writeln!(self.sink)
    }
}

/// Converts to milliseconds with 3 decimals.
pub fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

/// Prints `value` as indented JSON on stdout.
pub fn print_json(value: &impl Serialize) -> io::Result<()> {
    let mut stdout = BufWriter::new(io::stdout());
    serde_json::to_writer_pretty(&mut stdout, value)?;
    writeln!(stdout)?;
    stdout.flush()
}

/// Prints one object: as it is in JSON, and otherwise as `key,value` rows with dotted keys.
pub fn print_object(format: Format, object: &impl Serialize) -> io::Result<()> {
    if format == Format::Json {
        return print_json(object);
    }
    let mut writer = RowWriter::open_stdout(format, &["key", "value"])?;
    write_leaves(&mut writer, "", &serde_json::to_value(object)?)?;
    writer.finish()
}

/// Prints `object` for a command that has no result on stdout unless `--output` is given.
pub fn print_if_requested(output: Option<Format>, object: &impl Serialize) -> io::Result<()> {
    output.map_or(Ok(()), |format| print_object(format, object))
}

fn write_leaves(
    writer: &mut RowWriter<impl Write>,
    key: &str,
    value: &serde_json::Value,
) -> io::Result<()> {
    use serde_json::Value;
    let join = |child: &dyn std::fmt::Display| match key {
        "" => child.to_string(),
        _ => format!("{key}.{child}"),
    };
    let cell = match value {
        Value::Object(fields) => {
            return fields.iter().try_for_each(|(name, v)| write_leaves(writer, &join(name), v));
        }
        Value::Array(elements) => {
            let mut elements = elements.iter().enumerate();
            return elements.try_for_each(|(index, v)| write_leaves(writer, &join(&index), v));
        }
        Value::Null => Cell::Missing,
        Value::Bool(boolean) => Cell::Boolean(*boolean),
        Value::Number(number) => number.as_u64().map_or(number.as_f64().into(), Cell::Integer),
        Value::String(text) => Cell::Text(text),
    };
    writer.write_row(&[key.into(), cell])
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn render(format: Format, rows: &[[Cell<'_>; 2]]) -> String {
        let mut bytes = Vec::new();
        let mut writer = RowWriter::new(&mut bytes, format, &["id", "position"]).unwrap();
        rows.iter().for_each(|row| writer.write_row(row).unwrap());
        writer.finish().unwrap();
        String::from_utf8(bytes).unwrap()
    }

    #[test]
    fn table_aligns_by_display_width() {
        let rows = [["支払い".into(), 7.into()], ["a".into(), Cell::Missing]];
        assert_eq!(render(Format::Table, &rows), "id      position\n支払い  7\na\n");
    }

    #[test]
    fn table_keeps_rows_beyond_the_alignment_buffer() {
        let rows = vec![["a".into(), 1.into()]; 2 * ALIGNMENT_ROW_COUNT];
        assert_eq!(render(Format::Table, &rows).lines().count(), rows.len() + 1);
    }

    #[test]
    fn csv_neutralizes_formulas() {
        let rows = [["=1+1".into(), 1.into()], ["a,\"b\"".into(), Cell::Missing]];
        assert_eq!(render(Format::Csv, &rows), "id,position\n'=1+1,1\n\"a,\"\"b\"\"\",\n");
    }

    #[test]
    fn empty_result_is_a_header_or_an_empty_array() {
        assert_eq!(render(Format::Csv, &[]), "id,position\n");
        assert_eq!(render(Format::Json, &[]), "[]\n");
    }

    #[test]
    fn nested_object_is_flattened_to_dotted_keys() {
        let mut bytes = Vec::new();
        let mut writer = RowWriter::new(&mut bytes, Format::Csv, &["key", "value"]).unwrap();
        write_leaves(&mut writer, "", &serde_json::json!({"a": {"b": [1, 2.5]}})).unwrap();
        writer.finish().unwrap();
        assert_eq!(bytes, b"key,value\na.b.0,1\na.b.1,2.5\n");
    }

    proptest! {
        #[test]
        fn json_round_trips_any_text(text in "(?s).*") {
            let output = render(Format::Json, &[[text.as_str().into(), Cell::Missing]]);
            let actual: serde_json::Value = serde_json::from_str(&output).unwrap();
            prop_assert_eq!(actual, serde_json::json!([{"id": text, "position": null}]));
        }

        #[test]
        fn table_row_is_one_line_without_control_characters(text in "(?s).*") {
            let output = render(Format::Table, &[[text.as_str().into(), 1.into()]]);
            prop_assert_eq!(output.matches(char::is_control).collect::<Vec<_>>(), ["\n", "\n"]);
        }
    }
}
