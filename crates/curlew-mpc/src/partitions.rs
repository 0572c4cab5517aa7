//! Runs one computation on several partitions of the lanes at once, on the caller's thread pool.
//!
//! Each partition has a session of its own. The sessions advance in lockstep, and their messages to one
//! peer travel as one, so the number of rounds and messages is that of a single session.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes};
use curlew_crypto::parallel::map_in_parallel;

use crate::Exchange;

/// A partition's messages of one round, and the peers that it expects.
type Round<Peer> = (BTreeMap<Peer, Vec<u8>>, BTreeSet<Peer>);

/// The links of one partition of [`run_partitions`].
pub struct PartitionExchange<Peer> {
    rounds: Sender<Round<Peer>>,
    replies: Receiver<BTreeMap<Peer, Bytes>>,
}

impl<Peer: Copy + Ord> Exchange for PartitionExchange<Peer> {
    type Peer = Peer;

    fn exchange(
        &mut self,
        outgoing: BTreeMap<Peer, Vec<u8>>,
        expected: &BTreeSet<Peer>,
    ) -> impl Future<Output = BTreeMap<Peer, Bytes>> {
        self.rounds.send((outgoing, expected.clone())).expect("`run_partitions` is polling");
        let replies = &mut self.replies;
        poll_fn(move |_| replies.try_recv().map_or(Poll::Pending, Poll::Ready))
    }
}

/// Runs `compute` on each of `partitions` over `exchange`, and returns the results in their order.
///
/// All parties must have the same number of partitions, and a lane must have the same partition at all
/// of its parties. A computation may await nothing but its exchange.
pub async fn run_partitions<E, Partition, Computation>(
    mut exchange: E,
    partitions: impl IntoIterator<Item = Partition>,
    mut compute: impl FnMut(Partition, PartitionExchange<E::Peer>) -> Computation,
) -> Vec<Computation::Output>
where
    E: Exchange,
    Computation: Future<Output: Send> + Send,
{
    let (mut tasks, mut links) = (Vec::new(), Vec::new());
    for partition in partitions {
        let ((rounds, round_receiver), (reply_sender, replies)) = (channel(), channel());
        tasks.push((Box::pin(compute(partition, PartitionExchange { rounds, replies })), None));
        links.push((round_receiver, reply_sender));
    }
    loop {
        let running = tasks.iter_mut().filter(|(_, result)| result.is_none()).collect();
        map_in_parallel(running, 1, |(task, result)| {
            if let Poll::Ready(output) = task.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                *result = Some(output);
            }
        });
        if tasks.iter().all(|(_, result)| result.is_some()) {
            return tasks.into_iter().filter_map(|(_, result)| result).collect();
        }
        let (outgoing, expected) = join_rounds(
            links.iter().map(|(rounds, _)| rounds.try_recv().unwrap_or_default()).collect(),
        );
        let mut incoming = exchange.exchange(outgoing, &expected).await;
        for (index, (_, replies)) in links.iter().enumerate() {
            let is_last = index + 1 == links.len();
            let parts = (incoming.iter_mut())
                .filter_map(|(&peer, message)| Some((peer, take_part(message, is_last)?)));
            // A partition that has finished no longer receives.
            let _ = replies.send(parts.collect());
        }
    }
}

/// Joins the messages to each peer. Every part but the last follows its length.
fn join_rounds<Peer: Copy + Ord>(mut rounds: Vec<Round<Peer>>) -> Round<Peer> {
    if rounds.len() == 1 {
        return rounds.remove(0);
    }
    let peers =
        BTreeSet::from_iter(rounds.iter().flat_map(|(outgoing, _)| outgoing.keys().copied()));
    let join_parts = |peer| {
        let parts =
            Vec::from_iter(rounds.iter_mut().map(|it| it.0.remove(&peer).unwrap_or_default()));
        let mut message =
            Vec::with_capacity(parts.iter().map(|part| size_of::<u32>() + part.len()).sum());
        for (index, part) in parts.iter().enumerate() {
            if index + 1 < parts.len() {
                message.extend((part.len() as u32).to_le_bytes());
            }
            message.extend_from_slice(part);
        }
        (peer, message)
    };
    let outgoing = peers.into_iter().map(join_parts).collect();
    (outgoing, rounds.into_iter().flat_map(|(_, expected)| expected).collect())
}

/// Splits the next part off `message`. A session treats the sender of a missing part as silent.
fn take_part(message: &mut Bytes, is_last: bool) -> Option<Bytes> {
    let length = if is_last { message.len() } else { message.try_get_u32_le().ok()? as usize };
    (length <= message.len()).then(|| message.split_to(length))
}
