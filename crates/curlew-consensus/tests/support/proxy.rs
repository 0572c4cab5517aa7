//! TCP proxies between the nodes of a cluster, for network partitions and delays.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::cluster::{Cluster, allocate_address};

/// Two sets of nodes, as bitmaps, between which no connection works.
#[derive(Clone, Default)]
pub struct Partition(Arc<Mutex<[u32; 2]>>);

impl Partition {
    /// Routes every connection of `cluster`, which must not have started, through a proxy.
    pub fn install(cluster: &mut Cluster) -> Self {
        Self::install_with_delay(cluster, Duration::ZERO)
    }

    /// Like [`Self::install`], and adds `delay` in each direction.
    pub fn install_with_delay(cluster: &mut Cluster, delay: Duration) -> Self {
        let partition = Self::default();
        for (source, specification) in cluster.specifications.iter_mut().enumerate() {
            for (target, address) in specification.peer_addresses.iter_mut().enumerate() {
                let target_address = std::mem::replace(address, allocate_address());
                let (listener, partition) =
                    (TcpListener::bind(*address).unwrap(), partition.clone());
                std::thread::spawn(move || {
                    partition.serve(&listener, target_address, [source, target], delay)
                });
            }
        }
        partition
    }

    /// Separates `indexes` from the other nodes. An empty list heals the partition.
    pub fn isolate(&self, indexes: &[usize]) {
        let isolated: u32 = indexes.iter().map(|index| 1 << index).sum();
        *self.0.lock() = [isolated, !isolated];
    }

    /// Breaks only the connection between the two nodes at `indexes`.
    pub fn cut_link(&self, indexes: [usize; 2]) {
        *self.0.lock() = indexes.map(|index| 1 << index);
    }

    fn serve(
        &self,
        listener: &TcpListener,
        target_address: SocketAddr,
        link: [usize; 2],
        delay: Duration,
    ) {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(target_address) else { continue };
            let (client, server) = (Arc::new(client), Arc::new(server));
            for (from, to) in [(client.clone(), server.clone()), (server, client)] {
                let partition = self.clone();
                std::thread::spawn(move || partition.relay(&from, &to, link, delay));
            }
        }
    }

    fn relay(&self, mut from: &TcpStream, mut to: &TcpStream, link: [usize; 2], delay: Duration) {
        let _ = to.set_nodelay(true);
        let (sender, receiver) = std::sync::mpsc::sync_channel::<(Instant, Vec<u8>)>(256);
        std::thread::scope(|scope| {
            scope.spawn(move || {
                let mut buffer = vec![0; 64 << 10];
                while let Ok(length @ 1..) = from.read(&mut buffer)
                    && sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok()
                {
                }
            });
            for (due_at, bytes) in receiver {
                std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
                let ends = 1 << link[0] | 1 << link[1];
                let is_cut = self.0.lock().iter().all(|side| side & ends != 0);
                if is_cut || to.write_all(&bytes).is_err() {
                    break;
                }
            }
            let _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
        });
    }
}
