//! The sessions that ordered each group's transactions, from which the gateway selects group keys.

use std::collections::BTreeSet;

use curlew_messages::codec;
use curlew_messages::codec::Stored;
use curlew_messages::maintenance::day::Group;
use curlew_rules::MemberId;
use curlew_segments::TaggedTransaction;
use serde::{Deserialize, Serialize};

use crate::SessionId;
use crate::index::{Row, Table};

/// A session in which the ledger ordered a transaction of a group.
#[derive(Serialize, Deserialize)]
pub struct GroupRow {
    /// The group.
    pub group: Group,
    /// The session.
    pub session: SessionId,
}

impl Stored<'_> for GroupRow {
    const FORMAT_VERSION: u8 = 2;
}

impl GroupRow {
    /// Returns the rows of `transactions`. The rows of one group are ordered by session.
    pub(crate) fn build_rows(
        member: MemberId,
        session: SessionId,
        transactions: &[TaggedTransaction],
    ) -> impl Iterator<Item = Row> {
        let groups = transactions.iter().map(|TaggedTransaction { terms, .. }| Group {
            date: terms.settlement_date,
            currency: terms.currency,
            member,
        });
        BTreeSet::from_iter(groups).into_iter().map(move |group| {
            let key = codec::encode(&(group, session.number.to_be_bytes()));
            (Table::Groups, key, Self { group, session }.to_stored())
        })
    }
}
