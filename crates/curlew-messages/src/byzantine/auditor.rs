//! The behaviours of a Byzantine auditor on the main path.

/// An auditor's deviation from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AuditorBehaviour {
    /// Changes one bit of every answer.
    WrongAnswers,
    /// Votes for a false outcome, the same one as every other auditor with this behaviour.
    WrongVotes,
    /// Signs both the false outcome of [`Self::WrongVotes`] and the true one.
    EquivocatingVotes,
    /// Acknowledges shares and then erases them, so it never answers or votes.
    DiscardedShares,
    /// Reports progress, answers and votes, but acknowledges and attests nothing.
    WithheldAcknowledgements,
    /// Sends nothing to auditors and gateways with an odd index, and no votes to the ledger.
    SelectiveSilence,
    /// Signs whatever a member with [`ForgedPass`](super::MemberBehaviour::ForgedPass) asks for.
    Accomplice,
}
