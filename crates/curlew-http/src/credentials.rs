//! Bearer tokens (RFC 6750), and the credentials of a running server.

use std::sync::Arc;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::digest::{SHA256, digest};
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use curlew_crypto::Digest;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use crate::revocation::Revocation;
use crate::viewer_token::{ViewerKey, get_unix_ms};
use crate::{ApiConfig, ServerError, tls};

/// What the API proves itself with, and the tokens that it accepts.
pub(crate) struct Credentials {
    pub acceptor: TlsAcceptor,
    /// By the digest of each API token.
    api_tokens: Vec<(Digest, Revocation)>,
    pub viewer_key: ViewerKey,
    viewer_revocation: Revocation,
}

impl Credentials {
    /// The tokens that `previous` has too keep their revocation signal.
    fn new(config: &ApiConfig, acceptor: TlsAcceptor, previous: Option<&Self>) -> Self {
        let viewer_key = ViewerKey::new(config.viewer.clone());
        let viewer_revocation = (previous.filter(|it| it.viewer_key.is_equivalent(&viewer_key)))
            .map(|it| it.viewer_revocation.clone())
            .unwrap_or_default();
        let keep_token = |&digest: &Digest| {
            (digest, previous.and_then(|it| it.find_digest(digest)).unwrap_or_default())
        };
        let api_tokens = config.token_digests.iter().map(keep_token).collect();
        Self { acceptor, api_tokens, viewer_key, viewer_revocation }
    }

    /// Returns the revocation signal of `token`, if that is a valid API token.
    pub fn find_api_token(&self, token: &str) -> Option<Revocation> {
        self.find_digest(hash_token(token))
    }

    /// Returns the revocation signal of `token`, if that is a valid viewer token.
    pub fn find_viewer_token(&self, token: &str) -> Option<Revocation> {
        self.viewer_key.verify_token(token, get_unix_ms()).then(|| self.viewer_revocation.clone())
    }

    fn find_digest(&self, digest: Digest) -> Option<Revocation> {
        let is_equal = |it: &&(Digest, _)| verify_slices_are_equal(&it.0.0, &digest.0).is_ok();
        self.api_tokens.iter().find(is_equal).map(|it| it.1.clone())
    }
}

/// The credentials that new connections and requests get.
#[derive(Clone)]
pub(crate) struct SharedCredentials(watch::Sender<Arc<Credentials>>);

impl SharedCredentials {
    pub fn load(config: &ApiConfig) -> Result<Self, ServerError> {
        let acceptor = tls::load_acceptor(&config.certificate_file, &config.key_file)?;
        Ok(Self(watch::Sender::new(Arc::new(Credentials::new(config, acceptor, None)))))
    }

    /// An invalid certificate must not delay a revocation, so the tokens change after an error too.
    pub fn reload(&self, config: &ApiConfig) -> Result<(), ServerError> {
        let previous = self.get_current();
        let result = tls::load_acceptor(&config.certificate_file, &config.key_file);
        let acceptor = result.as_ref().unwrap_or(&previous.acceptor).clone();
        let current = Arc::new(Credentials::new(config, acceptor, Some(&previous)));
        self.0.send_replace(current.clone());
        let removed = previous.api_tokens.iter().filter(|it| current.find_digest(it.0).is_none());
        removed.for_each(|(_, revocation)| revocation.revoke());
        if !previous.viewer_key.is_equivalent(&current.viewer_key) {
            previous.viewer_revocation.revoke();
        }
        result.map(drop)
    }

    pub fn get_current(&self) -> Arc<Credentials> {
        self.0.borrow().clone()
    }
}

impl std::fmt::Debug for SharedCredentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("SharedCredentials").finish_non_exhaustive()
    }
}

/// Returns a new bearer token with 256 random bits.
pub fn generate_token() -> String {
    format!("curlew_{}", hex::encode(rand::random::<[u8; 32]>()))
}

/// Returns the SHA-256 digest of `token`. It has no domain tag, so `sha256sum` computes it too.
pub fn hash_token(token: &str) -> Digest {
    Digest(digest(&SHA256, token.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes"))
}

/// Returns the bearer token in `headers`.
pub(crate) fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then(|| token.trim_start())
}
