//! Applies [`Downloads`] to the links of an endpoint.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{Endpoint, Shared, TaskGuard};
use crate::downloads::{Downloads, POLL_INTERVAL};
use crate::link::Link;
use crate::{PeerId, ReplyClassifier, SendError};

pub(super) struct RequestFilter<P> {
    get_reply_prefix: ReplyClassifier,
    downloads: Mutex<Downloads<P>>,
    /// Signalled for each request.
    request_signal: Arc<Notify>,
    _task: TaskGuard,
}

impl<P: PeerId> Endpoint<P> {
    /// Makes [`Self::send`] and [`Self::send_all`] drop the repetitions of a request while its reply arrives, and
    /// aborts the connections that carry further copies of that reply. Only the first call has an effect.
    pub fn deduplicate_requests(&self, get_reply_prefix: ReplyClassifier) {
        self.0.request_filter.get_or_init(|| {
            let request_signal = Arc::new(Notify::new());
            let task = poll_downloads(Arc::downgrade(&self.0), request_signal.clone());
            let _task = TaskGuard(self.0.runtime.spawn(task).abort_handle());
            let downloads = Mutex::new(Downloads::new());
            RequestFilter { get_reply_prefix, downloads, request_signal, _task }
        });
    }

    /// Whether a peer that was sent `request` is sending a long message, which is its reply or precedes it.
    pub fn is_reply_in_progress(&self, request: &[u8]) -> bool {
        self.0.request_filter.get().is_some_and(|filter| {
            (filter.get_reply_prefix)(request)
                .is_some_and(|it| filter.downloads.lock().is_progressing(Instant::now(), &it))
        })
    }

    pub(super) fn admit_message(&self, peer: P, message: &Bytes) -> Result<(), SendError> {
        let Some(filter) = self.0.request_filter.get() else { return Ok(()) };
        let Some(prefix) = (filter.get_reply_prefix)(message) else { return Ok(()) };
        let (link, mut downloads) = (self.with_link(peer, Arc::clone)?, filter.downloads.lock());
        // An earlier message of the peer must not count as the reply.
        record_completions(&mut downloads, &link);
        if downloads.contains_request(&prefix) {
            self.update_downloads(&mut downloads);
        }
        let is_admitted = downloads.admit_request(Instant::now(), peer, message, prefix);
        filter.request_signal.notify_one();
        is_admitted.then_some(()).ok_or(SendError::ReplyInProgress)
    }

    fn update_downloads(&self, downloads: &mut Downloads<P>) {
        let peers = downloads.list_pending_peers().into_iter();
        let messages = peers.filter_map(|peer| {
            let link = self.with_link(peer, Arc::clone).ok()?;
            let message = link.get_incomplete_message();
            record_completions(downloads, &link);
            Some((peer, message?))
        });
        let messages = messages.collect();
        for peer in downloads.handle_progress(Instant::now(), messages) {
            self.abort_connection(peer);
        }
    }
}

fn record_completions<P: PeerId>(downloads: &mut Downloads<P>, link: &Link<P>) {
    for message in link.take_completed_messages() {
        downloads.handle_completion(Instant::now(), link.peer.id, message);
    }
}

async fn poll_downloads<P: PeerId>(shared: Weak<Shared<P>>, request_signal: Arc<Notify>) {
    let poll = || {
        let endpoint = Endpoint(shared.upgrade()?);
        let mut downloads = endpoint.0.request_filter.get()?.downloads.lock();
        endpoint.update_downloads(&mut downloads);
        Some(!downloads.is_empty())
    };
    loop {
        request_signal.notified().await;
        while poll() == Some(true) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
