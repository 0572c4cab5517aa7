//! The rows in which a committee stores the totals that a later checkpoint can need.

use curlew_crypto::{Extension, Seat};
use curlew_messages::Committee;
use curlew_messages::maintenance::checkpoint::{MEMBER_VECTOR_CURRENCY, Start};
use curlew_messages::maintenance::day::Group;
use curlew_mpc::{Abort, Exchange, Session};
use curlew_rules::{Outcome, PublicTerms, SizeClass, StatementPart, TransactionKind};

use super::layout::Layout;
use super::member_vectors::tag_member_vectors;
use super::rules::Totals;
use crate::totals_tags::create_records;
use crate::vault::{Provenance, Row, RowInfo};

/// The part of a row that does not depend on the checks of the totals.
pub(super) struct RowContent {
    group: Group,
    kind: TransactionKind,
    /// A member's vector has no slot.
    slot: Option<usize>,
    flow: Vec<Extension>,
    record: Vec<Extension>,
}

/// Returns the content of each row, with the committee's authenticators. It opens only the check of their
/// products, so `shares` need not be verified yet.
pub(super) async fn tag_contents<E: Exchange>(
    session: &mut Session<E>,
    layout: &Layout<'_>,
    shares: &[Extension],
) -> Result<Vec<RowContent>, Abort> {
    let plan = layout.plan;
    let create_content = |(group, kind), slot, flow: &[Extension]| RowContent {
        group,
        kind,
        slot,
        flow: flow.to_vec(),
        record: Vec::new(),
    };
    let payments = plan.payments.iter().map(|&group| {
        (Some(group.date) != plan.closed_date).then_some((group, TransactionKind::Payment))
    });
    let statements = plan.statements.iter().map(|(id, _)| {
        let part = StatementPart::OpeningLow;
        Some((id.group, TransactionKind::Statement { revision: id.revision, part }))
    });
    let vectors = plan.list_member_vectors().map(|(fixed, member)| {
        let group = Group { date: fixed.date, currency: MEMBER_VECTOR_CURRENCY, member };
        Some((group, TransactionKind::Payment))
    });
    let tagged_vectors = tag_member_vectors(session, layout, shares).await?;
    let flows = (1..layout.slot_count())
        .map(|slot| (Some(slot), layout.get_elements(shares, slot)))
        .chain(tagged_vectors.iter().map(|words| (None, Extension::from_words(words))));
    let mut contents: Vec<_> = (payments.chain(statements).chain(vectors).zip(flows))
        .filter_map(|(subject, (slot, flow))| Some(create_content(subject?, slot, flow)))
        .collect();
    let flows = Vec::from_iter(contents.iter().map(|content| &content.flow[..]));
    let records = create_records(session, &flows).await?;
    contents.iter_mut().zip(records).for_each(|(content, record)| content.record = record);
    Ok(contents)
}

/// Returns the rows of `committee`, which the block at the height `generation` drew.
pub(super) fn create_rows(
    contents: Vec<RowContent>,
    totals: &Totals<'_>,
    start: &Start,
    committee: Committee,
    generation: u64,
) -> Vec<Row> {
    let create_row = |(position, RowContent { group, kind, slot, flow, record })| {
        let Group { date: settlement_date, currency, member } = group;
        let info = RowInfo {
            position,
            member,
            terms: PublicTerms { kind, currency, settlement_date, size_class: SizeClass::Two },
            policy_version: start.plan.policy.version,
            outcome: Outcome::PASS,
            generation,
            committee,
            holders: Seat::ALL.into_iter().collect(),
            provenance: slot.map_or(Provenance::Original, |slot| totals.provenances[slot]),
            is_unverified: slot.is_some_and(|slot| totals.is_unverified[slot]),
        };
        Row { info, record, flow }
    };
    (start.first_total..).zip(contents).map(create_row).collect()
}
