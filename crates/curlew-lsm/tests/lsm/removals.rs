//! Without a journal, a power loss can restore a removed name as a hard link to another file.

use std::fs;

use crate::model::{list_files, open_store};

#[test]
fn restored_temporary_name_overwrites_no_other_file() {
    let root = tempfile::tempdir().unwrap();
    let directories = ["first", "second"].map(|name| root.path().join(name));
    let store = open_store(&directories);
    store.write([(0, vec![1], vec![2])]);
    store.flush().unwrap();
    drop(store);
    list_files(&directories[1]).iter().for_each(|path| fs::remove_file(path).unwrap());
    let other_path = root.path().join("other");
    fs::write(&other_path, "content").unwrap();
    fs::hard_link(&other_path, directories[1].join("0.tmp")).unwrap();

    drop(open_store(&directories));
    assert_eq!(fs::read(&other_path).unwrap(), b"content");
    assert_eq!(open_store(&directories[1..]).get(0, &[1]).unwrap().unwrap(), [2].as_slice());
}

#[test]
#[cfg(target_os = "linux")]
fn directory_is_opened_for_a_sync_before_the_inode_of_a_merged_run_is_released() {
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

    let directory = tempfile::tempdir().unwrap();
    let mut store = open_store(&[directory.path().into()]);
    store.write([(0, vec![1], vec![2])]);
    store.flush().unwrap();
    let run_path = list_files(directory.path()).pop().unwrap();
    let descriptor = inotify::init(CreateFlags::NONBLOCK).unwrap();
    let directory_events = WatchFlags::DELETE | WatchFlags::OPEN;
    inotify::add_watch(&descriptor, directory.path(), directory_events).unwrap();
    inotify::add_watch(&descriptor, &run_path, WatchFlags::DELETE_SELF).unwrap();
    while run_path.exists() {
        store.write([(0, vec![3], vec![4])]);
        store.flush().unwrap();
        store.compact().unwrap();
    }
    drop(store);

    let mut buffer = [std::mem::MaybeUninit::uninit(); 4096];
    let mut reader = inotify::Reader::new(&descriptor, &mut buffer);
    let events = std::iter::from_fn(|| Some(reader.next().ok()?.events()));
    let events = Vec::from_iter(events.skip_while(|&event| event != ReadFlags::DELETE));
    assert_eq!(events[..2], [ReadFlags::DELETE, ReadFlags::OPEN | ReadFlags::ISDIR]);
    assert!(events.contains(&ReadFlags::DELETE_SELF), "{events:?}");
}
