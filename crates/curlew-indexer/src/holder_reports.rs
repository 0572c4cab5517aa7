//! The holders of transactions, as the API and the command line report them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::time::Duration;

use curlew_api::TransactionHolders;
use curlew_messages::genesis::AuditorId;
use curlew_messages::{Network, NodeId};
use curlew_segments::History;

use crate::holder_counts::{combine_histograms, read_holder_counts};
use crate::holders::{HolderHistogram, HolderReader, Holders, RANGE_LENGTH};
use crate::index::Index;

const MAX_COUNTING_THREAD_COUNT: usize = 8;

/// How long a query waits for the ledger to close the batches that were ordered before it. Their
/// holders are unknown until then, which takes up to the acceptance deadline and the seals.
pub const CLOSING_TIMEOUT: Duration = Duration::from_secs(10);

/// Counts the retained payments by their live holders outside `lost`. It scans only the positions that
/// the certified counts of `history` leave out; `index` must have every block after `history`.
///
/// With `counts_open_batches`, an accepted payment of an unclosed batch counts with its fewest possible holders.
pub fn count_holders(
    index: &Index,
    history: Option<&History>,
    network: &Network,
    lost: &BTreeSet<AuditorId>,
    counts_open_batches: bool,
) -> io::Result<BTreeMap<u8, u64>> {
    let every_position = 0..u64::MAX;
    let (mut counts, ranges) = match history.filter(|it| it.header.next_position >= RANGE_LENGTH) {
        Some(history) => read_holder_counts(&HolderReader::new(index, network, lost)?, history)?,
        None => (HolderHistogram::default(), vec![every_position]),
    };
    // Repeating the draws dominates the time, so several threads share the positions.
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_COUNTING_THREAD_COUNT);
    let count_part = |thread_index: usize| -> io::Result<Vec<_>> {
        let mut reader = HolderReader::new(index, network, lost)?;
        reader.counts_open_batches = counts_open_batches;
        let count_range = |(offset, range): (usize, &Range<u64>)| {
            reader.count_holders(range.clone(), offset % thread_count, thread_count)
        };
        (thread_index..).zip(&ranges).map(count_range).collect()
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..thread_count).map(|index| scope.spawn(move || count_part(index))).collect();
        for thread in threads {
            for histogram in thread.join().expect("counting does not panic")? {
                combine_histograms(&mut counts, histogram, u64::strict_add);
            }
        }
        Ok((0..).zip(counts).filter(|&(_, count)| count > 0).collect())
    })
}

/// Returns the holders of the payment at `position`, if it is retained and its batch is closed.
pub fn get_holders(
    index: &Index,
    network: &Network,
    position: u64,
) -> io::Result<Option<TransactionHolders>> {
    let holders = HolderReader::new(index, network, &BTreeSet::new())?.get_holders(position)?;
    Ok(holders.map(|Holders { generation, live, is_unverified: unverified }| {
        let names = live.into_iter().map(|id| network.get_name(NodeId::Auditor(id)));
        TransactionHolders { position, generation, live_holders: names.collect(), unverified }
    }))
}
