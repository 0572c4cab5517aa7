//! The caller's handle for sending, and the list of peers.

mod requests;

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use curlew_crypto::PublicKey;
use parking_lot::RwLock;
use prometheus_client::registry::Registry;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::AbortHandle;

use self::requests::RequestFilter;
use crate::bulk_writer::{MIN_BULK_QUEUE_BYTES, write_burst};
use crate::connection::write_queue;
use crate::events::{Delivery, Events};
use crate::link::Link;
use crate::listener::{bind_listener, run_listener};
use crate::supervisor::{Services, supervise_link};
use crate::{ANY_INSTANCE, Config, Peer, PeerId, SendError};

/// The most long frames that are received at once from all instances of one key. Without it, each further
/// instance would let the key's holder occupy another [`Peer::max_frame_bytes`].
const MAX_LONG_FRAME_COUNT: usize = 4;

/// A node's connections to its peers. Usable from any thread. Dropping the last clone closes
/// the listener and all connections, and discards unsent messages.
#[derive(Clone)]
pub struct Endpoint<P: PeerId>(Arc<Shared<P>>);

struct Shared<P: PeerId> {
    peers: RwLock<PeerTable<P>>,
    services: Arc<Services>,
    events: mpsc::UnboundedSender<Delivery<P>>,
    runtime: Handle,
    local_address: Option<SocketAddr>,
    request_filter: OnceLock<RequestFilter<P>>,
    _listener_task: Option<TaskGuard>,
}

struct PeerTable<P: PeerId> {
    by_id: foldhash::HashMap<P, PeerTask<P>>,
    ids_by_key: HashMap<(PublicKey, u8), P>,
}

struct PeerTask<P: PeerId> {
    link: Arc<Link<P>>,
    _task: TaskGuard,
}

impl<P: PeerId> Drop for PeerTask<P> {
    fn drop(&mut self) {
        self.link.retire();
    }
}

/// Aborts a task when dropped.
struct TaskGuard(AbortHandle);

