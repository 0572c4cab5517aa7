//! The encoding of the ledger's state: one byte for the protocol version, then that version's fields.

use curlew_messages::ProtocolVersion;
use curlew_messages::codec::{self, DecodeError};

use crate::compat::state_v1;
use crate::{Ledger, State};

/// The earliest format that is written. A converted state of release 0.1.0 needs its fields.
const MIN_WRITTEN_VERSION: ProtocolVersion = ProtocolVersion::V3;

impl State {
    /// Encodes the state of a ledger that runs `version`, as the release of that version does.
    pub(crate) fn to_snapshot(&self, version: ProtocolVersion) -> Vec<u8> {
        let version = version.max(MIN_WRITTEN_VERSION);
        codec::with_fields_of(version, || codec::append(self, vec![version.into()]))
    }

    pub(crate) fn from_snapshot(snapshot: &[u8]) -> Result<Self, DecodeError> {
        let latest = ProtocolVersion::LATEST.into();
        match snapshot.split_first() {
            Some((1, record)) => codec::with_fields_of(ProtocolVersion::V2, || {
                codec::decode_idle::<state_v1::State>(record).map(Self::from)
            }),
            Some((&number, record)) if let Ok(version) = ProtocolVersion::try_from(number) => {
                codec::with_fields_of(version, || codec::decode(record))
            }
            Some((&required, _)) if required > latest => {
                Err(DecodeError::UpgradeRequired { required, latest })
            }
            _ => Err(DecodeError::Version { expected: latest, actual: snapshot.first().copied() }),
        }
    }
}

impl Ledger {
    /// Encodes the state in the format of the protocol version in force. Its size depends on the
    /// unsettled batches, not on the history.
    pub fn to_snapshot(&self) -> Vec<u8> {
        self.state.to_snapshot(self.network.protocol_version())
    }

    /// Replaces the state with the output of [`Self::to_snapshot`] in this or an earlier release.
    pub fn restore_snapshot(&mut self, snapshot: &[u8]) -> Result<(), DecodeError> {
        let state = State::from_snapshot(snapshot)?;
        let network = self.network.to_genesis_version().apply_changes(&state.roster_changes.0);
        self.set_network(network.map_err(|_| postcard::Error::SerdeDeCustom)?);
        (self.state, self.unmigrated_version) = (state, None);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node that was down during an activation downloads such a snapshot before it sees the roster.
    #[test]
    fn only_snapshot_of_a_later_version_requires_an_upgrade() {
        let latest = u8::from(ProtocolVersion::LATEST);
        for (snapshot, expected) in [(&[latest + 1][..], true), (&[latest], false), (&[0], false)] {
            let message = State::from_snapshot(snapshot).err().unwrap().to_string();
            assert_eq!(message.starts_with("upgrade required"), expected, "{message}");
        }
    }
}
