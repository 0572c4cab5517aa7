//! The runtime context through which the network library dials and accepts.

use std::io;
use std::net::{IpAddr, SocketAddr};

use commonware_runtime::tokio::Context;
use commonware_runtime::{Error, Network, Resolver, SinkOf, StreamOf};

use super::dialing::Dials;
use super::inactivity::WithTimeout;
use crate::context::MonotonicContext;

/// The context of the network, whose clock never pauses.
pub type NetworkContext = MonotonicContext<Dials>;

impl Network for NetworkContext {
    type Listener = WithTimeout<<Context as Network>::Listener>;

    async fn bind(&self, socket: SocketAddr) -> Result<Self::Listener, Error> {
        self.inner.bind(socket).await.map(WithTimeout)
    }

    async fn dial(&self, alias: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        let open_connection =
            |address| async move { self.inner.dial(address).await.map_err(io::Error::other) };
        let connection = self.extension.dial(alias, open_connection).await;
        let (sink, stream) = connection.ok_or(Error::ConnectionFailed)?;
        Ok((WithTimeout(sink), WithTimeout(stream)))
    }
}

/// The library has only aliases, which are socket addresses.
impl Resolver for NetworkContext {
    async fn resolve(&self, _: &str) -> Result<Vec<IpAddr>, Error> {
        Err(Error::ConnectionFailed)
    }
}
