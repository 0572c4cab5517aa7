use std::fs;

use std::collections::BTreeMap;

use curlew_crypto::SoftwareKeystore;
use curlew_indexer::SessionId;
use curlew_indexer::index::SessionRow;
use curlew_ledger_client::CounterGroup;
use curlew_messages::shards::ReplicaId;
use curlew_rules::MemberId;
use tempfile::TempDir;

use super::Presentation::{First, Repeated, Restored, Retried, Uninvolved, Unknown};
use super::*;

type Files = BTreeMap<PathBuf, Vec<u8>>;

/// A data directory, and the member's sessions on the ledger. Session `n` opens before position
/// `100 * n`.
struct Fixture {
    directory: TempDir,
    sessions: Vec<SessionRow>,
    counters: StoredCounters,
    key_seed: [u8; 32],
    replicas: ReplicaConfig,
}

impl AdviceLog {
    fn insert(&self, position: u64) -> io::Result<Presentation> {
        Ok(self.apply_commands(&[AdviceCommand::Grant(position, None, None)])?[0].presentation)
    }

    fn grant_with_key(&self, position: u64, key: &str) -> Presentation {
        let key_tag = Some(derive_key_tag(&*self.first_key, key, position));
        self.apply_commands(&[AdviceCommand::Grant(position, key_tag, None)]).unwrap()[0]
            .presentation
    }
}

impl Fixture {
    fn create() -> Self {
        Self {
            directory: tempfile::tempdir().unwrap(),
            sessions: Vec::new(),
            counters: StoredCounters::default(),
            key_seed: [1; 32],
            replicas: ReplicaConfig::default(),
        }
    }

    fn open_log(&self) -> io::Result<AdviceLog> {
        let first_key = Arc::new(SoftwareKeystore::from_seed(&self.key_seed.into()));
        advice_file::save_checkpoint(self.directory.path())?;
        AdviceLog::open(self.directory.path(), None, Digest([0; 32]), self.replicas, first_key)
    }

    fn open_session(&mut self, nonce: Tag) {
        let session_count = self.sessions.len() as u64;
        let number = self.replicas.own.get_first_session() + session_count;
        let (member, id) = (MemberId(0), SessionId { number, nonce });
        self.sessions.push(SessionRow { member, id, first_position: 100 * (session_count + 1) });
    }

    fn start_log(&mut self) -> io::Result<AdviceLog> {
        let log = self.open_log()?;
        self.open_session(log.create_nonce(0)?);
        log.verify_sessions(&self.sessions, &self.counters)?;
        Ok(log)
    }

    /// Presents `positions` in a new session, which restarts after corruption as a gateway does.
    fn run_session<const N: usize>(&mut self, positions: [u64; N]) -> [Presentation; N] {
        let mut results = Vec::new();
        while let Err(error) = self.start_log().and_then(|mut log| {
            while let Some(&position) = positions.get(results.len()) {
                results.push(log.insert(position)?);
            }
            log.store.compact()
        }) {
            assert!(curlew_lsm::is_corruption(&error), "{error}");
        }
        results.try_into().unwrap()
    }

