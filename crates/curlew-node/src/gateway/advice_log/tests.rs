use std::collections::BTreeMap;

use curlew_crypto::SoftwareKeystore;
use curlew_indexer::SessionId;
use curlew_rules::MemberId;
use tempfile::TempDir;

use super::Presentation::{First, Repeated, Unknown};
use super::*;

type Files = BTreeMap<PathBuf, Vec<u8>>;

/// A data directory, and the member's sessions on the ledger. Session `n` opens before position
/// `100 * n`.
struct Fixture {
    directory: TempDir,
    sessions: Vec<SessionRow>,
    key_seed: [u8; 32],
    replicas: ReplicaConfig,
}

impl AdviceLog {
    fn insert(&self, position: u64) -> io::Result<Presentation> {
        Ok(self.apply_commands(&[AdviceCommand::Grant(position, None)])?[0].1)
    }
}

impl Fixture {
    fn create() -> Self {
        Self {
            directory: tempfile::tempdir().unwrap(),
            sessions: Vec::new(),
            key_seed: [1; 32],
            replicas: ReplicaConfig::default(),
        }
    }

    fn open_log(&self) -> io::Result<AdviceLog> {
        let first_key = Arc::new(SoftwareKeystore::from_seed(&self.key_seed.into()));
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
        log.verify_sessions(&self.sessions)?;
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
        let list_paths = |path: &Path| path.read_dir().unwrap().map(|entry| entry.unwrap().path());
        let paths = list_paths(self.directory.path()).flat_map(|copy| list_paths(&copy));
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    fn replace_files(&self, files: &Files) {
        self.read_files().keys().for_each(|path| fs::remove_file(path).unwrap());
        files.iter().for_each(|(path, content)| fs::write(path, content).unwrap());
    }

    /// Writes a log of version 1 that has position 9.
    fn write_version_1(&self) -> PathBuf {
        let path = self.directory.path().join("advices");
        fs::write(&path, [VERSION_1_HEADER, &[0, 2]].concat()).unwrap();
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
        let restore = |fixture: &Fixture| {
            fixture.open_log().unwrap().restore_positions([1, 2].into_iter().map(Ok))
        };
        assert!(restore(&fixture).unwrap_err().to_string().contains("no loss"));
        fixture.replace_files(&older_files);
        // A crash before the comparison must not hide the loss.
        let nonce = fixture.open_log().unwrap().create_nonce(0).unwrap();
        fixture.open_session(nonce);
        assert_eq!(fixture.run_session([2, 399, 400]), [Unknown, Unknown, First]);
        assert_eq!(fixture.run_session([2, 400, 401]), [Unknown, Repeated, First]);
        restore(&fixture).unwrap();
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
    for (earlier_count, expected) in [(1, Unknown), (3, First)] {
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
