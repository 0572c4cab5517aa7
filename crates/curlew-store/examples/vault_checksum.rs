//! Reads the vaults of an idle test cluster, counts each payment's holders, and prints a checksum of the
//! reconstructed records. A resharing must leave the checksum unchanged.
//!
//! Usage: `vault_checksum AUDITOR_INDEX=NODE_DIRECTORY...`

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;

use curlew_crypto::sharing::get_quorum_weights;
use curlew_crypto::vector::dot;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Extension, Hasher, SoftwareKeystore};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::TOTALS_START;
use curlew_store::vault::MAX_RECORD_WORD_COUNT;
use curlew_store::{RowStatus, inspect_vault};

/// Seats 1 to 3 with each other seat. These give one secret only if all 7 shares lie on a cubic.
const QUORUM_MASKS: [usize; 4] = [0b000_1111, 0b001_0111, 0b010_0111, 0b100_0111];

fn main() -> Result<(), Box<dyn Error>> {
    let point = Extension::from_digest(&Digest::compute("vault-checksum", []));
    let weights = Vec::from_iter(point.powers().take(MAX_RECORD_WORD_COUNT));
    // By position and generation, each seat's share of the record's inner product with `weights`.
    let mut rows = BTreeMap::<_, [Option<Extension>; COMMITTEE_SIZE]>::new();
    let (mut other_row_count, mut corruption_count) = (0, 0);
    for argument in std::env::args().skip(1) {
        let (index, directory) = argument.split_once('=').ok_or("expected INDEX=DIRECTORY")?;
        let (auditor, directory) = (AuditorId(index.parse()?), Path::new(directory));
        let keystore = SoftwareKeystore::open(&directory.join("node.key"))?;
        let store = directory.join("data/shares");
        let corruption = inspect_vault(store, &keystore, 0..TOTALS_START, |status, row| match row
            .info
            .committee
            .find_seat(auditor)
            .filter(|_| status == RowStatus::Current)
        {
            Some(seat) => {
                let shares = rows.entry((row.info.position, row.info.generation)).or_default();
                shares[seat.index()] = Some(dot(&row.record, &weights));
            }
            None => other_row_count += 1,
        })?;
        corruption_count += corruption.len();
    }
    let (mut row_counts, mut inconsistent_count) = (BTreeMap::<_, u64>::new(), 0);
    let mut checksum = Hasher::new("vault-checksum");
    for ((position, _), shares) in rows {
        let holder_count = shares.iter().flatten().count();
        *row_counts.entry(holder_count).or_default() += 1;
        let [secret, others @ ..] = QUORUM_MASKS.map(|mask| {
            let terms = shares.iter().zip(get_quorum_weights(mask));
            terms.fold(Extension::ZERO, |sum, (share, &weight)| {
                sum + share.unwrap_or_default() * weight
            })
        });
        inconsistent_count += u64::from(others != [secret; _]);
        checksum = checksum.chain(position.to_le_bytes()).chain(secret.to_bytes());
    }
    println!(
        "rows_by_holder_count={row_counts:?} inconsistent={inconsistent_count} \
         staged_or_superseded={other_row_count} corrupt={corruption_count} checksum={}",
        checksum.finish()
    );
    Ok(())
}