    fn read_files(&self) -> Files {
        let entries = walkdir::WalkDir::new(self.directory.path()).into_iter();
        let paths = entries.map(|entry| entry.unwrap().into_path()).filter(|path| path.is_file());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    fn replace_files(&self, files: &Files) {
        self.read_files().keys().for_each(|path| fs::remove_file(path).unwrap());
        files.iter().for_each(|(path, content)| fs::write(path, content).unwrap());
    }

    fn restore_log(&self, rows: &[(u64, Option<&str>)]) -> anyhow::Result<()> {
        self.open_log()?.restore_positions(rows.iter().map(|&(position, key)| {
            Ok(AcceptedAdvice { position, idempotency_key: key.map(str::to_owned) })
        }))
    }

    /// Opens a session of process `index`, one of `count`.
    fn open_peer_session(&mut self, index: u8, count: usize) {
        let replicas = ReplicaConfig { own: ReplicaId(index), count };
        let mut peer = Self { replicas, sessions: self.sessions.clone(), ..Self::create() };
        peer.run_session([]);
        self.sessions = peer.sessions;
    }

    /// Returns the second of 3 processes, which is added to a sole one and has not started.
    fn create_added_process() -> Self {
        let replicas = ReplicaConfig { own: ReplicaId(1), count: 3 };
        let mut fixture = Self { replicas, ..Self::create() };
        fixture.open_peer_session(0, 1);
        fixture
    }

    /// Writes a log of version 1 that has position 9, and an index with the session of nonce `[7; 16]`.
    fn write_version_1(&self) -> PathBuf {
        let index = self.directory.path().join("index");
        fs::create_dir_all(index.join("keyspaces/1/tables")).unwrap();
        fs::write(index.join("0.jnl"), [&b"checkpoint"[..], &[7; 16], &[0]].concat()).unwrap();
        let path = self.directory.path().join("advices");
        fs::write(&path, [advice_file::HEADER, &[0, 2]].concat()).unwrap();
        path
    }
}

#[test]
fn each_position_is_new_once_across_restarts() {
    let mut fixture = Fixture::create();
    for expected in [First, Repeated] {
        assert_eq!(fixture.run_session([9, 8, 3_000_000_000, 1]), [expected; 4]);
    }
}

#[test]
fn files_reveal_no_position_without_the_members_key() {
    let (mut fixture, position) = (Fixture::create(), 0x0123_4567_89ab_cdef);
    assert_eq!(fixture.run_session([position]), [First]);
    for encoding in
        [&position.to_be_bytes()[..], &position.to_le_bytes(), &codec::encode(&position)]
    {
        let has_encoding = |file: &Vec<u8>| file.windows(encoding.len()).any(|it| it == encoding);
        assert!(!fixture.read_files().values().any(has_encoding));
    }
    fixture.key_seed = [2; 32];
    assert_eq!(fixture.open_log().unwrap().insert(position).unwrap(), Unknown);
    fixture.key_seed = [1; 32];
    assert_eq!(fixture.open_log().unwrap().insert(position).unwrap(), Repeated);
}

#[test]
fn concurrent_presentations_have_one_first() {
    let mut fixture = Fixture::create();
    let log = fixture.start_log().unwrap();
    let count_first = || (0..20).filter(|&position| log.insert(position).unwrap() == First).count();
    let counts = std::thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(count_first)).map(|thread| thread.join().unwrap())
    });
    assert_eq!(counts.iter().sum::<usize>(), 20);
}

#[test]
fn fault_in_one_copy_loses_nothing_and_in_both_accepts_nothing_twice() {
    let mut fixture = Fixture::create();
    assert_eq!(fixture.run_session([1, 2, 3]), [First; 3]);
    assert_eq!(fixture.start_log().unwrap().insert(4).unwrap(), First);
    drop(fixture.start_log());
    let (files, sessions) = (fixture.read_files(), fixture.sessions.clone());
    for (path, content) in &files {
        let flip_bit = |offset: usize| {
            Some([&content[..offset], &[content[offset] ^ 1], &content[offset + 1..]].concat())
        };
        let removals = [None, Some(Vec::new()), Some(content[..content.len() / 2].to_vec())];
        for faulty in removals.into_iter().chain([0, 20, content.len() - 1].map(flip_bit)) {
            for copy_count in [1, 2] {
                let is_faulty = |other: &PathBuf| {
                    other == path || copy_count == 2 && other.file_name() == path.file_name()
                };
                let faulty_files = files.clone().into_iter().filter_map(|(path, content)| {
                    Some((path.clone(), if is_faulty(&path) { faulty.clone()? } else { content }))
                });
                fixture.replace_files(&faulty_files.collect());
                fixture.sessions.clone_from(&sessions);
                let [known @ .., old, new] = fixture.run_session([1, 2, 3, 4, 5, 10_000]);
                assert!(!known.contains(&First) && new == First, "{path:?}: {known:?}, {new:?}");
                if copy_count == 1 {
                    assert_eq!((known, old), ([Repeated; 4], First), "{path:?}");
                }
            }
        }
    }
}

#[test]
fn lost_or_older_log_refuses_earlier_positions_until_it_is_restored() {
    for is_lost in [false, true] {
        let mut fixture = Fixture::create();
        fixture.run_session([1]);
        let older_files = if is_lost { Files::new() } else { fixture.read_files() };
        fixture.run_session([2]);
        fixture.replace_files(&older_files);
        // A restoration before the comparison must not hide the loss.
        assert_eq!(fixture.restore_log(&[(1, None)]).is_err(), is_lost);
        // A crash before the comparison must not hide the loss.
        let nonce = fixture.open_log().unwrap().create_nonce(0).unwrap();
        fixture.open_session(nonce);
        assert_eq!(fixture.run_session([2, 399, 400]), [Unknown, Unknown, First]);
        assert_eq!(fixture.run_session([2, 400, 401]), [Unknown, Repeated, First]);
        fixture.restore_log(&[(1, None), (2, None)]).unwrap();
        assert_eq!(fixture.run_session([1, 2, 399, 400]), [Repeated, Repeated, First, Repeated]);
    }
}

