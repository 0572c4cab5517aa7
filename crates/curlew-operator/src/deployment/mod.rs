//! The files of a network whose firms and members each create their own keys.

mod addresses;
pub mod files;
mod layout;
pub mod pid_file;
mod provision;
mod public_part;

pub use self::addresses::{Endpoint, Interfaces, PublicAddress, ensure_disjoint_ports};
pub use self::layout::{Layout, Node, Role};
pub use self::provision::{
    FirmPlan, MemberPlan, provision_auditor, provision_firm, provision_member,
};
pub use self::public_part::{PublicAuditor, PublicPart, assemble_genesis};
