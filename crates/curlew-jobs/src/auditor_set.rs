//! A set of auditors for tests that run for every seat of every row.

use curlew_messages::genesis::AuditorId;

pub(crate) struct AuditorSet(Vec<bool>);

impl AuditorSet {
    #[inline]
    pub(crate) fn contains(&self, auditor: AuditorId) -> bool {
        self.0.get(usize::from(auditor.0)).copied().unwrap_or(false)
    }
}

impl FromIterator<AuditorId> for AuditorSet {
    fn from_iter<I: IntoIterator<Item = AuditorId>>(auditors: I) -> Self {
        let mut members = Vec::new();
        for index in auditors.into_iter().map(|auditor| usize::from(auditor.0)) {
            members.resize(members.len().max(index + 1), false);
            members[index] = true;
        }
        Self(members)
    }
}
