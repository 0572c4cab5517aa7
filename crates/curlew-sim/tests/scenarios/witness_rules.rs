//! One witness, on scripted blocks and entries.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::{Digest, Seat};
use curlew_ledger::witness::Witness;
use curlew_messages::block::Event;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::Message;
use curlew_messages::report::{Acknowledgement, Report};
use curlew_messages::roster::RosterChange;
use curlew_messages::substitution::{Attestation, SubstituteReport};
use curlew_messages::witness::Seal;
use curlew_messages::{NodeId, codec};

use crate::firms::create_firm;
use crate::ledger::Chain;
use crate::support::MEMBER;

const ROOT: Digest = Digest([1; 32]);
const OTHER_ROOT: Digest = Digest([2; 32]);
/// The transactions of batch 1.
const INDICES: Range<usize> = 0..256;

/// A ledger that has ordered batch 1, and the witness of its first firm.
struct WitnessedChain {
    chain: Chain,
    witness: Witness,
    log: Vec<Vec<u8>>,
}

fn create_witness(chain: &Chain, log: &[Vec<u8>]) -> Witness {
    let keystore = chain.fixture.get_keystore(NodeId::Ledger(FirmId(0)));
    let records = log.iter().map(Vec::as_slice);
    Witness::new(FirmId(0), keystore, chain.fixture.network.clone(), records).unwrap()
}

fn create_report(auditor: u16, proof_root: Digest, indices: Range<usize>) -> Report {
    let acknowledgements =
        vec![Acknowledgement { batch: 1, proof_root, indices: indices.collect() }];
    let (disk_counter, votes) = Default::default();
    Report { auditor: AuditorId(auditor), height: 0, disk_counter, acknowledgements, votes }
}

fn create_attestation(auditor: u16, proof_root: Digest, seat: Seat) -> EntryBody {
    let seats = INDICES.map(|index| (index, seat)).collect();
    let attestations = vec![Attestation { batch: 1, proof_root, seats }];
    EntryBody::SubstituteReport(SubstituteReport { auditor: AuditorId(auditor), attestations })
}

fn is_seal(entry: &Bytes) -> bool {
    matches!(codec::decode(entry), Ok(Entry { body: EntryBody::Seal(_), .. }))
}

impl WitnessedChain {
    fn new(changes: &[RosterChange]) -> Self {
        let mut chain = Chain::with_sessions();
        chain.ledger.apply_roster_changes(changes).unwrap();
        assert_eq!(chain.submit_batches(MEMBER, 0..1), 1);
        let mut witness = create_witness(&chain, &[]);
        witness.handle_view(0, Arc::new(chain.ledger.create_view()));
        Self { chain, witness, log: Vec::new() }
    }

    fn sign_report(&self, report: Report) -> Bytes {
        self.chain.fixture.sign_entry(EntryBody::Report(report))
    }

    fn deliver_entry(&mut self, now_ms: u64, entry: Bytes) {
        self.witness.handle_entry(now_ms, codec::decode(&entry).unwrap(), entry);
    }

    /// Gives the acknowledgements of `auditors` to the witness only.
    fn deliver_reports(&mut self, now_ms: u64, auditors: Range<u16>) {
        for auditor in auditors {
            self.deliver_entry(now_ms, self.sign_report(create_report(auditor, ROOT, INDICES)));
        }
    }

    fn sync_log(&mut self) {
        if let Some(write) = self.witness.poll_write() {
            self.log.push(write.record);
            self.witness.handle_synced();
        }
    }

    fn poll_receipt(&mut self) -> bool {
        self.sync_log();
        let frames = self.witness.poll_frames();
        frames.iter().any(|(_, frame)| matches!(codec::decode(frame), Ok(Message::Receipts(_))))
    }

    fn execute_block(&mut self, entries: &[Bytes]) -> Vec<Event> {
        let events = self.chain.execute_block(1000, entries).events;
        self.witness.handle_view(1000, Arc::new(self.chain.ledger.create_view()));
        events
    }

    fn pass_deadline(&mut self) {
        (0..8).for_each(|_| drop(self.execute_block(&[])));
    }
}

#[test]
fn receipt_follows_the_sync_of_its_evidence() {
    let mut witnessed = WitnessedChain::new(&[]);
    witnessed.deliver_reports(0, 0..12);
    let record = witnessed.witness.poll_write().unwrap().record;
    assert!(!witnessed.poll_receipt());
    witnessed.witness.handle_synced();
    assert!(witnessed.poll_receipt());

    witnessed.witness = create_witness(&witnessed.chain, &[record]);
    witnessed.pass_deadline();
    witnessed.sync_log();
    let entries = witnessed.witness.poll_entries();
    assert!(!entries.is_empty() && !entries.iter().any(is_seal));
}

