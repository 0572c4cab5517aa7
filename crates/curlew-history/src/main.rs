//! Checks a history in JSON lines from the standard input.

use std::error::Error;
use std::process::ExitCode;

use curlew_history::{check_history, read_records};

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let records = read_records(std::io::stdin().lock()).map_err(|error| error.to_string())?;
    let report = check_history(&records).map_err(|error| error.to_string())?;
    report.violations.iter().for_each(|violation| println!("{violation}"));
    println!("{report}");
    // Freeing the records of millions of payments takes many seconds.
    std::mem::forget(records);
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
