//! A cheating member, as a replacement for the jobs of an honest gateway.

use std::sync::{Arc, OnceLock};

use curlew_crypto::{Digest, Keystore, Seat, Secret};
use curlew_messages::Network;
use curlew_messages::byzantine::MemberBehaviour;
use curlew_messages::genesis::AuditorId;
use curlew_proof::byzantine::{Fault, commit_with_fault, prove_twice};
use curlew_proof::{BlockChallenge, CompiledPolicy};

use super::collusion::deal_forgeries;
use crate::submission::jobs::{Committed, Dealt, Output};
use crate::{CommitJob, DealJob, Job, JobOutput};

/// Runs the jobs of a [`Gateway`](crate::Gateway). It can be shared between threads.
pub struct FaultyMember {
    behaviour: MemberBehaviour,
    first_policy: OnceLock<(u64, Arc<CompiledPolicy>)>,
    first_beacon: OnceLock<Digest>,
}

impl FaultyMember {
    /// The auditor that [`MemberBehaviour::WithheldShares`] tries to get suspended.
    pub const TARGET: AuditorId = AuditorId(0);

    /// Creates a member with `behaviour`.
    pub fn new(behaviour: MemberBehaviour) -> Self {
        Self { behaviour, first_policy: OnceLock::new(), first_beacon: OnceLock::new() }
    }

    /// Replaces [`Job::run`].
    pub fn run_job(&self, job: Job, network: &Network, keystore: &dyn Keystore) -> JobOutput {
        JobOutput(match job {
            Job::Commit(job) => Output::Committed(self.run_commit_job(job, network, keystore)),
            Job::Deal(job) if self.behaviour == MemberBehaviour::ForgedPass => {
                Output::Dealt(deal_forgeries(job, network))
            }
            Job::Deal(job) => Output::Dealt(self.run_deal_job(job)),
        })
    }

    fn run_commit_job(
        &self,
        mut job: CommitJob,
        network: &Network,
        keystore: &dyn Keystore,
    ) -> Committed {
        if self.behaviour == MemberBehaviour::OldPolicy {
            let submission = &mut job.submission;
            let (version, policy) =
                self.first_policy.get_or_init(|| (submission.policy_version, job.policy.clone()));
            if submission.sequence.is_multiple_of(2) {
                submission.policy_version = *version;
            }
            job.policy = policy.clone();
        }
        job.run(network, keystore, |policy, payment, seed, group_key| {
            let has_mixed_keys = self.behaviour == MemberBehaviour::MixedGroupKeys;
            let group_key = if has_mixed_keys { seed } else { group_key };
            match self.choose_fault(seed) {
                Some(fault) => commit_with_fault(policy, payment, seed, group_key, &fault),
                None => curlew_proof::commit(policy, payment, seed, group_key),
            }
        })
    }

    fn choose_fault(&self, seed: &Secret) -> Option<Fault> {
        let [variant, first_seat] = [0, 1].map(|index| usize::from(seed.expose()[index]));
        match self.behaviour {
            MemberBehaviour::InconsistentShares => {
                let seats = Seat::ALL.into_iter().cycle().skip(first_seat);
                Some(Fault::InconsistentShares(seats.take(1 + variant % 3).collect()))
            }
            MemberBehaviour::FalseOutcome => Some(match variant % 3 {
                0 => Fault::FlippedLimitOutcome,
                1 => Fault::FlippedSanctionsOutcome,
                _ => Fault::WrongFlow,
            }),
            MemberBehaviour::WrongAuthenticators(vector) => Some(Fault::WrongAuthenticator(vector)),
            _ => None,
        }
    }

    fn run_deal_job(&self, mut job: DealJob) -> Dealt {
        let is_abandoned = !job.beacon.0[0].is_multiple_of(8);
        if let Some((_, policy)) = self.first_policy.get() {
            job.policy = policy.clone();
        }
        if self.behaviour == MemberBehaviour::OldChallenge {
            job.beacon = *self.first_beacon.get_or_init(|| job.beacon);
        }
        let mut dealt = match self.behaviour {
            MemberBehaviour::TwoProofRoots => deal_twice(job),
            _ => job.run(),
        };
        dealt.frames.retain(|&(holder, _)| match self.behaviour {
            MemberBehaviour::WithheldShares => holder != Self::TARGET,
            MemberBehaviour::AbandonedDraws => !is_abandoned,
            _ => true,
        });
        dealt
    }
}

fn deal_twice(mut job: DealJob) -> Dealt {
    let challenge = BlockChallenge::new(job.policy.clone(), &job.beacon);
    let (true_dealings, false_dealings): (Vec<_>, Vec<_>) = (job.take_bundles().into_iter())
        .map(|it| prove_twice(it.payments, &challenge, it.first_position, &it.committees).into())
        .unzip();
    let (mut first, mut second) =
        (job.encode_deals(true_dealings), job.encode_deals(false_dealings));
    let [order, split] = [0, 1].map(|index| usize::from(job.beacon.0[index]));
    if order % 2 == 1 {
        std::mem::swap(&mut first, &mut second);
    }
    // With 1 holder on the other proof, the batch is still accepted.
    let swapped_count = 1 + split % 3;
    first.frames[..swapped_count].swap_with_slice(&mut second.frames[..swapped_count]);
    first.frames.extend(second.frames);
    first
}
