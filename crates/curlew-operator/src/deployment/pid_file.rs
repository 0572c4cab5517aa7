//! Starts, finds and stops node processes.
//!
//! A node's pid file is locked before the node starts and becomes its stdin, so the kernel holds
//! the lock exactly as long as the node lives. A pid is trusted only while its file is locked,
//! which is correct after a crash, a reboot and pid reuse.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use rustix::process::{Pid, Signal};

/// The time between SIGTERM and SIGKILL, and between SIGKILL and an error.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

/// The longest wait for the pid of a process that is being spawned.
const PID_WRITE_TIMEOUT: Duration = Duration::from_secs(20);

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The pid file of a process that may be running.
#[derive(Clone, Debug)]
pub struct PidFile(pub PathBuf);

impl PidFile {
    /// Returns a command for `executable` whose process writes its own pid to the file first.
    /// Otherwise a caller that is killed during the spawn leaves a process that nothing can find.
    pub fn create_command(executable: &Path) -> Command {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", r#"echo $$ >&0 && exec "$0" "$@""#]).arg(executable);
        command
    }

    /// Starts `command` in its own process group, with its output appended to `log_file`. The
    /// caller has checked that no process holds the file, and excludes concurrent callers.
    pub fn spawn_process(&self, mut command: Command, log_file: &Path) -> io::Result<()> {
        let file = File::create(&self.0)?;
        // This waits only for the momentary shared locks of `read_pid`.
        file.lock()?;
        let log = File::options().create(true).append(true).open(log_file)?;
        command.stdin(file.try_clone()?).stdout(log.try_clone()?).stderr(log).process_group(0);
        let mut child = command.spawn()?;
        if let Err(error) = file.write_all_at(format!("{}\n", child.id()).as_bytes(), 0) {
            child.kill()?;
            child.wait()?;
            return Err(error);
        }
        // Reaps the child if it exits before this process does.
        std::thread::Builder::new().stack_size(1 << 16).spawn(move || child.wait())?;
        Ok(())
    }

    /// Returns the pid if the process is running.
    pub fn read_pid(&self) -> anyhow::Result<Option<u32>> {
        let deadline = Instant::now() + PID_WRITE_TIMEOUT;
        let describe_failure = || format!("cannot read {}", self.0.display());
        // The file is empty from `lock` in `spawn_process` until the parent or the child writes it.
        while let Some(content) = self.read_if_locked().with_context(describe_failure)? {
            match content.trim().parse() {
                Ok(pid) => return Ok(Some(pid)),
                Err(_) if Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
                Err(_) => bail!(
                    "{} is locked and has no pid after {PID_WRITE_TIMEOUT:?}",
                    self.0.display()
                ),
            }
        }
        Ok(None)
    }

    fn read_if_locked(&self) -> io::Result<Option<String>> {
        match File::open(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
            Ok(file) => match file.try_lock_shared() {
                Ok(()) => Ok(None),
                Err(TryLockError::WouldBlock) => io::read_to_string(file).map(Some),
                Err(TryLockError::Error(error)) => Err(error),
            },
        }
    }

    /// Sends `signal` if the process is running.
    pub fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        let Some(pid) = self.read_pid()?.and_then(|pid| Pid::from_raw(pid.try_into().ok()?)) else {
            return Ok(());
        };
        match rustix::process::kill_process(pid, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal process {pid}")),
        }
    }
}

/// Stops the processes together, with SIGTERM and then SIGKILL, and returns when all have exited.
pub fn stop_processes(pid_files: &[PidFile]) -> anyhow::Result<()> {
    let mut running: Vec<&PidFile> = pid_files.iter().collect();
    // SIGCONT lets a paused process handle its SIGTERM.
    for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
        for pid_file in &running {
            signals.iter().try_for_each(|&signal| pid_file.send_signal(signal))?;
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while Instant::now() < deadline {
            running.retain(|pid_file| !matches!(pid_file.read_pid(), Ok(None)));
            if running.is_empty() {
                return Ok(());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    bail!("the process of {} is still running after SIGKILL", running[0].0.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spawn_sleep(directory: &Path) -> PidFile {
        let pid_file = PidFile(directory.join("pid"));
        let mut command = PidFile::create_command("sleep".as_ref());
        command.arg("600");
        pid_file.spawn_process(command, &directory.join("log")).unwrap();
        pid_file
    }

    #[test]
    fn paused_process_is_running_until_stopped() {
        let directory = tempfile::tempdir().unwrap();
        let pid_file = spawn_sleep(directory.path());
        pid_file.send_signal(Signal::STOP).unwrap();
        let pid = pid_file.read_pid().unwrap();
        stop_processes(std::slice::from_ref(&pid_file)).unwrap();
        assert!(pid.is_some());
        assert_eq!(pid_file.read_pid().unwrap(), None);
    }

    #[test]
    fn process_is_found_although_its_parent_wrote_no_pid() {
        let directory = tempfile::tempdir().unwrap();
        let pid_file = PidFile(directory.path().join("pid"));
        let mut command = PidFile::create_command("true".as_ref());
        let mut child = command.stdin(File::create(&pid_file.0).unwrap()).spawn().unwrap();
        child.wait().unwrap();
        assert_eq!(std::fs::read_to_string(&pid_file.0).unwrap(), format!("{}\n", child.id()));
    }

    #[test]
    fn process_that_has_yet_to_write_its_pid_is_not_reported_as_stopped() {
        let directory = tempfile::tempdir().unwrap();
        let pid_file = PidFile(directory.path().join("pid"));
        let file = File::create(&pid_file.0).unwrap();
        file.lock().unwrap();
        let reader = std::thread::spawn(move || pid_file.read_pid().unwrap());
        std::thread::sleep(20 * POLL_INTERVAL);
        file.write_all_at(b"42\n", 0).unwrap();
        assert_eq!(reader.join().unwrap(), Some(42));
    }

    #[test]
    fn reused_pid_is_not_signalled() {
        let directory = tempfile::tempdir().unwrap();
        let unrelated = spawn_sleep(directory.path());
        let stale = PidFile(directory.path().join("stale"));
        std::fs::copy(&unrelated.0, &stale.0).unwrap();
        let stale_pid = stale.read_pid().unwrap();
        stop_processes(&[stale]).unwrap();
        let unrelated_pid = unrelated.read_pid().unwrap();
        stop_processes(&[unrelated]).unwrap();
        assert_eq!(stale_pid, None);
        assert!(unrelated_pid.is_some());
    }
}
