//! Pins the formats of release 0.1.0 with its fixtures. No node runs.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use curlew_messages::block::BlockResult;
use curlew_messages::certificate::{Certificate, DailyCertificate, ReauditCertificate};
use curlew_messages::codec;
use curlew_messages::codec::Stored;
use curlew_messages::entry::Entry;
use curlew_rules::{MemberDirectory, Policy, PublicTerms};
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use super::*;
use crate::membership::load_roster;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/0.1.0");

/// The data of one ledger node.
pub(super) struct Fixture {
    _root: TempDir,
    data_directory: PathBuf,
    pub(super) consensus_directory: PathBuf,
    pub(super) network: Arc<Network>,
    pub(super) states: Vec<StoredState>,
}

impl Fixture {
    fn extract(cluster: &str) -> Self {
        let fixture = Self::extract_from(".", cluster);
        assert!(fixture.network.roster_id().version > 0, "the stored roster is unreadable");
        fixture
    }

    pub(super) fn extract_from(directory: &str, cluster: &str) -> Self {
        Self::extract_with_genesis(directory, cluster, directory)
    }

    pub(super) fn extract_with_genesis(
        directory: &str,
        cluster: &str,
        genesis_directory: &str,
    ) -> Self {
        let (root, path) =
            (tempfile::tempdir().unwrap(), format!("{cluster}/nodes/f01-ledger/data"));
        let archive = format!("{FIXTURE_DIRECTORY}/{directory}/clusters.tar.xz");
        let genesis_path = format!("{genesis_directory}/genesis.json");
        let status = Command::new("tar").args(["-xf", &archive, &path]).current_dir(&root).status();
        assert!(status.unwrap().success());
        let data_directory = root.path().join(path);
        let consensus_directory = data_directory.join("consensus");
        let genesis_network = Network::new(read_json(&genesis_path)).unwrap();
        let network = Arc::new(load_roster(&genesis_network, &data_directory).unwrap());
        let states = StoredState::read_all(&consensus_directory).unwrap();
        Self { _root: root, data_directory, consensus_directory, network, states }
    }
}

fn read_json<T: DeserializeOwned>(name: &str) -> T {
    serde_json::from_slice(&fs::read(format!("{FIXTURE_DIRECTORY}/{name}")).unwrap()).expect(name)
}

#[test]
fn every_archived_entry_result_and_policy_keeps_its_encoding_and_signature() {
    let fixture = Fixture::extract("idle");
    let (mut network, mut block_count) = (fixture.network.to_genesis_version(), 0);
    let check_block = |StoredBlock { block, outcome }| {
        let (height, Some(outcome)) = (block.height, outcome) else { return Ok(()) };
        for bytes in &block.entries {
            let entry: Entry = codec::decode(bytes).with_context(|| format!("block {height}"))?;
            assert_eq!(codec::encode(&entry), *bytes, "{entry:?}");
            assert!(entry.verify(&network).is_ok(), "{entry:?}");
        }
        let result = BlockResult::from_stored(&outcome.result)
            .with_context(|| format!("result {height}"))?;
        assert_eq!(result.compute_digest(), outcome.digest, "{result:?}");
        // The chain of commits hashes these bytes, also for the blocks that a start replays.
        assert_eq!(result.to_stored(), outcome.result, "{result:?}");
        if result.header.roster != network.roster_id() {
            network = fixture.network.to_version(result.header.roster.version).unwrap();
            assert_eq!(network.roster_id(), result.header.roster);
        }
        if let Some(id) = result.header.policy {
            let content =
                fs::read(fixture.data_directory.join(format!("policies/{}", id.version)))?;
            assert_eq!(Policy::decode(&content)?.digest(), id.digest);
        }
        block_count += 1;
        anyhow::Ok(())
    };
    let state = fixture.states.last().unwrap();
    state.visit_blocks(&fixture.consensus_directory, 1, check_block).unwrap();
    assert!(block_count > state.height);
}

#[test]
fn nodes_that_migrate_different_snapshots_get_the_same_results_and_states() {
    assert_snapshots_converge(&Fixture::extract("idle"));
}

