//! Shared test helpers.

#![allow(dead_code, reason = "each test binary uses a subset")]

use std::fmt::Debug;
use std::io::Write;
use std::path::{Path, PathBuf};

use curlew_formats::{InputError, PaymentOptions, read_payments};
use curlew_rules::PaymentRecord;
use proptest::test_runner::{Config, RngSeed};
use tempfile::NamedTempFile;

pub fn build_config() -> Config {
    Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

pub fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

pub fn write_file(content: impl AsRef<[u8]>) -> NamedTempFile {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(content.as_ref()).unwrap();
    file
}

pub fn read_records(content: impl AsRef<[u8]>) -> Result<Vec<PaymentRecord>, InputError> {
    let payments = read_payments(content.as_ref(), PaymentOptions::default())?;
    payments.map(|payment| Ok(payment?.1)).collect()
}

#[track_caller]
pub fn assert_error<T: Debug>(result: Result<T, InputError>, expected: &str) {
    let message = result.expect_err(expected).to_string();
    assert!(message.contains(expected), "expected {expected:?} in {message:?}");
}
