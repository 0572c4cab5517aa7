//! The re-audit verdicts that are on keys of an earlier encoding.

use curlew_rules::KeyEncoding;

use super::Rule;
use crate::{Network, ProtocolVersion};

/// The first position whose screening keys have the current [`KeyEncoding`]. No node has the parties of an
/// earlier transaction, so its re-audit can differ from the verdict of the same payment submitted today.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyEncodingStart(u64);

impl KeyEncodingStart {
    /// A roster from before release 0.4.0 has only earlier transactions, so the verdicts and certificates
    /// that those releases recorded have the mark too. Until member version 5, new payments have the keys of 0.4.0.
    pub fn from_network(network: &Network) -> Self {
        const {
            assert!(
                matches!(ProtocolVersion::LATEST.config().key_encoding, KeyEncoding::V5),
                "the marks must end at the version of a later key encoding once that is in force"
            )
        };
        let start = network.get_first_member_position(ProtocolVersion::V5);
        Self(start.or(network.get_first_position(ProtocolVersion::V4)).unwrap_or(u64::MAX))
    }

    /// Whether a re-audit of `rule` at `position` has the mark `earlier_key_encoding`.
    pub fn is_marked(self, rule: Rule, position: u64) -> bool {
        rule == Rule::Sanctions && position < self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Genesis;

    #[test]
    fn encoding_and_mark_of_a_position_follow_its_version() {
        let text = include_str!("../../../../../fixtures/0.3.0/genesis.json");
        for (version, expected) in [
            (2, (KeyEncoding::V2, true)),
            (3, (KeyEncoding::V3, true)),
            (4, (KeyEncoding::V4, false)),
            (5, (KeyEncoding::V5, false)),
        ] {
            let network =
                Network::new(Genesis { version, ..serde_json::from_str(text).unwrap() }).unwrap();
            let is_marked = KeyEncodingStart::from_network(&network).is_marked(Rule::Sanctions, 1);
            assert_eq!((network.get_key_encoding(1), is_marked), expected, "version {version}");
        }
    }
}
