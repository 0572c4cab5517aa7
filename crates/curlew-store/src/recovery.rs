//! Rebuilds the open items from the intake log when the store is opened.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use curlew_crypto::Keystore;
use curlew_disk::SystemDisk;
use curlew_messages::MAX_BATCH_SIZE;

use crate::address::ItemAddress;
use crate::counter::COUNTER_KEY;
use crate::directory::{Directory, INTAKE};
use crate::error::{Corruption, CorruptionKind, Result};
use crate::intake::Intake;
use crate::maintenance::{Maintainer, Plan, Victim};
use crate::segment::{ERASED_EPOCH, ScanEvent, SegmentReader};

/// What [`ShareStore::open`](crate::ShareStore::open) found.
#[derive(Default)]
pub struct Recovery {
    /// The open items in key order, all of them durable. They include every committed item that
    /// was not closed, and may include uncommitted and recently archived ones.
    pub open_items: Vec<(u64, Vec<u8>)>,
    /// Corruption in the intake log.
    pub corruption: Vec<Corruption>,
}

/// Calls `visit` on the key and bytes of every item that can be decrypted from the intake log of the
/// store at `directory`, even if a later record replaces or removes it. It takes no lock and writes
/// nothing.
pub fn inspect_intake(
    directory: impl AsRef<Path>,
    keystore: &dyn Keystore,
    mut visit: impl FnMut(u64, Vec<u8>),
) -> Result<()> {
    let directory = Directory::new(Arc::new(SystemDisk), directory.as_ref(), keystore);
    directory.check_keystore()?;
    for file_number in directory.list_file_numbers(INTAKE)? {
        let path = directory.get_numbered_path(INTAKE, file_number);
        for event in SegmentReader::open(&directory, path)?.scan()? {
            match event {
                ScanEvent::Item { key, body, .. } if key != COUNTER_KEY => visit(key, body),
                _ => {}
            }
        }
    }
    Ok(())
}

/// Reads the intake log, then moves its open items to new segments and erases the old ones. What
/// is readable after a crash or a failed sync is not necessarily durable.
pub(crate) fn recover_store(directory: &Arc<Directory>) -> Result<(Intake, Maintainer, Recovery)> {
    let open_segment =
        |number| SegmentReader::open(directory, directory.get_numbered_path(INTAKE, number));
    let mut segments = Vec::new();
    for file_number in directory.list_file_numbers(INTAKE)? {
        let label = open_segment(file_number)?.get_label();
        let (has_header, label) = (label.is_some(), label.unwrap_or_default());
        let attachment_end = if label.0 == ERASED_EPOCH { label.1 } else { 0 };
        segments.push(Victim { has_header, ..Victim::new(label, file_number, attachment_end) });
    }
    segments.sort_by_key(|segment| segment.label);

    let mut corruption = Vec::new();
    let mut items = BTreeMap::new();
    for segment in &mut segments {
        for event in open_segment(segment.file_number)?.scan()? {
            match event {
                ScanEvent::Item { key, location, body, has_attachments } => {
                    if has_attachments {
                        let end = key.saturating_add(MAX_BATCH_SIZE as u64);
                        segment.attachment_end = segment.attachment_end.max(end);
                    }
                    items.insert(key, (ItemAddress { segment: segment.label, location }, body));
                }
                ScanEvent::Tombstone { key } => drop(items.remove(&key)),
                ScanEvent::Corruption(found) => {
                    // The version that a corrupt item replaced must not take its place.
                    if let CorruptionKind::Item { key } = found.kind {
                        items.remove(&key);
                    }
                    corruption.push(found);
                }
            }
        }
    }

    let mut maintainer = Maintainer::new(directory.clone(), &segments);
    let active = maintainer.create_active_segment()?;
    let boundary = active.label;
    let mut intake = Intake::new(active);
    for (&key, &(address, _)) in &items {
        intake.restore_item(key, address);
    }
    let outcome = maintainer.run_round(
        Plan {
            victims: intake.assign_open_items(segments),
            boundary,
            needs_spare: true,
            release_space: true,
            ..Plan::default()
        },
        || Ok(()),
    )?;
    for (key, _, _) in outcome.moved_items.iter().filter(|(_, _, copy)| copy.is_none()) {
        items.remove(key);
    }
    corruption.extend(intake.finish_round(outcome));
    let open_items = items.into_iter().map(|(key, (_, body))| (key, body)).collect();
    Ok((intake, maintainer, Recovery { open_items, corruption }))
}