#[test]
fn copy_of_the_directories_is_complete_only_if_the_session_was_closed() {
    for (is_closed, expected) in [(true, First), (false, Unknown)] {
        let (mut original, mut restored) = (Fixture::create(), Fixture::create());
        let log = original.start_log().unwrap();
        log.insert(1).unwrap();
        if is_closed {
            log.close_session().unwrap();
        }
        for (path, content) in original.read_files() {
            let relative_path = path.strip_prefix(original.directory.path()).unwrap();
            let path = restored.directory.path().join(relative_path);
            curlew_disk::write_durably(&path, &content).unwrap();
        }
        restored.sessions = original.sessions;
        assert_eq!(restored.run_session([1, 2]), [Repeated, expected]);
    }
}

#[test]
fn start_that_crashes_before_or_after_its_session_opens_is_no_loss() {
    let mut fixture = Fixture::create();
    let nonces = [(); 2].map(|()| fixture.open_log().unwrap().create_nonce(0).unwrap());
    fixture.open_session(nonces[0]);
    assert_eq!(fixture.run_session([1]), [First]);
}

#[test]
fn version_1_is_imported_across_a_crash_and_covers_only_its_own_sessions() {
    let mut fixture = Fixture::create();
    fixture.open_session(Tag([7; 16]));
    let path = fixture.write_version_1();
    fixture.open_log().unwrap().create_nonce(0).unwrap();
    assert!(path.exists());
    assert_eq!(fixture.run_session([8, 9]), [First, Repeated]);
    assert!(!path.exists());
    assert_eq!(fixture.run_session([7, 9]), [First, Repeated]);
    fixture.replace_files(&Files::new());
    fixture.write_version_1();
    assert_eq!(fixture.run_session([8, 9]), [Unknown, Repeated]);
}

#[test]
fn missing_log_of_version_1_is_a_loss() {
    let mut fixture = Fixture::create();
    fixture.open_session(Tag([7; 16]));
    assert_eq!(fixture.run_session([9, 200]), [Unknown, First]);
}

#[test]
fn revoked_position_is_new_again() {
    let mut fixture = Fixture::create();
    assert_eq!(fixture.run_session([1, 2]), [First; 2]);
    fixture.start_log().unwrap().apply_commands(&[AdviceCommand::Revoke(1)]).unwrap();
    assert_eq!(fixture.run_session([1, 2, 1]), [First, Repeated, Repeated]);
}

#[test]
fn earlier_positions_are_unknown_once_the_majority_has_changed() {
    let create_config = |own, count| ReplicaConfig { own: ReplicaId(own), count };
    // The second replica is new in the first case only.
    for (earlier_count, expected) in [(1, Uninvolved), (3, First)] {
        let mut first = Fixture { replicas: create_config(0, earlier_count), ..Fixture::create() };
        first.run_session([]);
        let (sessions, replicas) = (first.sessions, create_config(1, 3));
        let mut second = Fixture { sessions, replicas, ..Fixture::create() };
        assert_eq!(second.run_session([199, 200]), [expected, First]);
    }
    for (later_count, expected) in [(5, First), (1, Unknown)] {
        let mut fixture = Fixture { replicas: create_config(0, 3), ..Fixture::create() };
        fixture.run_session([]);
        fixture.replicas.count = later_count;
        assert_eq!(fixture.run_session([199, 200]), [expected, First]);
    }
}

#[test]
fn removal_of_other_processes_keeps_the_receipt_of_a_confirmed_mark() {
    let replicas = ReplicaConfig { own: ReplicaId(0), count: 3 };
    let mut fixture = Fixture { replicas, ..Fixture::create() };
    let log = fixture.start_log().unwrap();
    assert_eq!(log.grant_with_key(150, "a"), First);
    log.apply_commands(&[AdviceCommand::Confirm(150)]).unwrap();
    drop(log);
    fixture.replicas.count = 1;
    let log = fixture.start_log().unwrap();
    let actual = [(150, "a"), (150, "b"), (151, "a")]
        .map(|(position, key)| log.grant_with_key(position, key));
    assert_eq!(actual, [Retried, Repeated, Unknown]);
}

