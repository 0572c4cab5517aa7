//! Reads and writes the small files of a cluster directory.

use std::path::Path;

use anyhow::Context;
use curlew_crypto::SoftwareKeystore;
use curlew_disk::{Disk, SystemDisk};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Replaces `path` atomically and durably with a file that only its owner can read.
pub fn write_file(path: &Path, content: &str) -> anyhow::Result<()> {
    curlew_disk::write_durably(path, content.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Like [`write_file`], but first removes the copies that killed writers of `path` have left. It can
/// make a concurrent writer fail.
pub fn write_secret_file(path: &Path, content: &str) -> anyhow::Result<()> {
    remove_temporary_copies(path)?;
    write_file(path, content)
}

/// Calls [`SoftwareKeystore::create`], after the removal of [`write_secret_file`].
pub fn create_key_file(path: &Path) -> anyhow::Result<SoftwareKeystore> {
    remove_temporary_copies(path)?;
    Ok(SoftwareKeystore::create(path)?)
}

/// The writers of a file `NAME` first create `.NAME.tmp` with a random suffix.
fn remove_temporary_copies(path: &Path) -> anyhow::Result<()> {
    let prefix = format!(".{}.tmp", path.file_name().unwrap_or_default().display());
    // The write reports a directory that is missing or inaccessible.
    let entries = std::fs::read_dir(path.with_file_name(".")).into_iter().flatten().flatten();
    let mut copies = entries.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix));
    copies.try_for_each(|entry| remove_file(&entry.path()))
}

/// Copies the text file at `source` to `path`, as [`write_secret_file`] writes it.
pub fn copy_file(source: &Path, path: &Path) -> anyhow::Result<()> {
    let content = std::fs::read_to_string(source);
    write_secret_file(path, &content.with_context(|| format!("cannot read {}", source.display()))?)
}

/// Deletes the file at `path`.
pub fn remove_file(path: &Path) -> anyhow::Result<()> {
    SystemDisk.remove_file(path).with_context(|| format!("cannot delete {}", path.display()))
}

/// Writes `config` to `path` as TOML.
pub fn write_toml(path: &Path, config: &impl Serialize) -> anyhow::Result<()> {
    write_file(path, &toml::to_string(config)?)
}

/// Writes `document` to `path` as JSON.
pub fn write_json(path: &Path, document: &impl Serialize) -> anyhow::Result<()> {
    write_file(path, &(serde_json::to_string_pretty(document)? + "\n"))
}

/// Reads the TOML file at `path` and leaves its relative paths unresolved.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(path)?)?);
    read().with_context(|| format!("cannot read configuration file {}", path.display()))
}

/// Applies `update` to the TOML file at `path`.
pub fn update_toml<T: Serialize + DeserializeOwned>(
    path: &Path,
    update: impl FnOnce(&mut T),
) -> anyhow::Result<()> {
    let mut config = read_toml(path)?;
    update(&mut config);
    write_toml(path, &config)
}
