//! Byzantine members, which run the production state machine with [`FaultyMember::run_job`].

mod collusion;
mod member;

pub use self::member::FaultyMember;
