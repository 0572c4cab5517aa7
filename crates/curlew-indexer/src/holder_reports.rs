//! The holders of transactions, as the API and the command line report them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::time::Duration;

use curlew_api::TransactionHolders;
use curlew_messages::genesis::AuditorId;
use curlew_messages::{Network, NodeId};

use crate::holders::{HolderReader, Holders};
use crate::index::Index;

const MAX_COUNTING_THREAD_COUNT: usize = 8;

/// How long a query waits for the ledger to close the batches that were ordered before it. Their
/// holders are unknown until then, which takes up to the acceptance deadline and the seals.
pub const CLOSING_TIMEOUT: Duration = Duration::from_secs(10);

/// Adds the payments at `positions` to `counts`, by their live holders outside `lost`. Repeating the
/// draws dominates the time, so several threads share the positions.
pub fn count_holders(
    index: &Index,
    network: &Network,
    lost: &BTreeSet<AuditorId>,
    positions: Range<u64>,
    counts: &mut BTreeMap<u8, u64>,
) -> io::Result<()> {
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_COUNTING_THREAD_COUNT);
    let count_part = |offset| {
        HolderReader::new(index, network, lost)?.count_holders(
            positions.clone(),
            offset,
            thread_count,
        )
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..thread_count).map(|offset| scope.spawn(move || count_part(offset))).collect();
        for thread in threads {
            let histogram = thread.join().expect("counting does not panic")?;
            for (holder_count, count) in (0..).zip(histogram).filter(|&(_, count)| count > 0) {
                *counts.entry(holder_count).or_default() += count;
            }
        }
        Ok(())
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
