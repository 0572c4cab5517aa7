//! How members join and leave.
//!
//! A removed member is *leaving* until every date that it could have received a payment on has its final
//! verdicts, so its gateway can still fetch totals and file statements. It is then retired.

use std::sync::Arc;

use curlew_crypto::PublicKey;
use curlew_rules::{Eligibility, MAX_MEMBER_COUNT, MemberDirectory, MemberId, SettlementDate};

use super::firms::check_keys;
use super::{Roster, RosterError, Status, check_name, check_status};
use crate::genesis::Member;

/// What the roster knows of a member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberRecord {
    /// For example `m01`.
    pub name: String,
    /// The current identity of its gateway.
    pub public_key: PublicKey,
    /// The identity that it was admitted with.
    pub first_key: PublicKey,
    /// The earliest settlement date of its payments, or `None` for a member of the genesis.
    pub first_date: Option<SettlementDate>,
    /// The latest settlement date on which it receives payments, once it has been removed.
    pub last_date: Option<SettlementDate>,
    /// Its status.
    pub status: Status,
    /// Whether it is leaving but still eligible, as it was for 15 s under protocol version 3.
    pub is_draining: bool,
}

impl MemberRecord {
    pub(super) fn new(member: &Member, first_date: Option<SettlementDate>) -> Self {
        let Member { name, public_key } = member.clone();
        let status = Status::Active;
        Self {
            name,
            public_key,
            first_key: public_key,
            first_date,
            last_date: None,
            status,
            is_draining: false,
        }
    }

    /// Returns what the policy in force says about the member.
    pub fn to_eligibility(&self) -> Eligibility {
        let first_date = self.first_date.unwrap_or(Eligibility::UNRESTRICTED.first_date);
        let is_removed = self.status != Status::Active && !self.is_draining;
        Eligibility { first_date, is_removed, last_date: self.last_date }
    }
}

impl Roster {
    pub(super) fn add_member(
        &mut self,
        member: &Member,
        first_date: SettlementDate,
    ) -> Result<(), RosterError> {
        if self.members.len() >= MAX_MEMBER_COUNT {
            return Err(RosterError::TooManyMembers);
        }
        check_name(&member.name)?;
        check_keys(&[member.public_key])?;
        self.claim_label(member.name.clone())?;
        self.claim_label(member.public_key.to_string())?;
        self.members.push(MemberRecord::new(member, Some(first_date)));
        // Files name members in any letter case.
        let directory = MemberDirectory::new(self.members.iter().map(|record| &record.name));
        self.member_directory =
            Arc::new(directory.map_err(|_| RosterError::Duplicate(member.name.clone()))?);
        Ok(())
    }

    pub(super) fn remove_member(
        &mut self,
        member: MemberId,
        last_date: Option<SettlementDate>,
    ) -> Result<(), RosterError> {
        // Only protocol version 3 has a separate change for the drain.
        if !self.members.get(usize::from(member.0)).is_some_and(|record| record.is_draining) {
            self.drain_member(member)?;
        }
        let record = self.get_member(member, &[Status::Leaving])?;
        (record.is_draining, record.last_date) = (false, last_date);
        Ok(())
    }

    pub(super) fn drain_member(&mut self, member: MemberId) -> Result<(), RosterError> {
        let record = self.get_member(member, &[Status::Active])?;
        (record.status, record.is_draining) = (Status::Leaving, true);
        let has_active_member = self.members.iter().any(|record| record.status == Status::Active);
        has_active_member.then_some(()).ok_or(RosterError::NoActiveMember)
    }

    pub(super) fn get_member(
        &mut self,
        member: MemberId,
        expected: &[Status],
    ) -> Result<&mut MemberRecord, RosterError> {
        let record = self.members.get_mut(usize::from(member.0));
        let record = record.ok_or(RosterError::UnknownMember(member))?;
        check_status(&record.name, record.status, expected)?;
        Ok(record)
    }
}
