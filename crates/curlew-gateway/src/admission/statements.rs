//! The admission of a member's balance statements, each as four transactions.
//!
//! The tags of a transaction depend on its revision, so the gateway recognizes a repeated statement
//! like a repeated payment, and stores no balance.

use curlew_api::Revision;
use curlew_messages::maintenance::day::Group;
use curlew_rules::{BalanceStatement, Currency, DayStatus, SettlementDate};

use super::payments::FUTURE_POSITION_REASON;
use super::{Admission, Admitter, Rejection};
use crate::error::GatewayError;
use crate::tags::TaggedPayment;

/// What the known parts of a revision show about a statement and its request.
struct KnownRevision {
    number: u16,
    /// Whether they are those of the statement.
    is_equal: bool,
    /// Whether one of them is refused, so that the revision replaces no other.
    is_refused: bool,
    /// Whether all were ordered below the request's `as_of`.
    is_earlier: bool,
    /// Whether a write-off keeps it from counting, and its date still admits a higher one.
    is_written_off: bool,
}

/// Returns the revision of the statement at `index` in its request, given the `known` ones in ascending
/// order. A request with an `as_of` up to `confirmed_position` may precede a repetition of the current one,
/// and so may one up to the `claim_position` at which this process gained the shard.
fn select_revision(
    index: usize,
    known: &[KnownRevision],
    as_of: u64,
    confirmed_position: u64,
    claim_position: u64,
) -> Result<Revision, Rejection> {
    let current = known.iter().rfind(|revision| !revision.is_refused);
    let precedes_confirmation =
        current.is_some() && as_of <= confirmed_position.max(claim_position);
    if let Some(&KnownRevision { number, is_earlier, is_refused, is_written_off, .. }) =
        known.iter().rfind(|it| it.is_equal)
    {
        let replaced_by = current.map(|it| it.number).filter(|&current| current > number);
        // Only a request that follows the correction returns to the balances that it replaced.
        let is_reversal = replaced_by.is_some() && is_earlier;
        let is_outdated_attempt = is_refused && is_earlier && precedes_confirmation;
        // Filing written-off balances again is subject to the same ordering as a correction.
        let needs_new_revision = is_reversal || is_outdated_attempt || is_written_off && is_earlier;
        if !needs_new_revision {
            return Ok(Revision { number, replaced_by });
        }
    }
    if current.is_some_and(|it| !it.is_earlier || as_of < confirmed_position) {
        return Err(Rejection::OutdatedStatement(index));
    } else if precedes_confirmation {
        return Err(Rejection::AmbiguousStatement(index));
    }
    let number = known.last().map_or(Some(0), |latest| latest.number.checked_add(1));
    Ok(Revision { number: number.ok_or(Rejection::RevisionLimit(index))?, replaced_by: None })
}

