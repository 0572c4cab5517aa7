//! The journal's storage under the library's own writer, as Simplex uses it.

use commonware_consensus::simplex::types::{Finalize, Notarize, Nullify, Proposal};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_runtime::tokio::{Config as RuntimeConfig, Runner};
use commonware_runtime::{IoBufMut, Runner as _};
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

#[test]
fn read_returns_the_buffer_of_the_caller() {
    let (blob, buffer) = (MemoryBlob::default(), IoBufMut::zeroed(8));
    blob.write_at(0, b"abcdef", WriteOptions::default()).now_or_never().unwrap().unwrap();
    let address = buffer.as_ref().as_ptr();
    let read = blob.read_at_buf(1, 3, buffer, ReadOptions::default());
    let buffer = read.now_or_never().unwrap().unwrap().coalesce();
    assert_eq!((buffer.as_ref(), buffer.as_ref().as_ptr()), (&b"bcd"[..], address));
}
