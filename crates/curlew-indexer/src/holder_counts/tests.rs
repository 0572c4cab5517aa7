use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use curlew_beacon::BeaconSignature;
use curlew_crypto::Digest;
use curlew_messages::block::{
    Acceptance, Batch, BatchPart, BlockResult, CertifiedBlock, Event, Header,
};
use curlew_messages::maintenance::reshare::{Commit, ReshareEvent};
use curlew_messages::maintenance::{DiskFinding, DiskReport, JobId, MaintenanceEvent};
use curlew_messages::protocol::ProtocolVersion;
use curlew_messages::roster::RosterChange;
use curlew_messages::segment::{BatchResult, BlobId, Floor, SegmentHeader};
use curlew_rules::MemberId;
use curlew_segments::{BatchChunk, BlobSource};

use super::*;
use crate::holder_reports::count_holders;
use crate::index::BatchRecord;
use crate::replay::Replay;

const BATCH_SIZE: u16 = 500;
const DIGEST: Digest = Digest([0; 32]);

#[derive(Default)]
struct Blobs {
    contents: Mutex<BTreeMap<Digest, Bytes>>,
    read_count: AtomicUsize,
}

impl BlobSource for Blobs {
    fn read_blobs(&self, ids: &[BlobId]) -> io::Result<Vec<Bytes>> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        Ok(vec![self.contents.lock().unwrap()[&ids[0].digest].clone()])
    }
}

/// One ledger, applied to an index with segments and to one without.
struct Harness {
    network: Network,
    blobs: Arc<Blobs>,
    segmented: Replay,
    reference: Replay,
    next_position: u64,
    /// The first position of a batch that gets no verdict.
    undecided_batch: Option<u64>,
}

impl Harness {
    fn new() -> Self {
        let genesis = serde_json::from_str(include_str!("../../../../fixtures/0.1.0/genesis.json"));
        let [segmented, reference] = [(); 2].map(|()| Replay::open(None).unwrap());
        let network = Network::new(genesis.unwrap()).unwrap();
        Self {
            network,
            blobs: Arc::default(),
            segmented,
            reference,
            next_position: 1,
            undecided_batch: None,
        }
    }

    fn apply_events(&mut self, events: Vec<Event>) {
        let header = Header {
            beacon_key_index: 0,
            height: self.reference.height() + 1,
            policy: None,
            roster: self.network.roster_id(),
            suspended: Vec::new(),
            previous_maintenance_height: 0,
            next_position: self.next_position,
        };
        let signature = BeaconSignature([header.height as u8; _]);
        let block = CertifiedBlock::new(BlockResult { header, events }, signature);
        self.segmented.apply_block(&block).unwrap();
        self.reference.apply_block(&block).unwrap();
    }

    fn add_batches(&mut self, batch_count: usize) {
        for _ in 0..batch_count {
            let (batch, result) = (self.next_position, BatchResult::create_passed(BATCH_SIZE));
            self.next_position += u64::from(BATCH_SIZE);
            let ordered = Batch {
                first_position: batch,
                member: MemberId(0),
                session: 1,
                parts: vec![BatchPart::new(batch, BATCH_SIZE, 0)],
                statements: Default::default(),
                barred: Default::default(),
                commitment_root: DIGEST,
                tags_digest: DIGEST,
            };
            let acceptance = Some(Acceptance { proof_root: DIGEST, indices: result.accepted });
            let mut events = vec![
                Event::Ordered(ordered),
                Event::Closed { batch, acceptance, missing: Vec::new() },
                Event::Voted { batch, verdicts: result.verdicts.into() },
                Event::Settled { batch },
            ];
            if self.undecided_batch == Some(batch) {
                events.truncate(2);
            }
            self.apply_events(events);
        }
    }

