use curlew_crypto::Digest;
use curlew_messages::segment::BlobId;

use super::*;

const RETENTION: BlockRetention = BlockRetention(Some(64_000));

struct Harness {
    /// It has 10 firms, of which 7 are a quorum.
    network: Network,
    segments: Segments,
    now: Instant,
}

fn create_header(index: u64, variant: u8) -> SegmentHeader {
    let digest = Digest([variant; 32]);
    SegmentHeader {
        index,
        previous: None,
        last_height: 200 * (index + 1),
        next_position: 1,
        max_floor: Floor { height: 200 * (index + 1), position: 1 },
        content_digest: digest,
        tree_root: BlobId { segment: index, index: 0, digest },
        accumulator_root: digest,
    }
}

impl Harness {
    fn new() -> Self {
        let genesis = serde_json::from_str(include_str!("../../../../fixtures/0.1.0/genesis.json"));
        let network = Network::new(genesis.unwrap()).unwrap();
        Self { network, segments: Segments::default(), now: Instant::default() }
    }

    /// Executes a block with the reports of `firms` on `header`, and returns what it certifies.
    fn report(
        &mut self,
        firms: std::ops::Range<u8>,
        header: SegmentHeader,
    ) -> Vec<CertifiedSegment> {
        firms.for_each(|it| self.segments.apply_report(SegmentReport { firm: FirmId(it), header }));
        let events = self.segments.advance(&self.network, self.now, RETENTION);
        events.filter_map(|event| CertifiedSegment::from_event(&event).copied()).collect()
    }
}

#[test]
fn segments_are_certified_in_order_by_a_quorum_of_equal_reports() {
    let mut harness = Harness::new();
    assert_eq!(harness.report(0..10, create_header(1, 0)), []);
    assert_eq!(harness.report(0..10, create_header(MAX_UNCERTIFIED_COUNT, 0)), []);
    assert_eq!(harness.report(7..10, create_header(0, 1)), []);
    for _ in 0..2 {
        assert_eq!(harness.report(0..6, create_header(0, 0)), []);
    }
    let certified = harness.report(6..7, create_header(0, 0));
    assert!(certified.iter().map(|it| it.header).eq([create_header(0, 0), create_header(1, 0)]));
    assert!(harness.segments.reports.is_empty());
}

#[test]
fn floor_follows_certification_by_the_block_retention() {
    let mut harness = Harness::new();
    for index in 0..1000 {
        (harness.now.time_ms, harness.now.height) = (250 * index, 200 * (index + 1));
        let floor = harness.report(0..7, create_header(index, 0))[0].floor;
        let permitted_height = (index + 1).saturating_sub(256);
        assert!(
            (permitted_height.saturating_sub(3)..=permitted_height).contains(&(floor.height / 200))
        );
        assert!(harness.segments.pending_floors.len() as u64 <= FLOOR_STEP_COUNT);
    }
}
