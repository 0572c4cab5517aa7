//! Runs ledger nodes as processes on loopback. A node is this executable, started with its
//! specification in an environment variable and controlled through JSON lines on standard I/O.

// The tests and the benchmark each use a part of this module.
#![allow(dead_code)]

pub mod cluster;
pub mod disk;
pub mod node;
pub mod proxy;
pub mod wall_clock;

/// Returns a trial for each named function. Those after `; ignored:` run only with `--ignored`.
#[macro_export]
macro_rules! list_trials {
    ($($test:ident),* $(,)? $(; ignored: $($slow_test:ident),* $(,)?)?) => {
        vec![
            $($crate::support::create_trial(stringify!($test), $test),)*
            $($($crate::support::create_trial(stringify!($slow_test), $slow_test)
                .with_ignored_flag(true),)*)?
        ]
    };
}

pub fn create_trial(name: &str, test: fn()) -> libtest_mimic::Trial {
    libtest_mimic::Trial::test(name, move || {
        test();
        Ok(())
    })
}

/// Runs the trials that the command line selects, and exits.
pub fn run_trials(trials: Vec<libtest_mimic::Trial>) {
    let mut arguments = libtest_mimic::Arguments::from_args();
    arguments.test_threads.get_or_insert(4);
    libtest_mimic::run(&arguments, trials).exit();
}
