//! Builds a part of the gateway's index in memory, for a reader that has the ledger's blocks and no
//! gateway.

use std::io;
use std::sync::Arc;

use curlew_messages::block::{CertifiedBlock, Event};
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::day::Calendar;

use crate::index::{Index, Table};
use crate::index_writer::IndexWriter;
use crate::memory_store::MemoryStore;

/// The batches of consecutive blocks from any height on, and a selection of maintenance events.
pub struct Replay {
    store: Arc<MemoryStore>,
    index_writer: IndexWriter,
    calendar: Calendar,
    /// The first position that no applied block has ordered.
    next_position: u64,
}

impl Default for Replay {
    fn default() -> Self {
        let store = Arc::<MemoryStore>::default();
        let index_writer =
            IndexWriter::open(Index::new(store.clone())).expect("the store is empty");
        Self { store, index_writer, calendar: Calendar::default(), next_position: 0 }
    }
}

impl Replay {
    /// What has been applied and not discarded.
    pub fn index(&self) -> &Index {
        self.index_writer.index()
    }

    /// Whether an applied block ordered one of `positions` in a batch that is not closed.
    pub fn has_open_batch(&self, positions: std::ops::Range<u64>) -> bool {
        self.index_writer.find_open_positions(positions).is_some()
    }

    /// Later blocks change no batch that ends below this position.
    pub fn get_first_unsettled_position(&self) -> u64 {
        self.index_writer.get_first_unsettled_batch().unwrap_or(self.next_position)
    }

    /// Applies the events of `block` about the batches that it or an applied block ordered. Blocks
    /// are applied in order, with none left out.
    pub fn apply_batch_events(&mut self, block: &CertifiedBlock) -> io::Result<()> {
        for event in &block.result.events {
            let is_relevant = match *event {
                Event::Ordered(_) => true,
                Event::Accepted { batch, .. }
                | Event::Closed { batch, .. }
                | Event::Voted { batch, .. }
                | Event::WrittenOff { batch, .. }
                | Event::Settled { batch } => self.index_writer.is_unsettled(batch),
                _ => false,
            };
            if is_relevant {
                self.index_writer.apply_event(block, event)?;
            }
        }
        self.next_position = block.result.header.next_position;
        self.index_writer.write_changes()
    }

    /// Applies the maintenance events of `block` for which `is_selected` holds.
    pub fn apply_maintenance_events(
        &mut self,
        block: &CertifiedBlock,
        is_selected: impl Fn(&MaintenanceEvent) -> bool,
    ) -> io::Result<()> {
        for (event_index, event) in block.result.events.iter().enumerate() {
            if let Some(event) = event.as_maintenance().filter(|event| is_selected(event)) {
                self.index_writer.apply_maintenance_event(
                    &mut self.calendar,
                    block,
                    event_index,
                    event,
                )?;
            }
        }
        self.index_writer.write_changes()
    }

    /// Frees the batches that end below `position`.
    pub fn discard_batches(&mut self, position: u64) {
        let keys = (Table::Batches, Vec::new())..(Table::Batches, position.to_be_bytes().to_vec());
        self.store.lock_rows().extract_if(keys, |_, _| true).for_each(drop);
    }
}
