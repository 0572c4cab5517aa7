//! A network with stored payments, a reader of their records, and an editor of dealers' messages.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use curlew_crypto::{Extension, IndexedPrg, Seat, Secret};
use curlew_messages::byzantine::MemberBehaviour;
use curlew_messages::codec;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{
    CampaignStatus, Commit, Purpose, ReshareEvent, ResharePost,
};
use curlew_messages::maintenance::{
    AuditorChange, Departure, JobId, MaintenanceEvent, Motion, Post, PostBody, Schedule,
};
use curlew_messages::message::JobFragment;
use curlew_proof::authenticator::TaggedVector;
use curlew_rules::MemberId;
use curlew_sim::{Config, Simulation, reconstruct};
use curlew_store::vault::{Change, Row, Vault};

use crate::support::{TIMEOUT_MS, crash_auditors, run_until, start_with_payments};

pub const DEALING_ROUND: u32 = 0;
pub const CHECK_ROUND: u32 = 1;
pub const SUM_ROUND: u32 = 1 << 16;
/// The length of the fingerprint that precedes a new seat's shares.
pub const FINGERPRINT_BYTES: usize = 16;

/// Streams of the dealing round.
pub const DESCRIPTIONS: usize = 0;
pub const NEW_SEAT_SHARES: usize = 1;
pub const OLD_SEAT_SHARES: usize = 2;
pub const SEEDS: usize = 3;
/// Streams of the check round.
pub const OLD_VALUES: usize = 0;
pub const NEW_VALUES: usize = 1;

/// The streams of a message, each a list of positions and entries.
pub type Streams = Vec<Vec<(u64, Vec<u8>)>>;

/// A message with its sender and recipient.
#[derive(Clone)]
pub struct JobMessage {
    pub sender: AuditorId,
    pub recipient: AuditorId,
    pub job: JobId,
    pub round: u32,
    pub streams: Streams,
}

pub struct Network {
    pub simulation: Simulation,
    /// The record and then the flow of each position, as first stored.
    secrets: BTreeMap<u64, Vec<Extension>>,
}

/// Returns 12 firms with one auditor each, and no checkpoints, so that flows move too.
pub fn create_config(seed: u64) -> Config {
    let schedule = Schedule { checkpoint_interval_ms: u64::MAX / 2, ..Schedule::default() };
    Config { schedule, ..Config::new(seed, 12) }
}

/// Like [`create_config`], with a member whose records do not match their tags.
pub fn create_ill_formed_config(seed: u64) -> Config {
    let behaviour = MemberBehaviour::WrongAuthenticators(TaggedVector::Record);
    Config { faulty_members: [(MemberId(0), behaviour)].into(), ..create_config(seed) }
}

pub fn is_acknowledgement(post: &Post) -> bool {
    matches!(
        post.body,
        PostBody::Reshare(ResharePost::Stored(_) | ResharePost::StoredWithInconsistency(..))
    )
}

pub fn to_share((auditor, row): &(AuditorId, Row)) -> (Seat, Vec<Extension>) {
    (row.info.committee.find_seat(*auditor).unwrap(), [&row.record[..], &row.flow].concat())
}

pub fn combine_shares(shares: &[(Seat, Vec<Extension>)]) -> Vec<Extension> {
    reconstruct(&shares.iter().map(|(seat, share)| (*seat, &share[..])).collect::<Vec<_>>())
}

impl Network {
    pub fn start(seed: u64, payment_count: usize) -> Self {
        Self::from_config(create_config(seed), payment_count)
    }

    pub fn from_config(config: Config, payment_count: usize) -> Self {
        let simulation = start_with_payments(config, payment_count);
        let read_secret =
            |rows: Vec<_>| combine_shares(&rows.iter().map(to_share).collect::<Vec<_>>());
        let secrets = simulation
            .list_rows()
            .into_iter()
            .map(|(position, rows)| (position, read_secret(rows)));
        Self { secrets: secrets.collect(), simulation }
    }

    pub fn get_secret(&self, position: u64) -> &[Extension] {
        &self.secrets[&position]
    }

    /// Returns the auditors that have a row of the first payment, by seat.
    pub fn list_holders(&self) -> Vec<AuditorId> {
        let mut rows = self.simulation.list_rows().remove(&1).unwrap();
        rows.sort_by_key(|row| to_share(row).0);
        rows.into_iter().map(|(auditor, _)| auditor).collect()
    }

    /// Returns the latest refresh.
    pub fn get_refresh(&self) -> Option<CampaignStatus> {
        find_refresh(&self.simulation)
    }

