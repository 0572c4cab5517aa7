//! The values that a gateway derives from a payment with its keystore, so that it stores none.

use curlew_crypto::{Digest, Keystore, Secret};
use curlew_proof::{CommitError, CompiledPolicy, Opening, find_opening};
use curlew_rules::Payment;
use serde::{Deserialize, Serialize};

use crate::custody::day::Group;
use crate::entry::Tag;
use crate::{Network, codec};

/// A session of the member, with the nonce of its opening.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SessionId {
    /// The session's number on the ledger.
    pub number: u64,
    /// Unlike the number, it does not repeat on a forged ledger or on one that starts again.
    pub nonce: Tag,
}

/// A payment with the tags that identify it on the ledger and in the gateway's index.
#[derive(Clone)]
pub struct TaggedPayment {
    /// Depends on the payment id alone.
    pub id_tag: Tag,
    /// Depends on the payment id and the content, so equal contents have unrelated tags.
    pub content_tag: Tag,
    /// The content.
    pub payment: Payment,
}

/// Returns the tag of `payment_id`.
pub fn derive_id_tag(network: &Network, keystore: &dyn Keystore, payment_id: &str) -> Tag {
    derive_tag(keystore, "gateway/id-tag", &[network.id().as_ref(), payment_id.as_bytes()])
}

/// Returns the key that authenticates the flows of `group`. It outlasts sessions and rotations of
/// the gateway's identity, so that the authenticators of all the group's transactions add up.
pub(super) fn derive_group_key(network: &Network, keystore: &dyn Keystore, group: Group) -> Secret {
    keystore.derive_secret("gateway/group-key", &codec::encode(&(network.id(), group)))
}

fn derive_tag(keystore: &dyn Keystore, purpose: &'static str, parts: &[&[u8]]) -> Tag {
    Tag::from_secret(&keystore.derive_secret(purpose, &parts.concat()))
}

impl TaggedPayment {
    /// Derives the tags of `payment`.
    pub fn new(
        network: &Network,
        keystore: &dyn Keystore,
        payment_id: &str,
        payment: Payment,
    ) -> Self {
        Self::from_id_tag(keystore, derive_id_tag(network, keystore, payment_id), payment)
    }

    /// Derives the tags of a part of a statement. Its id has another purpose than any payment id.
    pub(super) fn from_statement_part(
        network: &Network,
        keystore: &dyn Keystore,
        part: Payment,
    ) -> Self {
        let id = codec::encode(&(network.id(), part.currency, part.settlement_date, part.kind));
        Self::from_id_tag(keystore, derive_tag(keystore, "gateway/statement-tag", &[&id]), part)
    }

    fn from_id_tag(keystore: &dyn Keystore, id_tag: Tag, payment: Payment) -> Self {
        let content = payment.to_canonical_bytes();
        let content_tag = derive_tag(keystore, "gateway/content-tag", &[&id_tag.0, &content]);
        Self { id_tag, content_tag, payment }
    }

    /// Returns the randomness of the attempt in submission `sequence` of `session`. Every attempt
    /// has another, so no share or mask is used twice.
    pub(super) fn derive_seed(
        &self,
        keystore: &dyn Keystore,
        session: SessionId,
        sequence: u64,
    ) -> Secret {
        let input = codec::encode(&(self.id_tag, self.content_tag, session, sequence));
        keystore.derive_secret("gateway/seed", &input)
    }

    /// Returns the opening of the attempt in submission `sequence` of `session`, which was ordered
    /// under `policy` with `commitment`.
    pub fn create_opening(
        &self,
        network: &Network,
        keystore: &dyn Keystore,
        policy: &CompiledPolicy,
        session: SessionId,
        sequence: u64,
        commitment: &Digest,
    ) -> Result<Opening, CommitError> {
        let seed = self.derive_seed(keystore, session, sequence);
        let group_key = derive_group_key(network, keystore, self.get_group());
        find_opening(policy, &self.payment, &seed, &group_key, commitment)
    }

    pub(super) fn get_group(&self) -> Group {
        let Payment { member, currency, settlement_date: date, .. } = self.payment;
        Group { date, currency, member }
    }
}
