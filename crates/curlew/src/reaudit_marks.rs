//! The marks and the scope of re-audit verdicts in the rows of `verdicts`, `lookup` and `advice verify`.

use curlew_client::api::{LatestReaudit, LatestReaudits, SanctionsMatch};

use crate::output::Format;

fn format_marks(latest: Option<LatestReaudit>) -> Option<&'static str> {
    // Indexed by one bit for each mark.
    const MARKS: [&str; 8] = [
        "",
        "unverified",
        "unauthenticated",
        "unverified unauthenticated",
        "earlier_key_encoding",
        "unverified earlier_key_encoding",
        "unauthenticated earlier_key_encoding",
        "unverified unauthenticated earlier_key_encoding",
    ];
    let LatestReaudit { unverified, unauthenticated, earlier_key_encoding, .. } = latest?;
    let index = usize::from(unverified)
        | usize::from(unauthenticated) << 1
        | usize::from(earlier_key_encoding) << 2;
    (index > 0).then_some(MARKS[index])
}

/// Returns the marks of the limit's and the sanctions' re-audit of `position`. Only JSON has their columns, so
/// for another `format` it prints them on stderr.
pub fn report_marks(
    format: Format,
    position: u64,
    reaudits: LatestReaudits,
) -> [Option<&'static str>; 2] {
    [("counterparty_limit", reaudits.counterparty_limit), ("sanctions", reaudits.sanctions)].map(
        |(rule, latest)| {
            let marks = format_marks(latest)?;
            if format != Format::Json {
                print_notice!("warning: {rule}_reaudit of position {position} is marked: {marks}");
            }
            Some(marks)
        },
    )
}

/// Returns the cell `sanctions_reaudit_scope`, which every format has beside a verdict.
pub fn format_scope(reaudits: LatestReaudits) -> Option<&'static str> {
    let LatestReaudit { stored_keys_only, sanctions_match, .. } = reaudits.sanctions?;
    stored_keys_only.then_some("stored_keys_only").or(sanctions_match.map(SanctionsMatch::name))
}