    pub fn start_refresh(&mut self) {
        let previous = self.get_refresh().map(|campaign| campaign.id);
        self.simulation.approve_motion(&Motion::Refresh);
        let is_started = |it: &Simulation| find_refresh(it).map(|campaign| campaign.id) != previous;
        assert!(self.simulation.run_until(TIMEOUT_MS, is_started));
    }

    /// Returns whether every campaign ends within `timeout_ms`.
    pub fn wait_for_campaigns(&mut self, timeout_ms: u64) -> bool {
        let is_idle =
            |it: &Simulation| it.get_status().campaigns.iter().all(|it| it.end_time_ms.is_some());
        let is_finished = run_until(&mut self.simulation, timeout_ms, is_idle);
        self.simulation.run_for(200);
        is_finished
    }

    #[track_caller]
    pub fn refresh(&mut self) -> CampaignStatus {
        self.start_refresh();
        assert!(self.wait_for_campaigns(TIMEOUT_MS), "{:?}", self.simulation.get_status());
        self.get_refresh().unwrap()
    }

    /// Runs until a resharing event matches `predicate`.
    #[track_caller]
    pub fn wait_for_event(&mut self, predicate: impl Fn(&ReshareEvent) -> bool) {
        let height = self.simulation.blocks().len();
        let has_event = |it: &Simulation| {
            let latest = it.blocks()[height..].last();
            let mut events = latest
                .into_iter()
                .flat_map(|block| block.certified.result.list_maintenance_events());
            events.any(
                |event| matches!(event, MaintenanceEvent::Reshare(_, event) if predicate(event)),
            )
        };
        assert!(self.simulation.run_until(TIMEOUT_MS, has_event));
    }

    /// Runs until a tag of the refresh's only row fails, and asserts that the row has not moved.
    #[track_caller]
    pub fn wait_for_failed_tag(&mut self) {
        self.wait_for_event(
            |it| matches!(it, ReshareEvent::Committed(it) if !it.failed_tags.is_empty()),
        );
        assert_eq!(self.get_refresh().unwrap().failed_tag_count, 1);
        assert!(self.list_commits().iter().all(|commit| commit.positions.is_empty()));
    }

    /// Crashes `leavers`, declares them lost, and runs until their repair has started.
    pub fn lose_auditors(&mut self, leavers: &[AuditorId]) {
        crash_auditors(&mut self.simulation, leavers);
        let (leavers, departure) = (leavers.to_vec(), Departure::Loss { is_forced: true });
        let change = AuditorChange { joiners: Vec::new(), leavers, departure };
        self.simulation.approve_motion(&Motion::ChangeAuditors(change));
        assert!(self.simulation.run_until(TIMEOUT_MS, |it| !it.get_status().campaigns.is_empty()));
    }

    pub fn list_commits(&self) -> Vec<Commit> {
        let commits = self.simulation.list_maintenance_events().filter_map(|event| match event {
            MaintenanceEvent::Reshare(_, ReshareEvent::Committed(commit)) => {
                Some((**commit).clone())
            }
            _ => None,
        });
        commits.collect()
    }

    /// Adds one to element `index` of each record that `auditor` holds, so that it lies consistently.
    pub fn corrupt_shares(&mut self, auditor: AuditorId, index: usize) {
        let vault = self.simulation.get_vault(auditor);
        let rows = vault.list_all_rows();
        vault.apply(0, &[Change::Erase(0..u64::MAX)]).unwrap();
        for mut row in rows {
            row.record[index] += Extension::ONE;
            vault.insert_row(row);
        }
    }

    /// Passes each later message of the first two rounds through `edit`, and sends it if that returns true.
    /// Its shares are all explicit, so that `edit` can read and change those of any seat.
    pub fn edit_messages(&mut self, mut edit: impl FnMut(&mut JobMessage) -> bool + 'static) {
        self.simulation.set_fragment_filter(move |sender, recipient, fragment| {
            edit_fragment(sender, recipient, fragment, &mut edit)
        });
    }

    pub fn capture_messages(&mut self) -> Rc<RefCell<Vec<JobMessage>>> {
        let messages = Rc::<RefCell<Vec<_>>>::default();
        let captured = messages.clone();
        self.edit_messages(move |message| {
            captured.borrow_mut().push(message.clone());
            true
        });
        messages
    }

