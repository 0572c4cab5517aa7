//! The journal's storage under the library's own writer, as Simplex uses it.

use commonware_codec::Encode;
use commonware_consensus::simplex::types::{Finalize, Notarize, Nullify, Proposal};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_runtime::tokio::{Config as RuntimeConfig, Runner};
use commonware_runtime::{IoBufMut, Runner as _};
use curlew_crypto::Digest;
use futures::FutureExt;

use super::*;
use crate::committee::ValidatorSet;
use crate::config::create_test_configs;

#[test]
fn sync_makes_each_vote_durable_with_all_that_precedes_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    let config = RuntimeConfig::new().with_storage_directory(directory.path().join("runtime"));
    Runner::new(config).start(|context| async move {
        let scheme = ValidatorSet::new(&create_test_configs(0..4)[0], None).scheme;
        let round = Round::new(Epoch::new(0), View::new(2));
        let proposal = Proposal::new(round, View::new(1), sha256::Digest([1; 32]));
        let open_storage = || JournalStorage::open(context.child("storage"), &path).unwrap();
        let (inner, storage) = (context.child("writer"), open_storage());
        let writer_context =
            MonotonicContext { inner, clock: PacedClock::new(), extension: storage };
        let mut journal =
            variable::Journal::init(writer_context, configure_journal("p")).await.unwrap();
        for (artifact, durable_count) in [
            (Artifact::Notarize(Notarize::sign(&scheme, proposal.clone()).unwrap()), 1),
            (Artifact::Certification(round, true), 1),
            (Artifact::Finalize(Finalize::sign(&scheme, proposal).unwrap()), 3),
            (Artifact::Nullify(Nullify::sign::<sha256::Digest>(&scheme, round).unwrap()), 4),
        ] {
            journal = journal.append(2, &artifact).await.unwrap().0.sync(2).await.unwrap();
            assert_eq!(open_storage().recover_partition("p").await.unwrap().len(), durable_count);
        }
    });
}

#[test]
fn only_a_vote_to_notarize_directly_after_a_durable_finalize_is_deferred() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("journal");
    let config = RuntimeConfig::new().with_storage_directory(directory.path().join("runtime"));
    Runner::new(config).start(|context| async move {
        let scheme = ValidatorSet::new(&create_test_configs(0..4)[0], None).scheme;
        let get_round = |epoch, view| Round::new(Epoch::new(epoch), View::new(view));
        let propose = |round| Proposal::new(round, View::new(1), sha256::Digest([1; 32]));
        let notarize = |round| Artifact::Notarize(Notarize::sign(&scheme, propose(round)).unwrap());
        let finalize = |round| Artifact::Finalize(Finalize::sign(&scheme, propose(round)).unwrap());
        let nullify =
            |round| Artifact::Nullify(Nullify::sign::<sha256::Digest>(&scheme, round).unwrap());
        let open_storage = || JournalStorage::open(context.child("storage"), &path).unwrap();
        let (inner, storage) = (context.child("writer"), open_storage());
        let writer_context =
            MonotonicContext { inner, clock: PacedClock::new(), extension: storage };
        let mut journal =
            variable::Journal::init(writer_context, configure_journal("p")).await.unwrap();
        for (artifact, durable_count) in [
            (finalize(get_round(0, 2)), 1),
            (notarize(get_round(0, 3)), 1),
            (nullify(get_round(0, 3)), 3),
            (notarize(get_round(0, 4)), 4),
            (finalize(get_round(0, 4)), 5),
            (notarize(get_round(1, 5)), 6),
        ] {
            let view = artifact.view().get();
            journal = journal.append(view, &artifact).await.unwrap().0.sync(view).await.unwrap();
            assert_eq!(open_storage().recover_partition("p").await.unwrap().len(), durable_count);
        }
        let last = finalize(get_round(1, 6));
        journal = journal.append(6, &last).await.unwrap().0.sync(6).await.unwrap();
        let lost = notarize(get_round(1, 7));
        drop(journal.append(7, &lost).await.unwrap().0.sync(7).await.unwrap());
        // A second restart finds the vote that the first has added.
        for _ in 0..2 {
            let recovered = open_storage().recover_votes("p", &scheme).await.unwrap();
            for artifacts in [recovered, open_storage().recover_partition("p").await.unwrap()] {
                assert!(matches!(&artifacts[7..], [Artifact::Nullify(it)] if it.view().get() == 7));
            }
        }
    });
}

