//! The campaigns beside a stuck checkpoint, by the rules of release 0.1.0. Their jobs end after the claims,
//! because no selected row has 4 holders.

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_crypto::{COMMITTEE_SIZE, Digest, THRESHOLD};
use curlew_messages::NodeId;
use curlew_messages::codec::Unfinished;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{
    CampaignId, CampaignStatus, Purpose, RepairMode, ReshareEvent, ResharePost,
};
use curlew_messages::maintenance::{JobId, MaintenanceEvent, PositionSet, count_firms_by_position};
use curlew_messages::roster::Status;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Instant;
use crate::maintenance::Context;
use crate::maintenance::reshare::campaign::version_1::{Campaign, ClaimSummary, Piece};
use crate::maintenance::reshare::{MAX_FINISHED_COUNT, Resharing, Scope};
use crate::maintenance::round::{Round, count_firms, is_credible_partial_claim};

const MAX_RUNNING_JOB_COUNT: usize = 4;

/// The later steps move rows, so a snapshot that has one does not decode.
#[derive(Serialize, Deserialize)]
enum Step {
    Claiming(Round<PositionSet>),
}

/// The fields of a job's plan, which have their defaults until the claims are counted.
type EmptyPlan =
    (PositionSet, [Vec<AuditorId>; 2], u64, Option<Digest>, [u64; 2], bool, Option<Range<u64>>);

#[derive(Serialize, Deserialize)]
pub(super) struct Attempt {
    job: JobId,
    campaign: CampaignId,
    piece: Piece,
    expected: Vec<AuditorId>,
    avoided: Vec<AuditorId>,
    lost: Vec<AuditorId>,
    evicted: Vec<AuditorId>,
    #[serde(deserialize_with = "reset_field")]
    plan_parameters: (Vec<AuditorId>, RepairMode, usize),
    roster_version: u32,
    started_at: Instant,
    majority_ms: u64,
    evidence: [Vec<Unfinished>; 2],
    step: Step,
    plan: EmptyPlan,
}

