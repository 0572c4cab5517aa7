//! The messages of resharing, and the placement of reshared rows.

mod campaign;
mod message;
mod placement;

pub use self::campaign::{CampaignId, CampaignStatus, MIN_REPAIR_GAP, Purpose};
pub use self::message::{
    Blame, Commit, Inconsistency, Plan, RepairMode, ReshareEvent, ResharePost, Selector, Start,
    Stored, TagResults,
};
pub use self::placement::Placement;
