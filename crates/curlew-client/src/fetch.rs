//! The calls that have one response: a document, or an outcome for each item of an array.

use bytes::Bytes;
use curlew_api::{ItemOutcome, Problem, XML};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ClientError;
use crate::attempt::Attempt;
use crate::error::is_transient_status;
use crate::retry::{Operation, Step};
use crate::transport::{RequestBody, encode_json};

/// Fetches one document.
pub(crate) struct DocumentFetch<'a, T> {
    pub target: &'a str,
    pub body: Option<RequestBody>,
    /// Gets the integer in `header_name`, and the body.
    pub decode: fn(Option<u64>, Vec<u8>) -> Result<T, ClientError>,
    pub header_name: Option<&'static str>,
    /// The first incomplete one.
    pub fallback: Option<T>,
}

impl<'a, T> DocumentFetch<'a, T> {
    pub fn new(
        target: &'a str,
        body: Option<RequestBody>,
        decode: fn(Option<u64>, Vec<u8>) -> Result<T, ClientError>,
    ) -> Self {
        Self { target, body, decode, header_name: None, fallback: None }
    }
}

impl<T: Send> Operation for DocumentFetch<'_, T> {
    type Output = T;

    async fn advance(&mut self, attempt: &Attempt) -> Result<Step<T>, ClientError> {
        let response = attempt.send_request(self.target, "*/*", self.body.clone()).await?;
        let is_incomplete = response.is_incomplete();
        let header = self.header_name.and_then(|name| response.parse_integer_header(name));
        let document = (self.decode)(header, attempt.read_body(response).await?)?;
        if !is_incomplete {
            return Ok(Step::Done(document));
        }
        self.fallback.get_or_insert(document);
        Ok(Step::Incomplete)
    }

    fn take_fallback(&mut self) -> Option<T> {
        self.fallback.take()
    }
}

/// The body of a request that has an outcome for each item.
pub(crate) enum Items<'a, I> {
    /// A repetition has only the items without a result.
    Array(&'a [I]),
    /// Only the gateway splits ISO 20022 messages, so a repetition has all of them.
    Messages(Bytes),
}

/// How far an item is. A later outcome replaces an earlier one unless it is less far.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// It has a transient problem.
    Unavailable,
    Pending,
    /// Its outcome is from a process that may be behind.
    Incomplete,
    Done,
}

/// Fetches the outcomes of an array.
pub(crate) struct ItemFetch<'a, I, T> {
    target: &'a str,
    items: Items<'a, I>,
    /// Whether a result says that the request has to be repeated.
    is_pending: fn(&T) -> bool,
    /// Empty before the first response.
    outcomes: Vec<(Stage, Result<T, Problem>)>,
}

impl<'a, I: Serialize + Sync, T: DeserializeOwned + Send> ItemFetch<'a, I, T> {
    pub fn new(target: &'a str, items: Items<'a, I>, is_pending: fn(&T) -> bool) -> Self {
        Self { target, items, is_pending, outcomes: Vec::new() }
    }

    /// Returns the body of the next request, and the index of each of its items unless it has all.
    fn encode_request(&self) -> (RequestBody, Option<Vec<usize>>) {
        match &self.items {
            Items::Messages(bytes) => (RequestBody { media_type: XML, bytes: bytes.clone() }, None),
            Items::Array(items) => {
                let is_open =
                    |&index: &usize| self.outcomes.get(index).is_none_or(|it| it.0 < Stage::Done);
                let indices = Vec::from_iter((0..items.len()).filter(is_open));
                (encode_json(&Vec::from_iter(indices.iter().map(|&it| &items[it]))), Some(indices))
            }
        }
    }

    /// Stores `outcomes`, and returns whether one of them has finished its item.
    fn record_outcomes(
        &mut self,
        indices: impl Iterator<Item = usize>,
        outcomes: Vec<ItemOutcome<T>>,
        is_incomplete: bool,
    ) -> bool {
        let mut has_progress = false;
        for (index, outcome) in indices.zip(outcomes) {
            let result = outcome.into_result().map_err(|problem| problem.with_index(index));
            let stage = match &result {
                Err(problem) if is_transient_status(problem.status) => Stage::Unavailable,
                Ok(value) if (self.is_pending)(value) => Stage::Pending,
                _ if is_incomplete => Stage::Incomplete,
                _ => Stage::Done,
            };
            match self.outcomes.get_mut(index) {
                None => self.outcomes.push((stage, result)),
                Some(earlier) if earlier.0 < Stage::Incomplete || earlier.0 < stage => {
                    *earlier = (stage, result);
                }
                Some(_) => continue,
            }
            has_progress |= stage == Stage::Done;
        }
        has_progress
    }
}

impl<I: Serialize + Sync, T: DeserializeOwned + Send> Operation for ItemFetch<'_, I, T> {
    type Output = Vec<Result<T, Problem>>;

    async fn advance(&mut self, attempt: &Attempt) -> Result<Step<Self::Output>, ClientError> {
        let (body, indices) = self.encode_request();
        let response = attempt.send_request(self.target, "*/*", Some(body)).await?;
        let is_incomplete = response.is_incomplete();
        let outcomes: Vec<ItemOutcome<T>> = attempt.read_json(response).await?;
        let indices =
            indices.unwrap_or_else(|| Vec::from_iter(0..outcomes.len().max(self.outcomes.len())));
        ClientError::check_result_count(outcomes.len(), indices.len())?;
        let has_progress = self.record_outcomes(indices.into_iter(), outcomes, is_incomplete);
        match self.outcomes.iter().min_by_key(|it| it.0) {
            None | Some((Stage::Done, _)) => {
                Ok(Step::Done(self.take_fallback().unwrap_or_default()))
            }
            Some((Stage::Incomplete, _)) => Ok(Step::Incomplete),
            _ if has_progress => Ok(Step::Progress),
            Some((_, Err(problem))) => Err(problem.clone().into()),
            Some((_, Ok(_))) => Ok(Step::Pending),
        }
    }

    fn take_fallback(&mut self) -> Option<Self::Output> {
        let outcomes = std::mem::take(&mut self.outcomes);
        (!outcomes.is_empty()).then(|| outcomes.into_iter().map(|(_, result)| result).collect())
    }
}
