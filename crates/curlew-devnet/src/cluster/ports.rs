//! Loopback ports for a local cluster.
//!
//! Ports are allocated in aligned blocks outside the ephemeral range, so no outgoing connection
//! takes one. A block is free only if all of its ports are, so one running node protects the ports
//! of its stopped neighbours. Between allocation and the nodes' own `bind`, a listener on the
//! block's first port excludes other clusters; the kernel releases it if this process dies.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::RangeInclusive;

use anyhow::ensure;
use rand::seq::SliceRandom;

const BLOCK_PORT_COUNT: u16 = 64;

/// Ports below this one are left to well-known services.
const LOWEST_PORT: u16 = 10_240;

/// The union of the default ephemeral ranges of Linux and macOS.
const DEFAULT_EPHEMERAL_PORTS: RangeInclusive<u16> = 32_768..=u16::MAX;

/// Blocks of ports that no other cluster allocates until this value is dropped.
#[derive(Debug)]
pub struct PortReservation {
    /// The first port of each block, and the listener on it.
    blocks: Vec<(u16, TcpListener)>,
}

impl PortReservation {
    /// Reserves at least `port_count` free ports.
    pub fn allocate(port_count: usize) -> anyhow::Result<Self> {
        let ephemeral_ports = read_ephemeral_ports().unwrap_or(DEFAULT_EPHEMERAL_PORTS);
        let mut first_ports = list_candidate_blocks(&ephemeral_ports);
        // A random order makes it unlikely that a stopped cluster loses its ports.
        first_ports.shuffle(&mut rand::rng());
        let block_count = port_count.div_ceil(usize::from(BLOCK_PORT_COUNT) - 1);
        let blocks: Vec<_> =
            first_ports.into_iter().filter_map(reserve_block).take(block_count).collect();
        ensure!(
            blocks.len() == block_count,
            "fewer than {port_count} loopback ports are free above {LOWEST_PORT} and outside the \
             ephemeral range {ephemeral_ports:?}"
        );
        Ok(Self { blocks })
    }

    /// Reserves the blocks of an earlier allocation, if all of them are free.
    pub fn reacquire(addresses: &[SocketAddr]) -> Option<Self> {
        let first_ports: BTreeSet<u16> = addresses
            .iter()
            .map(|address| address.port() / BLOCK_PORT_COUNT * BLOCK_PORT_COUNT)
            .collect();
        Some(Self { blocks: first_ports.into_iter().map(reserve_block).collect::<Option<_>>()? })
    }

    /// Returns the addresses that nodes may bind.
    pub fn list_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        let ports = self.blocks.iter().flat_map(|&(first_port, _)| list_node_ports(first_port));
        ports.map(|port| (Ipv4Addr::LOCALHOST, port).into())
    }
}

fn list_node_ports(first_port: u16) -> RangeInclusive<u16> {
    first_port + 1..=first_port + (BLOCK_PORT_COUNT - 1)
}

fn list_candidate_blocks(ephemeral_ports: &RangeInclusive<u16>) -> Vec<u16> {
    let is_disjoint = |&first_port: &u16| {
        list_node_ports(first_port).end() < ephemeral_ports.start()
            || first_port > *ephemeral_ports.end()
    };
    (LOWEST_PORT..=u16::MAX).step_by(BLOCK_PORT_COUNT.into()).filter(is_disjoint).collect()
}

fn reserve_block(first_port: u16) -> Option<(u16, TcpListener)> {
    let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
    let listener = bind(first_port)?;
    list_node_ports(first_port).all(|port| bind(port).is_some()).then_some((first_port, listener))
}

fn read_ephemeral_ports() -> Option<RangeInclusive<u16>> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut bounds = text.split_whitespace().map(|bound| bound.parse().ok());
    Some(bounds.next()??..=bounds.next()??)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn candidates_avoid_the_ephemeral_range() {
        let ephemeral_ports = 32_770..=60_999;
        let first_ports = list_candidate_blocks(&ephemeral_ports);
        assert!(first_ports.contains(&LOWEST_PORT) && first_ports.contains(&65_472));
        let mut ports = first_ports.into_iter().flat_map(|port| port..=port + 63);
        assert!(ports.all(|port| !ephemeral_ports.contains(&port)));
    }

    #[test]
    fn reserved_ports_are_exclusive() {
        let first = PortReservation::allocate(100).unwrap();
        let second = PortReservation::allocate(100).unwrap();
        let addresses: Vec<_> = first.list_addresses().collect();
        assert!(addresses.len() >= 100);
        assert!(second.list_addresses().all(|address| !addresses.contains(&address)));
        assert!(PortReservation::reacquire(&addresses).is_none());
    }

    #[test]
    fn one_bound_port_protects_its_block() {
        let reservation = PortReservation::allocate(2).unwrap();
        let addresses: Vec<_> = reservation.list_addresses().collect();
        let _listener = TcpListener::bind(addresses[0]).unwrap();
        drop(reservation);
        assert!(PortReservation::reacquire(&addresses[1..]).is_none());
    }
}
