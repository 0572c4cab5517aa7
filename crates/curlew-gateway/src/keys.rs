//! The current and former keys of a member's gateway, and which of them a value derives from.
//!
//! | value | key |
//! | --- | --- |
//! | id tag | the first, or a repeated payment would look new and be accepted twice |
//! | content tag, seed | that of the session |
//! | group key | that of the group's first session, so that its authenticators add up |
//!
//! A session's nonce has the number of its key, so all of this follows from the ledger.
//! Release 0.1.0 wrote random nonces, and derived everything from the first key.

use std::collections::BTreeMap;
use std::sync::Arc;

use curlew_crypto::{Keystore, PublicKey, Secret};
use curlew_indexer::index::{Index, Table};
use curlew_indexer::{GroupRow, SessionId};
use curlew_messages::maintenance::day::Group;
use curlew_messages::roster::RosterChange;
use curlew_messages::shards::parse_session_nonce;
use curlew_messages::{Network, codec};
use curlew_rules::MemberId;

use crate::error::GatewayError;

/// Returns the keys that `member` has had after its first, oldest first.
fn list_later_keys(network: &Network, member: MemberId) -> impl Iterator<Item = PublicKey> {
    network.roster_changes().iter().filter_map(move |change| match *change {
        RosterChange::RotateGatewayKey { member: owner, public_key } => {
            (owner == member).then_some(public_key)
        }
        _ => None,
    })
}

/// Returns how many rotations led to `public_key`, which is a key of `member`.
pub fn count_rotations(network: &Network, member: MemberId, public_key: PublicKey) -> u16 {
    let mut numbered = list_later_keys(network, member).zip(1..=u16::MAX);
    numbered.find(|&(key, _)| key == public_key).map_or(0, |(_, count)| count)
}

/// The keys that a gateway holds.
#[derive(Clone)]
pub struct MemberKeys {
    /// The key that the member was admitted with.
    pub first: Arc<dyn Keystore>,
    /// The keys between the first and the current one.
    pub former: Vec<Arc<dyn Keystore>>,
    /// The key in the latest roster.
    pub current: Arc<dyn Keystore>,
    /// Former keys without which the gateway may run.
    pub lost: Vec<PublicKey>,
}

impl MemberKeys {
    /// Returns the keys of a member that has never rotated `keystore`.
    pub fn from_first_key(keystore: Arc<dyn Keystore>) -> Self {
        Self { first: keystore.clone(), former: Vec::new(), current: keystore, lost: Vec::new() }
    }

    /// Returns every key, starting with the current one.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Arc<dyn Keystore>> {
        [&self.current].into_iter().chain(&self.former).chain([&self.first])
    }

    /// Returns the key that `session` of `member` derived its values from, or `None` if it is lost.
    pub fn find_session_key(
        &self,
        network: &Network,
        member: MemberId,
        session: SessionId,
    ) -> Result<Option<&Arc<dyn Keystore>>, GatewayError> {
        let rotated = (parse_session_nonce(session.nonce).0.checked_sub(1))
            .and_then(|index| list_later_keys(network, member).nth(index.into()));
        let Some(public_key) = rotated else { return Ok(Some(&self.first)) };
        match self.iter().find(|key| key.public_key() == public_key) {
            None if !self.lost.contains(&public_key) => Err(GatewayError::MissingKey(public_key)),
            key => Ok(key),
        }
    }
}

/// The key of each group that began in an earlier session.
#[derive(Default)]
pub(crate) struct GroupKeys(BTreeMap<Group, Arc<dyn Keystore>>);

impl GroupKeys {
    /// Reads the groups from `index`, which has every batch of the earlier sessions. Fails if any of
    /// those batches needs a key that is neither in `keys` nor declared lost.
    pub(crate) fn load(
        index: &Index,
        network: &Network,
        keys: &MemberKeys,
    ) -> Result<Self, GatewayError> {
        let mut group_keys = BTreeMap::new();
        let mut rows: Vec<GroupRow> =
            index.scan_rows(Table::Groups, &[]).collect::<Result<_, _>>()?;
        // The numbers of different replicas' sessions have no order in time, but the keys do.
        rows.sort_by_key(|row| parse_session_nonce(row.session.nonce).0);
        for row @ &GroupRow { group, session, .. } in &rows {
            if let Some(key) = keys.find_session_key(network, group.member, session)?
                && row.selects_key(network)
            {
                group_keys.entry(group).or_insert_with(|| key.clone());
            }
        }
        Ok(Self(group_keys))
    }

    /// Returns the key that authenticates the flows of `group`.
    pub(crate) fn derive_key(
        &self,
        network: &Network,
        current: &dyn Keystore,
        group: Group,
    ) -> Secret {
        derive_group_key(network, self.0.get(&group).map_or(current, Arc::as_ref), group)
    }
}

/// Returns the key that authenticates the flows of `group`, if that began under `keystore`.
pub(crate) fn derive_group_key(network: &Network, keystore: &dyn Keystore, group: Group) -> Secret {
    keystore.derive_secret("gateway/group-key", &codec::encode(&(network.id(), group)))
}
