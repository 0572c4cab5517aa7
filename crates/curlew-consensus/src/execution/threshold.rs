//! Verifiable sharing of a BLS key, and threshold signatures with it.
//!
//! Node `i` holds the evaluation at `i + 1` of a polynomial of degree f. A dealer commits to its
//! polynomial in G2 and masks each evaluation with a hash of an X25519 secret between an ephemeral
//! key and the receiver's consensus key. A receiver checks its share against the commitment.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode, RangeCfg};
use commonware_cryptography::bls12381::primitives::group::{
    G1, G2, Private, Scalar, ScalarReadCfg,
};
use commonware_cryptography::bls12381::primitives::ops;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_math::algebra::{CryptoGroup, Field, Space};
use commonware_math::poly::{Interpolator, Poly};
use commonware_parallel::Sequential;
use commonware_utils::ordered::Map;
use commonware_utils::sys_rng;
use curlew_beacon::{BeaconKey, BeaconSignature, CIPHERSUITE, DividedShare, get_fault_tolerance};
use curlew_crypto::{Digest, PublicKey, Secret};
use ed25519_dalek::{SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::codec::deserialize_bounded;
use crate::peer::{derive_consensus_seed, find_own_index};
use crate::{Config, MAX_NODE_COUNT, Peer};

/// One dealer's contribution. It is public, and all that a node needs to recover its share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dealing {
    commitment: Bytes,
    ephemeral_key: PublicKey,
    #[serde(deserialize_with = "deserialize_bounded::<MAX_NODE_COUNT, _, _>")]
    masked_shares: Vec<[u8; 32]>,
}

/// Dealings to one list of nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sharing {
    /// The chain height of the block that requested the sharing, which identifies it.
    pub start_height: u64,
    pub receivers: Vec<Peer>,
    /// By the dealer's index in its own epoch.
    pub dealings: BTreeMap<usize, Dealing>,
}

impl Sharing {
    pub fn deal_random_secret(&self, config: &Config, dealer_index: usize) -> Dealing {
        self.deal(config, dealer_index, Poly::new(sys_rng(), self.get_degree()))
    }

    fn deal(&self, config: &Config, dealer_index: usize, polynomial: Poly<Scalar>) -> Dealing {
        let ephemeral_seed = Secret::generate();
        let ephemeral_key =
            PublicKey(SigningKey::from_bytes(ephemeral_seed.expose()).verifying_key().to_bytes());
        let mask_share = |(index, peer): (usize, &Peer)| {
            let context = (self.start_height, dealer_index, index, ephemeral_key);
            let mask = derive_mask(config, &ephemeral_seed, &peer.consensus_key, context)
                .expect("every consensus key has been validated");
            encode_array(&(polynomial.eval(&get_point(index)) + &mask))
        };
        let masked_shares = self.receivers.iter().enumerate().map(mask_share).collect();
        Dealing {
            commitment: Poly::<G2>::commit(polynomial).encode(),
            ephemeral_key,
            masked_shares,
        }
    }

    fn get_degree(&self) -> u32 {
        get_fault_tolerance(self.receivers.len()) as u32
    }

    fn decode_commitment(&self, dealing: &Dealing) -> Option<Poly<G2>> {
        let length = NonZeroU32::MIN.saturating_add(self.get_degree());
        Poly::decode_cfg(dealing.commitment.clone(), &(RangeCfg::exact(length), ())).ok()
    }

    /// Returns this node's share from a dealer if it matches the dealer's commitment.
    pub fn decrypt_share(&self, config: &Config, dealer_index: usize) -> Option<Scalar> {
        let own_index = find_own_index(&self.receivers, &*config.keystore)?;
        let dealing = self.dealings.get(&dealer_index)?;
        let seed = derive_consensus_seed(&*config.keystore);
        let context = (self.start_height, dealer_index, own_index, dealing.ephemeral_key);
        let mask = derive_mask(config, &seed, &dealing.ephemeral_key, context)?;
        let masked_share = dealing.masked_shares.get(own_index)?.to_vec();
        let share = Scalar::decode_cfg(masked_share, &ScalarReadCfg::AllowZero).ok()? - &mask;
        let expected =
            self.decode_commitment(dealing)?.eval_msm(&get_point(own_index), &Sequential);
        (G2::generator() * &share == expected).then_some(share)
    }
}

/// `context` is the sharing's height, the dealer's and the receiver's index, and the ephemeral key.
fn derive_mask(
    config: &Config,
    own_seed: &Secret,
    other_key: &PublicKey,
    context: (u64, usize, usize, PublicKey),
) -> Option<Scalar> {
    let scalar = Zeroizing::new(SigningKey::from_bytes(own_seed.expose()).to_scalar_bytes());
    let point = VerifyingKey::from_bytes(&other_key.0).ok()?.to_montgomery().mul_clamped(*scalar);
    let input =
        Zeroizing::new(crate::codec::encode(&(config.network_id, context, point.as_bytes())));
    Some(Scalar::map(b"curlew/consensus/share-mask", &input))
}

