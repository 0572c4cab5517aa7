//! The runtime context through which the network library dials, accepts and resolves.

use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

use commonware_runtime::tokio::Context;
use commonware_runtime::{Error, Network, Resolver, SinkOf, StreamOf};
use commonware_utils::sys_rng;
use curlew_transport::CONNECT_TIMEOUT;
use rand_core::Rng;

use super::dialing::DialBackoff;
use super::inactivity::WithTimeout;
use crate::context::MonotonicContext;
use crate::hosts::HostAliases;

/// The context of the network, whose clock never pauses.
pub type NetworkContext = MonotonicContext<Dialer>;

impl Network for NetworkContext {
    type Listener = WithTimeout<<Context as Network>::Listener>;

    async fn bind(&self, socket: SocketAddr) -> Result<Self::Listener, Error> {
        self.inner.bind(socket).await.map(WithTimeout)
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        let (Dialer { backoff, .. }, start) = (&self.extension, Instant::now());
        if !backoff.is_due(socket, start) {
            return Err(Error::ConnectionFailed);
        }
        let dial = tokio::time::timeout(CONNECT_TIMEOUT, self.inner.dial(socket));
        let (sink, stream) = dial.await.or(Err(Error::Timeout))??;
        backoff.record_connection(socket, Instant::now(), start.elapsed(), sys_rng().next_u32());
        Ok((WithTimeout(sink), WithTimeout(stream)))
    }
}

impl Resolver for NetworkContext {
    async fn resolve(&self, alias: &str) -> Result<Vec<IpAddr>, Error> {
        let host = self.extension.aliases.get_host(alias).ok_or(Error::ConnectionFailed)?;
        // The library rejects the peer's own handshake meanwhile. A slower lookup serves a later dial.
        let lookup = tokio::time::timeout(2 * curlew_dns::REFRESH_TIMEOUT, host.resolve());
        lookup.await.or(Err(Error::Timeout))?.or(Err(Error::ConnectionFailed))
    }
}

#[derive(Clone)]
pub struct Dialer {
    pub backoff: DialBackoff,
    pub aliases: HostAliases,
}
