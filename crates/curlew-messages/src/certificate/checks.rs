//! The checks that transaction, daily and re-audit certificates have in common.

use super::{CERTIFICATE_VERSION, CertificateError};
use crate::roster::{RosterChanges, RosterId};
use crate::{Genesis, Network};

/// Returns `claims` if the format `version` is supported and `derive_claims` proves exactly them
/// from `genesis`.
pub(crate) fn verify_claims<'a, Claims: PartialEq>(
    version: u32,
    claims: &'a Claims,
    genesis: &Genesis,
    derive_claims: impl FnOnce(&Network) -> Result<Claims, CertificateError>,
) -> Result<&'a Claims, CertificateError> {
    check_version(version, CERTIFICATE_VERSION)?;
    check_claims(claims, genesis, derive_claims)
}

pub(super) fn check_version(actual: u32, expected: u32) -> Result<(), CertificateError> {
    (actual == expected).then_some(()).ok_or(CertificateError::Version { expected, actual })
}

/// Returns `claims` if `derive_claims` proves exactly them from `genesis`.
pub(super) fn check_claims<'a, Claims: PartialEq>(
    claims: &'a Claims,
    genesis: &Genesis,
    derive_claims: impl FnOnce(&Network) -> Result<Claims, CertificateError>,
) -> Result<&'a Claims, CertificateError> {
    let proven = derive_claims(&Network::new(genesis.clone())?)?;
    (proven == *claims).then_some(claims).ok_or(CertificateError::ClaimsMismatch)
}

/// Returns the network at the `expected` roster, if `changes` lead there from the genesis.
pub(crate) fn verify_roster(
    network: &Network,
    changes: &RosterChanges,
    expected: RosterId,
) -> Result<Network, CertificateError> {
    (network.to_genesis_version().verify_changes(&changes.0, expected))
        .ok_or(CertificateError::Roster(expected.version))
}
