//! Gives the HTTP library the addresses of the gateways, also when a lookup outlasts its timeout.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};

use curlew_dns::Host;
use futures::future::BoxFuture;
use hyper_util::client::legacy::connect::dns::Name;

/// The hosts of a client's URLs, by name.
#[derive(Clone)]
pub(crate) struct Resolver(Arc<HashMap<String, Host>>);

impl Resolver {
    pub fn new(names: impl Iterator<Item = String>) -> Self {
        Self(Arc::new(names.map(|name| (name.clone(), Host::new(&name))).collect()))
    }
}

impl tower::Service<Name> for Resolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let host = self.0.get(name.as_str()).cloned().unwrap_or_else(|| Host::new(name.as_str()));
        Box::pin(async move {
            // The library replaces port 0 by the URL's.
            let addresses = host.resolve().await?.into_iter().map(|ip| SocketAddr::new(ip, 0));
            Ok(Vec::from_iter(addresses).into_iter())
        })
    }
}
