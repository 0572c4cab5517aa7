//! The addresses of nodes on separate machines. A node uses consecutive ports from its first one.

use std::collections::HashSet;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use anyhow::{Context, ensure};
use hyper::http::uri::Authority;

/// A `host:port` that other machines dial.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublicAddress {
    /// A DNS name, an IPv4 address, or an IPv6 address in brackets.
    host: String,
    port: u16,
}

impl PublicAddress {
    /// The host as a TLS certificate names it.
    pub fn get_host_name(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }

    fn add_port_offset(&self, offset: u16) -> anyhow::Result<Self> {
        let port = self.port.checked_add(offset);
        let port = port.with_context(|| format!("the node at {self} needs ports above 65535"))?;
        Ok(Self { host: self.host.clone(), port })
    }
}

impl FromStr for PublicAddress {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let authority = Authority::from_str(text).ok().filter(|_| !text.contains('@'))?;
            let (host, port) = (authority.host(), authority.port_u16()?);
            (!host.is_empty() && port != 0).then(|| Self { host: host.to_ascii_lowercase(), port })
        };
        parse().ok_or("expected HOST:PORT with a port from 1 to 65535")
    }
}

impl fmt::Display for PublicAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

/// A port that a node serves.
#[derive(Clone, Debug)]
pub struct Endpoint {
    /// The address that the node binds.
    pub listen_address: SocketAddr,
    /// The address that other machines dial.
    pub public_address: PublicAddress,
}

impl Endpoint {
    /// Returns an endpoint that is dialled at the address that it binds.
    pub fn from_listen_address(listen_address: SocketAddr) -> Self {
        let host = match listen_address.ip() {
            IpAddr::V4(address) => address.to_string(),
            IpAddr::V6(address) => format!("[{address}]"),
        };
        Self { listen_address, public_address: PublicAddress { host, port: listen_address.port() } }
    }
}

/// The local IP addresses that nodes bind.
#[derive(Clone, Copy, Debug)]
pub struct Interfaces {
    /// For the ports that use TLS. `None` is every address of the family of the node's public one.
    pub listen_ip: Option<IpAddr>,
    /// For the monitoring port, which has no authentication.
    pub monitoring_ip: IpAddr,
}

impl Interfaces {
    /// Returns a node's `COUNT` consecutive endpoints from `first_address`. The last one is its
    /// monitoring endpoint.
    pub fn create_endpoints<const COUNT: usize>(
        self,
        first_address: &PublicAddress,
    ) -> anyhow::Result<[Endpoint; COUNT]> {
        let create_endpoint = |offset: usize| {
            let public_address = first_address.add_port_offset(offset.try_into()?)?;
            let is_monitoring = offset + 1 == COUNT;
            let ip =
                if is_monitoring { self.monitoring_ip } else { self.get_listen_ip(first_address) };
            Ok(Endpoint { listen_address: (ip, public_address.port).into(), public_address })
        };
        let endpoints = (0..COUNT).map(create_endpoint).collect::<anyhow::Result<Vec<_>>>()?;
        Ok(endpoints.try_into().expect("the range has `COUNT` offsets"))
    }

    /// Returns a gateway's consecutive API, monitoring and replica endpoints from `first_address`.
    pub fn create_gateway_endpoints(
        self,
        first_address: &PublicAddress,
    ) -> anyhow::Result<[Endpoint; 3]> {
        let [api, monitoring] = self.create_endpoints(first_address)?;
        let public_address = first_address.add_port_offset(2)?;
        let listen_address = (self.get_listen_ip(first_address), public_address.port).into();
        Ok([api, monitoring, Endpoint { listen_address, public_address }])
    }

    fn get_listen_ip(self, address: &PublicAddress) -> IpAddr {
        self.listen_ip.unwrap_or(match address.get_host_name().parse::<Ipv6Addr>() {
            Ok(_) => Ipv6Addr::UNSPECIFIED.into(),
            Err(_) => Ipv4Addr::UNSPECIFIED.into(),
        })
    }
}

/// Fails if two of `endpoints` have the same host and port.
pub fn ensure_disjoint_ports<'a>(
    endpoints: impl IntoIterator<Item = &'a Endpoint>,
) -> anyhow::Result<()> {
    let mut used_addresses = HashSet::new();
    for Endpoint { public_address, .. } in endpoints {
        ensure!(
            used_addresses.insert(public_address.to_string()),
            "two nodes use {public_address}: a ledger node or a gateway uses 3 consecutive ports, and an auditor 2"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_needs_a_host_and_a_port() {
        for (text, host_name) in [("Audit.example:7100", "audit.example"), ("[::1]:1", "::1")] {
            let address = PublicAddress::from_str(text).unwrap();
            assert_eq!(address.get_host_name(), host_name);
            assert_eq!(address.to_string(), text.to_ascii_lowercase());
        }
        for text in ["host", ":7100", "host:0", "host:65536", "user@host:1", "https://host:1"] {
            assert!(PublicAddress::from_str(text).is_err(), "{text}");
        }
    }

    #[test]
    fn only_the_last_port_binds_the_monitoring_interface() {
        let interfaces = Interfaces { listen_ip: None, monitoring_ip: [127, 0, 0, 1].into() };
        let endpoints = interfaces.create_endpoints::<3>(&"host:65533".parse().unwrap()).unwrap();
        let actual = endpoints.map(|endpoint| endpoint.listen_address.to_string());
        assert_eq!(actual, ["0.0.0.0:65533", "0.0.0.0:65534", "127.0.0.1:65535"]);
        assert!(interfaces.create_endpoints::<3>(&"host:65534".parse().unwrap()).is_err());
    }

    #[test]
    fn ipv6_address_gets_ipv6_listeners() {
        let interfaces = Interfaces { listen_ip: None, monitoring_ip: [127, 0, 0, 1].into() };
        let endpoints = interfaces.create_gateway_endpoints(&"[2001:db8::1]:8400".parse().unwrap());
        let actual = endpoints.unwrap().map(|endpoint| endpoint.listen_address.to_string());
        assert_eq!(actual, ["[::]:8400", "127.0.0.1:8401", "[::]:8402"]);
    }
}
