//! The admission of a member's balance statements, each as four transactions.
//!
//! The tags of a transaction depend on its revision, so the gateway recognizes a repeated statement
//! like a repeated payment, and stores no balance.

use curlew_api::{RequestPosition, RequestTime, Revision};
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
    /// Whether all were ordered below [`RequestPosition::min`].
    is_earlier: bool,
    /// Whether a write-off keeps it from counting, and its date still admits a higher one.
    is_written_off: bool,
}

/// Returns the revision of the statement at `index` in its request, given the `known` ones in ascending
/// order. A request below `confirmed_position` may precede a repetition of the current one, and so may one
/// up to the `claim_position` at which this process gained the shard. If the statement `was_early`, such a request may
/// be a copy of a refused one.
fn select_revision(
    index: usize,
    known: &[KnownRevision],
    request: RequestPosition,
    confirmed_position: RequestTime,
    claim_position: u64,
    was_early: bool,
) -> Result<Revision, Rejection> {
    let current = known.iter().rfind(|revision| !revision.is_refused);
    // The previous owner may have had a repetition at any time of that position.
    let claim = RequestTime { position: claim_position, clock_us: u64::MAX };
    let precedes_confirmation =
        (current.is_some() || was_early) && request.min < confirmed_position.max(claim);
    if let Some(&KnownRevision { number, is_earlier, is_refused, is_written_off, .. }) =
        known.iter().rfind(|it| it.is_equal)
    {
        let replaced_by = current.map(|it| it.number).filter(|&current| current > number);
        // Only a request that follows the correction returns to the balances that it replaced.
        let is_reversal = replaced_by.is_some() && is_earlier;
        let is_outdated_attempt = is_refused && is_earlier && precedes_confirmation;
        // Filing written-off balances again is subject to the same ordering as a correction.
        let needs_new_revision = match request.is_explicit {
            true => is_reversal || is_outdated_attempt || is_written_off && is_earlier,
            false => is_written_off && !is_refused && replaced_by.is_none(),
        };
        if !needs_new_revision {
            return Ok(Revision { number, replaced_by });
        }
    }
    if current
        .is_some_and(|it| !it.is_earlier || request.min.position < confirmed_position.position)
    {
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
        request: RequestPosition,
    ) -> Result<Result<Admission, Rejection>, GatewayError> {
        if request.max.position > self.ledger.next_position() {
            return Ok(Err(Rejection::NotReady(FUTURE_POSITION_REASON)));
        }
        let (mut revisions, mut transactions) = (Vec::new(), Vec::new());
        let (mut confirmed_groups, mut ambiguity) = (Vec::new(), None);
        let mut unordered_refusals = Vec::new();
        let is_at_end = request.min.position == self.ledger.next_position();
        for (index, statement) in statements.iter().enumerate() {
            let known = self.compare_with_revisions(statement, request.min.position)?;
            let group = (statement.settlement_date, statement.currency);
            let confirmed_position =
                self.submissions.payments.confirmed_positions.get(&group).copied();
            let claim_position = self.ledger.ownership.first_statement_position;
            // A request without `as_of` has no identity but its balances, so their refusal is recorded.
            let refusal = (!request.is_explicit).then(|| {
                let BalanceStatement { opening_balance, closing_balance, .. } = statement;
                self.tag_placeholder((group.0.0, group.1.0, opening_balance, closing_balance))
            });
            let refusal_attempt =
                refusal.as_ref().map(|it| self.reader().find_attempt(it)).transpose()?;
            let refusal_position = refusal_attempt.and_then(|it| Some(it?.ordering?.0));
            let filing = self.ledger.calendar.get_filing(statement.settlement_date);
            let was_early = refusal_position
                .is_some_and(|it| filing.is_some_and(|filing| it < filing.first_position));
            let revision = match select_revision(
                index,
                &known,
                request,
                confirmed_position.unwrap_or_default(),
                claim_position,
                was_early,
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
            if is_early && request.is_explicit && is_at_end {
                return Ok(Err(self.request_position(now_ms)));
            }
            unordered_refusals.extend(refusal.filter(|_| is_early && refusal_position.is_none()));
            let current = known.iter().rfind(|it| !it.is_refused).map(|it| it.number);
            if current == Some(revision.number) || is_early && !request.is_explicit {
                confirmed_groups.push(group);
            }
            revisions.push(revision);
            let parts = self.tag_statement(statement, revision.number);
            let as_of = if request.is_explicit { request.min.position } else { 0 };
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
        } else if !unordered_refusals.is_empty() {
            return Ok(Err(self.order_placeholders(now_ms, unordered_refusals)));
        }
        let admission = self.submit_payments(now_ms, transactions)?;
        if admission.is_ok() {
            // The process that took a request without `as_of` may lag behind this one.
            let position = if request.is_explicit {
                request.max.position
            } else {
                self.ledger.next_position()
            };
            self.record_confirmations(confirmed_groups, RequestTime { position, ..request.max });
        }
        Ok(admission.map(|admission| Admission { revisions, ..admission }))
    }

    /// Records that the member has repeated the current revisions of `groups` at `position`, or was refused as
    /// early. The ledger does not learn that time.
    fn record_confirmations(
        &mut self,
        groups: Vec<(SettlementDate, Currency)>,
        position: RequestTime,
    ) {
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
