//! Joins the [`SubjectQuery`]s of concurrent requests.
//!
//! A reply does not say which subject selected a chunk. So a joint query that selects any is split, and a request with
//! only new ids never waits for the download of another request's chunks.

use std::collections::VecDeque;
use std::sync::Arc;

use curlew_messages::segment_requests::{MAX_SUBJECT_COUNT, SubjectQuery};
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

/// The most joint queries in progress, and the most parts of split ones.
const MAX_QUERY_COUNT: usize = 3;
/// The most parts into which a query is split.
const SPLIT_PART_COUNT: usize = 8;

/// The heights of the selected chunks, unless too few ledger nodes agree.
type Reply = Option<Vec<u64>>;
type Waiter = (SubjectQuery, oneshot::Sender<Reply>);

pub(super) struct SubjectQueries {
    fetch_heights: Box<dyn Fn(SubjectQuery) -> BoxFuture<'static, Reply> + Send + Sync>,
    waiters: Mutex<VecDeque<Waiter>>,
    joint_permits: Arc<Semaphore>,
    split_permits: Arc<Semaphore>,
}

impl SubjectQueries {
    pub(super) fn new(
        fetch_heights: impl Fn(SubjectQuery) -> BoxFuture<'static, Reply> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let [joint_permits, split_permits] =
            [(); 2].map(|()| Arc::new(Semaphore::new(MAX_QUERY_COUNT)));
        let (fetch_heights, waiters) = (Box::new(fetch_heights), Mutex::default());
        Arc::new(Self { fetch_heights, waiters, joint_permits, split_permits })
    }

    /// Returns the reply to `query`, which has at most [`MAX_SUBJECT_COUNT`] subjects.
    pub(super) async fn find_chunks(self: &Arc<Self>, query: SubjectQuery) -> Reply {
        let (sender, receiver) = oneshot::channel();
        self.waiters.lock().push_back((query, sender));
        let queries = self.clone();
        // The other requests of a joint query do not depend on this one's client.
        tokio::spawn(async move {
            let permit = queries.joint_permits.clone().acquire_owned().await.ok()?;
            queries.answer_waiters(queries.take_waiters(), permit).await
        });
        receiver.await.ok()?
    }

    /// Removes the oldest waiters that fit into one query.
    fn take_waiters(&self) -> Vec<Waiter> {
        let (mut waiters, mut subject_count) = (self.waiters.lock(), 0);
        let height = waiters.front().map(|(query, _)| query.height);
        let take_waiter = || {
            waiters.pop_front_if(|(query, _)| {
                subject_count += query.subjects.len();
                subject_count <= MAX_SUBJECT_COUNT && Some(query.height) == height
            })
        };
        std::iter::from_fn(take_waiter).collect()
    }

    fn answer_waiters(
        &self,
        mut waiters: Vec<Waiter>,
        permit: OwnedSemaphorePermit,
    ) -> BoxFuture<'_, Option<()>> {
        let answer = async move {
            waiters.retain(|(_, sender)| !sender.is_closed());
            let height = waiters.first()?.0.height;
            let subjects = waiters.iter().flat_map(|(query, _)| &query.subjects).copied().collect();
            let heights = (self.fetch_heights)(SubjectQuery { height, subjects }).await?;
            drop(permit);
            if heights.is_empty() || waiters.len() == 1 {
                waiters.into_iter().for_each(|(_, sender)| _ = sender.send(Some(heights.clone())));
                return Some(());
            }
            let part_length = waiters.len().div_ceil(SPLIT_PART_COUNT);
            let mut waiters = waiters.into_iter();
            let parts =
                std::iter::repeat_with(|| Vec::from_iter(waiters.by_ref().take(part_length)));
            let answer_part = async |part| {
                let permit = self.split_permits.clone().acquire_owned().await.ok()?;
                self.answer_waiters(part, permit).await
            };
            let answers = Vec::from_iter(parts.take_while(|it| !it.is_empty()).map(answer_part));
            join_all(answers).await.into_iter().collect()
        };
        answer.boxed()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use curlew_messages::entry::Tag;

    use super::*;

    /// Returns the replies for the subjects 0 to 199, and the number of queries. Each of `known_numbers` is in
    /// the chunk at that height.
    async fn find_all_chunks(known_numbers: &'static [u8]) -> (Vec<Reply>, usize) {
        let query_count = Arc::new(AtomicUsize::new(0));
        let counter = query_count.clone();
        let queries = SubjectQueries::new(move |query| {
            counter.fetch_add(1, Ordering::Relaxed);
            let numbers = query.subjects.into_iter().map(|tag| tag.0[0]);
            let heights = numbers.filter(|it| known_numbers.contains(it)).map(u64::from).collect();
            tokio::task::yield_now().map(|()| Some(heights)).boxed()
        });
        let find_chunks = |number| {
            queries.find_chunks(SubjectQuery { height: 1000, subjects: vec![Tag([number; _])] })
        };
        (join_all((0..200).map(find_chunks)).await, query_count.load(Ordering::Relaxed))
    }

    #[tokio::test]
    async fn new_subjects_share_their_queries() {
        let (replies, query_count) = find_all_chunks(&[]).await;
        assert_eq!(replies, vec![Some(Vec::new()); 200]);
        assert!(query_count < 20, "{query_count}");
    }

    #[tokio::test]
    async fn request_gets_only_the_chunks_of_its_own_subjects() {
        let known_numbers = &[7, 8, 150];
        let get_expected =
            |it: u8| Some(Vec::from_iter(known_numbers.contains(&it).then_some(it.into())));
        assert_eq!(
            find_all_chunks(known_numbers).await.0,
            Vec::from_iter((0..200).map(get_expected))
        );
    }
}
