//! The behaviours of Byzantine auditors and members, for the simulator and for fault tests of real
//! clusters. Each role's crate implements its own.

mod auditor;
mod collusion;
mod member;

use std::fmt;
use std::str::FromStr;

use curlew_proof::authenticator::TaggedVector;

pub use self::auditor::AuditorBehaviour;
pub use self::collusion::{ACCOMPLICE_FIRMS, FORGERY_TAG, Forgery};
pub use self::member::MemberBehaviour;

/// A deviation from the protocol. It parses from its name, for example `wrong-votes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    /// Of an auditor.
    Auditor(AuditorBehaviour),
    /// Of a member's gateway.
    Member(MemberBehaviour),
}

impl Behaviour {
    /// The two parts of a forgery, which exceeds the bound of a network with fewer than 10 firms.
    const FORGERY: [(&str, Self); 2] = [
        ("accomplice", Self::Auditor(AuditorBehaviour::Accomplice)),
        ("forged-pass", Self::Member(MemberBehaviour::ForgedPass)),
    ];

    /// Every behaviour that a node can follow alone on the main path, with its name.
    pub const ALL: [(&str, Self); 13] = [
        ("wrong-answers", Self::Auditor(AuditorBehaviour::WrongAnswers)),
        ("wrong-votes", Self::Auditor(AuditorBehaviour::WrongVotes)),
        ("equivocating-votes", Self::Auditor(AuditorBehaviour::EquivocatingVotes)),
        ("discarded-shares", Self::Auditor(AuditorBehaviour::DiscardedShares)),
        ("withheld-acknowledgements", Self::Auditor(AuditorBehaviour::WithheldAcknowledgements)),
        ("selective-silence", Self::Auditor(AuditorBehaviour::SelectiveSilence)),
        ("inconsistent-shares", Self::Member(MemberBehaviour::InconsistentShares)),
        ("two-proof-roots", Self::Member(MemberBehaviour::TwoProofRoots)),
        ("false-outcome", Self::Member(MemberBehaviour::FalseOutcome)),
        ("old-policy", Self::Member(MemberBehaviour::OldPolicy)),
        ("old-challenge", Self::Member(MemberBehaviour::OldChallenge)),
        ("withheld-shares", Self::Member(MemberBehaviour::WithheldShares)),
        ("abandoned-draws", Self::Member(MemberBehaviour::AbandonedDraws)),
    ];

    /// What a member can deal wrongly for the jobs on stored shares.
    const AGAINST_JOBS: [(&str, Self); 2] = [
        (
            "wrong-authenticators",
            Self::Member(MemberBehaviour::WrongAuthenticators(TaggedVector::Record)),
        ),
        ("mixed-group-keys", Self::Member(MemberBehaviour::MixedGroupKeys)),
    ];
}

/// A name that is not in [`Behaviour::ALL`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("behaviour is {0:?}, expected one of {names}", names = Behaviour::ALL.map(|(name, _)| name).join(", "))]
pub struct UnknownBehaviour(String);

impl FromStr for Behaviour {
    type Err = UnknownBehaviour;

    fn from_str(text: &str) -> Result<Self, UnknownBehaviour> {
        let found = Self::ALL
            .into_iter()
            .chain(Self::FORGERY)
            .chain(Self::AGAINST_JOBS)
            .find(|&(name, _)| name == text);
        found.map(|(_, behaviour)| behaviour).ok_or_else(|| UnknownBehaviour(text.to_owned()))
    }
}

impl fmt::Display for Behaviour {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let found = Self::ALL
            .into_iter()
            .chain(Self::FORGERY)
            .chain(Self::AGAINST_JOBS)
            .find(|(_, behaviour)| behaviour == self);
        formatter.write_str(found.expect("ALL lists every behaviour").0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn behaviour_parses_from_its_name() {
        for (_, behaviour) in Behaviour::ALL {
            assert_eq!(behaviour.to_string().parse(), Ok(behaviour));
        }
        let message = "lying".parse::<Behaviour>().unwrap_err().to_string();
        assert!(message.contains("\"lying\", expected one of wrong-answers, "), "{message}");
    }
}