/// The block that the witness lacks may record the loss of another holder.
#[test]
fn receipt_waits_for_the_latest_block_of_its_holders() {
    let mut witnessed = WitnessedChain::new(&[]);
    let height = witnessed.chain.execute_block(0, &[]).header.height;
    for auditor in 0..12 {
        let report = Report { height, ..create_report(auditor, ROOT, INDICES) };
        witnessed.deliver_entry(0, witnessed.sign_report(report));
    }
    assert!(!witnessed.poll_receipt());
    witnessed.witness.handle_view(0, Arc::new(witnessed.chain.ledger.create_view()));
    assert!(witnessed.poll_receipt());
}

#[test]
fn receipt_waits_briefly_for_a_batch_of_its_block_that_lacks_one_report() {
    for is_report_delivered in [true, false] {
        let mut chain = Chain::with_sessions();
        assert_eq!(chain.submit_batches(MEMBER, 0..4), 4);
        let mut witness = create_witness(&chain, &[]);
        witness.handle_view(0, Arc::new(chain.ledger.create_view()));
        let mut witnessed = WitnessedChain { chain, witness, log: Vec::new() };
        let acknowledge_batch = |witnessed: &mut WitnessedChain, batch, auditor| {
            let mut report = create_report(auditor, ROOT, 0..512);
            report.acknowledgements[0].batch = batch;
            witnessed.deliver_entry(40, witnessed.sign_report(report));
        };
        (0..11).for_each(|auditor| acknowledge_batch(&mut witnessed, 513, auditor));
        (0..12).for_each(|auditor| acknowledge_batch(&mut witnessed, 1, auditor));
        assert!(!witnessed.poll_receipt());
        assert_eq!(witnessed.witness.poll_timeout(), Some(50));
        match is_report_delivered {
            true => acknowledge_batch(&mut witnessed, 513, 11),
            false => witnessed.witness.handle_timeout(50),
        }
        assert!(witnessed.poll_receipt());
    }
}

#[test]
fn acknowledgement_with_an_invalid_signature_is_no_evidence() {
    let mut witnessed = WitnessedChain::new(&[]);
    witnessed.deliver_reports(0, 0..11);
    let mut entry = witnessed.sign_report(create_report(11, ROOT, INDICES)).to_vec();
    *entry.last_mut().unwrap() ^= 1;
    witnessed.deliver_entry(0, entry.into());
    assert!(!witnessed.poll_receipt());
}

#[test]
fn seal_is_logged_first_and_bars_receipts_in_earlier_blocks_after_a_restart() {
    let mut witnessed = WitnessedChain::new(&[]);
    let earlier_view = Arc::new(witnessed.chain.ledger.create_view());
    witnessed.pass_deadline();
    let record = witnessed.witness.poll_write().unwrap().record;
    assert!(witnessed.witness.poll_entries().is_empty());
    witnessed.witness.handle_synced();
    assert!(witnessed.witness.poll_entries().iter().any(is_seal));

    witnessed.witness = create_witness(&witnessed.chain, &[record]);
    witnessed.witness.handle_view(0, earlier_view);
    witnessed.deliver_reports(0, 0..12);
    assert!(!witnessed.poll_receipt());
}

#[test]
fn expiring_batch_gets_no_further_receipt_while_its_seal_waits() {
    let mut witnessed = WitnessedChain::new(&[]);
    witnessed.deliver_reports(0, 0..11);
    witnessed.witness.handle_timeout(100);
    assert!(witnessed.poll_receipt());
    witnessed.pass_deadline();
    witnessed.deliver_reports(1000, 11..12);
    assert!(!witnessed.poll_receipt());
}

#[test]
fn batch_ordered_during_a_change_of_the_ledger_nodes_gets_no_receipt() {
    let mut witnessed = WitnessedChain::new(&[RosterChange::AddFirm(FirmId(12), create_firm(12))]);
    witnessed.deliver_reports(0, 0..12);
    assert!(!witnessed.poll_receipt());
}

#[test]
fn seals_count_only_for_an_expiring_batch_and_once_for_each_witness() {
    let mut witnessed = WitnessedChain::new(&[]);
    let seals = witnessed.chain.create_seals(vec![1]);
    witnessed.execute_block(&seals);
    witnessed.pass_deadline();
    let repeated = EntryBody::Seal(Seal { firm: FirmId(0), batches: vec![1, 1] });
    witnessed
        .execute_block(&[&seals[..8], &[witnessed.chain.fixture.sign_entry(repeated)]].concat());
    assert!(witnessed.chain.ledger.has_pending_deadline());
    witnessed.execute_block(&seals[8..]);
    assert!(!witnessed.chain.ledger.has_pending_deadline());
}

#[test]
fn witness_seals_although_more_than_three_holders_have_had_another_root_chosen() {
    let mut witnessed = WitnessedChain::new(&[]);
    witnessed.deliver_reports(0, 0..12);
    assert!(witnessed.poll_receipt());
    let lies = (0..12).map(|id| witnessed.sign_report(create_report(id, OTHER_ROOT, 0..1)));
    witnessed.execute_block(&lies.collect::<Vec<_>>());
    witnessed.pass_deadline();
    witnessed.sync_log();
    assert!(witnessed.witness.poll_entries().iter().any(is_seal));
}