    /// Asserts that the latest generation of every payment has at least `min_holder_count` holders,
    /// and that all its shares outside `liars` lie on one cubic with the original secret.
    #[track_caller]
    pub fn assert_unchanged(&self, min_holder_count: usize, liars: &[AuditorId]) {
        let mut rows = self.simulation.list_rows();
        for (position, secret) in &self.secrets {
            let mut rows = rows.remove(position).unwrap();
            let generation = rows.iter().map(|(_, row)| row.info.generation).max().unwrap();
            rows.retain(|(_, row)| row.info.generation == generation);
            assert!(
                rows.len() >= min_holder_count,
                "position {position} has {} holders",
                rows.len()
            );
            assert!(rows.iter().all(|(_, row)| row.info == rows[0].1.info), "position {position}");
            let shares: Vec<_> =
                rows.iter().filter(|(id, _)| !liars.contains(id)).map(to_share).collect();
            assert!(
                shares.len() >= 4
                    && shares.windows(4).all(|shares| combine_shares(shares) == *secret),
                "position {position} changed"
            );
        }
    }

    /// Asserts that no disk holds a row other than a current one of at least `generation`.
    #[track_caller]
    pub fn assert_erased_before(&self, generation: u64) {
        let auditors = self.simulation.fixture().network.auditors();
        let stored: Vec<_> =
            auditors.flat_map(|id| self.simulation.get_vault(id).list_all_rows()).collect();
        assert!(stored.iter().all(|row| row.info.generation >= generation));
        assert_eq!(stored.len(), self.simulation.list_rows().values().map(Vec::len).sum::<usize>());
    }
}

/// Applies [`Network::edit_messages`] to one fragment.
pub fn edit_fragment(
    sender: AuditorId,
    recipient: AuditorId,
    fragment: &mut JobFragment,
    edit: impl FnOnce(&mut JobMessage) -> bool,
) -> bool {
    if fragment.round > CHECK_ROUND {
        return true;
    }
    let (job, round, streams) = (fragment.job, fragment.round, decode_streams(&fragment.bytes));
    let mut message = JobMessage { sender, recipient, job, round, streams };
    if round == DEALING_ROUND {
        expand_seeded_shares(&mut message.streams);
    }
    let is_sent = edit(&mut message);
    fragment.bytes = encode_streams(&message.streams).into();
    is_sent
}

fn find_refresh(simulation: &Simulation) -> Option<CampaignStatus> {
    let campaigns = simulation.get_status().campaigns.into_iter();
    campaigns
        .filter(|campaign| campaign.purpose == Purpose::Refresh)
        .max_by_key(|campaign| campaign.id)
}

/// Adds `delta` to the element that starts `offset_from_end` elements before the end of `entry`.
pub fn shift_element(entry: &mut [u8], offset_from_end: usize, delta: Extension) {
    let Some(start) = entry.len().checked_sub(16 * offset_from_end) else { return };
    let bytes: &mut [u8; 16] = entry[start..].first_chunk_mut().unwrap();
    *bytes = (Extension::from_bytes(*bytes).unwrap() + delta).to_bytes();
}

/// Replaces the number of shares in an entry with the shares that the message's seed gives.
fn expand_seeded_shares(streams: &mut Streams) {
    let Some((_, seed)) = streams[SEEDS].first() else { return };
    let generator = IndexedPrg::new(&Secret::from(<[u8; 32]>::try_from(&seed[..]).unwrap()));
    for (position, entry) in &mut streams[NEW_SEAT_SHARES] {
        if entry.len() < FINGERPRINT_BYTES + 16 {
            let count = codec::decode(&entry.split_off(FINGERPRINT_BYTES)).unwrap();
            let mut shares = vec![Extension::ZERO; count];
            generator.expand(*position, Extension::as_words_mut(&mut shares));
            entry.extend(shares.into_iter().flat_map(Extension::to_bytes));
        }
    }
}

/// Returns the concatenated encodings of `T` in `bytes`.
fn decode_all<T: serde::de::DeserializeOwned>(mut bytes: &[u8]) -> Vec<T> {
    let take_next = || {
        let (item, remainder) = postcard::take_from_bytes(bytes).ok()?;
        bytes = remainder;
        Some(item)
    };
    std::iter::from_fn(take_next).collect()
}

fn decode_streams(message: &[u8]) -> Streams {
    let decode_stream = |stream: Vec<u8>| {
        let entries = decode_all::<(u64, Vec<u8>)>(&stream).into_iter();
        let entries = entries.scan(0, |position, (gap, entry)| {
            *position += gap;
            Some((*position, entry))
        });
        entries.collect()
    };
    decode_all(message).into_iter().map(decode_stream).collect()
}

fn encode_streams(streams: &Streams) -> Vec<u8> {
    let encode_stream = |entries: &Vec<(u64, Vec<u8>)>| {
        let mut previous = 0;
        let entries = entries.iter().flat_map(|(position, entry)| {
            codec::encode(&(position - std::mem::replace(&mut previous, *position), entry))
        });
        codec::encode(&entries.collect::<Vec<u8>>())
    };
    streams.iter().flat_map(encode_stream).collect()
}
