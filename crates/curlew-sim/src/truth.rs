//! What the ledger has decided, read from its blocks.

use std::collections::BTreeMap;

use curlew_messages::block::{Acceptance, Batch, Event, extract_member_records};
use curlew_messages::entry::TransactionRecord;
use curlew_messages::genesis::AuditorId;
use curlew_messages::void::BatchVoids;
use curlew_messages::{Committee, IndexSet, LaneDraws, Network, Outcomes};

use crate::Block;

/// The ledger's decisions on one batch.
pub struct BatchTruth {
    /// The batch.
    pub batch: Batch,
    /// The height of the block that ordered it.
    pub height: u64,
    /// Its transactions.
    pub records: Vec<TransactionRecord>,
    /// The holders of each transaction.
    pub committees: Vec<Committee>,
    /// The accepted transactions, if there are any.
    pub acceptance: Option<Acceptance>,
    /// The recorded verdicts.
    pub verdicts: Outcomes,
    /// Its terms, and what its member has voided.
    pub voids: BatchVoids,
    /// Whether the transactions outside `acceptance` are refused.
    pub is_closed: bool,
    /// Whether the ledger has dropped the batch from its state.
    pub is_settled: bool,
    pub(crate) ordered_ms: u64,
    /// The height of the first block that settled it.
    pub(crate) settled_height: Option<u64>,
    /// The accepted transactions that closed with 6 holders, by the auditor that is missing.
    missing: Vec<(AuditorId, IndexSet)>,
}

impl BatchTruth {
    /// The accepted transactions.
    pub fn get_accepted(&self) -> IndexSet {
        self.acceptance.map(|acceptance| acceptance.indices).unwrap_or_default()
    }

    /// Returns the committee of transaction `index`, by seat.
    pub fn list_holders(&self, index: usize) -> Vec<AuditorId> {
        self.committees[index].seats().map(|(_, auditor)| auditor).collect()
    }
}

#[derive(Default)]
pub(crate) struct Truth {
    /// By first position.
    pub batches: BTreeMap<u64, BatchTruth>,
}

impl Truth {
    pub fn get_next_position(&self) -> u64 {
        self.batches.last_key_value().map_or(1, |(first, last)| first + last.records.len() as u64)
    }

    /// Returns the batch of `position`, and its index there.
    pub fn find_transaction(&self, position: u64) -> Option<(&BatchTruth, usize)> {
        let (_, truth) = self.batches.range(..=position).next_back()?;
        Some((truth, truth.batch.find_index(position)?))
    }

    pub fn is_voided(&self, position: u64) -> bool {
        self.find_transaction(position)
            .is_some_and(|(truth, index)| truth.voids.list_voided(&truth.verdicts).contains(index))
    }

    /// Whether the transaction at `position` closed without the acknowledgement of its seat's `auditor`.
    pub fn is_seat_missing(&self, position: u64, auditor: AuditorId) -> bool {
        self.batches.range(..=position).next_back().is_some_and(|(_, truth)| {
            truth.batch.find_index(position).is_some_and(|index| {
                truth.missing.iter().any(|(id, indices)| *id == auditor && indices.contains(index))
            })
        })
    }

    /// Applies `block` and returns the transactions that it accepted, by batch.
    pub fn apply_block(
        &mut self,
        network: &Network,
        block: &Block,
        now_ms: u64,
    ) -> Vec<(u64, IndexSet)> {
        let mut newly_accepted = Vec::new();
        for event in &block.certified.result.events {
            if let Some((batch, acceptance)) = event.get_acceptance() {
                let truth = self.get_batch(batch);
                newly_accepted.push((batch, acceptance.indices - truth.get_accepted()));
                truth.acceptance = Some(acceptance);
            }
            match event {
                Event::Ordered(batch) => self.add_batch(network, block, batch, now_ms),
                Event::Closed { batch, missing, .. } => {
                    let truth = self.get_batch(*batch);
                    (truth.is_closed, truth.missing) = (true, missing.clone());
                }
                Event::Voted { batch, verdicts } => {
                    self.get_batch(*batch).verdicts.merge(verdicts);
                }
                &Event::Voided { batch, indices } => self.get_batch(batch).voids.voided |= indices,
                &Event::VoidWindowEnded { batch, voided } => {
                    self.get_batch(batch).voids.end_window(voided)
                }
                // A faulty auditor's vote on any earlier position makes the ledger repeat this event.
                Event::Settled { batch } if self.batches.contains_key(batch) => {
                    let truth = self.get_batch(*batch);
                    truth.is_settled = true;
                    truth.settled_height.get_or_insert(block.certified.result.header.height);
                }
                _ => {}
            }
        }
        newly_accepted
    }

    fn get_batch(&mut self, batch: u64) -> &mut BatchTruth {
        self.batches.get_mut(&batch).expect("an event names an ordered batch")
    }

    fn add_batch(&mut self, network: &Network, block: &Block, batch: &Batch, now_ms: u64) {
        let result = &block.certified.result;
        let mut candidates =
            extract_member_records(batch.member, result, &block.entries).into_iter();
        let records = candidates.find(|records| batch.matches_records(records));
        let mut draws = LaneDraws::from_header(network, &result.header, block.certified.beacon());
        let draw = draws.get_draw(batch.first_position);
        let truth = BatchTruth {
            batch: batch.clone(),
            height: result.header.height,
            records: records.expect("a block holds the records of its batches"),
            committees: draw.assign_batch(batch.first_position, batch.size()).committees,
            acceptance: None,
            verdicts: Outcomes::default(),
            voids: batch.void_terms().into(),
            is_closed: false,
            is_settled: false,
            ordered_ms: now_ms,
            settled_height: None,
            missing: Vec::new(),
        };
        self.batches.insert(batch.first_position, truth);
    }
}
