//! Records when each key of viewer tokens was replaced.
//!
//! The key follows from the configuration, so that all of a member's processes have the same one. A
//! configuration can return, and the tokens that its end has revoked must not.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use curlew_api::MAX_VIEWER_TOKEN_SECONDS;
use curlew_crypto::marker::{decode_marker, encode_marker};
use curlew_crypto::{Digest, Secret};
use curlew_disk::write_durably;
use curlew_http::ViewerSettings;
use serde::{Deserialize, Serialize};
use tracing::error;

const FILE_NAME: &str = "viewer-keys";

/// Keys are identified by their digests.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct KeyHistory {
    current_key: Option<Digest>,
    /// By key, the time after its latest replacement.
    end_unix_ms: BTreeMap<Digest, u64>,
    /// The time after the latest corruption of the file, which ends every key.
    corruption_unix_ms: u64,
}

pub(super) struct ViewerKeys {
    path: PathBuf,
    history: KeyHistory,
    /// The content of the file, if it is intact.
    stored_history: Option<KeyHistory>,
}

impl ViewerKeys {
    pub(super) fn open(data_directory: &Path, now_unix_ms: u64) -> Self {
        let path = data_directory.join(FILE_NAME);
        let stored_history = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Some(KeyHistory::default()),
            result => result.ok().and_then(|it| serde_json::from_str(decode_marker(&it)?).ok()),
        };
        let history = stored_history.clone().unwrap_or_else(|| {
            error!(?path, "the file is corrupt or unreadable, so all viewer tokens are revoked");
            KeyHistory { corruption_unix_ms: now_unix_ms + 1, ..KeyHistory::default() }
        });
        Self { path, history, stored_history }
    }

    /// Makes `secret` the current key, which revokes the tokens of any other.
    pub(super) fn select_key(&mut self, secret: Secret, now_unix_ms: u64) -> ViewerSettings {
        let key = Digest::compute("gateway/viewer-key", secret.expose());
        let history = &mut self.history;
        if let Some(previous) = history.current_key.replace(key).filter(|&it| it != key) {
            // After a step of the clock, the key's tokens can have a time of issue in the future.
            let end_unix_ms = history.get_min_issue_time(previous).max(now_unix_ms) + 1;
            (history.end_unix_ms)
                .retain(|_, end| *end + MAX_VIEWER_TOKEN_SECONDS * 1000 > now_unix_ms);
            history.end_unix_ms.insert(previous, end_unix_ms);
        }
        if self.stored_history.as_ref() != Some(history) {
            let text = serde_json::to_string(history).expect("a digest is a string in JSON");
            match write_durably(&self.path, encode_marker(&text).as_bytes()) {
                Ok(()) => self.stored_history = Some(history.clone()),
                // A full disk must not delay a revocation. The next call writes the file.
                Err(error) => error!(path = ?self.path, %error, "cannot record the viewer keys"),
            }
        }
        ViewerSettings { secret, min_issue_unix_ms: history.get_min_issue_time(key) }
    }
}

impl KeyHistory {
    fn get_min_issue_time(&self, key: Digest) -> u64 {
        self.end_unix_ms.get(&key).copied().unwrap_or(0).max(self.corruption_unix_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaced_key_stays_ended_after_restarts_and_corruption() {
        let directory = tempfile::tempdir().unwrap();
        let restart = |byte, now_unix_ms| {
            let mut keys = ViewerKeys::open(directory.path(), now_unix_ms);
            keys.select_key([byte; 32].into(), now_unix_ms).min_issue_unix_ms
        };
        assert_eq!([restart(1, 10), restart(1, 20), restart(2, 30)], [0; 3]);
        assert_eq!([restart(1, 40), restart(1, 50), restart(2, 5)], [31, 31, 41]);
        assert_eq!(restart(1, 6), 32);
        fs::write(directory.path().join(FILE_NAME), "{}").unwrap();
        assert_eq!([restart(1, 60), restart(3, 70)], [61; 2]);
    }
}
