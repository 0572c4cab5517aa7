//! The sessions that ordered each group's transactions, from which the gateway selects group keys.

use std::collections::BTreeMap;
use std::io;

use curlew_messages::codec::{DecodeError, Stored};
use curlew_messages::maintenance::day::Group;
use curlew_messages::{IndexSet, Network, codec};
use curlew_rules::MemberId;
use curlew_segments::TaggedTransaction;
use serde::{Deserialize, Serialize};

use crate::SessionId;
use crate::index::{Index, Row, Table};

/// A session in which the ledger ordered a transaction of a group.
#[derive(Serialize, Deserialize)]
pub struct GroupRow {
    /// The group.
    pub group: Group,
    /// The session.
    pub session: SessionId,
    /// The transaction's position, if the ledger barred it, so that it adds nothing to the group's totals.
    barred_position: Option<u64>,
}

impl Stored<'_> for GroupRow {
    const FORMAT_VERSION: u8 = 3;

    fn from_earlier_version(version: u8, record: &[u8]) -> Option<Result<Self, DecodeError>> {
        let convert = |(group, session)| Self { group, session, barred_position: None };
        (version == 2).then(|| codec::decode(record).map(convert))
    }
}

impl GroupRow {
    /// Whether later sessions must keep the group key of this one. Under an earlier release, a barred
    /// transaction selected that key too.
    pub fn selects_key(&self, network: &Network) -> bool {
        self.barred_position.is_none_or(|position| network.may_precede_upgrade(position))
    }

    /// Returns the rows of `transactions`, which start at `first_position`. The rows of one group are
    /// ordered by session.
    pub(crate) fn build_rows(
        member: MemberId,
        session: SessionId,
        first_position: u64,
        transactions: &[TaggedTransaction],
        barred: IndexSet,
    ) -> impl Iterator<Item = Row> {
        let positions =
            transactions.iter().enumerate().map(|(index, TaggedTransaction { terms, .. })| {
                let group = Group { date: terms.settlement_date, currency: terms.currency, member };
                ((group, barred.contains(index)), first_position + index as u64)
            });
        BTreeMap::from_iter(positions).into_iter().map(move |((group, is_barred), position)| {
            let key = codec::encode(&(group, session.number.to_be_bytes(), is_barred));
            let barred_position = is_barred.then_some(position);
            (Table::Groups, key, Self { group, session, barred_position }.to_stored())
        })
    }
}

impl Index {
    /// Whether the member's `group` may have a transaction before `position`: its date has one, and so may the
    /// first session of the group.
    pub fn may_have_group_before(&self, group: Group, position: u64) -> io::Result<bool> {
        let ranges = [self.get_date_range(Some(group.date))?, self.get_date_range(None)?];
        if !ranges.iter().flatten().any(|range| range.start < position) {
            return Ok(false);
        } else if self.get_unimported_log()?.is_some() {
            return Ok(true);
        }
        let row = self.scan_rows::<GroupRow>(Table::Groups, &codec::encode(&group)).next();
        let Some(row) = row.transpose()?.filter(|row| row.group == group) else { return Ok(false) };
        let session = self.scan_sessions(group.member, row.session.number).next().transpose()?;
        // An index that started from a segment may lack the session.
        Ok(session
            .is_none_or(|it| it.id.number != row.session.number || it.first_position < position))
    }
}
