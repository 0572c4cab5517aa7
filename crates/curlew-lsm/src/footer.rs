//! The end of a run's file: the format version, the footer, the length of both, and their digest.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use curlew_crypto::{Digest, Hasher};
use serde::{Deserialize, Serialize};

use crate::page::Subtree;

const FORMAT_VERSION: u8 = 2;
const MAX_ENCODED_BYTES: u64 = u8::MAX as u64 + 1 + size_of::<Digest>() as u64;

/// The extension of a complete run.
pub(crate) const RUN_EXTENSION: &str = "run";
/// The extension of a run that is being written.
pub(crate) const TEMPORARY_EXTENSION: &str = "tmp";
/// The extension of a run that failed verification.
pub(crate) const CORRUPT_EXTENSION: &str = "corrupt";

/// Identifies the content of a store after a number of flushes. Merges do not change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version {
    pub(crate) flush_count: u64,
    pub(crate) digest: Digest,
}

impl Version {
    /// Returns the version after the flush of a run with `root`.
    pub(crate) fn derive_successor(self, root: &Subtree) -> Self {
        let digest = Hasher::new("lsm/version").chain(self.digest).chain(root.page.digest).finish();
        Self { flush_count: self.flush_count + 1, digest }
    }
}

/// States that writing the entries under `root` to version `start` gives version `end`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Footer {
    pub(crate) start: Version,
    pub(crate) end: Version,
    pub(crate) root: Subtree,
}

impl Footer {
    /// Files with equal names have equal content.
    pub(crate) fn get_file_name(&self) -> String {
        let (start, end) = (self.start.flush_count, self.end.flush_count);
        format!("{start:010}-{end:010}-{}.{RUN_EXTENSION}", &self.end.digest.to_string()[..16])
    }

    pub(crate) fn to_bytes(self) -> Vec<u8> {
        let body = postcard::to_extend(&self, vec![FORMAT_VERSION]).expect("a footer is encodable");
        let length = u8::try_from(body.len()).expect("a footer is below 256 bytes");
        [&body[..], &[length], &hash_body(&body).0].concat()
    }

    /// Returns `None` if `file` does not end with an intact footer.
    pub(crate) fn read_from(file: &File) -> io::Result<Option<Self>> {
        let file_length = file.metadata()?.len();
        let offset = file_length.saturating_sub(MAX_ENCODED_BYTES);
        let mut suffix = vec![0; (file_length - offset) as usize];
        file.read_exact_at(&mut suffix, offset)?;
        match verify_body(&suffix).and_then(<[u8]>::split_first) {
            Some((&FORMAT_VERSION, body)) => Ok(postcard::from_bytes(body).ok()),
            Some((actual, _)) => Err(io::Error::other(format!(
                "the format version is {actual}, expected {FORMAT_VERSION}"
            ))),
            None => Ok(None),
        }
    }
}

/// Returns the flush count of [`Footer::end`], if `path` has a name of [`Footer::get_file_name`].
pub(crate) fn parse_end_count(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.split('-').nth(1)?.parse().ok()
}

fn hash_body(body: &[u8]) -> Digest {
    Digest::compute("lsm/footer", body)
}

fn verify_body(suffix: &[u8]) -> Option<&[u8]> {
    let (remainder, digest) = suffix.split_last_chunk()?;
    let (&length, remainder) = remainder.split_last()?;
    let body = &remainder[remainder.len().checked_sub(length.into())?..];
    (hash_body(body) == Digest(*digest)).then_some(body)
}
