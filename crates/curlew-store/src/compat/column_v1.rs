//! The header of a public column in format version 1. Its rows are read in place, and take the
//! current format when they are reshared.

use curlew_messages::Committee;
use curlew_messages::report::SeatSet;
use curlew_rules::{MemberId, Outcome, PublicTerms};
use serde::Deserialize;

use crate::vault::entries::Header;
use crate::vault::row::{Encoding, Entry, Shape};
use crate::vault::{Provenance, RowInfo};

#[derive(Deserialize)]
struct Class {
    position: u64,
    member: MemberId,
    terms: PublicTerms,
    policy_version: u64,
    outcome: Outcome,
    generation: u64,
    committee: Committee,
    holders: SeatSet,
    _repair_key_hashes: [u8; 32],
    _repair_key_state: u8,
    provenance: Provenance,
    is_unverified: bool,
    is_superseded: bool,
    record_length: u32,
    flow_length: u32,
    encoding: Encoding,
}

impl From<Class> for Entry {
    fn from(class: Class) -> Self {
        let info = RowInfo {
            position: class.position,
            member: class.member,
            terms: class.terms,
            policy_version: class.policy_version,
            outcome: class.outcome,
            generation: class.generation,
            committee: class.committee,
            holders: class.holders,
            provenance: class.provenance,
            is_unverified: class.is_unverified,
        };
        let Class { is_superseded, record_length, flow_length, encoding, .. } = class;
        let shape = Shape { record_length, flow_length, encoding, is_version_1: true };
        Self { info, is_superseded, shape }
    }
}

/// Returns the header at the start of `bytes`, and the bytes after it.
pub(in crate::vault) fn read_header(bytes: &[u8]) -> postcard::Result<(Header, &[u8])> {
    let (Header::<Class> { classes, minima, widths }, rows) = postcard::take_from_bytes(bytes)?;
    Ok((Header { classes: classes.into_iter().map(Entry::from).collect(), minima, widths }, rows))
}
