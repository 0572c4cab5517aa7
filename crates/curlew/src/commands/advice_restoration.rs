//! `curlew gateway restore-advices`.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use curlew_node::config::ConfigFile;

use crate::output::{Format, print_if_requested};

#[derive(Args)]
pub struct RestoreArguments {
    /// The position of every advice that the member has accepted, one a line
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
        read_positions(&file)?.try_fold(0_u64, |count, position| position.map(|_| count + 1))?;
    curlew_node::restore_advices(&ConfigFile::load(&config)?, read_positions(&file)?)?;
    print_notice!("restored positions: {count}");
    Ok(print_if_requested(output, &serde_json::json!({ "restored_position_count": count }))?)
}

/// Skips empty lines and the header `position`.
fn read_positions(path: &Path) -> anyhow::Result<impl Iterator<Item = anyhow::Result<u64>>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse_line = |line: std::io::Result<String>| {
        let line = line?;
        let text = line.trim_start_matches('\u{feff}').trim();
        let has_position = !text.is_empty() && !text.eq_ignore_ascii_case("position");
        has_position.then(|| text.parse().context("expected a position")).transpose()
    };
    Ok((1_u64..).zip(BufReader::new(file).lines()).filter_map(move |(number, line)| {
        parse_line(line).with_context(|| format!("{}: line {number}", path.display())).transpose()
    }))
}
