//! The marks of daily verdicts, rule by rule.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A rule that checkpoints evaluate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DailyRule {
    /// The total sent to every counterparty is at most the daily limit.
    #[serde(rename = "daily_exposure")]
    Exposure,
    /// The balance statement agrees with the payments.
    #[serde(rename = "daily_conservation")]
    Conservation,
}

/// The verdicts of one group that a mark applies to.
///
/// In JSON it is `false`, `true` or the name of a rule. Format version 1 had a boolean here, so the
/// first two variants also have the binary encoding of one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum RuleMarks {
    /// No verdict.
    #[default]
    None,
    /// Every verdict that the group has at the checkpoint.
    All,
    /// One of the two final verdicts.
    Only(DailyRule),
}

impl RuleMarks {
    /// Combines the marks of the two rules. `conservation` is `None` for an intraday verdict.
    pub fn new(exposure: bool, conservation: Option<bool>) -> Self {
        match (exposure, conservation.unwrap_or(exposure)) {
            (false, false) => Self::None,
            (true, true) => Self::All,
            (true, false) => Self::Only(DailyRule::Exposure),
            (false, true) => Self::Only(DailyRule::Conservation),
        }
    }

    /// Whether any verdict has the mark.
    pub fn is_set(self) -> bool {
        self != Self::None
    }

    pub(crate) fn is_empty(&self) -> bool {
        !self.is_set()
    }

    /// Whether the verdict of `rule`, if there is one, has the mark.
    pub fn covers(self, rule: DailyRule) -> bool {
        self == Self::All || self == Self::Only(rule)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "a boolean or the name of a daily rule")]
enum ReadableMarks {
    All(bool),
    Only(DailyRule),
}

impl Serialize for RuleMarks {
    fn serialize<S: Serializer>(&self, sink: S) -> Result<S::Ok, S::Error> {
        match *self {
            _ if !sink.is_human_readable() => Self::serialize(self, sink),
            Self::Only(rule) => ReadableMarks::Only(rule).serialize(sink),
            _ => ReadableMarks::All(self.is_set()).serialize(sink),
        }
    }
}

impl<'de> Deserialize<'de> for RuleMarks {
    fn deserialize<D: Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        if !source.is_human_readable() {
            return Self::deserialize(source);
        }
        Ok(match ReadableMarks::deserialize(source)? {
            ReadableMarks::All(is_set) => Self::new(is_set, None),
            ReadableMarks::Only(rule) => Self::Only(rule),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn marks_extend_the_encodings_of_a_boolean() {
        let cases = [
            (RuleMarks::None, codec::encode(&false), "false"),
            (RuleMarks::All, codec::encode(&true), "true"),
            (RuleMarks::Only(DailyRule::Exposure), vec![2, 0], "\"daily_exposure\""),
            (RuleMarks::Only(DailyRule::Conservation), vec![2, 1], "\"daily_conservation\""),
        ];
        for (marks, bytes, json) in cases {
            assert_eq!(codec::encode(&marks), bytes);
            assert_eq!(codec::decode(&bytes), Ok(marks));
            assert_eq!(serde_json::to_string(&marks).unwrap(), json);
            assert_eq!(serde_json::from_str::<RuleMarks>(json).unwrap(), marks);
        }
    }
}