#[test]
fn stuck_reaudits_replay_with_the_same_results_and_states_from_any_snapshot() {
    assert_snapshots_converge(&Fixture::extract_from("stuck-reaudits", "stuck"));
}

#[test]
fn lost_payments_replay_with_the_same_results_and_states_from_any_snapshot() {
    assert_snapshots_converge(&Fixture::extract_from("lost-payments", "stuck"));
}

#[test]
fn suspensions_start_and_end_with_the_same_results_and_states_from_any_snapshot() {
    assert_snapshots_converge(&Fixture::extract_from("returned-auditor", "idle"));
}

#[test]
fn network_with_a_stuck_checkpoint_upgrades() {
    let fixture = Fixture::extract_from("stuck-checkpoint", "stuck");
    let result = check_idle_ledger(&fixture.network, &fixture.consensus_directory);
    assert!(result.is_ok(), "a checkpoint that never finishes prevents the upgrade: {result:?}");
}

#[test]
fn failing_repairs_and_an_outage_replay_with_the_same_results_and_states_from_any_snapshot() {
    assert_snapshots_converge(&Fixture::extract_from("lost-holders", "stuck"));
}

#[test]
fn aborting_committees_replay_with_the_same_results_and_states_from_any_snapshot() {
    assert_snapshots_converge(&Fixture::extract_from("unclaimed-rows", "stuck"));
}

#[test]
fn unfinished_campaigns_replay_with_the_same_results_and_states_from_any_snapshot() {
    assert_snapshots_converge(&Fixture::extract_from("absent-holder", "stuck"));
}

fn assert_snapshots_converge(Fixture { network, consensus_directory, states, .. }: &Fixture) {
    let replay_from = |state| {
        let mut snapshots = Vec::new();
        let record_state = |height, ledger: &Ledger| snapshots.push((height, ledger.to_snapshot()));
        replay_idle_blocks(network, consensus_directory, state, record_state).unwrap();
        snapshots
    };
    let [earlier, later] = states.last_chunk().unwrap().each_ref().map(replay_from);
    assert!(earlier.ends_with(&later), "a conversion depends on the snapshot's height or time");

    let (_, snapshot) = later.last().unwrap();
    let mut restarted = Ledger::new(network.clone());
    restarted.restore_snapshot(snapshot).unwrap();
    assert!(restarted.to_snapshot() == *snapshot);
}

#[test]
fn ledger_with_work_in_or_after_its_last_snapshot_is_refused() {
    for (directory, reason) in [(".", "has a payment"), ("open-batch", "has an open batch")] {
        let fixture = Fixture::extract_from(directory, "busy");
        let error = check_idle_ledger(&fixture.network, &fixture.consensus_directory).unwrap_err();
        assert!(format!("{error:#}").contains(reason), "{error:#}");
    }
}

#[test]
fn network_whose_day_close_lacks_auditors_upgrades() {
    let fixture = Fixture::extract("stalled");
    check_idle_ledger(&fixture.network, &fixture.consensus_directory).unwrap();
}

/// The posts of the jobs that succeeded before the snapshot stand for those of a later proposal.
#[test]
fn stuck_checkpoint_is_refused_once_it_or_its_repair_can_succeed() {
    for (directory, cluster, reason) in [
        (".", "stalled", "a vote on a checkpoint"),
        ("lost-holders", "stuck", "a repair that can move a transaction"),
    ] {
        let Fixture { network, consensus_directory, states, .. } =
            &Fixture::extract_from(directory, cluster);
        let (state, mut ledger) = (states.last().unwrap(), Ledger::new(network.clone()));
        ledger.restore_snapshot(&state.snapshot).unwrap();
        let (mut check, mut errors) = (ledger.check_idle().unwrap(), Vec::new());
        let check_block = |StoredBlock { block, .. }| {
            let OrderedBlock { height, proposer, elapsed_ms, ref entries, .. } = block;
            let input = BlockInput { height, proposer, elapsed_ms, entries };
            errors.extend(check.check_entries(network, input).err());
            anyhow::Ok(())
        };
        state.visit_blocks(consensus_directory, 1, check_block).unwrap();
        assert!(errors.iter().any(|error| error.to_string().ends_with(reason)), "{errors:?}");
    }
}