    fn finish_segment(&mut self) {
        let replay = std::mem::replace(&mut self.segmented, Replay::open(None).unwrap());
        let (previous, last_height) = (replay.base().map(|it| it.header), replay.height());
        let index = previous.map_or(0, |header| header.index + 1);
        let mut writer = TreeWriter::new(index, self.blobs.clone());
        let batches = replay.export(&self.network, self.next_position, &mut writer).unwrap();
        let settled = batches.iter().filter_map(BatchRecord::to_settled).collect_vec();
        for chunk in BatchChunk::split_batches(&settled).map(|it| BatchChunk::new(index, it)) {
            writer.insert(Key::Batches(chunk.positions().end - 1), chunk.to_stored());
        }
        let content = writer.finish(previous.map(|header| header.tree_root)).unwrap();
        let blobs = content.blobs.into_iter().map(|(id, blob)| (id.digest, blob));
        self.blobs.contents.lock().unwrap().extend(blobs);
        let header = SegmentHeader {
            index,
            previous: None,
            last_height,
            next_position: self.next_position,
            max_floor: Floor::default(),
            content_digest: DIGEST,
            tree_root: content.tree_root,
            accumulator_root: DIGEST,
        };
        self.segmented =
            Replay::open(Some(History { header, source: self.blobs.clone() })).unwrap();
    }

    /// Compares the counts without the auditors `lost` with a scan, and returns the blobs read for them.
    fn check_counts(&self, lost: &[u16]) -> usize {
        let lost = lost.iter().copied().map(AuditorId).collect();
        self.blobs.read_count.store(0, Ordering::Relaxed);
        let [actual, expected] = [&self.segmented, &self.reference]
            .map(|it| count_holders(it.index(), it.base(), &self.network, &lost, false).unwrap());
        assert_eq!(actual, expected, "height {}, without {lost:?}", self.reference.height());
        self.blobs.read_count.load(Ordering::Relaxed)
    }
}

fn create_move(generation: u64, positions: Range<u64>) -> MaintenanceEvent {
    let commit = Commit {
        generation,
        seed: Digest([generation as u8; 32]),
        excluded: Vec::new(),
        positions: positions.step_by(3).collect(),
        missing: Vec::new(),
        unverified: Default::default(),
        failed_tags: Default::default(),
    };
    MaintenanceEvent::Reshare(JobId(generation), ReshareEvent::Committed(commit.into()))
}

#[test]
fn certified_counts_equal_a_scan_after_losses_moves_and_expiry() {
    let mut harness = Harness::new();
    harness.add_batches(300);
    harness.finish_segment();
    let changes: [fn(u64) -> MaintenanceEvent; 7] = [
        |height| MaintenanceEvent::Lost(AuditorId(1), height),
        |height| create_move(height, 60_000..70_000),
        |height| {
            let finding = DiskFinding::Corruption(100..66_000);
            MaintenanceEvent::DiskRecorded(DiskReport {
                auditor: AuditorId(2),
                nonce: Default::default(),
                height,
                finding,
            })
        },
        |height| MaintenanceEvent::Lost(AuditorId(1), height),
        |height| MaintenanceEvent::Lost(AuditorId(3), height),
        |_| MaintenanceEvent::Expired(1000),
        |_| MaintenanceEvent::Expired(80_000),
    ];
    for create_event in changes {
        let event = create_event(harness.reference.height() + 1);
        harness.apply_events(vec![Event::Maintenance(event.into())]);
        harness.add_batches(20);
        harness.check_counts(&[]);
        harness.finish_segment();
        for lost in [&[][..], &[1], &[4, 5]] {
            harness.check_counts(lost);
        }
    }
}

#[test]
fn write_off_in_a_certified_range_leaves_no_holder() {
    let mut harness = Harness { undecided_batch: Some(1), ..Harness::new() };
    harness.network = harness
        .network
        .apply_changes(&[RosterChange::StartRevisedRules { first_position: 1 }])
        .unwrap();
    harness.add_batches(140);
    harness.finish_segment();
    let event = MaintenanceEvent::WrittenOff((1..3).collect());
    let batch_event = Event::WrittenOff { batch: 1, indices: (0..2).collect() };
    harness.apply_events(vec![Event::Maintenance(event.into()), batch_event]);
    for _ in 0..2 {
        let Harness { segmented, network, .. } = &harness;
        let counts =
            count_holders(segmented.index(), segmented.base(), network, &BTreeSet::new(), false);
        assert_eq!(counts.unwrap(), [(0, 2), (7, harness.next_position - 3)].into());
        harness.add_batches(1);
        harness.finish_segment();
    }
}

