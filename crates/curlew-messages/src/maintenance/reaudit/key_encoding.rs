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
    /// that those releases recorded have the mark too.
    pub fn from_network(network: &Network) -> Self {
        let current = network.protocol().key_encoding.max(KeyEncoding::V4);
        let version =
            ProtocolVersion::ALL.into_iter().find(|it| it.config().key_encoding == current);
        Self(version.and_then(|it| network.get_first_position(it)).unwrap_or(u64::MAX))
    }

    /// Whether a re-audit of `rule` at `position` has the mark `earlier_key_encoding`.
    pub fn is_marked(self, rule: Rule, position: u64) -> bool {
        rule == Rule::Sanctions && position < self.0
    }
}
