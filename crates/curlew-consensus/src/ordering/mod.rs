//! Agreement on the order of blocks.

mod automaton;
mod certificates;
mod engine;
mod guard;
mod journal;
mod progress;
mod proposal;
mod scheduler;
mod vote_journal;

use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types;
use commonware_cryptography::sha256;
pub use engine::run_engine;
pub use progress::save_peer_votes;
pub use proposal::receive_proposals;
pub use scheduler::{receive_disconnections, receive_forwards, run_scheduler};
pub use vote_journal::VoteJournal;

pub use journal::JournalStorage;

type Activity = types::Activity<Scheme, sha256::Digest>;
