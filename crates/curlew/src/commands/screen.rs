//! `curlew screen`.

use std::path::PathBuf;

use clap::Args;
use curlew_formats::read_exemptions;

use crate::output::{Format, RowWriter};
use crate::policy::read_sanctions_lists;

#[derive(Args)]
pub struct ScreenArguments {
    /// A sanctions list; repeat it for several
    #[arg(long, value_name = "FILE", required = true)]
    sanctions: Vec<PathBuf>,
    /// Names or identifiers that are cleared as false positives, one a line
    #[arg(long, value_name = "FILE")]
    exempt: Option<PathBuf>,
    /// Identifiers or names
    #[arg(value_name = "IDENTIFIER", required = true)]
    queries: Vec<String>,
}

pub fn run_screen(arguments: &ScreenArguments, format: Format) -> anyhow::Result<()> {
    let mut lists = read_sanctions_lists(&arguments.sanctions)?;
    if let Some(exemptions) = arguments.exempt.as_ref().map(read_exemptions).transpose()? {
        lists.iter_mut().for_each(|list| list.remove_keys(&exemptions));
    }
    let mut writer = RowWriter::open_stdout(format, &["query", "listed", "entry"])?;
    for query in &arguments.queries {
        let entry = lists.iter().find_map(|list| list.find_entry(query)).map(ToString::to_string);
        let matched_lists = lists.iter().filter(|list| list.find_entry(query).is_some());
        let assumptions: Option<Vec<_>> =
            matched_lists.map(|it| it.find_assumption(query)).collect();
        if let Some([assumption, ..]) = assumptions.as_deref() {
            print_notice!("warning: {query:?} {assumption}");
        }
        writer.write_row(&[
            query.as_str().into(),
            entry.is_some().into(),
            entry.as_deref().into(),
        ])?;
    }
    Ok(writer.finish()?)
}
