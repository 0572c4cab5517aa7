use bytes::Bytes;
use curlew_messages::codec::Stored;
use curlew_messages::segment::{BlobId, SegmentHeader};
use curlew_rules::{Currency, PublicTerms, SettlementDate, TransactionKind};
use curlew_segments::{
    BlobSource, MemberBatch, MemberChunk, TaggedTransaction, TreeWriter, compress_blob, verify_blob,
};
use parking_lot::Mutex;

use super::*;
use crate::MemoryFiles;

/// The compressed blobs, by segment.
#[derive(Default)]
struct Blobs(Mutex<Vec<Vec<Bytes>>>);

impl BlobSource for Blobs {
    fn read_blobs(&self, ids: &[BlobId]) -> io::Result<Vec<Bytes>> {
        let blob = self.0.lock()[ids[0].segment as usize][ids[0].index as usize].clone();
        Ok(vec![verify_blob(&ids[0], &blob).unwrap()])
    }
}

fn create_tag(number: u64) -> Tag {
    Tag(*Digest::compute("test", number.to_le_bytes()).0.first_chunk().unwrap())
}

/// Returns the history after each of `segment_count` segments of one block. `list_ids` gives the ids of a member
/// at a height.
fn build_histories(segment_count: u64, list_ids: impl Fn(u8, u64) -> Vec<u64>) -> Vec<History> {
    let (blobs, mut histories) = (Arc::new(Blobs::default()), Vec::<History>::new());
    let mut logs = [MemberLog::default(), MemberLog::default()];
    let terms = PublicTerms {
        currency: Currency(*b"EUR"),
        settlement_date: SettlementDate(1),
        kind: TransactionKind::Payment,
        size_class: curlew_rules::SizeClass::DEFAULT,
    };
    for index in 0..segment_count {
        let (mut writer, last_height) = (TreeWriter::new(index, blobs.clone()), index + 1);
        for (member, log) in (0..).map(MemberId).zip(&mut logs) {
            let ids = list_ids(member.0, last_height);
            let batches = Vec::from_iter(ids.chunks(256).map(|ids| MemberBatch {
                first_position: 1,
                size: ids.len() as u16,
                policy_version: 1,
                session: 1,
                is_orphaned: false,
                transactions: Vec::from_iter(ids.iter().map(|&id| {
                    let (id_tag, content_tag) = (create_tag(id), create_tag(!id));
                    TaggedTransaction { id_tag, content_tag, terms, sequence: 0 }
                })),
                result: None,
            }));
            log.append(&mut writer, member, last_height, &MemberChunk::new(&batches)).unwrap();
            writer.insert(Key::MemberLog(member), log.to_stored());
        }
        let content = writer.finish(histories.last().map(|it| it.header.tree_root)).unwrap();
        blobs.0.lock().push(content.blobs.iter().map(|(_, it)| compress_blob(it)).collect());
        let header = SegmentHeader {
            index,
            previous: None,
            last_height,
            next_position: 1,
            max_floor: Default::default(),
            content_digest: Digest([0; _]),
            tree_root: content.tree_root,
            accumulator_root: Digest([0; _]),
        };
        histories.push(History { header, source: blobs.clone() });
    }
    histories
}

fn open_index(files: &Arc<MemoryFiles>) -> SubjectIndex {
    SubjectIndex::open(files.clone(), 1, Digest([7; _])).unwrap()
}

fn find_chunks(index: &SubjectIndex, history: &History, height: u64, id: u64) -> Option<Vec<u64>> {
    index.find_chunks(
        history,
        MemberId(0),
        &SubjectQuery { height, subjects: vec![create_tag(id)] },
    )
}

/// Member 0 repeats the id `h % 50` at height `h`. Member 1 has the same tags at other heights.
fn list_repeated_ids(member: u8, height: u64) -> Vec<u64> {
    let new_ids = (0..20).map(|index| 1000 * height + index);
    new_ids.chain([(height + u64::from(member)) % 50]).collect()
}

