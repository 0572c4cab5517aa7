//! Requests that name the payments of a file by their content. A row of another file can have the same id.

use std::time::Duration;

use curlew_client::api::{PaymentRecord, PaymentSelector, Problem, ProblemKind, Wait};
use curlew_client::{Client, ClientError};

use crate::bulk::RequestSplitter;

const COMPARISON_TIMEOUT: Duration = Duration::from_secs(60);

/// The response to a request with several items.
pub type ItemResults<T> = Result<Vec<Result<T, Problem>>, ClientError>;

/// A row of a file that names a payment.
pub struct SelectedRow {
    /// The line on which it starts; 0 in a list of ids.
    pub line: u64,
    /// The name of the sender.
    pub member: String,
    pub selector: PaymentSelector,
}

impl SelectedRow {
    pub fn from_payment((line, record): crate::payment_file::Row) -> Self {
        let member = record.member.clone();
        Self { line, member, selector: PaymentSelector::Content(Box::new(record)) }
    }
}

/// Passes the selectors of `rows` to `send_request`, in parts that fit a request, and returns the result of each.
pub async fn send_selectors<T>(
    client: &Client,
    rows: &[&SelectedRow],
    send_request: impl AsyncFn(&[&PaymentSelector]) -> ItemResults<T>,
) -> ItemResults<T> {
    let mut splitter = RequestSplitter::default();
    let mut assign = |selector| (splitter.assign_request(selector, rows.len()), selector);
    let selectors = Vec::from_iter(rows.iter().map(|row| assign(&row.selector)));
    let mut results = Vec::with_capacity(rows.len());
    for request in selectors.chunk_by(|left, right| left.0 == right.0) {
        let selectors = Vec::from_iter(request.iter().map(|&(_, selector)| selector));
        let outcomes = send_request(&selectors).await?;
        // During a rolling upgrade, a process of release 0.4.0 can get the request, which takes only ids.
        let is_rejected = |(selector, outcome): (&&PaymentSelector, &Result<T, Problem>)| {
            matches!(selector, PaymentSelector::Content(_))
                && outcome.as_ref().is_err_and(|it| it.kind == ProblemKind::MalformedRequest)
        };
        results.extend(match selectors.iter().zip(&outcomes).any(is_rejected) {
            true => send_compared_ids(client, &selectors, &send_request).await?,
            false => outcomes,
        });
    }
    Ok(results)
}

/// Sends the ids of the `selectors` that conflict with no accepted payment. An acceptance is final, so the
/// submission that compares the content queues nothing.
async fn send_compared_ids<T>(
    client: &Client,
    selectors: &[&PaymentSelector],
    send_request: impl AsyncFn(&[&PaymentSelector]) -> ItemResults<T>,
) -> ItemResults<T> {
    let client = client.with_retry_timeout(COMPARISON_TIMEOUT);
    let payment_ids = Vec::from_iter(selectors.iter().map(|it| it.get_payment_id()));
    let (mut indices, mut records) = (Vec::new(), Vec::new());
    for (index, lookup) in client.get_payments(&payment_ids).await?.into_iter().enumerate() {
        let is_accepted = lookup.map_or_else(
            |problem| problem.is_verdict_unavailable(),
            |lookup| lookup.result.state.get_position().is_some(),
        );
        if is_accepted && let PaymentSelector::Content(record) = selectors[index] {
            indices.push(index);
            // Release 0.4.0 refuses these lines, and compares the content without them.
            records.push(PaymentRecord { other_address_lines: Vec::new(), ..(**record).clone() });
        }
    }
    let mut problems = vec![None; selectors.len()];
    let states = client.submit_payment_items(records, Wait::None, COMPARISON_TIMEOUT).await?;
    for (index, state) in indices.into_iter().zip(states) {
        problems[index] = state.err();
    }
    let remaining = payment_ids.iter().zip(&problems).filter(|(_, problem)| problem.is_none());
    let remaining = Vec::from_iter(remaining.map(|(&id, _)| PaymentSelector::Id(id.into())));
    let mut results = send_request(&Vec::from_iter(&remaining)).await?.into_iter();
    let get_result = |problem: Option<Box<Problem>>| match problem {
        Some(problem) => Err(*problem),
        None => results.next().expect("each id has a result"),
    };
    Ok(problems.into_iter().map(get_result).collect())
}
