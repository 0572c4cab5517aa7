//! Which auditors have lost their shares.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::AuditorId;

/// For some auditors, the height below which their shares' generations are gone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses(BTreeMap<AuditorId, u64>);

impl Losses {
    /// Records that `auditor` has no share of a generation below `height`.
    pub fn insert(&mut self, auditor: AuditorId, height: u64) {
        let known = self.0.entry(auditor).or_default();
        *known = height.max(*known);
    }

    /// Whether `auditor` has lost its shares of `generation`.
    pub fn contains(&self, auditor: AuditorId, generation: u64) -> bool {
        generation < self.get_first_generation(auditor)
    }

    /// Returns the first generation whose shares `auditor` has not lost.
    pub fn get_first_generation(&self, auditor: AuditorId) -> u64 {
        self.0.get(&auditor).copied().unwrap_or(0)
    }

    /// Whether `auditor` has lost the shares of every generation, future ones included.
    pub fn is_permanent(&self, auditor: AuditorId) -> bool {
        self.0.get(&auditor) == Some(&u64::MAX)
    }

    /// The auditors with their heights.
    pub fn iter(&self) -> impl Iterator<Item = (AuditorId, u64)> {
        self.0.iter().map(|(&auditor, &height)| (auditor, height))
    }

    /// Forgets the losses that `repaired` covers, since no row depends on them any more.
    pub fn remove_repaired(&mut self, repaired: &Self) {
        self.0.retain(|auditor, height| repaired.0.get(auditor).is_none_or(|known| known < height));
    }
}

impl FromIterator<(AuditorId, u64)> for Losses {
    fn from_iter<I: IntoIterator<Item = (AuditorId, u64)>>(entries: I) -> Self {
        let mut losses = Self::default();
        entries.into_iter().for_each(|(auditor, height)| losses.insert(auditor, height));
        losses
    }
}
