//! The values that a gateway derives from a payment with its keys, so that it stores none.

use std::ops::Range;
use std::sync::Arc;

use curlew_crypto::{Digest, Keystore, Secret};
use curlew_indexer::SessionId;
use curlew_indexer::index::PaymentRow;
use curlew_indexer::subjects::Subject;
use curlew_messages::entry::{Tag, hash_leaf};
use curlew_messages::maintenance::day::Group;
use curlew_messages::shards::Shard;
use curlew_messages::{Network, codec};
use curlew_proof::{CompiledPolicy, Opening, OpeningVersion, create_opening, find_opening};
use curlew_rules::{KeyEncoding, Payment, SizeClass};

use crate::keys::{MemberKeys, derive_group_key};

/// The bytes of a content tag that also depend on the payment's `other_address_lines`, if it has any.
const LINE_BYTES: Range<usize> = 6..10;
/// The same for its `message_references`.
const REFERENCE_BYTES: Range<usize> = 10..16;

/// A payment with the tags that identify it on the ledger and in the gateway's index.
#[derive(Clone)]
pub struct TaggedPayment {
    /// Depends on the payment id alone.
    pub id_tag: Tag,
    /// Depends on the payment id and the content, so equal contents have unrelated tags. It is
    /// under the current key; see [`Self::find_content_key`] for that of an earlier attempt.
    pub content_tag: Tag,
    /// The `content_tag` of the payment without its `message_references` and `other_address_lines`.
    pub base_content_tag: Tag,
    /// The content.
    pub payment: Payment,
    /// The request starts a new attempt after the refusal of one below this position. A refusal at or above
    /// it is the request's outcome, so no copy of the request overturns a refusal that answered it.
    pub as_of: u64,
    /// Whether the payment is invalid as a new one, so that it can only repeat an earlier attempt.
    pub is_repetition_only: bool,
}

/// Returns the tag of `payment_id`.
pub fn derive_id_tag(network: &Network, keys: &MemberKeys, payment_id: &str) -> Tag {
    derive_tag(&*keys.first, "gateway/id-tag", &[network.id().as_ref(), payment_id.as_bytes()])
}

fn derive_content_tag(keystore: &dyn Keystore, id_tag: Tag, content: &[u8]) -> Tag {
    derive_tag(keystore, "gateway/content-tag", &[&id_tag.0, content])
}

/// Returns the content tag of `payment`, and the one without its references and lines.
fn derive_content_tags(keystore: &dyn Keystore, id_tag: Tag, payment: &Payment) -> [Tag; 2] {
    let base_tag = derive_content_tag(keystore, id_tag, &payment.to_identity_bytes());
    let (mut tag, keys) = (base_tag, &payment.screening_keys);
    for (purpose, digest, range) in [
        ("gateway/line-tag", keys.line_digest(), LINE_BYTES),
        ("gateway/reference-tag", keys.reference_digest(), REFERENCE_BYTES),
    ] {
        if let Some(Digest(digest)) = digest {
            let part = derive_tag(keystore, purpose, &[&base_tag.0, &digest]);
            tag.0[range.clone()].copy_from_slice(&part.0[range]);
        }
    }
    [tag, base_tag]
}

/// Whether `other` has the content of `tag`. References and lines are compared only if both have them: a message
/// that release 0.4.0 has converted lacks the lines.
fn matches_content([Tag(tag), Tag(base)]: [Tag; 2], Tag(other): Tag) -> bool {
    let matches_part = |range: Range<usize>| {
        let [part, base_part, other_part] = [&tag, &base, &other].map(|it| &it[range.clone()]);
        part == base_part || [part, base_part].contains(&other_part)
    };
    other.starts_with(&tag[..LINE_BYTES.start])
        && matches_part(LINE_BYTES)
        && matches_part(REFERENCE_BYTES)
}

fn derive_tag(keystore: &dyn Keystore, purpose: &'static str, parts: &[&[u8]]) -> Tag {
    Tag::from_secret(&keystore.derive_secret(purpose, &parts.concat()))
}

impl TaggedPayment {
    /// Derives the tags of `payment`.
    pub fn new(network: &Network, keys: &MemberKeys, payment_id: &str, payment: Payment) -> Self {
        Self::from_id_tag(keys, derive_id_tag(network, keys, payment_id), payment)
    }

    /// Derives the tags of a part of a statement. Its id has another purpose than any payment id.
    pub(crate) fn from_statement_part(network: &Network, keys: &MemberKeys, part: Payment) -> Self {
        let id = codec::encode(&(network.id(), part.currency, part.settlement_date, part.kind));
        Self::from_id_tag(keys, derive_tag(&*keys.first, "gateway/statement-tag", &[&id]), part)
    }

    /// Like [`Self::new`], with the content tags that gateways derive while `encoding` is in force.
    pub fn with_encoding(
        network: &Network,
        keys: &MemberKeys,
        payment_id: &str,
        payment: Payment,
        encoding: KeyEncoding,
    ) -> Self {
        match encoding {
            KeyEncoding::V5 => Self::new(network, keys, payment_id, payment),
            _ => {
                let form = payment.to_encoding(encoding).into_owned();
                Self { payment, ..Self::new(network, keys, payment_id, form) }
            }
        }
    }

    fn from_id_tag(keys: &MemberKeys, id_tag: Tag, payment: Payment) -> Self {
        let [content_tag, base_content_tag] = derive_content_tags(&*keys.current, id_tag, &payment);
        Self { id_tag, content_tag, base_content_tag, payment, as_of: 0, is_repetition_only: false }
    }