#[test]
fn process_that_has_missed_another_majority_refuses_earlier_positions_until_it_is_restored() {
    for (intermediate_count, expected) in [(3, First), (1, Unknown), (7, Unknown)] {
        let replicas = ReplicaConfig { own: ReplicaId(1), count: 3 };
        let mut fixture = Fixture { replicas, ..Fixture::create() };
        fixture.run_session([]);
        fixture.open_peer_session(0, intermediate_count);
        fixture.open_peer_session(0, 3);
        // No payment was ordered between these sessions.
        fixture.sessions.iter_mut().for_each(|session| session.first_position = 100);
        assert_eq!(fixture.run_session([1]), [expected]);
        fixture.restore_log(&[(1, None)]).unwrap();
        assert_eq!(fixture.run_session([1, 2]), [Repeated, First]);
    }
}

#[test]
fn revert_within_a_session_is_a_loss_and_a_crash_is_not() {
    for (is_reverted, expected) in [(false, [Repeated, First]), (true, [Unknown, Unknown])] {
        let mut fixture = Fixture::create();
        let (log, snapshot) = (fixture.start_log().unwrap(), fixture.read_files());
        let outdated = log.seal_counter(log.get_write_count());
        log.insert(1).unwrap();
        fixture.counters.ledger_nodes =
            vec![outdated, SealedCounter([0xff; _]), log.seal_counter(log.get_write_count())];
        // The crash follows a write whose counter was not sent.
        log.insert(3).unwrap();
        drop(log);
        if is_reverted {
            fixture.replace_files(&snapshot);
        }
        assert_eq!(fixture.run_session([1, 2]), expected);
        // A ledger node that was down still has the counter of the first session.
        fixture.restore_log(&[(1, None)]).unwrap();
        assert_eq!(fixture.run_session([1, 4]), [Repeated, First]);
    }
}

#[test]
fn process_that_is_resumed_from_a_snapshot_records_a_loss() {
    let mut fixture = Fixture::create();
    let log = fixture.start_log().unwrap();
    log.check_counters(&[log.seal_counter(1)], 1).unwrap();
    log.check_counters(&[log.seal_counter(2)], 1).unwrap_err();
    drop(log);
    assert_eq!(fixture.run_session([1]), [Unknown]);
}

#[test]
fn deleted_file_that_returns_with_other_content_is_no_loss() {
    let mut fixture = Fixture::create();
    let mut log = fixture.start_log().unwrap();
    (1..20).for_each(|position| assert_eq!(log.insert(position).unwrap(), First));
    let files = fixture.read_files();
    log.store.compact().unwrap();
    drop(log);
    let deleted = files.keys().find(|path| !path.exists()).unwrap();
    fs::write(deleted, [0x55; 300]).unwrap();
    assert_eq!(fixture.run_session([1, 19, 20]), [Repeated, Repeated, First]);
}

#[test]
fn backup_of_version_1_from_before_the_latest_session_is_a_loss() {
    let mut fixture = Fixture::create();
    [7, 8].into_iter().for_each(|byte| fixture.open_session(Tag([byte; 16])));
    fixture.write_version_1();
    assert_eq!(fixture.run_session([8, 9]), [Unknown, Repeated]);
}

#[test]
fn restoration_keeps_only_confirmed_and_listed_keys() {
    let replicas = ReplicaConfig { own: ReplicaId(0), count: 3 };
    let mut fixture = Fixture { replicas, ..Fixture::create() };
    let log = fixture.start_log().unwrap();
    assert_eq!([1, 2, 3].map(|position| log.grant_with_key(position, "a")), [First; 3]);
    log.apply_commands(&[AdviceCommand::Confirm(1)]).unwrap();
    log.close_session().unwrap();
    drop(log);
    fixture.restore_log(&[(1, None), (2, None), (3, Some("b")), (4, Some("a"))]).unwrap();
    let log = fixture.start_log().unwrap();
    let actual = [1, 2, 3, 4].map(|position| log.grant_with_key(position, "a"));
    assert_eq!(actual, [Retried, Restored, Repeated, Retried]);
}

