use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use curlew_messages::codec::Stored;
use curlew_messages::segment::{BatchResult, BlobId};
use curlew_rules::MemberId;
use proptest::prelude::*;

use super::*;
use crate::history::drive_cursor;

/// The segments of one tree, in memory.
#[derive(Default)]
struct Segments {
    contents: Mutex<Vec<SegmentContent>>,
    read_count: AtomicUsize,
}

impl BlobSource for Segments {
    fn read_blobs(&self, ids: &[BlobId]) -> io::Result<Vec<Bytes>> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        let contents = self.contents.lock().unwrap();
        let read = |id: &BlobId| contents[id.segment as usize].blobs[id.index as usize].1.clone();
        // A source may return any prefix that is not empty.
        Ok(ids[..ids.len().div_ceil(2)].iter().map(read).collect())
    }
}

fn add_segment(segments: &Arc<Segments>, fill: impl FnOnce(&mut TreeWriter)) -> BlobId {
    let contents = segments.contents.lock().unwrap();
    let (index, previous_root) = (contents.len(), contents.last().map(|it| it.tree_root));
    drop(contents);
    let mut writer = TreeWriter::new(index as u64, segments.clone());
    fill(&mut writer);
    let content = writer.finish(previous_root).unwrap();
    let root = content.tree_root;
    segments.contents.lock().unwrap().push(content);
    root
}

fn list_values(segments: &Arc<Segments>, cursor: TreeCursor) -> Vec<Bytes> {
    drive_cursor(cursor, segments.clone()).map(|entry| entry.unwrap().1).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn every_version_of_the_tree_equals_an_ordered_map(
        insertions in prop::collection::vec(prop::collection::vec((0..3000u64, 0..100usize), 1..300), 1..12),
        start in 0..3000u64,
    ) {
        let (segments, mut model, mut versions) = (Arc::default(), BTreeMap::new(), Vec::new());
        for (version, rows) in insertions.into_iter().enumerate() {
            let root = add_segment(&segments, |writer| {
                for (number, length) in rows {
                    let value = Bytes::from(vec![version as u8; length]);
                    writer.insert(Key::Policy(number), value.clone());
                    writer.insert(Key::Segment(number % 50), "other variant");
                    model.insert(number, value);
                }
            });
            versions.push((root, model.clone()));
        }
        for (root, model) in versions {
            let scan = |range| list_values(&segments, TreeCursor::new(root, range));
            let expected: Vec<_> = model.range(start..).map(|(_, value)| value.clone()).collect();
            prop_assert_eq!(scan(Key::Policy(start).to_open_range()), expected);
            for number in start..start + 40 {
                let expected = Vec::from_iter(model.get(&number).cloned());
                prop_assert_eq!(scan(Key::Policy(number).to_exact_range()), expected);
            }
        }
    }

    #[test]
    fn changed_blob_is_rejected(content in prop::collection::vec(0..4u8, 0..500), bit in any::<usize>()) {
        let id = BlobId { segment: 0, index: 0, digest: hash_blob(&content) };
        let mut compressed = compress_blob(&content).to_vec();
        prop_assert_eq!(verify_blob(&id, &compressed).unwrap(), &content);
        let bit = bit % (8 * compressed.len());
        compressed[bit / 8] ^= 1 << (bit % 8);
        prop_assert!(verify_blob(&id, &compressed).is_none_or(|verified| verified == content));
    }
}

#[test]
fn lookup_reads_one_blob_for_each_level_and_a_scan_reads_ahead() {
    let segments = Arc::<Segments>::default();
    let roots = (0..400).map(|index| {
        add_segment(&segments, |writer| {
            (0..50).for_each(|it| writer.insert(Key::Policy(50 * index + it), vec![0; 100]));
        })
    });
    let root = roots.fold(None, |_, root| Some(root)).unwrap();
    let count_reads = |range| {
        segments.read_count.store(0, Ordering::Relaxed);
        let value_count = list_values(&segments, TreeCursor::new(root, range)).len();
        (value_count, segments.read_count.load(Ordering::Relaxed))
    };
    for number in 0..20_000 {
        assert_eq!(count_reads(Key::Policy(number).to_exact_range()), (1, 5));
    }
    let (value_count, read_count) = count_reads(Key::Policy(0).to_open_range());
    assert!(value_count == 20_000 && read_count < value_count / 20, "{read_count} reads");
}

#[test]
fn member_log_returns_the_chunks_after_any_height() {
    let (segments, mut log, mut expected) = (Arc::default(), MemberLog::default(), Vec::new());
    for height in 1..=70 {
        let batch = MemberBatch {
            first_position: height,
            size: 1,
            policy_version: 1,
            session: 2,
            is_orphaned: false,
            transactions: Vec::new(),
            result: [None, Some(BatchResult::default()), Some(BatchResult::create_passed(1))]
                [height as usize % 3]
                .clone(),
        };
        expected.push(batch.clone());
        add_segment(&segments, |writer| {
            log.append(writer, MemberId(0), height, &MemberChunk::new(&[batch])).unwrap();
            writer.insert(Key::Summary, log.to_stored());
        });
        for after_height in 0..=height {
            let chunks = list_values(&segments, log.create_cursor(after_height).unwrap());
            let chunks = chunks.iter().map(|it| MemberChunk::from_blob(it).unwrap());
            let batches = Vec::from_iter(chunks.flat_map(MemberChunk::into_batches));
            assert_eq!(batches, expected[after_height as usize..]);
        }
    }
}
