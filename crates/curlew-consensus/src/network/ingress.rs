//! Where the charge for a received message starts, and where it ends for Simplex.

use std::num::NonZeroUsize;
use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::{Clock, IoBuf, IoBufs, Sink, Stream};
use commonware_stream::{Receiver, Upgrader};
use rand_core::CryptoRng;
use tokio::sync::mpsc;

use super::activity::PeerActivity;
use super::budget::Budgets;
use super::channel::Channel;
use super::delay::DelayedReceiver;
use super::dialing::Dials;
use crate::peer::PeerKey;

/// The frames of `commonware_p2p::authenticated::lookup`. The channel's number follows the prefix
/// of a data frame. With any other encoding no message would pass, so none escapes its budget.
const DATA_PREFIX: u8 = 0;
const PING_PREFIX: u8 = 1;

/// Establishes connections whose frames are charged as soon as they are decrypted.
#[derive(Clone)]
pub struct ChargingUpgrader<U> {
    pub inner: U,
    pub budgets: Budgets,
    pub dials: Dials,
    pub activity: PeerActivity,
    /// Gets each peer whose connection ends.
    pub disconnections: mpsc::Sender<PeerKey>,
    /// [`Config::added_delay`](crate::Config::added_delay).
    pub added_delay: Duration,
}

pub struct ChargingReceiver<R> {
    inner: R,
    peer: PeerKey,
    budgets: Budgets,
    activity: PeerActivity,
    disconnections: mpsc::Sender<PeerKey>,
    /// The library drops a second connection to a peer without reading it.
    is_admitted: bool,
    has_received: bool,
}

/// A failed write ends the connection without a failed read.
impl<R> Drop for ChargingReceiver<R> {
    fn drop(&mut self) {
        if self.is_admitted {
            self.activity.record_disconnection(&self.peer);
        }
        if self.has_received {
            let _ = self.disconnections.try_send(self.peer.clone());
        }
    }
}

impl<U: Upgrader<PublicKey = PeerKey>> Upgrader for ChargingUpgrader<U> {
    const MAX_SIZE: u32 = U::MAX_SIZE;

    type PublicKey = PeerKey;
    type Error = U::Error;
    type Sender<I: Stream, O: Sink> = U::Sender<I, O>;
    type Receiver<I: Stream, O: Sink> = ChargingReceiver<DelayedReceiver<U::Receiver<I, O>>>;

    fn public_key(&self) -> PeerKey {
        self.inner.public_key()
    }

    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        context: C,
        namespace: &[u8],
        max_bytes: u32,
        peer: PeerKey,
        stream: I,
        sink: O,
    ) -> Result<(Self::Sender<I, O>, Self::Receiver<I, O>), U::Error> {
        let (sender, inner) =
            self.inner.dial(context, namespace, max_bytes, peer.clone(), stream, sink).await?;
        let inner = DelayedReceiver::new(inner, self.added_delay);
        Ok((
            sender,
            ChargingReceiver {
                inner,
                peer,
                budgets: self.budgets,
                activity: self.activity,
                disconnections: self.disconnections,
                is_admitted: false,
                has_received: false,
            },
        ))
    }

    async fn listen<C: Clock + CryptoRng, I: Stream, O: Sink, B, F>(
        self,
        context: C,
        namespace: &[u8],
        max_bytes: u32,
        bouncer: B,
        stream: I,
        sink: O,
    ) -> Result<(PeerKey, Self::Sender<I, O>, Self::Receiver<I, O>), U::Error>
    where
        B: FnOnce(PeerKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        // The library checks the peer again after the handshake.
        let dials = &self.dials;
        let bouncer = |peer| async move { dials.is_pending(&peer) || bouncer(peer).await };
        let (peer, sender, inner) =
            self.inner.listen(context, namespace, max_bytes, bouncer, stream, sink).await?;
        dials.yield_to_peer(&peer).await;
        let inner = DelayedReceiver::new(inner, self.added_delay);
        Ok((
            peer.clone(),
            sender,
            ChargingReceiver {
                inner,
                peer,
                budgets: self.budgets,
                activity: self.activity,
                disconnections: self.disconnections,
                is_admitted: false,
                has_received: false,
            },
        ))
    }
}

impl<R: Receiver> Receiver for ChargingReceiver<R> {
    type Error = R::Error;

    /// Drops what exceeds a budget. Waiting for space would stall the peer's other channels.
    async fn recv(&mut self) -> Result<IoBufs, R::Error> {
        if !std::mem::replace(&mut self.is_admitted, true) {
            self.activity.record_connection(&self.peer);
        }
        loop {
            let frame = Bytes::from(self.inner.recv().await?.coalesce());
            self.activity.record_frame(&self.peer);
            self.has_received = true;
            let channel = match *frame {
                [PING_PREFIX] => return Ok(frame.into()),
                // An empty message would be queued without its buffer, and so without a charge.
                [DATA_PREFIX, number, _length, _, ..] => Channel::ALL.get(usize::from(number)),
                _ => None,
            };
            // The library closes the connection when it cannot decode a frame.
            let Some(&channel) = channel else { return Ok(IoBufs::default()) };
            if let Some(frame) = self.budgets.charge_buffer(&self.peer, channel, frame) {
                return Ok(frame.into());
            }
            tokio::task::yield_now().await;
        }
    }
}

/// Hands Simplex a copy of each message. Simplex keeps slices of the votes of every view since the
/// last finalization, and their charges would in the end shut out the votes for the next one.
#[derive(Debug)]
pub struct CopyingReceiver<R>(pub R);

impl<R: commonware_p2p::Receiver> commonware_p2p::Receiver for CopyingReceiver<R> {
    type Error = R::Error;
    type PublicKey = R::PublicKey;

    async fn recv(&mut self) -> Result<(R::PublicKey, IoBuf), R::Error> {
        let (peer, message) = self.0.recv().await?;
        Ok((peer, IoBuf::copy_from_slice(message.as_ref())))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.0.capacity()
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::{Signer as _, ed25519};
    use commonware_runtime::Runner as _;
    use commonware_runtime::deterministic::Runner;
    use commonware_runtime::telemetry::metrics::MetricsExt as _;

    use super::*;

    struct Pings;

    impl Receiver for Pings {
        type Error = std::fmt::Error;

        async fn recv(&mut self) -> Result<IoBufs, Self::Error> {
            Ok(vec![PING_PREFIX].into())
        }
    }

    #[test]
    fn dropped_connection_is_reported_only_if_it_was_in_use() {
        Runner::default().start(|context| async move {
            let peer = ed25519::PrivateKey::from_seed(0).public_key();
            let budgets = Budgets::new(context.counter("dropped", "Dropped messages"));
            for is_used in [false, true] {
                let (disconnections, mut peers) = mpsc::channel(1);
                let (peer, budgets) = (peer.clone(), budgets.clone());
                let mut receiver = ChargingReceiver {
                    inner: Pings,
                    peer,
                    budgets,
                    disconnections,
                    activity: PeerActivity::default(),
                    is_admitted: false,
                    has_received: false,
                };
                if is_used {
                    receiver.recv().await.unwrap();
                }
                drop(receiver);
                assert_eq!(peers.try_recv().is_ok(), is_used);
            }
        });
    }
}