#[test]
fn unconfirmed_mark_of_a_reverted_log_grants_nothing() {
    let replicas = ReplicaConfig { own: ReplicaId(0), count: 3 };
    let mut fixture = Fixture { replicas, ..Fixture::create() };
    assert_eq!(fixture.start_log().unwrap().grant_with_key(1, "a"), First);
    let snapshot = fixture.read_files();
    fixture.start_log().unwrap().apply_commands(&[AdviceCommand::Revoke(1)]).unwrap();
    assert_eq!(fixture.start_log().unwrap().grant_with_key(1, "b"), First);
    fixture.replace_files(&snapshot);
    assert_eq!(fixture.start_log().unwrap().grant_with_key(1, "a"), Unknown);
}

#[test]
fn upgrade_after_a_restored_removal_is_no_loss_unless_it_removes_another_process() {
    for (count, expected) in [(2, First), (1, Unknown)] {
        let replicas = ReplicaConfig { own: ReplicaId(0), count: 2 };
        let mut fixture = Fixture { replicas, ..Fixture::create() };
        fixture.open_peer_session(2, 3);
        // This is all that release 0.2.0 wrote for a session.
        let log = fixture.open_log().unwrap();
        fixture.open_session(log.create_nonce(0).unwrap());
        let verified_session = fixture.sessions[1].id.number;
        log.store_coverage(&Coverage { verified_session, ..Coverage::default() }).unwrap();
        drop(log);
        fixture.sessions.iter_mut().for_each(|session| session.first_position = 100);
        fixture.replicas.count = count;
        assert_eq!(fixture.run_session([1]), [expected]);
    }
}

#[test]
fn revert_is_a_loss_although_every_counter_is_lost() {
    // A node with an empty disk returns zeros, and one with an old disk a counter of an earlier session.
    for has_old_disks in [false, true] {
        let mut fixture = Fixture::create();
        let outdated = fixture.start_log().unwrap().seal_counter(1);
        let log = fixture.start_log().unwrap();
        log.record_acknowledgement(CounterGroup::LedgerNodes).unwrap();
        let snapshot = fixture.read_files();
        assert_eq!(log.insert(1).unwrap(), First);
        drop(log);
        fixture.replace_files(&snapshot);
        let counter = if has_old_disks { outdated } else { SealedCounter([0; _]) };
        (fixture.counters.ledger_nodes, fixture.counters.min_ledger_node_count) =
            (vec![counter; 7], 3);
        assert_ne!(fixture.run_session([1]), [First], "the advice is accepted twice");
    }
}

#[test]
fn lost_counters_are_no_loss_after_a_graceful_stop_or_while_each_quorum_has_one() {
    for (is_closed, intact_count, expected) in
        [(true, 0, First), (false, 3, First), (false, 2, Unknown)]
    {
        let mut fixture = Fixture::create();
        fixture.counters.min_ledger_node_count = 3;
        let log = fixture.start_log().unwrap();
        log.record_acknowledgement(CounterGroup::LedgerNodes).unwrap();
        fixture.counters.ledger_nodes = vec![log.seal_counter(1); intact_count];
        fixture.counters.ledger_nodes.resize(7, SealedCounter([0; _]));
        if is_closed {
            log.close_session().unwrap();
        }
        drop(log);
        assert_eq!(fixture.run_session([1]), [expected], "{intact_count} counters");
    }
}

#[test]
fn auditors_with_empty_disks_count_toward_no_majority() {
    for (is_closed, intact_count, expected) in
        [(true, 0, First), (false, 5, First), (false, 4, Unknown)]
    {
        let mut fixture = Fixture::create();
        fixture.counters.min_auditor_count = 5;
        let log = fixture.start_log().unwrap();
        log.record_acknowledgement(CounterGroup::Auditors).unwrap();
        fixture.counters.auditors = vec![log.seal_counter(1); intact_count];
        fixture.counters.auditors.resize(6, SealedCounter([0; _]));
        if is_closed {
            log.close_session().unwrap();
        }
        drop(log);
        assert_eq!(fixture.run_session([1]), [expected], "{intact_count} counters");
    }
}

#[test]
fn closed_unverified_start_is_no_crash_and_excuses_none() {
    // Whether the verified start and each later unverified one is closed.
    let cases = [
        ([true, true, true], First),
        ([false, true, true], Unknown),
        ([true, false, true], Unknown),
        ([true, true, false], Unknown),
    ];
    for group in [CounterGroup::LedgerNodes, CounterGroup::Auditors] {
        for (closures, expected) in cases {
            let mut fixture = Fixture::create();
            (fixture.counters.min_ledger_node_count, fixture.counters.min_auditor_count) = (3, 5);
            for (index, is_closed) in closures.into_iter().enumerate() {
                let log = fixture.open_log().unwrap();
                fixture.open_session(log.create_nonce(0).unwrap());
                if index == 0 {
                    log.verify_sessions(&fixture.sessions, &fixture.counters).unwrap();
                    log.record_acknowledgement(group).unwrap();
                }
                if is_closed {
                    log.close_session().unwrap();
                }
            }
            assert_eq!(fixture.run_session([1]), [expected], "closures {closures:?}");
        }
    }
}