impl Drop for TaskGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl<P: PeerId> Endpoint<P> {
    /// Binds the listener, registers the `curlew_transport_*` metrics and starts dialing. All
    /// tasks run on the current tokio runtime.
    pub async fn start(
        config: Config<P>,
        registry: &mut Registry,
    ) -> io::Result<(Self, Events<P>)> {
        let services =
            Arc::new(Services::new(config.keystore, config.instance, config.network_id)?);
        let listener = config.listen_address.map(|address| {
            bind_listener(address).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
            })
        });
        let listener = listener.transpose()?;
        let local_address = listener.as_ref().map(|listener| listener.local_addr()).transpose()?;
        let (events, receiver) = mpsc::unbounded_channel();
        let endpoint = Self(Arc::new_cyclic(|shared: &Weak<Shared<P>>| {
            let shared = shared.clone();
            let find_peer = move |key, instance| shared.upgrade()?.find_link(key, instance);
            let listener_task = listener.map(|listener| {
                tokio::spawn(run_listener(
                    listener,
                    crate::get_handshake_limit(),
                    services.clone(),
                    find_peer,
                ))
            });
            Shared {
                peers: RwLock::new(PeerTable {
                    by_id: Default::default(),
                    ids_by_key: HashMap::new(),
                }),
                services,
                events,
                runtime: Handle::current(),
                local_address,
                request_filter: OnceLock::new(),
                _listener_task: listener_task.map(|task| TaskGuard(task.abort_handle())),
            }
        }));
        endpoint.set_peers(config.peers)?;
        endpoint.0.services.metrics.register(registry);
        Ok((endpoint, Events::new(receiver)))
    }

    /// Replaces the peer list. Unchanged peers keep their connections; removed and changed ones
    /// are disconnected. Fails, without any change, if two peers share an id, or a key and an instance.
    pub fn set_peers(&self, peers: Vec<Peer<P>>) -> io::Result<()> {
        let mut ids_by_key = HashMap::new();
        let mut new_peers = BTreeMap::<P, Peer<P>>::new();
        for peer in peers {
            let problem = if let Some(other_id) =
                ids_by_key.insert((peer.public_key, peer.instance), peer.id)
            {
                let Peer { name: other_name, .. } = &new_peers[&other_id];
                format!("peers {other_name} and {} have the same public_key", peer.name)
            } else if let Some(Peer { name, .. }) = new_peers.insert(peer.id, peer) {
                format!("peer {name} is listed twice")
            } else {
                continue;
            };
            return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
        }
        let mut table = self.0.peers.write();
        // Most further instances are listed only so that they may connect.
        let peer_count = new_peers.values().filter(|peer| peer.instance == 0).count();
        self.0.services.peer_count.store(peer_count, Ordering::Relaxed);
        table.ids_by_key = ids_by_key;
        table.by_id.retain(|id, task| new_peers.get(id) == Some(&task.link.peer));
        let mut permits_by_key: HashMap<_, _> = (table.by_id.values())
            .map(|task| (task.link.peer.public_key, task.link.long_frame_permits.clone()))
            .collect();
        for (id, peer) in new_peers {
            let permits = (permits_by_key.entry(peer.public_key))
                .or_insert_with(|| Semaphore::new(MAX_LONG_FRAME_COUNT).into());
            table.by_id.entry(id).or_insert_with(|| self.0.spawn_peer_task(peer, permits.clone()));
        }
        Ok(())
    }

    /// Queues `message` without blocking. Messages queued before the peer's task next runs leave
    /// in one system call.
    ///
    /// A queue holds up to 64 MiB and all queues together 512 MiB; a queue below 1 MiB accepts
    /// any message, so slow peers do not affect the others.
    pub fn send(&self, peer: P, message: Bytes) -> Result<(), SendError> {
        self.admit_message(peer, &message)?;
        self.with_link(peer, |link| link.send(message))?
    }

    /// Queues `messages` and writes them without waking a task, in one system call for each peer.
    /// It never blocks, and drops a message that [`Self::send`] would refuse.
    pub fn send_all(&self, messages: impl IntoIterator<Item = (P, Bytes)>) {
        let mut links = Vec::new();
        for (peer, message) in messages {
            if self.admit_message(peer, &message).is_err() {
                continue;
            }
            let _ =
                self.with_link(peer, |it| links.extend(it.enqueue(message).then(|| it.clone())));
        }
        let mut bulk_bytes = 0;
        links.retain(|link| {
            let queued_bytes = link.count_queued_bytes();
            let is_bulk = queued_bytes >= MIN_BULK_QUEUE_BYTES;
            if is_bulk {
                bulk_bytes += queued_bytes
            } else {
                write_queue(link, 1)
            }
            is_bulk
        });
        write_burst(&links, bulk_bytes);
    }

    /// Like [`Self::send`], but fails while the peer's queue holds `limit_bytes` or more.
    pub fn send_with_queue_limit(
        &self,
        peer: P,
        message: Bytes,
        limit_bytes: usize,
    ) -> Result<(), SendError> {
        self.with_link(peer, |link| link.send_with_queue_limit(message, limit_bytes))?
    }

    /// Waits until the peer's queue is below 1 MiB, then queues `message`. Fails if the
    /// connection closes meanwhile. Cancel-safe: a cancelled call has queued nothing.
    pub async fn send_with_backpressure(&self, peer: P, message: Bytes) -> Result<(), SendError> {
        self.with_link(peer, Arc::clone)?.send_with_backpressure(message).await
    }

    /// Ends the connection to `peer`, if it has one, and discards all that is unsent, also in the kernel.
    /// A new connection follows as after any failure.
    pub fn abort_connection(&self, peer: P) {
        let _ = self.with_link(peer, |link| link.request_abort());
    }

    /// Returns whether `peer` has an authenticated connection.
    pub fn is_connected(&self, peer: P) -> bool {
        self.with_link(peer, |link| link.is_connected()).unwrap_or(false)
    }

    /// Returns each connected peer with the latest protocol version that it can speak.
    pub fn list_peer_versions(&self) -> Vec<(P, u8)> {
        let table = self.0.peers.read();
        let connected = table.by_id.iter().filter(|(_, task)| task.link.is_connected());
        let versions =
            connected.map(|(&id, it)| (id, it.link.peer_version.load(Ordering::Relaxed)));
        BTreeMap::from_iter(versions).into_iter().collect()
    }

    /// The listener's address, with the port that the kernel chose if port 0 was configured.
    pub fn local_address(&self) -> Option<SocketAddr> {
        self.0.local_address
    }

    fn with_link<T>(
        &self,
        peer: P,
        function: impl FnOnce(&Arc<Link<P>>) -> T,
    ) -> Result<T, SendError> {
        let table = self.0.peers.read();
        table.by_id.get(&peer).map(|task| function(&task.link)).ok_or(SendError::UnknownPeer)
    }
}

impl<P: PeerId> Shared<P> {
    fn spawn_peer_task(&self, peer: Peer<P>, long_frame_permits: Arc<Semaphore>) -> PeerTask<P> {
        let metrics = self.services.metrics.clone();
        let link = Arc::new(Link::new(peer, long_frame_permits, self.events.clone(), metrics));
        let task = self.runtime.spawn(supervise_link(link.clone(), self.services.clone()));
        PeerTask { link, _task: TaskGuard(task.abort_handle()) }
    }

    fn find_link(&self, key: PublicKey, instance: u8) -> Option<Arc<Link<P>>> {
        let table = self.peers.read();
        let find_task = |instance| table.by_id.get(table.ids_by_key.get(&(key, instance))?);
        let task = match instance {
            // Concurrent handshakes see the same free instances. One that is replaced dials again.
            ANY_INSTANCE => (0..ANY_INSTANCE)
                .map_while(find_task)
                .min_by_key(|task| (task.link.is_connected(), rand::random::<u32>())),
            _ => find_task(instance),
        };
        Some(task?.link.clone())
    }
}
