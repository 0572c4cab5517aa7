//! `curlew gateway restore-advices`.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use csv::StringRecord;
use curlew_node::AcceptedAdvice;
use curlew_node::config::ConfigFile;

use crate::output::{Format, print_if_requested};

#[derive(Args)]
pub struct RestoreArguments {
    /// The position of every advice that the member has accepted, one a line, or a CSV file with the
    /// header `position,idempotency_key`
    file: PathBuf,
    /// The gateway's TOML configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_restoration(
    RestoreArguments { file, config }: RestoreArguments,
    output: Option<Format>,
) -> anyhow::Result<()> {
    // A pipe would be empty the second time, and the log would count as complete without it.
    anyhow::ensure!(file.is_file(), "{} is not a regular file", file.display());
    let count =
        read_advices(&file)?.try_fold(0_u64, |count, position| position.map(|_| count + 1))?;
    curlew_node::restore_advices(&ConfigFile::load(&config)?, read_advices(&file)?)?;
    print_notice!("restored positions: {count}");
    Ok(print_if_requested(output, &serde_json::json!({ "restored_position_count": count }))?)
}

/// Skips empty lines and a header that starts with `position`.
fn read_advices(
    path: &Path,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<AcceptedAdvice>>> {
    let reader = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_path(path);
    let describe = move || format!("cannot read {}", path.display());
    let mut column_count = 1;
    let parse_row = move |row: csv::Result<StringRecord>| {
        let row = row.with_context(describe)?;
        let number = row.position().map_or(0, csv::Position::line);
        parse_advice(&row, &mut column_count)
            .with_context(|| format!("{}: line {number}", path.display()))
    };
    Ok(reader.with_context(describe)?.into_records().map(parse_row).filter_map(Result::transpose))
}

/// Only a header raises `column_count`, so that `1,234` is not read as position 1 with a key.
fn parse_advice(
    row: &StringRecord,
    column_count: &mut usize,
) -> anyhow::Result<Option<AcceptedAdvice>> {
    let (text, key) = (row[0].trim(), row.get(1).filter(|key| !key.is_empty()));
    let is_header = text.eq_ignore_ascii_case("position");
    if is_header && key.is_some_and(|it| it.trim().eq_ignore_ascii_case("idempotency_key")) {
        *column_count = 2;
    }
    if is_header || row.iter().all(|field| field.trim().is_empty()) {
        return Ok(None);
    }
    anyhow::ensure!(
        row.len() <= *column_count,
        "the row has {} columns, expected only a position, or two under the header \
         position,idempotency_key",
        row.len()
    );
    let position = text.parse().context("expected a position")?;
    Ok(Some(AcceptedAdvice { position, idempotency_key: key.map(str::to_owned) }))
}
