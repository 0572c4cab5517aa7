//! The store's directory: its layout, its wrapping key and its identity file.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use aws_lc_rs::aead::LessSafeKey;
use curlew_crypto::Keystore;
use curlew_disk::Disk;

use crate::error::{IoContext, Result, StoreError};
use crate::segment::{Label, SegmentReader, SegmentWriter, create_cipher};

pub(crate) const INTAKE: &str = "intake";
pub(crate) const VAULT: &str = "vault";
/// An empty segment, which tells another keystore from corruption.
const IDENTITY: &str = "identity";

pub(crate) struct Directory {
    pub(crate) disk: Arc<dyn Disk>,
    /// Encrypts the keys of segments and mirrors.
    pub(crate) wrapping_key: LessSafeKey,
    root: PathBuf,
}

impl Directory {
    pub(crate) fn new(disk: Arc<dyn Disk>, root: &Path, keystore: &dyn Keystore) -> Arc<Self> {
        let wrapping_key =
            create_cipher(keystore.derive_secret("store/wrapping-key", &[]).expose());
        Arc::new(Self { disk, wrapping_key, root: root.into() })
    }

    pub(crate) fn get_path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    /// Creates whatever is missing of an empty store.
    pub(crate) fn initialize(&self) -> Result<()> {
        match self.check_keystore() {
            Err(error)
                if error.is_not_found()
                    || matches!(error, StoreError::WrongKeystore(_))
                        && self.has_readable_segment() =>
            {
                SegmentWriter::create(self, self.get_path(IDENTITY), Label::default())?;
            }
            result => result?,
        }
        // The previous process may have stopped between a rename and its sync.
        self.sync_directory(&self.root)?;
        for name in [INTAKE, VAULT] {
            let path = self.get_path(name);
            self.disk.create_directory(&path).context("create", &path)?;
            self.sync_directory(&path)?;
        }
        Ok(())
    }

    pub(crate) fn check_keystore(&self) -> Result<()> {
        let path = self.get_path(IDENTITY);
        let reader = SegmentReader::open(self, path.clone())?;
        reader.get_label().map(drop).ok_or(StoreError::WrongKeystore(path))
    }

    /// Whether the keystore decrypts an intake file, so that an unreadable identity file is corrupt.
    fn has_readable_segment(&self) -> bool {
        self.list_file_numbers(INTAKE).into_iter().flatten().any(|number| {
            let reader = SegmentReader::open(self, self.get_numbered_path(INTAKE, number));
            reader.is_ok_and(|reader| reader.get_label().is_some())
        })
    }

    /// Returns, in ascending order, the parsed names in a subdirectory. Other files are ignored.
    pub(crate) fn list_files<T: Ord>(
        &self,
        subdirectory: &str,
        parse_name: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<T>> {
        let path = self.get_path(subdirectory);
        let names = self.disk.list_file_names(&path).context("list", &path)?;
        let mut parsed_names: Vec<T> = names.iter().filter_map(|name| parse_name(name)).collect();
        parsed_names.sort_unstable();
        Ok(parsed_names)
    }

    /// The path of a file that is named by a number alone.
    pub(crate) fn get_numbered_path(&self, subdirectory: &str, number: u64) -> PathBuf {
        self.get_path(subdirectory).join(format!("{number:010}"))
    }

    pub(crate) fn list_file_numbers(&self, subdirectory: &str) -> Result<Vec<u64>> {
        self.list_files(subdirectory, |name| name.parse().ok().filter(|_| name.len() >= 10))
    }

    /// Renames a file within its directory.
    pub(crate) fn rename_durably(&self, from: &Path, to: &Path) -> Result<()> {
        self.disk.rename_file(from, to).context("rename", from)?;
        self.sync_directory(to.parent().unwrap_or(&self.root))
    }

    pub(crate) fn sync_directory(&self, path: &Path) -> Result<()> {
        self.disk.sync_directory(path).context("sync", path)
    }
}
