//! The types that nodes exchange, sign and store: identifiers, the roster, ledger entries, blocks,
//! messages and certificates, with the committee draw.
//!
//! Nothing here depends on a role's state machine, performs I/O or reads a clock.

pub mod activation;
pub mod advice_counter;
pub mod announcement;
mod answer;
pub mod answer_key;
pub mod block;
#[cfg(feature = "byzantine")]
pub mod byzantine;
pub mod certificate;
pub mod codec;
pub mod compat;
pub mod confirmation;
pub mod diagnosis;
mod draw;
pub mod entry;
pub mod evidence;
pub mod firm_counts;
pub mod genesis;
pub mod history_query;
mod ids;
mod index_set;
pub mod lateness;
pub mod liveness;
pub mod maintenance;
pub mod message;
mod network;
pub mod policy_delta;
pub mod policy_upload;
pub mod protocol;
pub mod relay;
pub mod report;
pub mod roster;
pub mod schedule;
pub mod segment;
pub mod segment_requests;
pub mod shards;
pub mod substitution;
mod tag;
mod tagged;
pub mod timers;
pub mod upgrade;
pub mod verdict_votes;
pub mod void;
mod wall_time;
pub mod witness;

pub use self::certificate::{Certificate, CertificateError};
pub use self::draw::{Assignment, Committee, Draw, LaneDraws, get_lane};
pub use self::genesis::Genesis;
pub use self::ids::{AuditorId, FirmId, NodeId};
pub use self::index_set::{IndexSet, MAX_BATCH_SIZE, Outcomes};
pub use self::network::Network;
pub use self::protocol::{ProtocolConfig, ProtocolVersion};

/// The number of holders whose acknowledgements an accepted transaction needs.
pub const ACCEPTANCE_QUORUM: usize = 6;
