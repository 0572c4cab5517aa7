//! The settings of the gateway API.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use curlew_crypto::Digest;
use curlew_formats::MemberCodes;
use curlew_rules::{MemberDirectory, MemberId, SizeClass};
use tokio::sync::watch;

use crate::ViewerSettings;

/// The settings of one gateway's API.
#[derive(Clone, Debug)]
pub struct ApiConfig {
    /// The address to listen on. Port 0 selects a free port.
    pub listen_address: SocketAddr,
    /// A PEM file with the TLS certificate, followed by any intermediate certificates.
    pub certificate_file: PathBuf,
    /// A PEM file with the TLS private key.
    pub key_file: PathBuf,
    /// The results of [`hash_token`](crate::hash_token) for the valid bearer tokens.
    pub token_digests: Vec<Digest>,
    /// Selects the valid viewer tokens.
    pub viewer: ViewerSettings,
    /// A loopback address on which the web page is also served, over plain HTTP.
    pub web_listen_address: Option<SocketAddr>,
    /// The member that runs the gateway.
    pub member: MemberId,
    /// The class to which it pads its payments, unless the policy's minimum is larger.
    pub size_class: SizeClass,
    /// Maps the agents of ISO 20022 messages to members. Without it, an agent's code is its member's name.
    pub member_codes: Option<MemberCodes>,
    /// The members of the network. Each value extends the previous one, and has every member that the
    /// backend has listed.
    pub directory: watch::Receiver<Arc<MemberDirectory>>,
    /// The bounds on resource use.
    pub limits: Limits,
}

impl ApiConfig {
    pub(crate) fn get_directory(&self) -> Arc<MemberDirectory> {
        self.directory.borrow().clone()
    }

    pub(crate) fn get_member_name(&self) -> String {
        self.get_directory().get_name(self.member).expect("`serve` checks the member").to_owned()
    }
}

/// The bounds on the resources that clients can occupy.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most open connections. Further connections wait in the listen queue.
    pub connection_count: usize,
    /// The most authenticated requests in progress, streams included. Further requests get 429.
    pub request_count: usize,
    /// The most verdict streams. Further streams get 429.
    pub verdict_stream_count: usize,
    /// The most bytes in all request bodies, with half of what is parsed and derived from them. Further bodies get 429.
    pub buffered_body_bytes: usize,
    /// The most bytes in all large responses that are being built or sent. Further ones get 429.
    pub buffered_response_bytes: usize,
    /// The longest silence within a request body, after which it gets 408.
    pub body_timeout: Duration,
    /// The time within which the backend must return from a call, or the request gets 503.
    pub backend_timeout: Duration,
    /// The time after which a connection that has presented no valid token is closed.
    pub authentication_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connection_count: 4096,
            request_count: 65_536,
            verdict_stream_count: 256,
            buffered_body_bytes: 160 << 20,
            buffered_response_bytes: 256 << 20,
            body_timeout: Duration::from_secs(60),
            backend_timeout: Duration::from_secs(30),
            authentication_timeout: Duration::from_secs(30),
        }
    }
}