fn get_point(node_index: usize) -> Scalar {
    Scalar::from_u64(node_index as u64 + 1)
}

fn encode_array<const N: usize>(value: &impl Encode) -> [u8; N] {
    value.encode().as_ref().try_into().expect("the value has a fixed size")
}

/// Returns the value at 0 of the polynomial through `values`, each with its node's index.
fn interpolate<K: Space<Scalar>>(values: Vec<(usize, K)>) -> Option<K> {
    let interpolator =
        Interpolator::new(values.iter().map(|(index, _)| (*index, get_point(*index))));
    interpolator.interpolate(&Map::from_iter_dedup(values), &Sequential)
}

/// The interpolation of the selected dealings. The secret share exists only in memory.
pub struct ThresholdKey {
    commitment: Poly<G2>,
    /// With this node's index. `None` if it is no receiver, or a dealer sent it an invalid share.
    share: Option<(usize, Private)>,
    pub node_count: usize,
    /// The inverse of the divisor of a [`DividedShare`].
    inverse_divisor: Scalar,
}

impl ThresholdKey {
    /// Combines dealings that an honest node has approved.
    pub fn combine(config: &Config, sharing: &Sharing) -> Self {
        let commitments = sharing.dealings.iter().map(|(&dealer, dealing)| {
            (dealer, sharing.decode_commitment(dealing).expect("an honest node decoded it"))
        });
        let commitment = interpolate(commitments.collect()).expect("the dealers are distinct");
        let shares = sharing.dealings.keys().map(|&d| Some((d, sharing.decrypt_share(config, d)?)));
        let share = shares.collect::<Option<_>>().and_then(interpolate).map(Private::new);
        let share = find_own_index(&sharing.receivers, &*config.keystore).zip(share);
        let node_count = sharing.receivers.len();
        let divisor = DividedShare::list_divisor_factors(node_count)
            .fold(Scalar::from_u64(1), |product, factor| product * &Scalar::from_u64(factor));
        Self { commitment, share, node_count, inverse_divisor: divisor.inv() }
    }

    /// Deals this node's share to the receivers of `next`. Returns this node's index as well.
    pub fn deal_share(&self, config: &Config, next: &Sharing) -> Option<(usize, Dealing)> {
        let (index, share) = self.share.as_ref()?;
        let polynomial =
            Poly::new_with_constant(sys_rng(), next.get_degree(), share.expose(Scalar::clone));
        Some((*index, next.deal(config, *index, polynomial)))
    }

    /// Returns whether the secret of a dealing for `next` is the share of the node at `dealer_index`.
    pub fn is_dealing_of_share(
        &self,
        dealer_index: usize,
        dealing: &Dealing,
        next: &Sharing,
    ) -> bool {
        next.decode_commitment(dealing)
            .is_some_and(|commitment| *commitment.constant() == self.get_share_key(dealer_index))
    }

    fn get_share_key(&self, node_index: usize) -> G2 {
        self.commitment.eval_msm(&get_point(node_index), &Sequential)
    }

    pub fn get_group_key(&self) -> BeaconKey {
        BeaconKey(encode_array(self.commitment.constant()))
    }

    pub fn get_threshold(&self) -> usize {
        self.commitment.required().get() as usize
    }

    /// Returns this node's index and its share of the signature.
    pub fn sign_divided(&self, message: &Digest) -> Option<(usize, DividedShare)> {
        let (index, share) = self.share.as_ref()?;
        let divided = Private::new(share.expose(Scalar::clone) * &self.inverse_divisor);
        let point = ops::sign::<MinSig>(&divided, CIPHERSUITE, &message.0);
        Some((*index, DividedShare::decompress(&BeaconSignature(encode_array(&point)))))
    }

    #[cfg(test)]
    pub fn sign(&self, message: &Digest) -> Option<(usize, BeaconSignature)> {
        self.sign_divided(message).map(|(index, share)| (index, share.undivide(self.node_count)))
    }

    pub fn verify_share(
        &self,
        node_index: usize,
        message: &Digest,
        share: &BeaconSignature,
    ) -> bool {
        let key = self.get_share_key(node_index);
        G1::decode(share.0.to_vec())
            .is_ok_and(|point| ops::verify::<MinSig>(&key, CIPHERSUITE, &message.0, &point).is_ok())
    }
}

#[cfg(any(test, feature = "byzantine"))]
impl Dealing {
    pub fn corrupt_share(&mut self, node_index: usize) {
        let node_count = self.masked_shares.len();
        self.masked_shares[node_index % node_count][31] ^= 1;
    }
}
