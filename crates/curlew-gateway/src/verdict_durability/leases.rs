//! How long one of a member's processes may rely on what the others have not served.

/// While another process runs, it can have votes stored at any time. An evaluation then uses only
/// replies to queries of at most this age.
pub(super) const MAX_QUERY_AGE_MS: u64 = 1000;

/// How long the result of such an evaluation is used.
pub(super) const RESULT_LIFETIME_MS: u64 = 500;

/// The longest time from a query to a `pending` verdict that rests on it.
pub(super) const QUERY_LEASE_MS: u64 = MAX_QUERY_AGE_MS + RESULT_LIFETIME_MS;

/// For this long after its ordering, only the dealing process serves the verdicts of a batch, and needs no
/// query. It exceeds [`QUERY_LEASE_MS`].
pub(super) const DEALER_LEASE_MS: u64 = 5000;
