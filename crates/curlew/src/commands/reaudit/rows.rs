//! Prints the verdicts of a re-audit, and the warnings about their marks.

use curlew_client::api;
use curlew_messages::Network;
use curlew_messages::maintenance::reaudit::{KeyEncodingStart, Rule, RuleResult, RuleVersion};
use curlew_rules::MemberId;

use crate::output::{Format, RowWriter};

/// Only JSON has the last three columns.
const COLUMNS: [&str; 10] = [
    "position",
    "member",
    "rule",
    "policy_version",
    "verdict",
    "stored_keys_only",
    "sanctions_match",
    "unverified",
    "unauthenticated",
    "earlier_key_encoding",
];

pub(super) fn count_columns(format: Format) -> usize {
    COLUMNS.len() - if format == Format::Json { 0 } else { 3 }
}

pub(super) fn open_rows(format: Format) -> std::io::Result<RowWriter> {
    RowWriter::open_stdout(format, &COLUMNS[..count_columns(format)])
}

/// The numbers of printed verdicts, and of those with the marks that only JSON shows.
#[derive(Default)]
pub(super) struct MarkCounts {
    pub(super) first_stored_position: u64,
    pub(super) total: u64,
    /// The verdicts from `first_stored_position` on.
    pub(super) stored: u64,
    pub(super) unverified: u64,
    pub(super) unauthenticated: u64,
    pub(super) earlier_key_encoding: u64,
}

impl MarkCounts {
    pub(super) fn add_results(&mut self, network: &Network, rule: Rule, results: &[RuleResult]) {
        let encoding_start = KeyEncodingStart::from_network(network);
        for result in results {
            self.total += 1;
            self.stored += u64::from(result.position >= self.first_stored_position);
            self.unverified += u64::from(result.is_unverified);
            self.unauthenticated += u64::from(result.is_unauthenticated);
            self.earlier_key_encoding += u64::from(encoding_start.is_marked(rule, result.position));
        }
    }

    pub(super) fn print_warnings(&self) {
        if let count @ 1.. = self.unverified {
            print_notice!(
                "warning: {count} verdicts are on records that moved from 4 or 5 holders without a check"
            );
        }
        if let count @ 1.. = self.unauthenticated {
            print_notice!(
                "warning: {count} records do not match their authenticators, so they fail without an evaluation"
            );
        }
        if let count @ 1.. = self.earlier_key_encoding {
            print_notice!(
                "warning: {count} verdicts are marked earlier_key_encoding: their payments have the screening \
                 keys of an earlier release, and may get another verdict from `curlew screen`"
            );
        }
    }
}

/// `senders` has the member of each position from that of the first of `results` on.
pub(super) fn write_rows(
    rows: &mut RowWriter,
    format: Format,
    network: &Network,
    RuleVersion { rule, policy }: RuleVersion,
    results: &[RuleResult],
    senders: &[MemberId],
) -> anyhow::Result<()> {
    let encoding_start = KeyEncodingStart::from_network(network);
    for result in results {
        let member = senders[(result.position - results[0].position) as usize];
        let cells = [
            result.position.into(),
            network.member_directory().get_name(member).into(),
            rule.name().into(),
            policy.version.into(),
            api::Verdict::from(result.passes).into(),
            rule.covers_stored_keys_only(result.passes).into(),
            rule.select_match_mark(result.passes).into(),
            result.is_unverified.into(),
            result.is_unauthenticated.into(),
            encoding_start.is_marked(rule, result.position).into(),
        ];
        rows.write_row(&cells[..count_columns(format)])?;
    }
    Ok(rows.flush_if_streaming()?)
}
