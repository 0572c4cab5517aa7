//! The checks and seeds of the fuzz targets, described in `README.md`.
//!
//! Each `check_*` function panics on a violation, and returns `None` for input that was rejected.

mod allocator;
pub mod files;
pub mod jobs;
pub mod ledger;
pub mod maintenance;
pub mod nodes;
pub mod proof;
pub mod protocol;
mod recording;
pub mod rules;
pub mod storage;
pub mod streams;
pub mod vault;

/// A target's name, its check, and a function that creates inputs which the check accepts.
pub type Target = (&'static str, fn(&[u8]) -> Option<()>, fn() -> Vec<Vec<u8>>);

/// Every target.
pub const TARGETS: &[Target] = &[
    ("protocol_codec", protocol::check_protocol_codec, protocol::create_protocol_codec_seeds),
    ("ledger", ledger::check_ledger, ledger::create_ledger_seeds),
    ("auditor", nodes::check_auditor, nodes::create_auditor_seeds),
    ("gateway", nodes::check_gateway, nodes::create_gateway_seeds),
    ("certificate", protocol::check_certificate, protocol::create_certificate_seeds),
    (
        "maintenance_ledger",
        maintenance::check_maintenance_ledger,
        maintenance::create_maintenance_ledger_seeds,
    ),
    (
        "maintenance_certificate",
        maintenance::check_maintenance_certificate,
        maintenance::create_maintenance_certificate_seeds,
    ),
    ("job_messages", jobs::check_job_messages, jobs::create_job_messages_seeds),
    ("genesis", protocol::check_genesis, protocol::create_genesis_seeds),
    ("share", proof::check_share, proof::create_share_seeds),
    ("holding", proof::check_holding, proof::create_holding_seeds),
    ("policy", rules::check_policy, rules::create_policy_seeds),
    ("values", rules::check_values, rules::create_values_seeds),
    ("payments_file", files::check_payments_file, files::create_payments_file_seeds),
    ("balances_file", files::check_balances_file, files::create_balances_file_seeds),
    ("limits_file", files::check_limits_file, files::create_limits_file_seeds),
    ("sanctions_file", files::check_sanctions_file, files::create_sanctions_file_seeds),
    ("transport_frames", streams::check_transport_frames, streams::create_transport_frames_seeds),
    ("client_lines", streams::check_client_lines, streams::create_client_lines_seeds),
    ("payment_json", streams::check_payment_json, streams::create_payment_json_seeds),
    ("share_store", storage::check_share_store, storage::create_share_store_seeds),
    ("vault_files", vault::check_vault_files, vault::create_vault_files_seeds),
    (
        "consensus_archive",
        storage::check_consensus_archive,
        storage::create_consensus_archive_seeds,
    ),
    ("consensus_codec", storage::check_consensus_codec, storage::create_consensus_codec_seeds),
];

/// Requires that the output of `transcode`, which decodes and encodes, is its own fixed point. The
/// input need not be, since an integer has several encodings.
fn check_round_trip(input: &[u8], transcode: impl Fn(&[u8]) -> Option<Vec<u8>>) -> Option<()> {
    let encoding = transcode(input)?;
    assert_eq!(transcode(&encoding), Some(encoding));
    Some(())
}

/// Applies [`check_round_trip`] with each of `transcoders`, and accepts `input` if one does.
fn check_round_trips<F: Fn(&[u8]) -> Option<Vec<u8>>>(
    input: &[u8],
    transcoders: &[F],
) -> Option<()> {
    transcoders.iter().filter_map(|transcode| check_round_trip(input, transcode)).max()
}
