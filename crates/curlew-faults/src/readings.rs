//! Saves a reading of all records, and compares a later reading with it.
//!
//! The file has, in ledger order, each transaction's position, its generation and a digest of its
//! record. The digest covers the authenticator's key, so it confirms no guess of a payment.

use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, ensure};

use crate::records::{RecordReader, RecordSummary, StoredRecord};

const FILE_PREFIX: &[u8; 16] = b"curlew-records-1";

/// The position, the generation, and 64 bits of the digest or 0 if the record is unreadable.
type SavedRecord = [u64; 3];

/// How the records of an earlier reading have fared.
#[derive(Debug, Default)]
pub struct Comparison {
    /// Equal, in the same generation.
    pub unmoved_count: u64,
    /// Equal, in a later generation.
    pub moved_count: u64,
    /// Different or unreadable.
    pub changed_count: u64,
    /// On no disk.
    pub missing_count: u64,
}

impl fmt::Display for Comparison {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { unmoved_count, moved_count, changed_count, missing_count } = self;
        write!(
            formatter,
            "{moved_count} equal in a later generation, {unmoved_count} equal in the same one, {changed_count} changed, {missing_count} missing"
        )
    }
}

/// Reads all records, saves them to `output` and compares them with the `earlier` file.
pub fn take_reading(
    reader: &RecordReader<'_>,
    output: Option<&Path>,
    earlier: Option<&Path>,
) -> anyhow::Result<(RecordSummary, Comparison)> {
    let mut earlier = earlier.map(read_saved_records).transpose()?.into_iter().flatten().peekable();
    let create_file =
        |path: &Path| File::create_new(path).with_context(|| path.display().to_string());
    let mut output = output.map(create_file).transpose()?.map(BufWriter::new);
    output.iter_mut().try_for_each(|file| file.write_all(FILE_PREFIX))?;
    let (mut summary, mut comparison) = (RecordSummary::default(), Comparison::default());
    reader.read_records(|record| {
        summary.add_record(&record);
        let saved @ [position, generation, digest] = to_saved_record(&record);
        while let Some(next) =
            earlier.next_if(|next| !next.as_ref().is_ok_and(|it| it[0] > position))
        {
            let [earlier_position, earlier_generation, earlier_digest] = next?;
            *if earlier_position < position {
                &mut comparison.missing_count
            } else if digest != earlier_digest || digest == 0 {
                &mut comparison.changed_count
            } else if generation > earlier_generation {
                &mut comparison.moved_count
            } else {
                &mut comparison.unmoved_count
            } += 1;
        }
        Ok(output
            .iter_mut()
            .try_for_each(|file| file.write_all(saved.map(u64::to_le_bytes).as_flattened()))?)
    })?;
    earlier.try_for_each(|next| next.map(|_| comparison.missing_count += 1))?;
    output.iter_mut().try_for_each(Write::flush)?;
    Ok((summary, comparison))
}

fn to_saved_record(record: &StoredRecord) -> SavedRecord {
    let digest = record.compute_digest().and_then(|digest| digest.0.first_chunk().copied());
    [record.info.position, record.info.generation, digest.map_or(0, u64::from_le_bytes)]
}

fn read_saved_records(
    path: &Path,
) -> anyhow::Result<impl Iterator<Item = io::Result<SavedRecord>> + use<>> {
    let mut file = BufReader::new(File::open(path).with_context(|| path.display().to_string())?);
    ensure!(file.fill_buf()?.starts_with(FILE_PREFIX), "{} is not a saved reading", path.display());
    file.consume(FILE_PREFIX.len());
    let mut read_next = move || {
        if file.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut fields = [[0; 8]; 3];
        file.read_exact(fields.as_flattened_mut())?;
        Ok(Some(fields.map(u64::from_le_bytes)))
    };
    Ok(std::iter::from_fn(move || read_next().transpose()))
}
