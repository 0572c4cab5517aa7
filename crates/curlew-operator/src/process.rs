//! The setup of the current process, as a node or as a command.

mod log_queue;

use std::backtrace::Backtrace;
use std::io::{self, IsTerminal, Write};
use std::path::Path;

use curlew_node::config::{AuditorConfig, ConfigFile, LedgerConfig};
use curlew_node::serve_startup_probes;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::MakeWriter;

use self::log_queue::LogQueue;
use crate::deployment::Role;

/// Libraries log routine events at the `info` level.
const DEFAULT_LOG_FILTER: &str = "warn,curlew=info";

/// Runs the node of `config_file` until SIGTERM or SIGINT.
pub fn run_node(role: Role, config_file: &Path) -> anyhow::Result<()> {
    let mut log = LogQueue::start(io::stderr())?;
    let (line_log, panic_log) = (log.clone(), log.clone());
    initialize_subscriber(DEFAULT_LOG_FILTER, move || line_log.clone());
    std::panic::set_hook(Box::new(move |panic| {
        let (mut log, thread) = (panic_log.clone(), std::thread::current());
        let name = thread.name().unwrap_or_default();
        let report = format!("thread '{name}' {panic}\n{}\n", Backtrace::capture());
        let _ = log.write_all(report.as_bytes()).and_then(|()| log.flush());
    }));
    let result = run_role(role, config_file);
    if log.flush().is_err() && result.is_err() {
        // Printing the error would block.
        std::process::exit(1);
    }
    result
}

fn run_role(role: Role, config_file: &Path) -> anyhow::Result<()> {
    // Log rotation and certificate renewal send SIGHUP. The handler outlives the runtime.
    let ignore_hangups = async { signal(SignalKind::hangup()).map(drop) };
    Builder::new_current_thread().enable_io().build()?.block_on(ignore_hangups)?;
    // Memory holds keys and shares, and a core limit does not apply to a `core_pattern` that is a pipe.
    // `PR_SET_DUMPABLE` would also hide the process's I/O counters from its own user.
    if let Err(error) = std::fs::write("/proc/self/coredump_filter", "0") {
        tracing::warn!(%error, "cannot exclude memory from core dumps");
    }
    match role {
        Role::Ledger => {
            let config = LedgerConfig::load(config_file)?;
            serve_startup_probes(&config.node)?;
            curlew_node::run_ledger(config)
        }
        Role::Auditor => {
            let config = AuditorConfig::load(config_file)?;
            serve_startup_probes(&config.node)?;
            curlew_node::run_auditor(config)
        }
        Role::Gateway => curlew_node::run_gateway(config_file),
    }
}

/// A node has a socket for each peer, and a large cluster exceeds the usual soft limit of 1,024.
pub fn raise_open_file_limit() {
    let hard_limit = getrlimit(Resource::Nofile).maximum;
    // A system that refuses keeps the soft limit, which suffices for the default cluster.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: hard_limit, maximum: hard_limit });
}

/// Logs to stderr what `CURLEW_LOG`, or else `default_filter`, selects. `CURLEW_LOG_FORMAT=json` gives
/// one JSON object a line.
pub fn initialize_logging(default_filter: &str) {
    initialize_subscriber(default_filter, io::stderr);
}

fn initialize_subscriber(
    default_filter: &str,
    writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
) {
    let filter = EnvFilter::try_from_env("CURLEW_LOG").unwrap_or_else(|_| default_filter.into());
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    // The subscriber would report a failed write with `eprintln!`.
    let builder = builder.log_internal_errors(false);
    if std::env::var_os("CURLEW_LOG_FORMAT").is_some_and(|it| it.eq_ignore_ascii_case("json")) {
        builder.json().flatten_event(true).init();
    } else {
        builder.with_ansi(io::stderr().is_terminal()).init();
    }
}

/// Completes at SIGINT, SIGTERM or SIGHUP, for a command that must stop what it has started.
pub async fn wait_for_signal() -> io::Result<()> {
    wait_for_any_signal(&[SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()])
        .await
}

/// Completes at SIGINT or SIGTERM. SIGHUP keeps its disposition, so that `nohup` works.
pub async fn wait_for_interruption() -> io::Result<()> {
    wait_for_any_signal(&[SignalKind::interrupt(), SignalKind::terminate()]).await
}

/// From the first poll, the signals of `kinds` no longer end the process.
async fn wait_for_any_signal(kinds: &[SignalKind]) -> io::Result<()> {
    let mut streams = kinds.iter().copied().map(signal).collect::<io::Result<Vec<_>>>()?;
    futures::future::select_all(streams.iter_mut().map(|stream| Box::pin(stream.recv()))).await;
    Ok(())
}
