//! Bearer tokens (RFC 6750), and the credentials of a running server.

use std::sync::Arc;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::digest::{SHA256, digest};
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use curlew_crypto::Digest;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use crate::viewer_token::ViewerKey;
use crate::{ApiConfig, ServerError, tls};

/// What the API proves itself with, and the tokens that it accepts.
pub(crate) struct Credentials {
    pub acceptor: TlsAcceptor,
    pub token_digests: Vec<Digest>,
    pub viewer_key: ViewerKey,
}

/// The credentials that new connections and requests get.
#[derive(Clone)]
pub(crate) struct SharedCredentials(watch::Sender<Arc<Credentials>>);

impl SharedCredentials {
    pub fn load(config: &ApiConfig) -> Result<Self, ServerError> {
        Ok(Self(watch::Sender::new(Arc::new(Credentials {
            acceptor: tls::load_acceptor(&config.certificate_file, &config.key_file)?,
            token_digests: config.token_digests.clone(),
            viewer_key: ViewerKey::new(&config.viewer_secret),
        }))))
    }

    pub fn reload(&self, config: &ApiConfig) -> Result<(), ServerError> {
        self.0.send_replace(Self::load(config)?.get_current());
        Ok(())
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

/// Whether the digest of `token` is among `token_digests`.
pub(crate) fn is_known_token(token: &str, token_digests: &[Digest]) -> bool {
    let actual = hash_token(token);
    token_digests.iter().fold(false, |is_known, expected| {
        is_known | verify_slices_are_equal(&expected.0, &actual.0).is_ok()
    })
}
