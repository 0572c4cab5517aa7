//! A small value in two files that are overwritten in place, one after the other. A write is atomic,
//! destroys the previous value's key, and survives the corruption of either file.
//!
//! Each file is a segment header, whose label is a sequence number and a length, and the encrypted
//! value. Of two valid copies the *earlier* one counts: the later one was begun only after the
//! earlier one was synced, and may itself be readable without being durable. Their sequence numbers are
//! consecutive, unless the earlier one is an old copy of its file, which is then invalid.

use std::io;
use std::path::PathBuf;

use aws_lc_rs::aead::{Aad, Nonce};
use curlew_disk::BLOCK_BYTES;
use curlew_messages::codec;
use curlew_messages::protocol::ProtocolVersion;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::directory::Directory;
use crate::error::{IoContext, ReadError, Result, StoreError};
use crate::secret_bytes::SecretBytes;
use crate::segment::{
    HEADER_BYTES, HeaderError, Label, TAG_BYTES, create_constant_nonce, decode_header,
    generate_header,
};

/// The two files, and the order of their next write.
pub(super) struct Mirror {
    /// The file that is written first does not hold the value that counts.
    paths: [PathBuf; 2],
    /// Authenticated with the value, so that the files of another mirror are invalid.
    identifier: u64,
    sequence: u64,
    has_invalid_copy: bool,
}

impl Mirror {
    /// Returns the mirror at `path` and its valid copies, of which the first counts.
    pub(super) fn open<T: DeserializeOwned>(
        directory: &Directory,
        path: PathBuf,
        identifier: u64,
    ) -> Result<(Self, Vec<T>)> {
        let paths = ["0", "1"].map(|extension| path.with_extension(extension));
        let mut mirror = Self { paths, identifier, sequence: 0, has_invalid_copy: false };
        let (mut copies, mut unsupported_version) = (Vec::new(), None);
        for index in 0..2 {
            match mirror.read_copy(directory, index) {
                Ok((sequence, value)) => copies.push((sequence, index, value)),
                Err(ReadError::Corrupt) => {}
                Err(ReadError::Failed(error @ StoreError::UnsupportedVersion { .. })) => {
                    unsupported_version = Some(error);
                }
                Err(ReadError::Failed(error)) => return Err(error),
            }
        }
        copies.sort_by_key(|copy| copy.0);
        if matches!(copies[..], [(earlier, ..), (later, ..)] if later - earlier > 1) {
            copies.remove(0);
        }
        mirror.has_invalid_copy = copies.len() < 2;
        match (copies.first(), unsupported_version) {
            (Some(&(sequence, index, _)), _) => {
                mirror.sequence = sequence;
                mirror.paths.swap(index, 1);
            }
            (None, Some(error)) => return Err(error),
            (None, None) => {}
        }
        Ok((mirror, copies.into_iter().map(|(_, _, value)| value).collect()))
    }

    /// Whether a copy is missing, torn or corrupt. The next write repairs it.
    pub(super) fn has_invalid_copy(&self) -> bool {
        self.has_invalid_copy
    }

    /// Durably replaces both copies. After an error, the mirror must be opened again.
    pub(super) fn write(&mut self, directory: &Directory, value: &impl Serialize) -> Result<()> {
        let plaintext = SecretBytes(codec::encode(value));
        for (path, sequence) in self.paths.iter().zip(self.sequence + 1..) {
            let label = Label(sequence, plaintext.len() as u64);
            let (cipher, mut bytes) = generate_header(&directory.wrapping_key, label);
            bytes.extend_from_slice(&plaintext);
            let (nonce, aad) = self.get_nonce_and_aad();
            let tag = (cipher.seal_in_place_separate_tag(nonce, aad, &mut bytes[HEADER_BYTES..]))
                .expect("the value is within AES-GCM's length limit");
            bytes.extend_from_slice(tag.as_ref());
            bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
            let file = directory.disk.open_for_writing(path).context("open", path)?;
            file.write_blocks(0, &bytes).context("write", path)?;
            file.sync_data().context("sync", path)?;
            if std::mem::take(&mut self.has_invalid_copy) {
                let other = &self.paths[1];
                directory.disk.open_for_writing(other).context("open", other)?;
                directory.sync_directory(path.parent().expect("the file is in a directory"))?;
            }
        }
        self.sequence += 1;
        self.paths.reverse();
        Ok(())
    }

    fn read_copy<T: DeserializeOwned>(
        &self,
        directory: &Directory,
        index: usize,
    ) -> Result<(u64, T), ReadError> {
        let path = &self.paths[index];
        let classify = |error: io::Error| ReadError::from_io(error, path);
        let file = directory.disk.open_for_reading(path).map_err(classify)?;
        let header = file.read_range(0, HEADER_BYTES).map_err(classify)?;
        let header =
            decode_header(&directory.wrapping_key, &header).map_err(|error| match error {
                HeaderError::Corrupt => ReadError::Corrupt,
                HeaderError::UnsupportedVersion(actual) => {
                    StoreError::UnsupportedVersion { path: path.clone(), actual }.into()
                }
            })?;
        let Label(sequence, length) = header.label;
        let bytes = file.read_range(HEADER_BYTES as u64, length as usize + TAG_BYTES);
        let mut bytes = SecretBytes(bytes.map_err(classify)?);
        let (nonce, aad) = self.get_nonce_and_aad();
        let plaintext = header.cipher.open_in_place(nonce, aad, &mut bytes).ok();
        // The value of an earlier release ends before the added fields.
        let value = plaintext.and_then(|bytes| {
            let mut versions = ProtocolVersion::ALL.into_iter().rev();
            versions.find_map(|it| codec::with_fields_of(it, || codec::decode(bytes)).ok())
        });
        Ok((sequence, value.ok_or(ReadError::Corrupt)?))
    }

    /// A header's key encrypts one value, so the nonce is constant.
    fn get_nonce_and_aad(&self) -> (Nonce, Aad<[u8; 8]>) {
        (create_constant_nonce(), Aad::from(self.identifier.to_le_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::tests::{SimulatedDisk, create_directory};

    /// After a failed sync, the next process can read a copy that is not durable.
    #[test]
    fn completed_write_survives_any_sequence_of_failed_writes() {
        for seed in 0..300 {
            let (rng, disk) = (&mut StdRng::seed_from_u64(seed), SimulatedDisk::default());
            let directory = create_directory(&disk);
            let open =
                || Mirror::open::<Vec<u8>>(&directory, directory.get_path("value"), 0).unwrap();
            open().0.write(&directory, &vec![0u8; 2000]).unwrap();
            let mut least = 0;
            for value in 1..30u8 {
                let (mut mirror, copies) = open();
                assert!(copies.first().is_some_and(|copy| copy[0] >= least), "seed {seed}");
                disk.set_remaining_operations(Some(rng.random_range(0..5)));
                if mirror.write(&directory, &vec![value; 2000]).is_ok() {
                    least = value;
                }
                if rng.random_ratio(1, 3) {
                    disk.lose_power(rng);
                }
            }
        }
    }
}