    /// Returns a copy with the screening keys of `encoding`, and with the same tags.
    pub(crate) fn to_encoding(&self, encoding: KeyEncoding) -> Self {
        Self { payment: self.payment.to_encoding(encoding).into_owned(), ..*self }
    }

    /// Returns the randomness of the attempt in submission `sequence` of `session`. Every attempt
    /// has another, so no share or mask is used twice.
    pub(crate) fn derive_seed(
        &self,
        keystore: &dyn Keystore,
        session: SessionId,
        sequence: u64,
    ) -> Secret {
        let input = codec::encode(&(self.id_tag, self.content_tag, session, sequence));
        keystore.derive_secret("gateway/seed", &input)
    }

    /// Whether an attempt with `content_tag` under the current key has this content.
    pub(crate) fn matches_content_tag(&self, content_tag: Tag) -> bool {
        matches_content([self.content_tag, self.base_content_tag], content_tag)
    }

    /// Returns the content tag, and that of releases 0.1.0 and 0.2.0, under each of `keys`.
    pub(crate) fn iter_content_tags(&self, keys: &MemberKeys) -> impl Iterator<Item = Tag> {
        keys.iter().flat_map(|key| {
            let former_tag =
                derive_content_tag(&**key, self.id_tag, &self.payment.to_canonical_bytes());
            self.iter_tag_pairs(&**key).map(|[tag, _]| tag).chain([former_tag])
        })
    }

    /// Returns the result of [`derive_content_tags`], and that of member version 4 if it differs.
    fn iter_tag_pairs(&self, key: &dyn Keystore) -> impl Iterator<Item = [Tag; 2]> + use<> {
        let has_earlier_tags = self.payment.screening_keys.has_cut_identifier();
        let earlier_form = has_earlier_tags.then(|| self.payment.to_encoding(KeyEncoding::V4));
        let earlier_tags = earlier_form.map(|it| derive_content_tags(key, self.id_tag, &it));
        [derive_content_tags(key, self.id_tag, &self.payment)].into_iter().chain(earlier_tags)
    }

    /// Returns the key under which this content has `content_tag`, or `None` for other content.
    pub fn find_content_key<'a>(
        &self,
        keys: &'a MemberKeys,
        content_tag: Tag,
    ) -> Option<&'a dyn Keystore> {
        // The attempt may be of an earlier release.
        let former_content = self.payment.to_canonical_bytes();
        keys.iter().map(Arc::as_ref).find(|&key| {
            self.iter_tag_pairs(key).any(|tags| matches_content(tags, content_tag))
                || derive_content_tag(key, self.id_tag, &former_content) == content_tag
        })
    }

    /// Returns the opening of the attempt in `row`, which was ordered under `policy`, or `None` if it
    /// has other content. The `size_class` and `commitment` of the ledger's record select the padding, the
    /// group key and the version of the sharing.
    pub fn create_opening(
        &self,
        network: &Network,
        keys: &MemberKeys,
        policy: &CompiledPolicy,
        row: &PaymentRow,
        size_class: SizeClass,
        commitment: Digest,
    ) -> Option<Opening> {
        let seed = self.find_seed(keys, row)?;
        let mut last_opening = None;
        let padded = Payment { size_class, ..self.payment.clone() };
        for payment in padded.iter_derivations(network.get_key_encoding(row.position)) {
            for key in keys.iter() {
                let group_key = derive_group_key(network, &**key, self.get_group());
                let Ok(opening) = find_opening(policy, &payment, &seed, &group_key, &commitment)
                else {
                    continue;
                };
                if opening.compute_commitment(policy, &payment).is_ok_and(|it| it.1 == commitment) {
                    return Some(opening);
                }
                last_opening = Some(opening);
            }
        }
        last_opening
    }

    /// Like [`Self::create_opening`], given the attempt's `leaf`.
    pub fn open_leaf(
        &self,
        network: &Network,
        keys: &MemberKeys,
        policy: &CompiledPolicy,
        row: &PaymentRow,
        leaf: Digest,
    ) -> Option<Opening> {
        let seed = self.find_seed(keys, row)?;
        let encoding = network.get_key_encoding(row.position);
        OpeningVersion::ALL.into_iter().find_map(|version| {
            self.payment.iter_derivations(encoding).find_map(|payment| {
                policy.policy().iter_paddings(&payment).find_map(|payment| {
                    keys.iter().find_map(|key| {
                        let group_key = derive_group_key(network, &**key, self.get_group());
                        let (opening, terms, commitment) =
                            create_opening(policy, &payment, &seed, &group_key, version).ok()?;
                        (hash_leaf(terms, commitment) == leaf).then_some(opening)
                    })
                })
            })
        })
    }

    fn find_seed(&self, keys: &MemberKeys, row: &PaymentRow) -> Option<Secret> {
        let session_key = self.find_content_key(keys, row.content_tag)?;
        let attempt = Self { content_tag: row.content_tag, ..self.clone() };
        Some(attempt.derive_seed(session_key, row.session, row.sequence))
    }

    /// What all attempts of the payment, or all revisions of the statement, have in common.
    pub fn get_subject(&self) -> Subject {
        let Payment { kind, settlement_date, currency, .. } = self.payment;
        Subject::new(self.id_tag, kind, settlement_date, currency)
    }

    /// The shard whose owner admits the payment.
    pub fn get_shard(&self) -> Shard {
        Shard::from_transaction(self.payment.kind, self.id_tag)
    }

    pub(crate) fn get_group(&self) -> Group {
        let Payment { member, currency, settlement_date: date, .. } = self.payment;
        Group { date, currency, member }
    }
}
