use std::process::Command;

use tempfile::TempDir;

use super::*;

const FIRST: DiskCounter = DiskCounter { incarnation: 0, count: 9 };
const LATEST: DiskCounter = DiskCounter { incarnation: 0, count: 10 };

/// An auditor's files, with a copy of `data` that was made one commit before the end of its run.
struct Machine(TempDir);

impl Machine {
    fn create() -> Self {
        let machine = Self(TempDir::new().unwrap());
        for name in LEAF_DIRECTORIES {
            fs::create_dir_all(machine.get_path("data").join(name)).unwrap();
        }
        let mut history = machine.load_history();
        history.record_counter(FIRST).unwrap();
        machine.copy_directory("data", "copy");
        history.record_counter(LATEST).unwrap();
        machine
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn load_history(&self) -> DirectoryHistory {
        DirectoryHistory::load_files(&self.get_path("data"), &self.get_path("node.key")).unwrap()
    }

    /// A `target` that exists keeps its ids and its other files.
    fn copy_directory(&self, source: &str, target: &str) {
        let paths = [source, target].map(|it| self.get_path(it));
        assert!(Command::new("cp").arg("-aT").args(paths).status().unwrap().success());
    }

    fn classify_disk(&self) -> (DiskOrigin, bool) {
        let history = self.load_history();
        (history.classify_disk().unwrap(), history.find_hiding_directory().unwrap().is_some())
    }
}

#[test]
fn latest_directory_and_a_backup_that_has_replaced_it_are_in_place() {
    for name in DIRECTORIES.map(|it| it.trim_matches('.')) {
        let machine = Machine::create();
        assert_eq!(machine.classify_disk(), (DiskOrigin::InPlace(LATEST), false));
        let actual = [FIRST, LATEST].map(|it| machine.load_history().may_be_behind(it).unwrap());
        assert_eq!(actual, [true, false]);
        let [copy, directory] = ["copy", "data"].map(|it| machine.get_path(it).join(name));
        fs::remove_dir_all(&directory).unwrap();
        fs::rename(copy, directory).unwrap();
        assert_eq!(machine.classify_disk(), (DiskOrigin::InPlace(LATEST), false), "{name}");
        assert!(machine.load_history().may_be_behind(LATEST).unwrap(), "{name}");
    }
}

#[test]
fn copy_from_the_latest_run_hides_a_renamed_directory() {
    for name in DIRECTORIES.map(|it| it.trim_matches('.')) {
        let machine = Machine::create();
        let [copy, directory] = ["copy", "data"].map(|it| machine.get_path(it).join(name));
        fs::rename(&directory, machine.get_path("volume")).unwrap();
        fs::rename(copy, directory).unwrap();
        let (origin, is_hiding) = machine.classify_disk();
        assert_eq!(origin, DiskOrigin::Separate(LATEST), "{name}");
        assert!(is_hiding, "{name}");
    }
}

/// A power loss leaves the same files, so only the store's counter can refuse the snapshot.
#[test]
fn block_snapshot_from_the_latest_run_is_separate() {
    for name in DIRECTORIES {
        let machine = Machine::create();
        machine.copy_directory(&format!("copy/{name}"), &format!("data/{name}"));
        assert_eq!(machine.classify_disk(), (DiskOrigin::InPlace(LATEST), false), "{name}");
        // Unlike a backup that is copied over the directory, a snapshot has no later file.
        let leaves = LEAF_DIRECTORIES.iter().filter(|it| name == "." || it.starts_with(name));
        for directory in leaves.map(|it| machine.get_path("data").join(it)) {
            fs::remove_file(get_commit_path(&directory, LATEST)).unwrap();
        }
        assert_eq!(machine.classify_disk(), (DiskOrigin::Separate(LATEST), false), "{name}");
    }
}

#[test]
fn directory_without_a_record_is_separate() {
    let machine = Machine::create();
    fs::remove_file(machine.get_path("node.directories")).unwrap();
    assert_eq!(machine.classify_disk(), (DiskOrigin::Separate(LATEST), false));
}
