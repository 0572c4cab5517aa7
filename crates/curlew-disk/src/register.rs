//! One small value that is replaced atomically with a single sync.
//!
//! Writes alternate between two files and overwrite them in place, so the file system has no
//! metadata to commit. A torn write leaves the previous value in the other file.

use std::io;
use std::path::Path;

use crate::frame::{encode_frame, read_frame};
use crate::{Disk, WritableFile, get_numbered_path};

/// One value in two files. After an error, it must be opened again.
pub struct Register {
    files: [Box<dyn WritableFile>; 2],
    /// The sequence number of the latest value, whose parity selects its file.
    sequence: u64,
}

impl Register {
    /// Opens the register and returns its latest intact value.
    pub fn open(disk: &dyn Disk, directory: &Path) -> io::Result<(Self, Option<Vec<u8>>)> {
        disk.create_directory(directory)?;
        let paths = [0, 1].map(|number| get_numbered_path(directory, number));
        let files = [disk.open_for_writing(&paths[0])?, disk.open_for_writing(&paths[1])?];
        disk.sync_directory(directory)?;
        let mut latest = None;
        for path in &paths {
            let frame = read_frame(&*disk.open_for_reading(path)?, 0)?;
            if let Some((sequence, value)) = frame.as_deref().and_then(<[u8]>::split_first_chunk) {
                latest = latest.max(Some((u64::from_le_bytes(*sequence), value.to_vec())));
            }
        }
        let (sequence, value) = latest.unzip();
        let register = Self { files, sequence: sequence.unwrap_or(0) };
        // The next write destroys the other copy, so this one must be durable. A sync alone does not
        // ensure that if the previous process stopped because its sync had failed.
        value.iter().try_for_each(|value| register.write_copy(value))?;
        Ok((register, value))
    }

    /// Durably replaces the value.
    pub fn write(&mut self, value: &[u8]) -> io::Result<()> {
        self.sequence += 1;
        self.write_copy(value)
    }

    fn write_copy(&self, value: &[u8]) -> io::Result<()> {
        let file = &self.files[(self.sequence % 2) as usize];
        file.write_bytes(0, &encode_frame(&[&self.sequence.to_le_bytes(), value].concat())?)?;
        file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SystemDisk;

    #[test]
    fn torn_write_leaves_the_previous_value_which_the_next_write_keeps() {
        let directory = tempfile::tempdir().unwrap();
        let (mut register, value) = Register::open(&SystemDisk, directory.path()).unwrap();
        assert_eq!(value, None);
        register.write(b"a long first value").unwrap();
        register.write(b"second").unwrap();
        for _ in 0..2 {
            register.write(b"third").unwrap();
            assert_eq!(Register::open(&SystemDisk, directory.path()).unwrap().1.unwrap(), b"third");
            register.files[1].write_bytes(17, b"x").unwrap();
            let (reopened, value) = Register::open(&SystemDisk, directory.path()).unwrap();
            assert_eq!(value.unwrap(), b"second");
            register = reopened;
        }
    }
}
