//! Expiring read-only bearer tokens for the web page. A token is its times of expiry and of issue with an
//! HMAC, so the gateway stores none and a token survives a restart.

use std::time::SystemTime;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use curlew_crypto::Secret;

const PREFIX: &str = "curlew_viewer_";
const TAG_LENGTH: usize = 24;

/// Selects the valid viewer tokens.
#[derive(Clone, Debug)]
pub struct ViewerSettings {
    /// The key of the tokens. Another key revokes those that were issued.
    pub secret: Secret,
    /// The tokens that were issued before this time are revoked.
    pub min_issue_unix_ms: u64,
}

pub(crate) struct ViewerKey {
    key: hmac::Key,
    min_issue_unix_ms: u64,
}

impl ViewerKey {
    pub fn new(ViewerSettings { secret, min_issue_unix_ms }: ViewerSettings) -> Self {
        Self { key: hmac::Key::new(hmac::HMAC_SHA256, secret.expose()), min_issue_unix_ms }
    }

    /// Whether `other` accepts the same tokens.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|it| it.seal_times(it.min_issue_unix_ms, 0));
        own == other
    }

    pub fn issue_token(&self, now_unix_ms: u64, expiry_unix_seconds: u64) -> String {
        let sealed = self.seal_times(now_unix_ms.max(self.min_issue_unix_ms), expiry_unix_seconds);
        format!("{PREFIX}{expiry_unix_seconds}_{}", hex::encode(sealed))
    }

    /// Whether `token` was issued with this key, is not revoked, and expires after `now_unix_ms`.
    pub fn verify_token(&self, token: &str, now_unix_ms: u64) -> bool {
        let verify = || {
            let (expiry, sealed) = token.strip_prefix(PREFIX)?.split_once('_')?;
            let (expiry, sealed) = (expiry.parse::<u64>().ok()?, hex::decode(sealed).ok()?);
            let mut issue_unix_ms = u64::from_be_bytes(*sealed.first_chunk()?);
            if verify_slices_are_equal(&sealed, &self.seal_times(issue_unix_ms, expiry)).is_err() {
                // A token of release 0.4.0 or earlier has only the HMAC of its expiry time.
                hmac::verify(&self.key, &expiry.to_be_bytes(), &sealed).ok()?;
                issue_unix_ms = 0;
            }
            Some(now_unix_ms / 1000 < expiry && issue_unix_ms >= self.min_issue_unix_ms)
        };
        verify() == Some(true)
    }

    /// Returns the time of issue, followed by the tag of both times.
    fn seal_times(&self, issue_unix_ms: u64, expiry_unix_seconds: u64) -> Vec<u8> {
        let times = [issue_unix_ms, expiry_unix_seconds].map(u64::to_be_bytes);
        [&times[0], &hmac::sign(&self.key, times.as_flattened()).as_ref()[..TAG_LENGTH]].concat()
    }
}

pub(crate) fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(byte: u8, min_issue_unix_ms: u64) -> ViewerKey {
        ViewerKey::new(ViewerSettings { secret: [byte; 32].into(), min_issue_unix_ms })
    }

    #[test]
    fn token_is_valid_only_with_its_key_and_before_its_expiry() {
        let [key, other_key] = [1, 2].map(|byte| create_key(byte, 0));
        let token = key.issue_token(5, 1000);
        assert!(key.verify_token(&token, 999_999));
        assert!(!key.verify_token(&token, 1_000_000));
        assert!(!other_key.verify_token(&token, 999_999));
        assert!(!key.verify_token(&token.replace("_1000_", "_2000_"), 999_999));
        assert!((0..token.len()).all(|length| !key.verify_token(&token[..length], 999_999)));
    }

    #[test]
    fn key_that_returns_accepts_only_later_tokens() {
        let (key, returned_key) = (create_key(1, 0), create_key(1, 6));
        let earlier_tag = hex::encode(hmac::sign(&key.key, &1000u64.to_be_bytes()));
        for token in [key.issue_token(5, 1000), format!("{PREFIX}1000_{earlier_tag}")] {
            assert!(key.verify_token(&token, 7) && !returned_key.verify_token(&token, 7));
        }
        let forged = key.issue_token(5, 1000).replace("_0000000000000005", "_0000000000000006");
        assert!(!returned_key.verify_token(&forged, 7));
        // The clock has been set back.
        assert!(returned_key.verify_token(&returned_key.issue_token(2, 1000), 2));
    }
}
