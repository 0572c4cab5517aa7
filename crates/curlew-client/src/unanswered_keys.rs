//! The idempotency keys of advice verifications that got no response.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// By position, the idempotency keys of the calls of [`crate::Client::verify_advice`] that ended without a result.
#[derive(Default)]
pub(crate) struct UnansweredKeys(Mutex<HashMap<u64, u128>>);

impl UnansweredKeys {
    pub(crate) fn lock_keys(&self) -> MutexGuard<'_, HashMap<u64, u128>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Passes its key on to the next call for its position, unless its own call has a result.
pub(crate) struct KeyGuard<'a> {
    pub(crate) keys: &'a UnansweredKeys,
    pub(crate) position: u64,
    pub(crate) key: Option<u128>,
}

impl Drop for KeyGuard<'_> {
    fn drop(&mut self) {
        self.keys.lock_keys().extend(self.key.map(|key| (self.position, key)));
    }
}
