//! The behaviours of a Byzantine member.

use curlew_proof::authenticator::TaggedVector;

/// A member's deviation from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberBehaviour {
    /// Commits to shares off the cubic for 1 to 3 seats of each transaction.
    InconsistentShares,
    /// Proves each batch twice, once with the outcome `IllFormed`. Every holder gets both proofs,
    /// and the batch's beacon decides which holders get which first.
    TwoProofRoots,
    /// Claims the opposite result of a rule, or a flow to another member.
    FalseOutcome,
    /// Keeps the first policy that it committed under. Submissions with an even sequence number
    /// name that version, and the others claim the version in force.
    OldPolicy,
    /// Proves every batch with the beacon of its first batch.
    OldChallenge,
    /// Never deals to [`FaultyMember::TARGET`].
    WithheldShares,
    /// Deals 1 batch in 8, chosen by the beacon that drew its committees.
    AbandonedDraws,
    /// Deals a wrong tag in the authenticator of each record or of each flow.
    WrongAuthenticators(TaggedVector),
    /// Authenticates each flow correctly, but under a key of its own.
    MixedGroupKeys,
    /// Discards every draw that lacks one of [`ACCOMPLICE_FIRMS`](super::ACCOMPLICE_FIRMS), and
    /// forges a pass for the others.
    ForgedPass,
}