#[test]
fn seventh_seat_is_late_after_half_the_time_of_the_others_and_at_least_25_ms() {
    for (sixth_ms, late_ms) in [(10, 35), (400, 600)] {
        let mut witnessed = WitnessedChain::new(&[]);
        witnessed.deliver_reports(sixth_ms, 0..11);
        for (now_ms, expected) in [(late_ms - 1, false), (late_ms, true)] {
            witnessed.witness.handle_timeout(now_ms);
            let frames = witnessed.witness.poll_frames();
            let is_notice = |frame| matches!(codec::decode(frame), Ok(Message::LateSeats(..)));
            assert_eq!(frames.iter().any(|(_, frame)| is_notice(frame)), expected, "{now_ms} ms");
        }
    }
}

/// A member can have every honest auditor attest a second proof, as a substitute of some transaction.
#[test]
fn attestations_of_another_root_do_not_void_the_evidence() {
    for liar_count in [0, 1] {
        let mut witnessed = WitnessedChain::new(&[]);
        witnessed.deliver_reports(0, 0..12);
        assert!(witnessed.poll_receipt());
        let lies =
            (0..liar_count).map(|id| EntryBody::Report(create_report(id, OTHER_ROOT, INDICES)));
        let attestations = (0..12).map(|index: u8| {
            let proof_root = if liar_count > 0 { OTHER_ROOT } else { Digest([100 + index; 32]) };
            create_attestation(index.into(), proof_root, Seat::ALL[0])
        });
        let entries = lies.chain(attestations).map(|body| witnessed.chain.fixture.sign_entry(body));
        witnessed.execute_block(&entries.collect::<Vec<_>>());
        witnessed.pass_deadline();
        let evidence = witnessed.witness.poll_entries();
        let events = witnessed.execute_block(&evidence);
        let (_, acceptance) = events.iter().find_map(Event::get_acceptance).unwrap();
        assert_eq!((acceptance.proof_root, acceptance.indices), (ROOT, INDICES.collect()));
    }
}

#[test]
fn batch_closes_although_every_holder_has_introduced_another_root() {
    let mut witnessed = WitnessedChain::new(&[]);
    witnessed.deliver_reports(0, 0..12);
    assert!(witnessed.poll_receipt());
    let lies = (0..12).map(|index: u8| {
        witnessed.sign_report(create_report(index.into(), Digest([100 + index; 32]), INDICES))
    });
    witnessed.execute_block(&lies.collect::<Vec<_>>());
    let mut events = Vec::new();
    for _ in 0..20 {
        assert!(!witnessed.poll_receipt());
        let entries = witnessed.witness.poll_entries();
        events.extend(witnessed.execute_block(&entries));
    }
    assert!(events.iter().any(|it| matches!(it, Event::Closed { .. })), "batch 1 is still open");
    let (_, acceptance) = events.iter().find_map(Event::get_acceptance).unwrap();
    assert_eq!((acceptance.proof_root, acceptance.indices), (ROOT, INDICES.collect()));
}

#[test]
fn padded_acknowledgements_of_one_auditor_take_bounded_space_and_stop_no_other() {
    let mut witnessed = WitnessedChain::new(&[]);
    for index in INDICES {
        let mut report = create_report(11, ROOT, index..index + 1);
        report.acknowledgements.resize(2000, create_report(11, ROOT, 0..0).acknowledgements[0]);
        witnessed.deliver_entry(0, witnessed.sign_report(report));
    }
    witnessed.deliver_reports(0, 0..11);
    witnessed.witness.handle_timeout(100);
    assert!(witnessed.poll_receipt());
    let log_bytes = witnessed.log.concat().len();
    assert!(log_bytes < 3 << 20, "{log_bytes} bytes");
}

#[test]
fn attestations_replace_at_most_one_acknowledgement() {
    for (holder_count, expected) in [(10, false), (11, true)] {
        let mut witnessed = WitnessedChain::new(&[]);
        let reports =
            (0..holder_count).map(|id| EntryBody::Report(create_report(id, ROOT, INDICES)));
        let attestations =
            (0..12).flat_map(|id| Seat::ALL.map(|seat| create_attestation(id, ROOT, seat)));
        let entries =
            reports.chain(attestations).map(|body| witnessed.chain.fixture.sign_entry(body));
        let events = witnessed.execute_block(&entries.collect::<Vec<_>>());
        let (_, acceptance) = events.iter().find_map(Event::get_acceptance).unwrap();
        assert_eq!(acceptance.indices == INDICES.collect(), expected);
    }
}

#[test]
fn attestation_counts_although_it_precedes_every_acknowledgement() {
    let mut witnessed = WitnessedChain::new(&[]);
    for body in (0..11).flat_map(|id| Seat::ALL.map(|seat| create_attestation(id, ROOT, seat))) {
        witnessed.deliver_entry(0, witnessed.chain.fixture.sign_entry(body));
    }
    witnessed.deliver_reports(0, 0..11);
    assert!(witnessed.poll_receipt());
}
