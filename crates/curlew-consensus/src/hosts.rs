//! Lets the network library dial every host name that the system resolves.
//!
//! The library accepts only the names of RFC 1123, so none with `_` or a trailing dot. It therefore
//! gets an alias for each name, and its resolver maps the alias back.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use commonware_p2p::{Address, Ingress};
use commonware_utils::Hostname;
use curlew_dns::Host;
use parking_lot::Mutex;

const ALIAS_PREFIX: &str = "host-";

/// Every host name that a peer has had, by the number in its alias.
#[derive(Clone, Default)]
pub struct HostAliases(Arc<Mutex<Vec<Host>>>);

impl HostAliases {
    /// Converts `host:port` to the library's type.
    pub fn parse_address(&self, address: &str) -> Result<Address, String> {
        if let Ok(socket_address) = address.parse() {
            return Ok(Address::Symmetric(socket_address));
        }
        let parts = address.rsplit_once(':').filter(|(host, _)| !host.is_empty());
        let ingress = parts.and_then(|(host, port)| {
            Some(Ingress::Dns { port: port.parse().ok()?, host: self.create_alias(host) })
        });
        let ingress =
            ingress.ok_or_else(|| format!("peer address `{address}` is not host:port"))?;
        // Peers are admitted by key, so the egress address is never consulted.
        Ok(Address::Asymmetric { ingress, egress: SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)) })
    }

    /// Returns the host that `alias` stands for.
    pub fn get_host(&self, alias: &str) -> Option<Host> {
        self.0.lock().get(alias.strip_prefix(ALIAS_PREFIX)?.parse::<usize>().ok()?).cloned()
    }

    fn create_alias(&self, host: &str) -> Hostname {
        let mut hosts = self.0.lock();
        let index = hosts.iter().position(|known| known.get_name() == host).unwrap_or_else(|| {
            hosts.push(Host::new(host));
            hosts.len() - 1
        });
        Hostname::new(format!("{ALIAS_PREFIX}{index}")).expect("an alias follows RFC 1123")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resolver_gets_each_host_name_unchanged() {
        let aliases = HostAliases::default();
        for expected in ["ledger.example", "ledger.example.", "ledger_1", "ledger.example"] {
            let address = aliases.parse_address(&format!("{expected}:7101")).unwrap();
            let Ingress::Dns { host, port: 7101 } = address.ingress() else {
                panic!("{address:?}")
            };
            assert_eq!(aliases.get_host(host.as_str()).unwrap().get_name(), expected);
        }
        assert_eq!(aliases.0.lock().len(), 3);
    }
}
