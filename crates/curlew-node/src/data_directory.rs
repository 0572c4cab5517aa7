//! Decides whether a node may run on the disk at its `data_directory`.
//!
//! A volume that is not mounted looks like a lost disk. An auditor that ran without it would get
//! repaired shares, their other holders would erase the previous ones, and the volume's return would
//! hide the new ones. So a node starts without data only once, and after that only if its operator
//! accepts the disk. Each accepted disk gets the next number, and the node records beside its key
//! which one it last ran on.

use std::ffi::OsStr;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use curlew_auditor::{DiskCheck, DiskOrigin};
use curlew_crypto::marker::{decode_marker, encode_marker};
use curlew_disk::{Disk, LabeledDisk, ignore_missing, write_durably};
use curlew_messages::Network;
use tracing::warn;

use crate::config::{FIRST_START_CONTENT, FIRST_START_FILE_NAME, NodeConfig, Role};
use crate::directory_history::DirectoryHistory;
use crate::ledger::HistoryMarker;
use crate::node_user::run_as_node_user;

/// The file that names the network, the node and the format of a data directory.
pub(crate) const OWNER_FILE_NAME: &str = "owner";
const NUMBER_FILE_NAME: &str = "disk-number";
/// Left by `accept-disk` until the node runs on the disk. It holds the number of starts before it.
const ACCEPTANCE_FILE_NAME: &str = "disk-accepted";
/// Left by an auditor whose counter was refused, because `accept-disk` neither opens the store nor asks the ledger.
const REFUSAL_FILE_NAME: &str = "disk-refused";
const NUMBER_PREFIX: &str = "curlew-disk-1 ";
const FIRST_NUMBERED_DATA_VERSION: u32 = 4;
/// Each role of every release has one of these paths in its data directory.
const STORE_PATHS: [&str; 3] = ["shares/identity", "consensus/identity", "index"];
/// The directories of an auditor's archived shares, which its store never leaves empty.
const SHARE_DIRECTORIES: [&str; 2] = ["shares", "shares/vault"];

/// The `data_directory` of a node, and the files beside its key that describe it.
pub struct DataDirectory<'a> {
    config: &'a NodeConfig,
    role: Role,
}

impl<'a> DataDirectory<'a> {
    /// Reads nothing yet.
    pub fn new(config: &'a NodeConfig, role: Role) -> Self {
        Self { config, role }
    }

    /// Lets the node run on the disk, in place of the one that it last ran on. Returns `false`, and
    /// changes nothing, if the node would run on it anyway. It writes only to the data directory.
    pub fn accept_disk(&self) -> anyhow::Result<bool> {
        let accept = || {
            let is_refused = !self.has_data()?
                || self.is_acceptance_expired()?
                || self.is_replaced()?
                || self.get_path(REFUSAL_FILE_NAME).try_exists()?
                || self.find_hiding_directory()?.is_some()
                || self.find_empty_mount_point()?.is_some();
            if is_refused {
                let number = self.read_recorded_number()?.saturating_add(1);
                self.write_acceptance(number)?;
            }
            io::Result::Ok(is_refused)
        };
        accept().with_context(|| self.describe_failure())
    }

    /// Creates the directory at the node's first start, and otherwise fails unless it has data.
    pub(crate) fn require_data(&self, network: &Network) -> anyhow::Result<()> {
        let (path, remedy) = (self.config.data_directory.display(), self.format_remedy());
        if self.has_data().with_context(|| self.describe_failure())? {
            ensure!(
                !self.is_acceptance_expired().with_context(|| self.describe_failure())?,
                "the node has run on another disk since data_directory {path} was accepted. Mount \
                 its volume. If that disk is lost, {remedy}"
            );
            if let Some(name) =
                self.find_empty_mount_point().with_context(|| self.describe_failure())?
            {
                bail!(
                    "{name} in data_directory {path} is empty. Mount its volume. If the disk is \
                     lost, {remedy}"
                );
            }
            return Ok(());
        }
        let first_start_path = self.get_first_start_path();
        ensure!(
            HistoryMarker::new(self.config, network).is_first_start()
                && !self.get_record_path().try_exists()?,
            "data_directory {path} is missing or has no data of this node. Mount its volume, or \
             correct the path. If the disk is lost, or the node has never run, {remedy}"
        );
        // A file that the node cannot delete would let it start without its volume for ever.
        if let Err(error) = write_durably(&first_start_path, FIRST_START_CONTENT.as_bytes()) {
            bail!(
                "data_directory {path} is missing or has no data of this node, which cannot \
                 record a first start beside its key ({error}). If it has run before, mount its \
                 volume. If it has not, or the disk is lost, {remedy}"
            );
        }
        write_number(&self.get_path(NUMBER_FILE_NAME), 1).with_context(|| self.describe_failure())
    }

