//! The identifier of a gateway's session.

use curlew_messages::entry::Tag;
use serde::{Deserialize, Serialize};

/// A session of the member, with the nonce of its opening.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SessionId {
    /// The session's number on the ledger.
    pub number: u64,
    /// Unlike the number, it does not repeat on a forged ledger or on one that starts again.
    pub nonce: Tag,
}