impl Admitter<'_> {
    /// Admits all of `statements`, which differ in currency or date, or none.
    pub(crate) fn submit_statements(
        &mut self,
        now_ms: u64,
        statements: &[BalanceStatement],
        as_of: u64,
    ) -> Result<Result<Admission, Rejection>, GatewayError> {
        // Positions start at 1, and 0 in a `TaggedPayment` stands for no value.
        let as_of = as_of.max(1);
        if as_of > self.ledger.next_position() {
            return Ok(Err(Rejection::NotReady(FUTURE_POSITION_REASON)));
        }
        let (mut revisions, mut transactions) = (Vec::new(), Vec::new());
        let (mut confirmed_groups, mut ambiguity) = (Vec::new(), None);
        let is_at_end = as_of == self.ledger.next_position();
        for (index, statement) in statements.iter().enumerate() {
            let known = self.compare_with_revisions(statement, as_of)?;
            let group = (statement.settlement_date, statement.currency);
            let confirmed_position =
                self.submissions.payments.confirmed_positions.get(&group).copied();
            let claim_position = self.ledger.ownership.first_statement_position;
            let revision = match select_revision(
                index,
                &known,
                as_of,
                confirmed_position.unwrap_or_default(),
                claim_position,
            ) {
                Ok(revision) => revision,
                // A client retries this rejection, so that of any other statement takes precedence.
                Err(rejection @ Rejection::AmbiguousStatement(_)) => {
                    ambiguity.get_or_insert(rejection);
                    continue;
                }
                Err(rejection) => return Ok(Err(rejection)),
            };
            let status = self.ledger.calendar.get_status(statement.settlement_date);
            let is_early =
                matches!(status, DayStatus::OutsideWindow | DayStatus::Open | DayStatus::CutOff);
            // The refusal is final only if the totals are fixed at a position above `as_of`.
            if is_early && is_at_end {
                return Ok(Err(self.request_position(now_ms)));
            }
            let current = known.iter().rfind(|it| !it.is_refused).map(|it| it.number);
            if current == Some(revision.number) {
                confirmed_groups.push(group);
            }
            revisions.push(revision);
            let parts = self.tag_statement(statement, revision.number);
            transactions.extend(parts.map(|part| TaggedPayment { as_of, ..part }));
        }
        if let Some(rejection) = ambiguity {
            // The client's next request needs a greater position, also on an idle ledger.
            if is_at_end
                || self.ledger.next_position() <= self.ledger.ownership.first_statement_position
            {
                self.request_position(now_ms);
            }
            return Ok(Err(rejection));
        }
        let admission = self.submit_payments(now_ms, transactions)?;
        if admission.is_ok() {
            self.record_confirmations(confirmed_groups, as_of);
        }
        Ok(admission.map(|admission| Admission { revisions, ..admission }))
    }

    /// Records that the member has repeated the current revisions of `groups` at `position`. The ledger does
    /// not learn that.
    fn record_confirmations(&mut self, groups: Vec<(SettlementDate, Currency)>, position: u64) {
        let confirmed_positions = &mut self.submissions.payments.confirmed_positions;
        let calendar = &self.ledger.calendar;
        for group in groups {
            let confirmed_position = confirmed_positions.entry(group).or_default();
            *confirmed_position = position.max(*confirmed_position);
        }
        confirmed_positions.retain(|&(date, _), _| calendar.get_status(date) != DayStatus::Closed);
    }

    pub(crate) fn tag_statement(
        &self,
        statement: &BalanceStatement,
        revision: u16,
    ) -> [TaggedPayment; 4] {
        let tag = |part| TaggedPayment::from_statement_part(&self.ledger.network, self.keys, part);
        statement.to_transactions(revision).map(tag)
    }

    /// Compares `statement` with each revision that has a known part, in ascending order.
    ///
    /// A revision that version 1 accepted before the totals were fixed equals no statement while the
    /// date admits them. Otherwise only the receivers of late payments would file a new one.
    fn compare_with_revisions(
        &self,
        statement: &BalanceStatement,
        as_of: u64,
    ) -> Result<Vec<KnownRevision>, GatewayError> {
        let index = self.ledger.index_writer.index();
        let ordered = index.get_latest_revision(statement.settlement_date, statement.currency)?;
        let filing = self.ledger.calendar.get_filing(statement.settlement_date);
        let is_early = |position| filing.is_some_and(|filing| position < filing.first_position);
        let &BalanceStatement { member, currency, settlement_date: date, .. } = statement;
        let written_off_revision =
            index.get_written_off_revision(Group { date, currency, member })?;
        let mut revisions = Vec::new();
        for number in 0..=u16::MAX {
            let mut parts = Vec::new();
            for part in self.tag_statement(statement, number) {
                parts.extend(
                    self.reader().find_attempt(&part)?.map(|attempt| (part.content_tag, attempt)),
                );
            }
            if !parts.is_empty() {
                revisions.push(KnownRevision {
                    number,
                    is_equal: parts.iter().all(|&(tag, it)| {
                        it.content_tag == tag && !it.state.get_position().is_some_and(is_early)
                    }),
                    is_refused: parts.iter().any(|(_, it)| it.is_refused()),
                    is_earlier: parts.iter().all(|(_, it)| it.is_ordered_before(as_of)),
                    is_written_off: filing.is_some() && Some(number) <= written_off_revision,
                });
            } else if Some(number) > ordered {
                // A crash can leave a gap below the highest ordered revision. Above it, the revisions
                // are pending in memory and consecutive.
                break;
            }
        }
        Ok(revisions)
    }
}
