//! Spreads the auditors of a local cluster evenly over the processors.
//!
//! Every block wakes all auditors at once with equal work. The kernel tends to queue them near the
//! thread that woke them while other processors idle, which delays the slowest holder of every
//! transaction. See journal/congestion.md.

use std::io;

/// Runs `spawn` so that its child process, the one at `index` of `process_count`, is bound to one
/// of this thread's processors. With fewer processes than processors, none is bound.
#[cfg(target_os = "linux")]
pub(super) fn spawn_pinned(
    index: usize,
    process_count: usize,
    spawn: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let allowed = sched_getaffinity(None)?;
    let processors: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
    if process_count < processors.len() {
        return spawn();
    }
    let mut pinned = CpuSet::new();
    // The first processor takes most interrupts, so it is the last to get another process.
    pinned.set(processors[processors.len() - 1 - index % processors.len()]);
    // The child inherits the mask before it starts any thread.
    sched_setaffinity(None, &pinned)?;
    let result = spawn();
    sched_setaffinity(None, &allowed)?;
    result
}

#[cfg(not(target_os = "linux"))]
pub(super) fn spawn_pinned(
    _: usize,
    _: usize,
    spawn: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    spawn()
}