#[test]
fn lookup_is_exact_after_every_step_and_restart() {
    let (histories, files) = (build_histories(150, list_repeated_ids), Arc::default());
    for history in histories.iter().step_by(7) {
        let end = history.header.last_height;
        while open_index(&files).advance(history).unwrap().is_some() {
            let index = open_index(&files);
            for (id, height) in [(1, end), (17, end), (2, end / 2), (49, end - 1)] {
                let expected = Vec::from_iter((1..=height).filter(|it| it % 50 == id));
                assert_eq!(find_chunks(&index, history, height, id), Some(expected));
            }
            assert_eq!(find_chunks(&index, history, end, 1000 * end + 3), Some(vec![end]));
            assert_eq!(find_chunks(&index, history, end, 999), Some(vec![]));
            assert_eq!(find_chunks(&index, history, end + 1, 1), None);
        }
    }
    let counts = open_index(&files).progress.read().file_counts;
    assert_eq!(counts[..4], [149, 144, 128, 0]);
    assert_eq!(files.0.lock().len() as u64, 149 + 2 * FAN_OUT + 1);
}

#[test]
fn damaged_file_gives_no_wrong_reply_and_is_rebuilt() {
    let (history, intact) = (build_histories(20, list_repeated_ids).remove(19), Arc::default());
    while open_index(&intact).advance(&history).unwrap().is_some() {}
    let subjects = Vec::from_iter((1..=20).flat_map(|it| list_repeated_ids(0, it)).map(create_tag));
    let intact = intact.0.lock().clone();
    let mut detected_count = 0;
    for (&id, content) in &intact {
        let flip = |offset: usize| {
            let mut bytes = content.to_vec();
            bytes[offset] ^= 1;
            Bytes::from(bytes)
        };
        let flips = [0, 4, 9, content.len() - 7].map(flip);
        let others = [Bytes::new(), content.slice(..content.len() - 1), intact[&20].clone()];
        for damaged in flips.into_iter().chain(others) {
            let files = Arc::new(MemoryFiles(Mutex::new(intact.clone())));
            files.0.lock().insert(id, damaged);
            let index = open_index(&files);
            for (height, subjects) in (1..).zip(subjects.chunks(21)) {
                let query = SubjectQuery { height: 20, subjects: subjects.to_vec() };
                let heights = index.find_chunks(&history, MemberId(0), &query).or_else(|| {
                    detected_count += 1;
                    while index.advance(&history).unwrap().is_some() {}
                    index.find_chunks(&history, MemberId(0), &query)
                });
                assert_eq!(heights, Some(vec![height]));
            }
        }
    }
    assert!(detected_count > 100, "{detected_count}");
}

#[test]
#[ignore = "measures the cost of the index"]
fn print_cost() {
    let list_ids = |member, height| {
        Vec::from_iter((0..16_000u64).map(|it| height << 20 | it << 1 | u64::from(member)))
    };
    let (history, files) = (build_histories(574, list_ids).remove(573), Arc::default());
    let (index, mut nanoseconds) = (open_index(&files), [0; LEVEL_COUNT]);
    loop {
        let (start, counts) = (std::time::Instant::now(), index.progress.read().file_counts);
        if index.advance(&history).unwrap().is_none() {
            break;
        }
        let level = (0..LEVEL_COUNT).find(|&it| index.progress.read().file_counts[it] > counts[it]);
        nanoseconds[level.unwrap()] += start.elapsed().as_nanos();
    }
    println!("ns for each payment, by level: {:?}", nanoseconds.map(|it| it / (574 * 32_000)));
    // The 575 spans are 1077 in octal, so a lookup reads 15 files.
    let start = std::time::Instant::now();
    let query = SubjectQuery { height: 574, subjects: (0..1000).map(create_tag).collect() };
    assert_eq!(index.find_chunks(&history, MemberId(0), &query), Some(vec![]));
    println!("ns for each subject and file: {}", start.elapsed().as_nanos() / (1000 * 15));
}
