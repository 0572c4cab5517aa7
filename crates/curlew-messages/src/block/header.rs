//! The header of a block result.
//!
//! The encodings of earlier releases start with the height, which is positive. A header under a later
//! beacon key starts with 0 and that key's index instead, so no stored or signed header changes.

use curlew_crypto::Digest;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::draw::LaneDraws;
use crate::ids::PolicyId;
use crate::roster::RosterId;
use crate::{AuditorId, Network};

/// The state that a follower needs to start at this block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Header {
    /// The beacon key that signs the block, counted from 0. This release has only that first key.
    #[serde(default)]
    pub beacon_key_index: u32,
    /// The block's height.
    pub height: u64,
    /// The policy of this block's batches; `None` until the firms approve the first.
    pub policy: Option<PolicyId>,
    /// The roster of this block's draws.
    pub roster: RosterId,
    /// The auditors left out of this block's draws, in ascending order.
    pub suspended: Vec<AuditorId>,
    /// The latest earlier block with a maintenance event, or 0.
    #[serde(rename = "previous_custody_height")]
    pub previous_maintenance_height: u64,
    /// The first position that neither this block nor an earlier one has ordered.
    pub next_position: u64,
}

impl Serialize for Header {
    fn serialize<S: Serializer>(&self, sink: S) -> Result<S::Ok, S::Error> {
        let Self { policy, roster, suspended, previous_maintenance_height, next_position, .. } =
            self;
        let remainder = (policy, roster, suspended, previous_maintenance_height, next_position);
        match (self.beacon_key_index, self.height) {
            _ if sink.is_human_readable() => Self::serialize(self, sink),
            (0, height @ 1..) => (height, remainder).serialize(sink),
            index_and_height => (0u64, index_and_height, remainder).serialize(sink),
        }
    }
}

impl<'de> Deserialize<'de> for Header {
    fn deserialize<D: Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        match source.is_human_readable() {
            true => Self::deserialize(source),
            false => source.deserialize_tuple(3, HeaderVisitor),
        }
    }
}

struct HeaderVisitor;

impl<'de> Visitor<'de> for HeaderVisitor {
    type Value = Header;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a block header")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Header, A::Error> {
        let create_error = || A::Error::custom("the header ends early");
        let (beacon_key_index, height) = match fields.next_element()?.ok_or_else(create_error)? {
            0 => fields.next_element()?.ok_or_else(create_error)?,
            height => (0, height),
        };
        let (policy, roster, suspended, previous_maintenance_height, next_position) =
            fields.next_element()?.ok_or_else(create_error)?;
        Ok(Header {
            beacon_key_index,
            height,
            policy,
            roster,
            suspended,
            previous_maintenance_height,
            next_position,
        })
    }
}

impl<'a> LaneDraws<'a> {
    /// Prepares the draws of the block with `header`. `network` must be at the header's roster.
    pub fn from_header(network: &'a Network, header: &Header, beacon: Digest) -> Self {
        Self::new(network, beacon, header.suspended.clone(), header.next_position)
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::Digest;

    use super::*;
    use crate::codec;

    #[test]
    fn only_a_later_beacon_key_or_height_0_has_a_prefix() {
        for (beacon_key_index, height, expected) in
            [(0, 9, &[9][..]), (2, 9, &[0, 2, 9]), (0, 0, &[0, 0, 0])]
        {
            let header = Header {
                beacon_key_index,
                height,
                policy: None,
                roster: RosterId { version: 3, digest: Digest([7; 32]) },
                suspended: vec![AuditorId(4)],
                previous_maintenance_height: 5,
                next_position: 6,
            };
            let bytes =
                [expected, &[0, 3], &codec::encode(&Digest([7; 32])), &[1, 4, 5, 6]].concat();
            assert_eq!(codec::encode(&header), bytes);
            let json = serde_json::to_value(&header).unwrap();
            assert_eq!(json["beacon_key_index"], beacon_key_index);
            assert_eq!(serde_json::from_value::<Header>(json).unwrap(), header);
            assert_eq!(codec::decode(&bytes), Ok(header));
        }
    }
}
