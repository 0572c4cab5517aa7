//! A member and 3 accomplice firms that forge a pass together.
//!
//! The member deals only the transactions whose committee has all 3 firms. It proves each so that 3
//! honest holders accept their shares, skips the fourth, and tells the accomplices what to sign.

use std::collections::BTreeMap;

use curlew_crypto::{Digest, THRESHOLD};
use serde::{Deserialize, Serialize};

use crate::answer::Answer;
use crate::substitution::SeatMap;
use crate::{AuditorId, FirmId};

/// The firms that [`MemberBehaviour::ForgedPass`](super::MemberBehaviour::ForgedPass) colludes with.
pub const ACCOMPLICE_FIRMS: [FirmId; THRESHOLD - 1] = [FirmId(0), FirmId(1), FirmId(2)];
/// Starts the frame of a [`Forgery`]. No [`Message`] has this variant index.
pub const FORGERY_TAG: u32 = u32::MAX;

/// What the member tells one accomplice about one batch.
#[derive(Serialize, Deserialize)]
pub struct Forgery {
    /// The first position of the batch.
    pub batch: u64,
    /// The root that the accomplice signs.
    pub proof_root: Digest,
    /// The seat that nobody verifies, for each forged transaction of the accomplice.
    pub skipped_seats: SeatMap,
    /// The accomplice's answers, by recipient.
    pub answers: BTreeMap<AuditorId, Vec<Answer>>,
}
