//! Divides the process's file descriptors, so that no listener can take those of files and peers.

use rustix::process::{Resource, getrlimit};

/// Returns how many connections of clients a process may keep: `maximum`, or half of its descriptors.
pub fn get_connection_limit(maximum: usize) -> usize {
    maximum.min(get_descriptor_limit() / 2)
}

/// Returns how many handshakes a listener may run at once: 512, or an eighth of the descriptors.
pub fn get_handshake_limit() -> usize {
    (get_descriptor_limit() / 8).clamp(1, 512)
}

fn get_descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).current.and_then(|it| it.try_into().ok()).unwrap_or(usize::MAX)
}