    /// Fails if the node is an auditor that has run on a later disk.
    pub(crate) fn refuse_replaced_disk(&self) -> anyhow::Result<()> {
        ensure!(
            !self.is_replaced()?,
            "it is on a disk that was stated to be lost, and the shares that were stored since are \
             on the disk that replaced it. Mount that one; a returned volume may be mounted over \
             it. If that disk is lost, {}",
            self.format_remedy()
        );
        if let Some(path) = self.find_hiding_directory()? {
            bail!(
                "{} is an earlier copy of the directory that the auditor last ran on, which has \
                 its latest shares. Mount that one's volume, or unmount what hides it. If it is \
                 lost, {}",
                path.display(),
                self.format_remedy()
            );
        }
        Ok(())
    }

    /// Like [`Self::record_use`] for an auditor, which must have opened its store, since an empty one is
    /// refused from then on. An acceptance of the disk lasts until the ledger knows.
    pub(crate) fn begin_auditor_start(&self, history: &DirectoryHistory) -> io::Result<DiskOrigin> {
        if self.get_path(ACCEPTANCE_FILE_NAME).try_exists()? {
            return Ok(DiskOrigin::Accepted);
        }
        self.record_use()?;
        history.classify_disk()
    }

    /// Records the result of the `check`, before the auditor acknowledges a share.
    pub(crate) fn finish_auditor_start(&self, check: DiskCheck) -> anyhow::Result<()> {
        let refusal_path = self.get_path(REFUSAL_FILE_NAME);
        if check == DiskCheck::Refused {
            write_durably(&refusal_path, b"")?;
            bail!(
                "it is an earlier copy that lacks the auditor's latest shares. Those may be on another \
                 disk, or other firms have unrepaired losses. Mount the volume that the auditor last ran \
                 on, and delete no disk. If it is lost, {}",
                self.format_remedy()
            );
        }
        if refusal_path.try_exists()? {
            LabeledDisk.remove_file(&refusal_path)?;
        }
        Ok(self.record_use()?)
    }

    /// Records that the node runs on the disk, which must be its own.
    pub(crate) fn record_use(&self) -> io::Result<()> {
        let stored = read_number(&self.get_path(NUMBER_FILE_NAME))?;
        let number = stored.unwrap_or(0).max(self.read_recorded_number()?);
        if stored != Some(number) {
            write_number(&self.get_path(NUMBER_FILE_NAME), number)?;
        }
        if self.get_path(ACCEPTANCE_FILE_NAME).try_exists()? {
            LabeledDisk.remove_file(&self.get_path(ACCEPTANCE_FILE_NAME))?;
        }
        let (record_path, first_start_path) = (self.get_record_path(), self.get_first_start_path());
        let record = || {
            if read_number(&record_path)? != Some(number) {
                write_number(&record_path, number)?;
            }
            write_number(&self.get_start_count_path(), self.read_start_count()?.wrapping_add(1))?;
            // A ledger node needs the file until the first block.
            if self.role != Role::Ledger && first_start_path.exists() {
                LabeledDisk.remove_file(&first_start_path)?;
            }
            io::Result::Ok(())
        };
        if let Err(error) = record() {
            warn!(%error, "cannot record beside key_file which disk the node runs on");
        }
        Ok(())
    }

    /// Whether the directory has a store, which can be of any release.
    pub(crate) fn has_store(&self) -> io::Result<bool> {
        self.has_any_path(&STORE_PATHS)
    }

    pub(crate) fn describe_failure(&self) -> String {
        format!("cannot use data_directory {}", self.config.data_directory.display())
    }

    /// Whether the node is an auditor that has run on a later disk. The other roles can obtain again
    /// what they stored there.
    fn is_replaced(&self) -> io::Result<bool> {
        let recorded = self.read_recorded_number()?;
        Ok(self.role == Role::Auditor && self.read_disk_number()?.is_some_and(|it| it < recorded))
    }

