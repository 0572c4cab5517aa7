//! The division of one load among several generators.

use std::str::FromStr;

use curlew_rules::MemberId;

/// One of several equal parts of a load. It parses from `NUMBER/COUNT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoadPart {
    index: u16,
    count: u16,
}

impl LoadPart {
    /// Returns this part's share of the whole `rate`.
    pub fn divide_rate(self, rate: f64) -> f64 {
        rate / f64::from(self.count)
    }

    /// Returns a seed that differs between the parts of one run.
    pub fn derive_seed(self, seed: u64) -> u64 {
        seed ^ u64::from(self.index) << 48
    }

    /// Returns the only member whose listing this part follows, or `None` for all members. A generator
    /// that needs help to send a load cannot read the listing of all of it.
    pub(super) fn select_listed_member(self, members: &[MemberId]) -> Option<MemberId> {
        members.iter().rev().cycle().nth(self.index.into()).copied().filter(|_| self.count > 1)
    }
}

impl FromStr for LoadPart {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_part = |(number, count): (&str, &str)| {
            Some(Self {
                index: number.parse::<u16>().ok()?.checked_sub(1)?,
                count: count.parse().ok()?,
            })
        };
        (text.split_once('/').and_then(parse_part).filter(|part| part.index < part.count))
            .ok_or_else(|| {
                "expected NUMBER/COUNT with NUMBER from 1 to COUNT, such as 2/8".to_owned()
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_share_the_rate_and_differ_in_seed_and_listed_member() {
        let members = [0, 1, 2].map(MemberId);
        let [whole, first, second] =
            ["1/1", "1/4", "2/4"].map(|text| LoadPart::from_str(text).unwrap());
        assert_eq!([whole, second].map(|part| part.divide_rate(1000.0)), [1000.0, 250.0]);
        assert_eq!(whole.derive_seed(7), 7);
        assert_ne!(first.derive_seed(7), second.derive_seed(7));
        let listed = [whole, first, second].map(|part| part.select_listed_member(&members));
        assert_eq!(listed, [None, Some(MemberId(2)), Some(MemberId(1))]);
        assert!(["0/4", "5/4", "1/0", "2"].iter().all(|text| LoadPart::from_str(text).is_err()));
    }
}