#[test]
fn revoked_mark_that_a_revert_brings_back_gives_no_receipt_at_a_sole_process() {
    let mut fixture = Fixture::create();
    let log = fixture.start_log().unwrap();
    assert_eq!(log.grant_with_key(1, "a"), First);
    let snapshot = fixture.read_files();
    log.apply_commands(&[AdviceCommand::Revoke(1)]).unwrap();
    assert_eq!(log.grant_with_key(1, "b"), First);
    fixture.counters.auditors = vec![log.seal_counter(log.get_write_count())];
    drop(log);
    fixture.replace_files(&snapshot);
    assert_eq!(fixture.start_log().unwrap().grant_with_key(1, "a"), Unknown);
}

#[test]
fn added_process_stays_uninvolved_across_restarts_until_it_is_restored() {
    for has_unverified_start in [false, true] {
        let mut fixture = Fixture::create_added_process();
        if has_unverified_start {
            let nonce = fixture.open_log().unwrap().create_nonce(0).unwrap();
            fixture.open_session(nonce);
        }
        for expected in [First, Repeated, Repeated] {
            assert_eq!(fixture.run_session([1, 10_000]), [Uninvolved, expected]);
        }
        fixture.restore_log(&[(1, None)]).unwrap();
        assert_eq!(fixture.run_session([1, 2]), [Repeated, First]);
    }
}

#[test]
fn added_process_is_not_uninvolved_after_a_loss_or_a_revert() {
    for is_lost in [false, true] {
        let mut fixture = Fixture::create_added_process();
        fixture.run_session([]);
        let older_files = if is_lost { Files::new() } else { fixture.read_files() };
        fixture.restore_log(&[]).unwrap();
        assert_eq!(fixture.run_session([1]), [First]);
        fixture.replace_files(&older_files);
        assert_eq!([(); 2].map(|()| fixture.run_session([1])), [[Unknown]; 2]);
    }
}

#[test]
fn added_process_is_not_uninvolved_after_it_has_missed_another_majority() {
    for intermediate_count in [1, 7] {
        let mut fixture = Fixture::create_added_process();
        fixture.run_session([]);
        fixture.open_peer_session(0, intermediate_count);
        assert_eq!([(); 2].map(|()| fixture.run_session([1])), [[Unknown]; 2]);
    }
}

fn create_rows(alias: u64) -> Option<FinalAdvice> {
    let transaction = SealedTransaction { leaf: Digest([1; 32]), metadata: [2; 16] };
    Some(FinalAdvice { transaction, alias: Some((alias, transaction)) })
}

#[test]
fn retry_stores_the_rows_that_the_first_presentation_lacked() {
    let mut fixture = Fixture::create();
    let (log, key_tag) = (fixture.start_log().unwrap(), Some(Tag([1; 16])));
    let commands = [
        AdviceCommand::Grant(1, key_tag, None),
        AdviceCommand::Confirm(1),
        AdviceCommand::Grant(1, key_tag, create_rows(FIRST_ALIAS)),
    ];
    assert_eq!(log.apply_commands(&commands).unwrap()[1].presentation, Retried);
    for number in [1, FIRST_ALIAS] {
        assert!(log.find_transaction(number).unwrap().transaction.is_some(), "{number}");
    }
}

#[test]
fn only_a_log_that_never_had_a_gap_denies_an_alias() {
    let find_alias = |fixture: &mut Fixture| {
        fixture.start_log().unwrap().find_transaction(FIRST_ALIAS).unwrap().presentation
    };
    let mut complete = Fixture::create();
    assert_eq!([(); 2].map(|()| find_alias(&mut complete)), [First; 2]);
    complete.replace_files(&Files::new());
    for mut fixture in [complete, Fixture::create_added_process()] {
        assert_ne!(find_alias(&mut fixture), First);
        fixture.restore_log(&[(1, Some("a"))]).unwrap();
        assert_ne!(find_alias(&mut fixture), First);
    }
}