    fn find_hiding_directory(&self) -> io::Result<Option<PathBuf>> {
        match self.role == Role::Auditor && !self.is_newly_accepted()? {
            true => DirectoryHistory::load(self.config)?.find_hiding_directory(),
            false => Ok(None),
        }
    }

    /// Whether the node has yet to run on the disk since its acceptance.
    fn is_newly_accepted(&self) -> io::Result<bool> {
        Ok(self.read_disk_number()? > Some(self.read_recorded_number()?))
    }

    /// Whether the disk was accepted, but the node has since started on another, such as a returned volume.
    fn is_acceptance_expired(&self) -> io::Result<bool> {
        let start_count = self.read_start_count()?;
        Ok(read_number(&self.get_path(ACCEPTANCE_FILE_NAME))?.is_some_and(|it| it != start_count))
    }

    /// Returns a directory of shares that looks like a volume that is not mounted, if the node has run on
    /// the disk. A deleted directory was no mount point, so nothing can return, and the store is repaired.
    fn find_empty_mount_point(&self) -> io::Result<Option<&'static str>> {
        if self.role != Role::Auditor || self.is_newly_accepted()? {
            return Ok(None);
        }
        let is_data = |name: &OsStr| name != "lost+found" && !name.as_bytes().starts_with(b".");
        for name in SHARE_DIRECTORIES {
            let path = self.get_path(name);
            let is_empty = match ignore_missing(fs::read_dir(&path))? {
                Some(mut entries) => !entries.any(|it| it.is_ok_and(|it| is_data(&it.file_name()))),
                None => path.is_symlink(),
            };
            if is_empty {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// Other entries, such as `lost+found` or `.snapshot`, are also on an empty volume.
    fn has_data(&self) -> io::Result<bool> {
        Ok(self.has_any_path(&[OWNER_FILE_NAME, NUMBER_FILE_NAME])? || self.has_store()?)
    }

    fn has_any_path(&self, names: &[&str]) -> io::Result<bool> {
        names.iter().try_fold(false, |found, name| Ok(found || self.get_path(name).try_exists()?))
    }

    fn write_acceptance(&self, number: u64) -> io::Result<()> {
        let start_count = self.read_start_count()?;
        run_as_node_user(self.config, || {
            write_number(&self.get_path(ACCEPTANCE_FILE_NAME), start_count)?;
            write_number(&self.get_path(NUMBER_FILE_NAME), number)
        })
    }

    /// Returns 0 for a disk of an earlier release, and `None` if the number is lost or corrupt.
    fn read_disk_number(&self) -> io::Result<Option<u64>> {
        let owner = ignore_missing(fs::read(self.get_path(OWNER_FILE_NAME)))?.unwrap_or_default();
        let is_unnumbered = (1..FIRST_NUMBERED_DATA_VERSION)
            .any(|version| owner.starts_with(format!("curlew-data-{version} ").as_bytes()));
        Ok(read_number(&self.get_path(NUMBER_FILE_NAME))?.or(is_unnumbered.then_some(0)))
    }

    fn read_recorded_number(&self) -> io::Result<u64> {
        Ok(read_number(&self.get_record_path())?.unwrap_or(0))
    }

    fn read_start_count(&self) -> io::Result<u64> {
        Ok(read_number(&self.get_start_count_path())?.unwrap_or(0))
    }

    fn format_remedy(&self) -> String {
        format!(
            "run `curlew {} accept-disk --config FILE` once, or in a local cluster `curlew cluster \
             start NODE --disk-lost`",
            self.role.as_str()
        )
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.config.data_directory.join(name)
    }

    fn get_record_path(&self) -> PathBuf {
        self.config.key_file.with_extension("disk")
    }

    fn get_start_count_path(&self) -> PathBuf {
        self.config.key_file.with_extension("starts")
    }

    fn get_first_start_path(&self) -> PathBuf {
        self.config.key_file.with_file_name(FIRST_START_FILE_NAME)
    }
}

/// Returns `None` if the file is absent or corrupt.
fn read_number(path: &Path) -> io::Result<Option<u64>> {
    let content = ignore_missing(fs::read(path))?.unwrap_or_default();
    Ok(decode_marker(&content).and_then(|text| text.strip_prefix(NUMBER_PREFIX)?.parse().ok()))
}

fn write_number(path: &Path, number: u64) -> io::Result<()> {
    write_durably(path, encode_marker(&format!("{NUMBER_PREFIX}{number}")).as_bytes())
}
