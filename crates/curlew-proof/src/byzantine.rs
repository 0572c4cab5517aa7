//! A cheating dealer, for tests.

mod forged_pass;

use curlew_crypto::{COMMITTEE_SIZE, Element, Extension, Seat, Secret};
use curlew_rules::Payment;

pub use self::forged_pass::{ForgedAnswers, prove_forged_passes};
use crate::authenticator::TaggedVector;
use crate::commitment::{SeatShare, commit_altered};
use crate::dealing::{Alterations, prove_altered};
use crate::layout::Layout;
use crate::witness::write_derived_words;
use crate::{
    BlockChallenge, CommitError, CommittedPayment, CompiledPolicy, Dealing, HolderIds, prove_bundle,
};

/// A deviation from [`commit`](crate::commit). With the first 5, every share verifies and the
/// outcome is `IllFormed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Claims the opposite result of the limit rule.
    FlippedLimitOutcome,
    /// Claims the opposite result of the sanctions rule.
    FlippedSanctionsOutcome,
    /// Moves the flow to the next member, or doubles it if there is only one.
    WrongFlow,
    /// Claims that every key's bucket polynomial has the remainder 1, which no quotient satisfies,
    /// and derives the sanctions outcome from that. It has no effect if those buckets are empty.
    WrongQuotient,
    /// Adds 1 to the tag in this vector's authenticator.
    WrongAuthenticator(TaggedVector),
    /// Commits to shares off the cubic for these seats. They reject their shares with
    /// [`ShareError::Inconsistent`](crate::ShareError::Inconsistent); the others are unaffected.
    InconsistentShares(Vec<Seat>),
    /// Likewise, but the explicit words differ only in the hidden section.
    InconsistentHiddenShares(Vec<Seat>),
}

/// [`commit`](crate::commit) with `fault`.
pub fn commit_with_fault(
    policy: &CompiledPolicy,
    payment: &Payment,
    seed: &Secret,
    group_key: &Secret,
    fault: &Fault,
) -> Result<CommittedPayment, CommitError> {
    let layout = policy.get_layout(policy.policy().get_public_terms(payment)?.size_class);
    commit_altered(
        policy,
        payment,
        seed,
        group_key,
        |layout, words| alter_words(fault, layout, words),
        |shares| alter_shares(fault, layout, shares),
    )
}

/// Returns two dealings for one bundle, with different proof leaves. Every share of both verifies;
/// the first has the payments' outcomes and those of the second are `IllFormed`.
pub fn prove_twice(
    payments: Vec<CommittedPayment>,
    challenge: &BlockChallenge,
    first_position: u64,
    committees: &[HolderIds],
) -> [Dealing; 2] {
    struct WrongClaim;

    impl Alterations for WrongClaim {
        fn alter_claims(&self, _: usize, claims: &mut [Extension]) {
            claims[0] += Extension::ONE;
        }
    }

    let copies = payments.iter().map(duplicate_payment).collect();
    let second = prove_altered(copies, challenge, first_position, committees, &WrongClaim);
    [prove_bundle(payments, challenge, first_position, committees), second]
}

/// A [`CommittedPayment`] is not `Clone`, because a second proof reveals the payment.
pub(crate) fn duplicate_payment(payment: &CommittedPayment) -> CommittedPayment {
    CommittedPayment {
        words: payment.words.clone(),
        generators: payment.generators.clone(),
        shares: payment.shares.clone(),
        answer_salts: payment.answer_salts.clone(),
        share_tree: payment.share_tree.clone(),
        ..*payment
    }
}

fn alter_words(fault: &Fault, layout: &Layout, words: &mut [Element]) {
    let retained = &layout.retained;
    let mut flip = |index: usize| words[index] = Element::ONE - words[index];
    match fault {
        Fault::FlippedLimitOutcome => flip(layout.outcome.start),
        Fault::FlippedSanctionsOutcome => flip(layout.outcome.start + 1),
        Fault::WrongFlow => match Extension::from_words_mut(&mut words[retained.flow.clone()]) {
            [entry] => *entry += *entry,
            flow => flow.rotate_right(1),
        },
        Fault::WrongQuotient => {
            words[layout.remainders.clone()].fill(Element::ONE);
            write_derived_words(layout, words);
        }
        Fault::WrongAuthenticator(vector) => {
            words[layout.authenticators.start + 2 * *vector as usize + 1] += Element::ONE;
        }
        Fault::InconsistentShares(_) | Fault::InconsistentHiddenShares(_) => {}
    }
}

fn alter_shares(fault: &Fault, layout: &Layout, shares: &mut [SeatShare; COMMITTEE_SIZE]) {
    let (Fault::InconsistentShares(seats) | Fault::InconsistentHiddenShares(seats)) = fault else {
        return;
    };
    for seat in seats {
        let share = &mut shares[seat.index()];
        let start = match fault {
            Fault::InconsistentHiddenShares(_) => share.split_bytes(layout, *seat).0.len(),
            _ => 0,
        };
        match share.bytes.get_mut(start) {
            Some(byte) => *byte ^= 1,
            None => share.key = Secret::from(share.key.expose().map(|byte| !byte)),
        }
    }
}