#[test]
fn count_reads_no_further_blobs_for_a_longer_history() {
    let mut harness = Harness::new();
    let [short, long] = [263, 4 * 262].map(|batch_count| {
        harness.add_batches(batch_count);
        harness.finish_segment();
        harness.check_counts(&[3])
    });
    assert!(long <= short, "{long} reads, expected at most {short}");
}

#[test]
fn repeated_reports_on_all_positions_cost_each_segment_a_bounded_recount() {
    let mut harness = Harness::new();
    let start = RosterChange::StartProtocolVersion {
        version: ProtocolVersion::V4.into(),
        first_position: 1,
    };
    harness.network = harness.network.apply_changes(&[start]).unwrap();
    harness.add_batches(10 * 132);
    harness.finish_segment();
    let read_tallies = |harness: &Harness| {
        let history = harness.segmented.base().unwrap();
        Vec::from_iter((0..10).map(|it| history.get_bytes(Key::RangeHolders(it)).unwrap()))
    };
    let mut recounts = Vec::new();
    // Each report is of another auditor, so it changes every tally.
    for auditor in [Some(0), Some(1), Some(2), None, None, None] {
        let (height, previous) = (harness.reference.height() + 1, read_tallies(&harness));
        let create_report = |auditor| {
            let finding = DiskFinding::Corruption(1..TOTALS_START);
            let report = DiskReport { auditor, nonce: Default::default(), height, finding };
            Event::Maintenance(MaintenanceEvent::DiskRecorded(report).into())
        };
        harness.apply_events(Vec::from_iter(auditor.map(AuditorId).map(create_report)));
        harness.finish_segment();
        harness.check_counts(&[]);
        harness.check_counts(&[4, 5]);
        let tallies = read_tallies(&harness);
        recounts.push((0..10).filter(|&index| tallies[index] != previous[index]).collect_vec());
    }
    let expected: [&[usize]; 6] =
        [&[0, 1, 2, 3], &[4, 5, 6, 7], &[0, 1, 8, 9], &[2, 3, 4, 5], &[6, 7], &[]];
    assert_eq!(recounts, expected);
}

#[test]
fn write_off_under_version_2_changes_no_tally() {
    let mut harness = Harness { undecided_batch: Some(1), ..Harness::new() };
    harness.add_batches(140);
    harness.finish_segment();
    let event = MaintenanceEvent::WrittenOff((1..3).collect());
    let batch_event = Event::WrittenOff { batch: 1, indices: (0..2).collect() };
    harness.apply_events(vec![Event::Maintenance(event.into()), batch_event]);
    harness.check_counts(&[]);
    // A recount would write the tally again, and so change the certified segment.
    let history = harness.segmented.base().unwrap();
    let (total, mut stale) = read_certified_total(history).unwrap();
    let reader = HolderReader::new(harness.segmented.index(), &harness.network, &BTreeSet::new());
    reader.unwrap().add_changed_ranges(history, &total, &mut stale).unwrap();
    assert_eq!(stale.take_indices(1), BTreeSet::new());
}

#[test]
fn segment_before_version_4_recounts_all_changed_ranges() {
    let mut harness = Harness::new();
    harness.add_batches(5 * 132);
    harness.finish_segment();
    let (height, finding) =
        (harness.reference.height() + 1, DiskFinding::Corruption(1..TOTALS_START));
    let report = DiskReport { auditor: AuditorId(0), nonce: Default::default(), height, finding };
    harness.apply_events(vec![Event::Maintenance(MaintenanceEvent::DiskRecorded(report).into())]);
    harness.finish_segment();
    let (_, mut stale) = read_certified_total(harness.segmented.base().unwrap()).unwrap();
    assert_eq!(stale.take_indices(1), BTreeSet::new());
}
