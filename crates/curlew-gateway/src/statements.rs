//! The admission of a member's balance statements, each as four transactions.
//!
//! The tags of a transaction depend on its revision, so the gateway recognizes a repeated statement
//! like a repeated payment, and stores no balance.

use curlew_rules::BalanceStatement;

use crate::payments::Attempt;
use crate::{Admission, Gateway, GatewayError, Rejection, TaggedPayment};

impl Gateway {
    /// Admits all of `statements`, which differ in currency or date, or none. One that equals its
    /// latest revision is that revision again, and any other is the next revision.
    pub(crate) fn submit_statements(
        &mut self,
        now_ms: u64,
        statements: &[BalanceStatement],
    ) -> Result<Result<Admission, Rejection>, GatewayError> {
        let (mut revisions, mut transactions) = (Vec::new(), Vec::new());
        for (index, statement) in statements.iter().enumerate() {
            let Some(revision) = self.select_revision(statement)? else {
                return Ok(Err(Rejection::RevisionLimit(index)));
            };
            revisions.push(revision);
            transactions.extend(self.tag_statement(statement, revision));
        }
        let admission = self.submit_payments(now_ms, transactions)?;
        Ok(admission.map(|admission| Admission { revisions, ..admission }))
    }

    pub(crate) fn tag_statement(
        &self,
        statement: &BalanceStatement,
        revision: u16,
    ) -> [TaggedPayment; 4] {
        let tag = |part| TaggedPayment::from_statement_part(&self.network, &self.keys, part);
        statement.to_transactions(revision).map(tag)
    }

    /// Returns `None` if a correction would need a revision above `u16::MAX`.
    fn select_revision(&self, statement: &BalanceStatement) -> Result<Option<u16>, GatewayError> {
        // A crash can leave a gap below the highest ordered revision. Above it, the revisions are
        // pending in memory and consecutive.
        let index = self.index_writer.index();
        let ordered = index.get_latest_revision(statement.settlement_date, statement.currency)?;
        let mut equal_revision = None;
        for revision in ordered.unwrap_or(0)..=u16::MAX {
            let Some(is_equal) = self.compare_with_revision(statement, revision)? else {
                return Ok(equal_revision.or(Some(revision)));
            };
            equal_revision = is_equal.then_some(revision);
        }
        Ok(equal_revision)
    }

    /// Returns whether the known parts of `revision` are those of `statement`, or `None` if no part
    /// is known.
    ///
    /// A revision that version 1 accepted before the totals were fixed equals no statement while the
    /// date admits them. Otherwise only the receivers of late payments would file a new one.
    fn compare_with_revision(
        &self,
        statement: &BalanceStatement,
        revision: u16,
    ) -> Result<Option<bool>, GatewayError> {
        let filing = self.payments.calendar.get_filing(statement.settlement_date);
        let is_early = |position| filing.is_some_and(|filing| position < filing.first_position);
        let mut is_equal = None;
        for part in self.tag_statement(statement, revision) {
            if let Some(Attempt { content_tag, state, .. }) = self.find_attempt(&part)? {
                *is_equal.get_or_insert(true) &=
                    content_tag == part.content_tag && !state.get_position().is_some_and(is_early);
            }
        }
        Ok(is_equal)
    }
}
