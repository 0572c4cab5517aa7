//! Writes large bursts on other threads, so that one thread can run a busy node.
//!
//! Encrypting and sending deals is most of the work of a large member's gateway outside its proofs.

use std::sync::{Arc, LazyLock};

use tokio::runtime::{Builder, Runtime};

use crate::PeerId;
use crate::connection::write_queue;
use crate::link::Link;

/// A shorter queue is written at once, so that no small message waits for a burst.
pub(crate) const MIN_BULK_QUEUE_BYTES: usize = 16 << 10;
/// The deals of 10 payments, about 0.4 ms of work. See journal/serial-work.md.
const MIN_BURST_BYTES: usize = 256 << 10;
const THREAD_COUNT: usize = 4;
/// Bounds how long one fast link with a steady sender occupies a thread.
const MAX_BATCH_COUNT: usize = 32;

/// Only its blocking pool is used, whose threads start on demand. The node's own may be occupied.
static POOL: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.max_blocking_threads(THREAD_COUNT).thread_name("link-writer");
    builder.build().expect("a runtime without drivers acquires no resource")
});

/// Writes the queues of `links`, which hold `byte_count` bytes. A link is in at most one job, because
/// only its first queued message asks for a writer.
pub(crate) fn write_burst<P: PeerId>(links: &[Arc<Link<P>>], byte_count: usize) {
    let write_queues =
        |links: &[Arc<Link<P>>]| links.iter().for_each(|it| write_queue(it, MAX_BATCH_COUNT));
    if byte_count < MIN_BURST_BYTES {
        return write_queues(links);
    }
    for chunk in links.chunks(links.len().div_ceil(THREAD_COUNT)).map(<[_]>::to_vec) {
        POOL.spawn_blocking(move || write_queues(&chunk));
    }
}
