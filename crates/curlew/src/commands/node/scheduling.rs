//! The scheduling policy of nodes.

/// Gives the calling thread, and those that it starts, `SCHED_BATCH` unless the operator has chosen a policy.
///
/// A thread that a message wakes then takes an idle processor or waits for its turn. By default it preempts a
/// running thread, often the sender in the middle of a broadcast. See journal/shared-costs.md.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix lacks these two system calls")]
pub fn configure_scheduling() {
    // SAFETY: `sched_param` has only integers, and the kernel only reads it. A refusal changes nothing.
    unsafe {
        if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub fn configure_scheduling() {}

#[cfg(all(test, target_os = "linux"))]
#[allow(unsafe_code, reason = "sets and reads the policies of the test's threads")]
mod tests {
    use std::thread::spawn;

    use libc::{SCHED_BATCH, SCHED_IDLE, SCHED_OTHER};

    #[test]
    fn later_threads_have_the_batch_policy_unless_the_operator_chose_one() {
        for (initial, expected) in [(SCHED_OTHER, SCHED_BATCH), (SCHED_IDLE, SCHED_IDLE)] {
            let actual = spawn(move || {
                // SAFETY: as in `configure_scheduling`.
                assert_eq!(unsafe { libc::sched_setscheduler(0, initial, &std::mem::zeroed()) }, 0);
                super::configure_scheduling();
                // SAFETY: it takes no pointer.
                spawn(|| unsafe { libc::sched_getscheduler(0) }).join().unwrap()
            });
            assert_eq!(actual.join().unwrap(), expected);
        }
    }
}
