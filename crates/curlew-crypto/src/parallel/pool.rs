//! Threads that help a caller with work that it also does itself.
//!
//! An idle helper sleeps at once, and a caller never waits for a helper that has not started. Rayon's
//! workers spin before they sleep, and its scopes wait for every task, which on contended virtual machines
//! costs CPU and delays the slowest jobs. See journal/payment-cost.md.

#![allow(unsafe_code, reason = "lends a borrowed function to persistent threads")]

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::{Condvar, Mutex, RwLock};

type Work<'a> = dyn Fn() + Sync + 'a;

/// A caller's function, until the caller revokes it. A helper holds the read lock while it runs.
type Task = Arc<RwLock<Option<&'static Work<'static>>>>;

struct State {
    tasks: VecDeque<Task>,
    thread_count: usize,
    /// The threads without a task, less the length of `tasks`.
    idle_count: usize,
}

static STATE: Mutex<State> =
    Mutex::new(State { tasks: VecDeque::new(), thread_count: 0, idle_count: 0 });
static TASK_ADDED: Condvar = Condvar::new();

/// Revokes its task when it is dropped, which waits for the helpers that are running it.
struct TaskGuard(Task);

impl Drop for TaskGuard {
    fn drop(&mut self) {
        *self.0.write() = None;
    }
}

/// Calls `work` on this thread, and meanwhile on up to `helper_count` idle threads. The pool grows to
/// `max_thread_count` threads, which inherit the caller's priority. A helper's panic does not propagate.
pub(super) fn run_with_helpers(helper_count: usize, max_thread_count: usize, work: &Work<'_>) {
    // SAFETY: helpers use the reference only under the task's read lock, and `guard` removes it under
    // the write lock before this function returns or unwinds.
    let shared_work = unsafe { std::mem::transmute::<&Work<'_>, &'static Work<'static>>(work) };
    let guard = TaskGuard(Arc::new(RwLock::new(Some(shared_work))));
    for _ in 0..helper_count {
        let mut state = STATE.lock();
        if state.idle_count > 0 {
            state.idle_count -= 1;
        } else if state.thread_count < max_thread_count
            && std::thread::Builder::new().name("compute".into()).spawn(run_helper).is_ok()
        {
            state.thread_count += 1;
        } else {
            break;
        }
        state.tasks.push_back(guard.0.clone());
        drop(state);
        TASK_ADDED.notify_one();
    }
    work();
}

fn run_helper() {
    let mut state = STATE.lock();
    loop {
        TASK_ADDED.wait_while(&mut state, |state| state.tasks.is_empty());
        let task = state.tasks.pop_front().expect("the wait ended with a task");
        drop(state);
        let lock = task.read();
        if let Some(work) = *lock {
            _ = catch_unwind(AssertUnwindSafe(work));
        }
        drop(lock);
        state = STATE.lock();
        state.idle_count += 1;
    }
}
