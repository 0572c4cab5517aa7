//! The authenticators that a checkpoint's committee gives each row of totals, as the row's record.
//!
//! A member's own tag cannot protect a total in a move: the member can give its key to a lying holder.
//! Nobody knows the keys of these.

use curlew_crypto::{Element, Extension};
use curlew_mpc::{Abort, Exchange, Session, create_authenticators};

use crate::vault::{MAX_RECORD_WORD_COUNT, Row};

/// The most words under one authenticator. It bounds the rounds, and is part of the stored format.
const CHUNK_WORD_COUNT: usize = 96;
const _: () = assert!(CHUNK_WORD_COUNT <= MAX_RECORD_WORD_COUNT);

/// Returns the words of the totals in `row` that each element of its record authenticates.
pub(crate) fn list_chunks(row: &Row) -> impl ExactSizeIterator<Item = &[Element]> {
    Extension::as_words(&row.flow).chunks(CHUNK_WORD_COUNT)
}

/// Sets the record of each of `rows`, in a `session` with one lane.
pub(crate) async fn tag_rows<E: Exchange>(
    session: &mut Session<E>,
    rows: &mut [Row],
) -> Result<(), Abort> {
    if rows.is_empty() {
        return Ok(());
    }
    let chunks = Vec::from_iter(rows.iter().flat_map(list_chunks));
    let mut authenticators = create_authenticators(session, &chunks).await?.into_iter();
    for row in rows {
        let chunk_count = list_chunks(row).len();
        row.record = authenticators.by_ref().take(chunk_count).collect();
    }
    Ok(())
}