#[test]
fn idle_ledger_is_refused_only_without_a_snapshot() {
    let Fixture { network, consensus_directory, .. } = &Fixture::extract("idle");
    for file in fs::read_dir(consensus_directory.join("snapshots")).unwrap() {
        check_idle_ledger(network, consensus_directory).unwrap();
        fs::write(file.unwrap().path(), "corrupt").unwrap();
    }
    let error = check_idle_ledger(network, consensus_directory).unwrap_err();
    assert!(format!("{error:#}").contains("no snapshot"), "{error:#}");
}

#[test]
fn certificates_of_every_kind_verify() {
    let genesis = read_json("genesis.json");
    for name in ["first-epoch", "missing-seat", "second-policy"] {
        read_json::<Certificate>(&format!("certificates/{name}.json"))
            .verify(&genesis)
            .expect(name);
    }
    for name in ["closed-day", "open-day"] {
        read_json::<DailyCertificate>(&format!("certificates/{name}.json"))
            .verify(&genesis)
            .expect(name);
    }
    read_json::<ReauditCertificate>("certificates/reaudit.json").verify(&genesis).unwrap();
}

#[test]
fn advices_decode() {
    for name in ["closed-day", "missing-seat"] {
        let advice: curlew_api::Advice = read_json(&format!("advices/{name}.json"));
        assert!(curlew_proof::Opening::from_bytes(&advice.opening).is_some(), "{name}");
    }
}

/// A line of `openings/advices.jsonl`.
#[derive(serde::Deserialize)]
struct OpenedCommitment {
    advice: curlew_api::Advice,
    terms: PublicTerms,
    commitment: curlew_crypto::Digest,
}

fn read_opened_commitments()
-> (curlew_proof::CompiledPolicy, MemberDirectory, Vec<OpenedCommitment>) {
    let read_file = |name| fs::read(format!("{FIXTURE_DIRECTORY}/openings/{name}")).unwrap();
    let policy = Policy::decode(&read_file("policy")).unwrap();
    let policy = curlew_proof::CompiledPolicy::new(Arc::new(policy));
    let directory = MemberDirectory::new(["m01", "m02", "m03"]).unwrap();
    let bytes = read_file("advices.jsonl");
    let lines = serde_json::Deserializer::from_slice(&bytes).into_iter().map(Result::unwrap);
    (policy, directory, lines.collect())
}

#[test]
fn advice_with_any_number_of_screening_keys_opens_its_commitment() {
    let (policy, directory, lines) = read_opened_commitments();
    let mut key_counts = BTreeSet::new();
    for OpenedCommitment { advice, terms, commitment } in lines {
        let payment = advice.payment.to_payment(&directory).unwrap();
        let payment = payment.iter_derivations(curlew_rules::KeyEncoding::V2).last().unwrap();
        let opening = curlew_proof::Opening::from_bytes(&advice.opening).unwrap();
        let actual = opening.compute_commitment(&policy, &payment).unwrap();
        assert_eq!(actual, (terms, commitment), "{}", advice.payment.payment_id);
        key_counts.insert(payment.screening_keys.exact_keys().len());
    }
    assert!(key_counts.into_iter().eq(1..=12));
}

#[test]
fn opening_of_an_earlier_release_binds_no_payment_id() {
    let (policy, directory, mut lines) = read_opened_commitments();
    let OpenedCommitment { mut advice, commitment, .. } = lines.remove(0);
    advice.payment.payment_id.push('x');
    let payment = advice.payment.to_payment(&directory).unwrap();
    let payment = payment.iter_derivations(curlew_rules::KeyEncoding::V2).last().unwrap();
    let opening = curlew_proof::Opening::from_bytes(&advice.opening).unwrap();
    assert_eq!(opening.compute_commitment(&policy, &payment).unwrap().1, commitment);
    assert!(!opening.binds_payment_id());
}
