//! Lets a command of the superuser write to a data directory, whose paths the node's user controls.

use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use curlew_disk::ignore_missing;
use rustix::fs::{self, AtFlags, FileType, Gid, Mode, OFlags, Uid};
use rustix::io::Errno;
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};

use crate::config::NodeConfig;

/// The kernel's limit for one path.
const MAX_LINK_COUNT: usize = 40;

/// Runs `write` with no more rights than the node's user has. That user owns `data_directory`, or else the key.
/// It gets a `data_directory` that is the superuser's, as a new one and the root of a new file system are.
pub(crate) fn run_as_node_user(
    config: &NodeConfig,
    write: impl FnOnce() -> io::Result<()> + Send,
) -> io::Result<()> {
    if !rustix::process::geteuid().is_root() {
        return write();
    }
    let directory = ignore_missing(config.data_directory.metadata())?.filter(|it| it.uid() != 0);
    let owner = directory.clone().map_or_else(|| config.key_file.metadata(), Ok)?;
    let (user, group) = (Uid::from_raw(owner.uid()), Gid::from_raw(owner.gid()));
    if user.is_root() {
        return write();
    }
    if directory.is_none() {
        let directory = open_directory(&config.data_directory)?;
        fs::chownat(directory, "", Some(user), Some(group), AtFlags::EMPTY_PATH)?;
    }
    let write_unprivileged = || {
        set_thread_groups(&[])?;
        set_thread_gid(group)?;
        set_thread_uid(user)?;
        write()
    };
    std::thread::scope(|scope| scope.spawn(write_unprivileged).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Creates or opens the directory at `path`, and follows only the superuser's symbolic links. Each step is
/// relative to the descriptor of the previous one, so a concurrent rename cannot redirect it.
fn open_directory(path: &Path) -> io::Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let list_names = |path: &Path| Vec::from_iter(path.iter().rev().map(OsStr::to_owned));
    let (mut directory, mut names) = (fs::open(".", flags, Mode::empty())?, list_names(path));
    let mut link_count = 0;
    while let Some(name) = names.pop() {
        let mode = Mode::from_raw_mode(if names.is_empty() { 0o700 } else { 0o755 });
        let entry = match fs::openat(&directory, &name, flags, Mode::empty()) {
            Err(Errno::NOENT) if link_count == 0 => {
                fs::mkdirat(&directory, &name, mode)?;
                fs::openat(&directory, &name, flags, Mode::empty())?
            }
            result => result?,
        };
        let status = fs::fstat(&entry)?;
        match FileType::from_raw_mode(status.st_mode) {
            FileType::Directory => directory = entry,
            FileType::Symlink if status.st_uid != 0 => {
                return Err(io::Error::other(format!(
                    "{} is a symbolic link of user {}, and its target is the superuser's; give \
                     that directory to the node's user with chown",
                    name.display(),
                    status.st_uid
                )));
            }
            FileType::Symlink if link_count < MAX_LINK_COUNT => {
                let target = fs::readlinkat(&entry, "", Vec::new())?;
                names.extend(list_names(OsStr::from_bytes(target.as_bytes()).as_ref()));
                link_count += 1;
            }
            FileType::Symlink => return Err(Errno::LOOP.into()),
            _ => return Err(Errno::NOTDIR.into()),
        }
    }
    Ok(directory)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{lchown, symlink};

    use super::*;

    #[test]
    fn only_links_of_the_superuser_are_followed() {
        let root = tempfile::tempdir().unwrap();
        let (target, link) = (root.path().join("new/target"), root.path().join("link"));
        let get_inode = |path: &Path| fs::fstat(open_directory(path).unwrap()).unwrap().st_ino;
        assert_eq!(get_inode(&target), target.metadata().unwrap().ino());
        symlink("new/target", &link).unwrap();
        if rustix::process::geteuid().is_root() {
            assert_eq!(get_inode(&link), get_inode(&target));
            lchown(&link, Some(65534), None).unwrap();
        }
        for path in [link.clone(), link.join("data")] {
            let error = open_directory(&path).unwrap_err().to_string();
            assert!(error.contains("link is a symbolic link of user"), "{error}");
        }
        assert!(!target.join("data").exists());
    }
}
