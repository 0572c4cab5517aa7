//! Whether the archive holds every executed block.

use tokio::sync::watch;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// The executed height is about to jump, so a search for gaps would miss some.
    Suspended,
    RepairRequested,
    Repairing,
    Complete,
}

/// The archive is complete only after a repair that started after the last known loss.
pub struct Completeness(watch::Sender<State>);

impl Completeness {
    pub fn new() -> Self {
        Self(watch::Sender::new(State::Suspended))
    }

    pub fn is_complete(&self) -> bool {
        *self.0.borrow() == State::Complete
    }

    /// Keeps the archive incomplete until [`Self::resume_repair`].
    pub fn suspend_repair(&self) {
        self.0.send_replace(State::Suspended);
    }

    pub fn resume_repair(&self) {
        self.0.send_replace(State::RepairRequested);
    }

    /// Records that a height has been removed from the index.
    pub fn request_repair(&self) {
        self.set_state_if(|state| state != State::Suspended, State::RepairRequested);
    }

    pub async fn wait_until_resumed(&self) {
        let mut changes = self.0.subscribe();
        let outcome = changes.wait_for(|&state| state != State::Suspended).await;
        outcome.map(drop).expect("the sender outlives this borrow");
    }

    /// Waits for a request, and marks its repair as started.
    pub async fn start_repair(&self) {
        let mut changes = self.0.subscribe();
        while !self.set_state_if(|state| state == State::RepairRequested, State::Repairing) {
            changes.changed().await.expect("the sender outlives this borrow");
        }
    }

    pub fn finish_repair(&self) {
        self.set_state_if(|state| state == State::Repairing, State::Complete);
    }

    fn set_state_if(&self, condition: impl FnOnce(State) -> bool, next_state: State) -> bool {
        self.0.send_if_modified(|state| condition(*state).then(|| *state = next_state).is_some())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn loss_during_a_repair_needs_another_repair() {
        let completeness = Completeness::new();
        completeness.request_repair();
        assert!(completeness.start_repair().now_or_never().is_none());
        completeness.resume_repair();
        completeness.start_repair().now_or_never().unwrap();
        completeness.request_repair();
        completeness.finish_repair();
        assert!(!completeness.is_complete());
        completeness.start_repair().now_or_never().unwrap();
        completeness.finish_repair();
        assert!(completeness.is_complete());
    }
}
