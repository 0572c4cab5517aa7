//! Routes the state changes of payments to the requests that wait for them.

use curlew_api::{PaymentState, Wait};
use curlew_messages::entry::Tag;
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

type Updates = Vec<(usize, PaymentState)>;

fn is_final(state: PaymentState) -> bool {
    state.satisfies(Wait::Verdict)
}

struct Request {
    /// Bounded by two updates for each of the request's payments.
    sender: UnboundedSender<Updates>,
    unfinished_count: usize,
}

#[derive(Default)]
pub(super) struct Waiters {
    requests: HashMap<u64, Request>,
    /// The requests that contain each payment, with its index there.
    requests_by_payment: HashMap<Tag, SmallVec<[(u64, usize); 1]>>,
    next_request_id: u64,
}

impl Waiters {
    /// Returns the channel of a request's later states. It closes when all of them are final.
    pub(super) fn add_request(
        &mut self,
        id_tags: &[Tag],
        states: &[PaymentState],
    ) -> UnboundedReceiver<Updates> {
        let (sender, receiver) = unbounded_channel();
        let mut unfinished_count = 0;
        for (index, &id_tag) in id_tags.iter().enumerate() {
            if !is_final(states[index]) {
                self.requests_by_payment
                    .entry(id_tag)
                    .or_default()
                    .push((self.next_request_id, index));
                unfinished_count += 1;
            }
        }
        if unfinished_count > 0 {
            self.requests.insert(self.next_request_id, Request { sender, unfinished_count });
            self.next_request_id += 1;
        }
        receiver
    }

    pub(super) fn publish_updates(&mut self, updates: Vec<(Tag, PaymentState)>) {
        let mut updates_by_request = HashMap::<u64, Updates>::default();
        for (id_tag, state) in updates {
            for &(request_id, index) in self.requests_by_payment.get(&id_tag).into_iter().flatten()
            {
                updates_by_request.entry(request_id).or_default().push((index, state));
            }
            if is_final(state) {
                self.requests_by_payment.remove(&id_tag);
            }
        }
        for (request_id, updates) in updates_by_request {
            let Some(request) = self.requests.get_mut(&request_id) else { continue };
            request.unfinished_count -=
                updates.iter().filter(|(_, state)| is_final(*state)).count();
            let _ = request.sender.send(updates);
            if request.unfinished_count == 0 {
                self.requests.remove(&request_id);
            }
        }
    }

    /// Closes the channels of the requests that wait for one of `id_tags`.
    pub(super) fn end_requests(&mut self, id_tags: &[Tag]) {
        let waiting = id_tags.iter().filter_map(|id_tag| self.requests_by_payment.get(id_tag));
        let request_ids: HashSet<_> =
            waiting.flatten().map(|&(request_id, _)| request_id).collect();
        self.remove_requests(|request_id, _| request_ids.contains(&request_id));
    }

    /// Removes the requests whose clients have disconnected.
    pub(super) fn remove_abandoned(&mut self) {
        self.remove_requests(|_, request| request.sender.is_closed());
    }

    fn remove_requests(&mut self, is_selected: impl Fn(u64, &Request) -> bool) {
        let previous_count = self.requests.len();
        self.requests.retain(|&request_id, request| !is_selected(request_id, request));
        if self.requests.len() < previous_count {
            self.requests_by_payment.retain(|_, waiting| {
                waiting.retain(|(request_id, _)| self.requests.contains_key(request_id));
                !waiting.is_empty()
            });
        }
    }
}
