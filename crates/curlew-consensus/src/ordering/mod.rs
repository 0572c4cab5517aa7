//! Agreement on the order of blocks.

mod automaton;
mod certificates;
mod engine;
mod guard;
mod journal;
mod progress;
mod proposal;
mod scheduler;

use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types;
use commonware_cryptography::sha256;
pub use curlew_ordering::Forward;
pub use engine::{VoteJournal, run_engine};
pub use journal::JournalStorage;
pub use progress::{PeerStatus, Progress, save_peer_votes};
pub use proposal::{EntrySelection, Proposal, receive_proposals};
pub use scheduler::{Scheduler, receive_disconnections, receive_forwards, run_scheduler};

type Activity = types::Activity<Scheme, sha256::Digest>;
type Certificate = types::Certificate<Scheme, sha256::Digest>;
type Finalization = types::Finalization<Scheme, sha256::Digest>;
type Vote = types::Vote<Scheme, sha256::Digest>;
