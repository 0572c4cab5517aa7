//! The members' own totals of a fixed date: a committee tags them, and their holders serve them.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use curlew_crypto::{Extension, packing};
use curlew_messages::NodeId;
use curlew_messages::maintenance::TOTALS_START;
use curlew_messages::maintenance::checkpoint::{FixedTotals, MEMBER_VECTOR_CURRENCY, TotalsShare};
use curlew_messages::message::Message;
use curlew_mpc::{Abort, Exchange, Session, create_authenticators};
use curlew_rules::{MemberId, TransactionKind};

use super::dealing::{Words, create_zeros};
use super::layout::Layout;
use crate::JobRunnerOutput;
use crate::vault::{Columns, Row, RowInfo, Vault};

/// Returns the shares of each member's vector that the plan tags, with a new authenticator.
pub(super) async fn tag_member_vectors<E: Exchange>(
    session: &mut Session<E>,
    layout: &Layout<'_>,
    shares: &[Extension],
) -> Result<Vec<Words>, Abort> {
    let Some(fixed) = &layout.plan.tagged_totals else { return Ok(Vec::new()) };
    let mut vectors: Vec<_> =
        fixed.list_members().map(|member| collect_entries(layout, shares, fixed, member)).collect();
    let entries: Vec<_> = vectors.iter().map(|words| &words[..words.len() - 2]).collect();
    let authenticators = create_authenticators(session, &entries).await?;
    for (words, authenticator) in vectors.iter_mut().zip(authenticators) {
        *Extension::from_words_mut(words).last_mut().expect("it has this element") = authenticator;
    }
    Ok(vectors)
}

/// Returns the entries of `member`, followed by a zero for the authenticator.
///
/// The totals of an unauthenticated sender count as they are. Leaving them out would be an error of the
/// secret amount, and exactly its receivers would fail. An error that liars add is known to them.
fn collect_entries(
    layout: &Layout<'_>,
    shares: &[Extension],
    fixed: &FixedTotals,
    member: MemberId,
) -> Words {
    let mut words = create_zeros(fixed.count_elements(member));
    let entries = Extension::from_words_mut(&mut words).iter_mut();
    for (entry, (sender, receiver)) in entries.zip(fixed.list_entries(member)) {
        if !sender.is_written_off
            && let Some(slot) = layout.find_payment_slot(fixed.get_group(sender))
            && let Some(&total) = layout.get_totals(shares, slot).get(usize::from(receiver.0))
        {
            *entry = total;
        }
    }
    words
}

/// Answers the gateways' requests for their members' vectors.
#[derive(Default)]
pub(crate) struct TotalsServer {
    /// The time from which each gateway process's next request is answered.
    reply_due_ms: BTreeMap<NodeId, u64>,
    /// The same for requests for the totals of groups.
    group_reply_due_ms: BTreeMap<NodeId, u64>,
}

impl TotalsServer {
    /// Returns the replies to `gateway`, which the transport has authenticated: one for each
    /// date of which this auditor holds a share, or none if it has just answered.
    pub(crate) fn handle_request(
        &mut self,
        now_ms: u64,
        vault: &dyn Vault,
        gateway: NodeId,
    ) -> io::Result<Vec<JobRunnerOutput>> {
        let Some((member, _)) = gateway.as_replica() else { return Ok(Vec::new()) };
        if !try_start_reply(&mut self.reply_due_ms, now_ms, gateway) {
            return Ok(Vec::new());
        }
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        let mut is_own =
            |info: &RowInfo| info.member == member && info.terms.currency == MEMBER_VECTOR_CURRENCY;
        vault.scan(TOTALS_START..u64::MAX, Columns::Flow, &mut is_own, &mut |row| {
            shares.entry(row.info.terms.settlement_date).or_default().push(create_share(&row));
        })?;
        let frames =
            shares.into_iter().map(|(date, shares)| Message::Totals(date, shares).to_frame());
        Ok(frames.map(|frame| JobRunnerOutput::Frame(gateway, frame)).collect())
    }

    /// Returns a reply to `gateway` for each of `rows` that has the totals of a group of its member, or none
    /// if it has just answered. Flows of single payments and statements are never sent.
    pub(crate) fn handle_group_request(
        &mut self,
        now_ms: u64,
        vault: &dyn Vault,
        gateway: NodeId,
        rows: Range<u64>,
    ) -> io::Result<Vec<JobRunnerOutput>> {
        let Some((member, _)) = gateway.as_replica() else { return Ok(Vec::new()) };
        let (rows, mut replies) = (rows.start.max(TOTALS_START)..rows.end, Vec::new());
        if rows.is_empty() || !try_start_reply(&mut self.group_reply_due_ms, now_ms, gateway) {
            return Ok(replies);
        }
        let mut is_own = |info: &RowInfo| {
            info.member == member
                && info.terms.kind == TransactionKind::Payment
                && info.terms.currency != MEMBER_VECTOR_CURRENCY
        };
        vault.scan(rows, Columns::Flow, &mut is_own, &mut |row| {
            let frame = Message::GroupTotals(Box::new(create_share(&row))).to_frame();
            replies.push(JobRunnerOutput::Frame(gateway, frame));
        })?;
        Ok(replies)
    }
}

/// Returns whether a reply to `gateway` is due, and if so sets the time of the next one.
fn try_start_reply(due_times_ms: &mut BTreeMap<NodeId, u64>, now_ms: u64, gateway: NodeId) -> bool {
    let due_ms = due_times_ms.entry(gateway).or_default();
    let is_due = now_ms >= *due_ms;
    if is_due {
        *due_ms = now_ms + TotalsShare::MIN_REPLY_INTERVAL_MS;
    }
    is_due
}

fn create_share(row: &Row) -> TotalsShare {
    let RowInfo { position, generation, committee, .. } = row.info;
    let mut words = Vec::new();
    packing::pack(Extension::as_words(&row.flow), &mut words);
    TotalsShare { position, generation, committee, words: words.into() }
}
