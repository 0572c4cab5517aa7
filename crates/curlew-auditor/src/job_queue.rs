//! The inputs that wait for a busy job runner.

use std::collections::VecDeque;

use crate::MaintenanceInput;

/// The most queued bytes from peers. Further messages are dropped.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// What a queued input is charged beyond its payload.
const INPUT_OVERHEAD_BYTES: usize = 256;
/// The most fragments that are handled in a row while another input waits.
const MAX_CONSECUTIVE_FRAGMENT_COUNT: usize = 1024;

/// A bounded queue in which fragments have priority.
///
/// Handling a block can take seconds, and then expires timeouts. The senders of the fragments that
/// arrived meanwhile would count as unresponsive if the block were handled first.
#[derive(Default)]
pub struct JobQueue {
    fragments: VecDeque<MaintenanceInput>,
    other_inputs: VecDeque<MaintenanceInput>,
    queued_bytes: usize,
    consecutive_fragment_count: usize,
}

impl JobQueue {
    /// Appends `inputs`. While the queue is full, it drops those that a peer has sent.
    pub fn push_inputs(&mut self, inputs: Vec<MaintenanceInput>) {
        for input in inputs {
            let cost = get_cost(&input);
            if cost == 0 || self.queued_bytes < MAX_QUEUED_BYTES {
                self.queued_bytes += cost;
                match input {
                    MaintenanceInput::Fragment(..) => self.fragments.push_back(input),
                    _ => self.other_inputs.push_back(input),
                }
            }
        }
    }

    /// Removes and returns the input to handle next.
    pub fn pop_input(&mut self) -> Option<MaintenanceInput> {
        let prefers_fragment = !self.fragments.is_empty()
            && self.consecutive_fragment_count < MAX_CONSECUTIVE_FRAGMENT_COUNT;
        let input = if prefers_fragment {
            self.consecutive_fragment_count += usize::from(!self.other_inputs.is_empty());
            self.fragments.pop_front()?
        } else {
            self.consecutive_fragment_count = 0;
            self.other_inputs.pop_front()?
        };
        self.queued_bytes -= get_cost(&input);
        Some(input)
    }

    /// Whether no input waits.
    pub fn is_empty(&self) -> bool {
        self.fragments.is_empty() && self.other_inputs.is_empty()
    }
}

/// Returns the bytes charged for an `input` that a peer can repeat at will, and 0 for any other.
fn get_cost(input: &MaintenanceInput) -> usize {
    INPUT_OVERHEAD_BYTES
        + match input {
            MaintenanceInput::Fragment(_, fragment) => fragment.bytes.len(),
            MaintenanceInput::Policy { content, .. } => content.len(),
            MaintenanceInput::TotalsRequest(_) | MaintenanceInput::GroupTotalsRequest(..) => 0,
            MaintenanceInput::EndorsementRequest(_, frame) => frame.len(),
            MaintenanceInput::FetchedBlocks(results) => {
                results.iter().map(|signed| signed.result.len()).sum()
            }
            MaintenanceInput::Block(_)
            | MaintenanceInput::Connected(_)
            | MaintenanceInput::Disconnected(_)
            | MaintenanceInput::TunnelPeers(_)
            | MaintenanceInput::DiskCounter(..)
            | MaintenanceInput::Unreachable(_) => return 0,
        }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use curlew_messages::genesis::AuditorId;
    use curlew_messages::maintenance::JobId;
    use curlew_messages::message::JobFragment;

    use super::*;

    const DISCONNECTION: MaintenanceInput = MaintenanceInput::Disconnected(AuditorId(0));

    fn create_fragments(count: usize, length: usize) -> Vec<MaintenanceInput> {
        let bytes = Bytes::from(vec![0; length]);
        let fragment = JobFragment { job: JobId(1), round: 0, offset: 0, is_last: true, bytes };
        (0..count).map(|_| MaintenanceInput::Fragment(AuditorId(0), fragment.clone())).collect()
    }

    /// Empties `queue`, and returns whether each input is a fragment.
    fn drain_queue(queue: &mut JobQueue) -> Vec<bool> {
        let inputs = std::iter::from_fn(|| queue.pop_input());
        inputs.map(|input| matches!(input, MaintenanceInput::Fragment(..))).collect()
    }

    #[test]
    fn fragments_precede_other_inputs_without_starving_them() {
        let mut queue = JobQueue::default();
        queue.push_inputs(vec![DISCONNECTION]);
        queue.push_inputs(create_fragments(MAX_CONSECUTIVE_FRAGMENT_COUNT + 1, 0));
        let expected = [vec![true; MAX_CONSECUTIVE_FRAGMENT_COUNT], vec![false, true]].concat();
        assert_eq!(drain_queue(&mut queue), expected);
    }

    #[test]
    fn full_queue_drops_only_messages_of_peers() {
        let mut queue = JobQueue::default();
        for _ in 0..2 {
            queue.push_inputs(create_fragments(300, MAX_QUEUED_BYTES / 256));
            queue.push_inputs(vec![DISCONNECTION]);
            assert_eq!(drain_queue(&mut queue), [vec![true; 256], vec![false]].concat());
        }
    }
}