/// Reads a field and returns its default, so that the state does not depend on the snapshot's height.
fn reset_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    source: D,
) -> Result<T, D::Error> {
    T::deserialize(source).map(|_| T::default())
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Repair {
    /// [`Resharing`] has a conversion of each for the other services, and starts no job.
    pub(super) campaigns: BTreeMap<CampaignId, Campaign>,
    pub(super) attempts: BTreeMap<JobId, Attempt>,
}

impl Attempt {
    /// Returns the result once the job has ended.
    fn advance(&self, context: &Context<'_>, resharing: &mut Resharing) -> Option<ClaimSummary> {
        let (network, Step::Claiming(round)) = (context.network, &self.step);
        if network.roster_id().version != self.roster_version {
            return Some(ClaimSummary::default());
        } else if !round.is_closed(context) {
            return None;
        }
        let stragglers = round.list_stragglers(context);
        resharing.suspects.record_absences(context, self.started_at.height, stragglers);
        let mut claims = BTreeMap::from_iter(round.posts.iter().map(|(&id, set)| (id, set)));
        claims.retain(|id, _| !self.evicted.contains(id));
        claims.retain(|&id, set| set.is_empty() || !self.piece.omits_firm(network.get_firm(id)));
        let absent = self
            .expected
            .iter()
            .chain(&self.evicted)
            .copied()
            .filter(|id| !claims.contains_key(id));
        let absent_firm_count = count_firms(network, absent.clone());
        let missing = absent.chain(self.lost.iter().copied()).chain(resharing.list_corrupt());
        let missing_firm_count = count_firms(network, missing);
        let mut summary = ClaimSummary::default();
        let counts = count_firms_by_position(network, self.piece.range.clone(), claims.clone());
        for count in counts.into_iter().map(usize::from).filter(|&count| count > 0) {
            if count + absent_firm_count >= THRESHOLD {
                summary.exception_count += 1;
            } else if is_credible_partial_claim(count, missing_firm_count) {
                summary.stranded_count += 1;
            }
        }
        if !self.avoided.is_empty() {
            let held = self.avoided.iter().filter_map(|auditor| claims.get(auditor));
            summary.stranded_count =
                held.flat_map(|set| set.iter_range(self.piece.range.clone())).count() as u64;
        }
        summary.is_complete = summary.exception_count == 0 && absent_firm_count < THRESHOLD;
        Some(summary)
    }
}

impl Repair {
    pub(crate) fn list_jobs(&self) -> impl Iterator<Item = JobId> {
        self.attempts.keys().copied()
    }

    /// Whether `resharing` has a campaign that the current rules have started.
    pub(crate) fn lacks_campaign(&self, resharing: &Resharing) -> bool {
        resharing.campaigns.keys().any(|id| !self.campaigns.contains_key(id))
    }

    /// The claims that the running jobs have received.
    pub(crate) fn list_claims(&self) -> impl Iterator<Item = (&AuditorId, &PositionSet)> {
        self.attempts.values().flat_map(|Attempt { step: Step::Claiming(round), .. }| &round.posts)
    }

    pub(crate) fn start_campaign(
        &mut self,
        context: &Context<'_>,
        resharing: &mut Resharing,
        scope: Scope,
    ) -> CampaignId {
        resharing.last_campaign_id += 1;
        let id = CampaignId(resharing.last_campaign_id);
        self.campaigns.insert(id, Campaign::from_request(context, id, scope));
        id
    }

    pub(crate) fn cancel_campaign(&mut self, resharing: &mut Resharing, id: CampaignId) {
        self.campaigns.remove(&id);
        resharing.cancel_campaign(id);
    }

    pub(crate) fn has_moved_claimed_rows(&self, id: CampaignId) -> bool {
        self.campaigns.get(&id).is_none_or(Campaign::has_moved_claimed_rows)
    }

    /// Ends the jobs, and leaves their ranges to the campaigns of `resharing`.
    pub(crate) fn cancel_jobs(mut self, context: &mut Context<'_>, resharing: &mut Resharing) {
        self.campaigns.retain(|&id, _| resharing.is_running(id));
        for (job, Attempt { campaign, piece, .. }) in std::mem::take(&mut self.attempts) {
            context.end_job(job);
            self.campaigns.entry(campaign).and_modify(|campaign| campaign.return_piece(piece));
        }
        self.convert_campaigns(resharing);
    }

    fn convert_campaigns(&self, resharing: &mut Resharing) {
        resharing.campaigns.extend(self.campaigns.iter().map(|(&id, it)| (id, it.clone().into())));
    }

    pub(crate) fn apply_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        post: &ResharePost,
    ) {
        if let Some(Attempt { step: Step::Claiming(round), .. }) = self.attempts.get_mut(&job)
            && let ResharePost::Claim(claim) = post
        {
            round.add_post(context.now, auditor, claim.clone());
        }
    }

    pub(crate) fn advance_jobs(&mut self, context: &mut Context<'_>, resharing: &mut Resharing) {
        let now_ms = context.now.time_ms;
        self.campaigns.retain(|&id, _| resharing.is_running(id));
        for (job, attempt) in std::mem::take(&mut self.attempts) {
            let Some(summary) = attempt.advance(context, resharing) else {
                self.attempts.insert(job, attempt);
                continue;
            };
            context.end_job(job);
            if let Some(campaign) = self.campaigns.get_mut(&attempt.campaign) {
                campaign.record_job(attempt.started_at.time_ms..now_ms, attempt.piece, summary);
            }
        }
        for (id, Campaign { status, losses, .. }) in
            self.campaigns.extract_if(.., |_, it| it.is_finished())
        {
            if matches!(status.purpose, Purpose::Loss(_)) && status.stranded_count == 0 {
                resharing.losses.remove_repaired(&losses);
            }
            resharing.cancel_campaign(id);
            resharing.finished.push_front(CampaignStatus { end_time_ms: Some(now_ms), ..status });
            resharing.finished.truncate(MAX_FINISHED_COUNT);
        }
    }

    /// Starts the jobs that precede those of re-audits if `has_priority`, and otherwise the others.
    pub(crate) fn start_jobs(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
        has_priority: bool,
    ) {
        if !has_priority {
            resharing.start_due_campaigns(context);
        }
        let height = context.now.height;
        let mut queue =
            Vec::from_iter(self.campaigns.iter().map(|(&id, it)| (it.get_priority(height), id)));
        queue.retain(|&((rank, ..), _)| (rank < u64::MAX) == has_priority);
        queue.sort_unstable();
        queue.into_iter().for_each(|(_, id)| self.start_job(context, resharing, id));
        self.convert_campaigns(resharing);
    }

    fn start_job(&mut self, context: &mut Context<'_>, resharing: &Resharing, id: CampaignId) {
        let has_room = self.attempts.len() < MAX_RUNNING_JOB_COUNT;
        let Some(campaign) = self.campaigns.get_mut(&id).filter(|_| has_room) else { return };
        let Some((piece, job)) = campaign.take_piece(context, resharing.flow_start) else {
            return;
        };
        let start = campaign.create_start(&piece, &resharing.losses, resharing.flow_start);
        let (network, selector) = (context.main_path.network, &start.selector);
        let mut evicted = resharing.suspects.list_evicted(network);
        evicted.retain(|_| !piece.is_lenient());
        let available = network.auditors().filter(|&id| {
            network.get_status(NodeId::Auditor(id)) == Some(Status::Active)
                && !context.is_unresponsive(id)
                && !evicted.contains(&id)
        });
        let needs_evicted_receivers = count_firms(network, available) < COMMITTEE_SIZE;
        let expected = Vec::from_iter(network.auditors().filter(|id| {
            !selector.losses.is_permanent(*id) && (needs_evicted_receivers || !evicted.contains(id))
        }));
        let attempt = Attempt {
            job,
            campaign: id,
            piece,
            step: Step::Claiming(Round::open(context.now, job, expected.iter().copied())),
            expected,
            avoided: selector.avoided.clone(),
            lost: selector.losses.iter().map(|(auditor, _)| auditor).collect(),
            evicted,
            plan_parameters: Default::default(),
            roster_version: network.roster_id().version,
            started_at: context.now,
            majority_ms: 0,
            evidence: Default::default(),
            plan: EmptyPlan::default(),
        };
        self.attempts.insert(job, attempt);
        context.emit(MaintenanceEvent::Reshare(job, ReshareEvent::Started(Box::new(start))));
    }
}