/// Whether a node that has cast both votes has equivocated.
fn is_conflict(first: &Artifact, second: &Artifact) -> bool {
    first.view() == second.view()
        && match (first, second) {
            (Artifact::Notarize(first), Artifact::Notarize(second)) => {
                first.proposal != second.proposal
            }
            (Artifact::Finalize(_), Artifact::Nullify(_))
            | (Artifact::Nullify(_), Artifact::Finalize(_)) => true,
            _ => false,
        }
}

/// Returns the vote that `random` selects, if Simplex's rules allow it after `known_votes`. Every leader
/// equivocates, so each vote to notarize is for another block.
fn choose_vote(scheme: &Scheme, known_votes: &[Artifact], random: [u8; 32]) -> Option<Artifact> {
    let highest_view = known_votes.iter().map(|it| it.view().get()).max().unwrap_or(2);
    let view = View::new(highest_view + u64::from(random[0] % 2));
    let (round, previous_round) =
        (Round::new(Epoch::new(0), view), Round::new(Epoch::new(0), view.previous()?));
    let propose = |round| Proposal::new(round, View::zero(), sha256::Digest(random));
    let vote = match random[1] % 8 {
        0..4 => Artifact::Notarize(Notarize::sign(scheme, propose(round))?),
        4..6 => Artifact::Finalize(Finalize::sign(scheme, propose(round))?),
        6 => Artifact::Finalize(Finalize::sign(scheme, propose(previous_round))?),
        _ => Artifact::Nullify(Nullify::sign::<sha256::Digest>(scheme, round)?),
    };
    let is_allowed = |earlier: &Artifact| {
        earlier.view() != vote.view()
            || matches!(
                (earlier, &vote),
                (Artifact::Notarize(_), Artifact::Finalize(_) | Artifact::Nullify(_))
            )
    };
    known_votes.iter().all(is_allowed).then_some(vote)
}

/// A model of Simplex's voter knows only what its journal returns, and loses power after a few votes.
#[test]
fn voter_never_equivocates_under_random_power_losses() {
    let directory = tempfile::tempdir().unwrap();
    let config = RuntimeConfig::new().with_storage_directory(directory.path().join("runtime"));
    Runner::new(config).start(|context| async move {
        let scheme = ValidatorSet::new(&create_test_configs(0..4)[0], None).scheme;
        let mut lost_count = 0;
        for seed in 0..20_u8 {
            let (path, mut sent_votes) = (directory.path().join(seed.to_string()), Vec::new());
            for start_index in 0..10_u8 {
                let storage = JournalStorage::open(context.child("storage"), &path).unwrap();
                let mut known_votes = storage.recover_votes("p", &scheme).await.unwrap();
                known_votes.retain(is_vote);
                let is_lost =
                    |sent: &Artifact| known_votes.iter().all(|it| it.encode() != sent.encode());
                lost_count += usize::from(sent_votes.last().is_some_and(is_lost));
                sent_votes.extend(known_votes.iter().cloned());
                let (mut journal, _) = storage.replay_journal(storage.clone(), "p").await.unwrap();
                for step in 0..2 + start_index % 5 {
                    let random = Digest::compute("test/votes", [seed, start_index, step]).0;
                    let Some(vote) = choose_vote(&scheme, &known_votes, random) else { continue };
                    let view = vote.view().get();
                    // A node that lags has certificates of later views when it votes.
                    if random[2].is_multiple_of(4) {
                        let later = Round::new(Epoch::new(0), View::new(view + 1));
                        let artifact = Artifact::Certification(later, true);
                        journal = journal
                            .append(view + 1, &artifact)
                            .await
                            .unwrap()
                            .0
                            .sync(view + 1)
                            .await
                            .unwrap();
                    }
                    journal =
                        journal.append(view, &vote).await.unwrap().0.sync(view).await.unwrap();
                    known_votes.push(vote.clone());
                    sent_votes.push(vote);
                }
            }
            let has_conflict = sent_votes
                .iter()
                .any(|first| sent_votes.iter().any(|second| is_conflict(first, second)));
            assert!(!has_conflict, "seed {seed}");
        }
        assert!(lost_count >= 10, "only {lost_count} votes were lost");
    });
}

#[test]
fn read_returns_the_buffer_of_the_caller() {
    let (blob, buffer) = (MemoryBlob::default(), IoBufMut::zeroed(8));
    blob.write_at(0, b"abcdef", WriteOptions::default()).now_or_never().unwrap().unwrap();
    let address = buffer.as_ref().as_ptr();
    let read = blob.read_at_buf(1, 3, buffer, ReadOptions::default());
    let buffer = read.now_or_never().unwrap().unwrap().coalesce();
    assert_eq!((buffer.as_ref(), buffer.as_ref().as_ptr()), (&b"bcd"[..], address));
}
