//! The authenticators that a checkpoint's committee gives each row of totals, as the row's record.
//!
//! A member's own tag cannot protect a total in a move: the member can give its key to a lying holder.
//! Nobody knows the keys of these.

use curlew_crypto::{Element, Extension};
use curlew_mpc::{Abort, Exchange, Session, create_authenticators};

use crate::vault::MAX_RECORD_WORD_COUNT;

/// The most words under one authenticator. It bounds the rounds, and is part of the stored format.
const CHUNK_WORD_COUNT: usize = 96;
const _: () = assert!(CHUNK_WORD_COUNT <= MAX_RECORD_WORD_COUNT);

/// Returns the words of the totals `flow` that each element of their row's record authenticates.
pub(crate) fn list_chunks(flow: &[Extension]) -> impl ExactSizeIterator<Item = &[Element]> {
    Extension::as_words(flow).chunks(CHUNK_WORD_COUNT)
}

/// Returns the record of the row of each of `flows`, in a `session` with one lane.
pub(crate) async fn create_records<E: Exchange>(
    session: &mut Session<E>,
    flows: &[&[Extension]],
) -> Result<Vec<Vec<Extension>>, Abort> {
    if flows.is_empty() {
        return Ok(Vec::new());
    }
    let chunks = Vec::from_iter(flows.iter().flat_map(|flow| list_chunks(flow)));
    let mut authenticators = create_authenticators(session, &chunks).await?.into_iter();
    let take_record = |flow| authenticators.by_ref().take(list_chunks(flow).len()).collect();
    Ok(flows.iter().copied().map(take_record).collect())
}
