//! The auditor as a [substitute](curlew_messages::substitution): it verifies the shares of other holders'
//! seats, attests them, and keeps none.

use std::collections::BTreeSet;

use curlew_messages::entry::EntryBody;
use curlew_messages::message::Deal;
use curlew_messages::substitution::{
    Attestation, MAX_ATTESTATION_COUNT, SeatMap, SubstituteReport,
};
use curlew_messages::{IndexSet, codec};
use curlew_rules::MemberId;

use crate::Auditor;
use crate::shares::ShareSet;

/// How long an attestation waits for others. The witnesses notify all gateways of a late holder together.
const ATTESTATION_LINGER_MS: u64 = 3;

/// A substitute's work on one batch.
#[derive(Default)]
pub(crate) struct Substitution {
    /// The transactions that a deal has named. Each is verified at most once.
    considered: IndexSet,
    pub(crate) attestation: Option<Attestation>,
}

impl Auditor {
    pub(crate) fn handle_substitute_deal(
        &mut self,
        member: MemberId,
        seats: &SeatMap,
        deal: &Deal<'_>,
    ) {
        let Some(tracked) = self.batches.get_mut(&deal.batch) else { return };
        let ordering = tracked.ordering.as_ref().filter(|it| it.batch.member == member);
        let Some(ordering) = ordering else { return };
        let Substitution { considered, attestation } = &mut tracked.substitution;
        let indices = seats.indices();
        if indices.is_empty() || !(indices & *considered).is_empty() {
            return;
        }
        *considered |= indices;
        let result = ShareSet::verify(ordering, deal, |index| seats.get(index));
        let shares = self.statistics.count_deal(&self.network, &ordering.batch, result);
        let Some(header) = shares.map(|shares| shares.header) else { return };
        let attestation = attestation.get_or_insert_with(|| Attestation {
            batch: deal.batch,
            proof_root: header.proof_root,
            seats: SeatMap::default(),
        });
        if attestation.proof_root == header.proof_root {
            let verified = seats.iter().filter(|&(index, _)| header.indices.contains(index));
            verified.for_each(|(index, seat)| attestation.seats.insert(index, seat));
            self.statistics.attested_share_count += header.indices.len() as u64;
            self.schedule.attested.insert_urgent(deal.batch, ATTESTATION_LINGER_MS);
        }
    }

    /// Signs and submits the attestations of `batches`.
    pub(crate) fn send_attestations(&mut self, now_ms: u64, batches: &BTreeSet<u64>) {
        let attestations: Vec<_> = (batches.iter())
            .filter_map(|batch| self.batches.get(batch)?.get_attestation().cloned())
            .collect();
        for attestations in attestations.chunks(MAX_ATTESTATION_COUNT) {
            let report = SubstituteReport { auditor: self.id, attestations: attestations.to_vec() };
            let entry = EntryBody::SubstituteReport(report).sign(&self.network, &*self.keystore);
            self.follower.broadcast_entry(now_ms, &codec::encode(&entry), &mut self.outbox);
        }
    }
}
