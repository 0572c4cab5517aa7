//! Reconstructs the stored records of a local cluster from all auditors' disks.
//!
//! It needs every auditor's key file, and exists only here: no node and no command of `curlew` can
//! reconstruct a payment.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use anyhow::{Context, ensure};
use curlew_crypto::{Digest, Element, Extension, Seat, THRESHOLD, sharing};
use curlew_devnet::cluster::{LocalCluster, Node, Role};
use curlew_messages::codec;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::TOTALS_START;
use curlew_rules::{Payment, ScreeningKey};
use curlew_store::vault::RowInfo;
use curlew_store::{RowStatus, inspect_vault, list_vault_ranges};

use crate::stores::{get_store_path, list_open_positions, open_keystore, run_in_parallel};

/// The positions that are in memory at once.
const WINDOW_LENGTH: usize = 1 << 17;

/// One auditor's row without its flow.
struct Share {
    auditor: AuditorId,
    status: RowStatus,
    info: RowInfo,
    record: Vec<Extension>,
}

/// What the disks hold of one transaction.
pub struct StoredRecord {
    /// The public part of the latest generation.
    pub info: RowInfo,
    /// The number of auditors with a current row of that generation.
    pub holder_count: usize,
    /// The record and its authenticator, if at least 4 shares exist and all agree.
    pub record: Option<Vec<Extension>>,
    /// The auditors that can decrypt a share of any other generation, or a staged one.
    pub stale_holders: Vec<AuditorId>,
}

impl StoredRecord {
    /// Combines the `shares` of one position. `open_holders` have its first generation in their
    /// intake logs. Returns `None` if no share is current.
    fn combine(shares: &[Share], open_holders: &[(AuditorId, u64)]) -> Option<Self> {
        let current = shares.iter().filter(|share| share.status == RowStatus::Current);
        let info = current.map(|share| share.info).max_by_key(|info| info.generation)?;
        let (latest, stale): (Vec<_>, Vec<_>) = (shares.iter()).partition(|share| {
            share.status == RowStatus::Current && share.info.generation == info.generation
        });
        let points = latest
            .iter()
            .map(|share| Some((info.committee.find_seat(share.auditor)?, &share.record[..])));
        let record = points.collect::<Option<Vec<_>>>().and_then(|points| reconstruct(&points));
        let stale_open =
            open_holders.iter().filter(|(_, generation)| *generation < info.generation);
        Some(Self {
            info,
            holder_count: latest.len(),
            record,
            stale_holders: stale
                .iter()
                .map(|it| it.auditor)
                .chain(stale_open.map(|it| it.0))
                .collect(),
        })
    }

    /// Hashes everything that resharing must preserve.
    pub fn compute_digest(&self) -> Option<Digest> {
        let RowInfo { position, member, terms, policy_version, outcome, .. } = self.info;
        let words: Vec<_> =
            self.record.as_ref()?.iter().map(|element| element.to_bytes()).collect();
        Some(codec::hash(
            "faults/record",
            &(position, member, terms, policy_version, outcome, words),
        ))
    }

    /// Whether this is the record of `payment`.
    pub fn matches_payment(&self, payment: &Payment) -> bool {
        let RowInfo { member, terms, .. } = self.info;
        let keys = payment.screening_keys.iter().chain(payment.screening_keys.candidates());
        let padding =
            (0..).map(|fingerprint| ScreeningKey { fingerprint, ..ScreeningKey::PADDING });
        let keys = keys.copied().chain(padding).take(terms.size_class.key_count());
        let keys = keys.map(|key| [key.bucket.into(), key.fingerprint]);
        let pairs = [[payment.amount, payment.counterparty.0.into()]].into_iter().chain(keys);
        let expected = pairs
            .map(|[real, imaginary]| Extension::new(Element::new(real), Element::new(imaginary)));
        let stored = self.record.as_ref().and_then(|it| it.split_last());
        (member, terms.currency, terms.settlement_date)
            == (payment.member, payment.currency, payment.settlement_date)
            && stored.is_some_and(|(_, record)| record.iter().copied().eq(expected))
    }
}

/// Returns the secret if there are at least 4 `points` and they lie on one cubic.
fn reconstruct(points: &[(Seat, &[Extension])]) -> Option<Vec<Extension>> {
    let length = points.first()?.1.len();
    let mut secrets = points.array_windows::<THRESHOLD>().map(|points| {
        let weights = sharing::compute_lagrange_weights(points.map(|(seat, _)| seat));
        let combine = |index| {
            points.iter().zip(weights).map(|((_, share), weight)| share[index] * weight).sum()
        };
        (0..length).map(combine).collect::<Vec<_>>()
    });
    let secret = points.iter().all(|point| point.1.len() == length).then(|| secrets.next())??;
    secrets.all(|other| other == secret).then_some(secret)
}

/// The disks of a cluster's current auditors.
pub struct RecordReader<'a> {
    auditors: Vec<(AuditorId, &'a Node)>,
}

impl<'a> RecordReader<'a> {
    /// Selects the auditors of `cluster` that are neither retired nor named in `excluded`.
    pub fn new(cluster: &'a LocalCluster, excluded: &[String]) -> anyhow::Result<Self> {
        let excluded = cluster.select_nodes(excluded)?;
        let nodes = cluster.nodes().iter().filter(|node| {
            node.role == Role::Auditor && excluded.iter().all(|other| other.name != node.name)
        });
        let add_id = |node: &'a Node| Some((cluster.network().find_auditor(&node.name)?, node));
        Ok(Self {
            auditors: nodes.map(add_id).collect::<Option<_>>().context("an auditor is unknown")?,
        })
    }

    /// Calls `visit` on each transaction that has a current row, in ledger order. It fails on a
    /// corrupt vault, and may fail if an auditor deletes a file meanwhile.
    pub fn read_records(
        &self,
        mut visit: impl FnMut(StoredRecord) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut open_holders = BTreeMap::<u64, Vec<_>>::new();
        let open_positions =
            run_in_parallel(&self.auditors, |(_, node)| list_open_positions(node))?;
        for (&(auditor, _), positions) in self.auditors.iter().zip(open_positions) {
            for (position, generation) in positions {
                open_holders.entry(position).or_default().push((auditor, generation));
            }
        }
        let ranges = run_in_parallel(&self.auditors, |(_, node)| {
            Ok(list_vault_ranges(get_store_path(node), &open_keystore(node)?)?)
        })?;
        let ranges = ranges.into_iter().flatten().filter(|range| range.start < TOTALS_START);
        for start in ranges.flat_map(|range| range.step_by(WINDOW_LENGTH)).collect::<BTreeSet<_>>()
        {
            let window = start..start + WINDOW_LENGTH as u64;
            let shares =
                run_in_parallel(&self.auditors, |auditor| read_shares(*auditor, window.clone()))?;
            let mut shares: Vec<_> = shares.into_iter().flatten().collect();
            shares.sort_by_cached_key(|share| share.info.position);
            let positions: Vec<_> =
                shares.chunk_by(|a, b| a.info.position == b.info.position).collect();
            let parts: Vec<_> = positions.chunks(WINDOW_LENGTH / 16).collect();
            let records = run_in_parallel(&parts, |part| {
                let combine = |shares: &&[Share]| {
                    let open_holders = open_holders.get(&shares[0].info.position);
                    StoredRecord::combine(shares, open_holders.map_or(&[], Vec::as_slice))
                };
                Ok(part.iter().filter_map(combine).collect::<Vec<_>>())
            })?;
            records.into_iter().flatten().try_for_each(&mut visit)?;
        }
        Ok(())
    }

    /// Interpolates each share in `copy`, a copy of the directory of `auditor`, with every 3 current
    /// shares of other seats. Returns the number of its shares, and of those that give their record.
    pub fn combine_with_copy(
        &self,
        auditor: AuditorId,
        copy: &Node,
    ) -> anyhow::Result<(usize, usize)> {
        let mut points = BTreeMap::<u64, Vec<_>>::new();
        let get_seat = |share: &Share| {
            share.info.committee.find_seat(share.auditor).context("a holder has no seat")
        };
        for shares in run_in_parallel(&self.auditors, |it| read_shares(*it, 0..TOTALS_START))? {
            for share in shares.into_iter().filter(|share| share.status == RowStatus::Current) {
                let position = share.info.position;
                points.entry(position).or_default().push((get_seat(&share)?, share.record));
            }
        }
        let (old_shares, mut valid_count) = (read_shares((auditor, copy), 0..TOTALS_START)?, 0);
        for old in &old_shares {
            let current = points.get(&old.info.position).context("a record is missing")?;
            let mut current: Vec<_> = current.iter().map(|(seat, it)| (*seat, &it[..])).collect();
            let record = reconstruct(&current).context("a record is unreadable")?;
            let old_point = (get_seat(old)?, &old.record[..]);
            current.retain(|(seat, _)| *seat != old_point.0);
            let subsets = (0u32..1 << current.len()).filter(|mask| mask.count_ones() == 3);
            let mut secrets = subsets.filter_map(|mask| {
                let selected =
                    current.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
                reconstruct(&Vec::from_iter(selected.map(|(_, it)| *it).chain([old_point])))
            });
            // One equal element would already reveal a part of the payment.
            let has_match = |secret: Vec<_>| secret.iter().zip(&record).any(|(a, b)| a == b);
            valid_count += usize::from(secrets.any(has_match));
        }
        Ok((old_shares.len(), valid_count))
    }
}

fn read_shares(
    (auditor, node): (AuditorId, &Node),
    window: Range<u64>,
) -> anyhow::Result<Vec<Share>> {
    let mut shares = Vec::new();
    let corruption =
        inspect_vault(get_store_path(node), &open_keystore(node)?, window, |status, mut row| {
            shares.push(Share {
                auditor,
                status,
                info: row.info,
                record: std::mem::take(&mut row.record),
            });
        })?;
    ensure!(corruption.is_empty(), "{}", corruption[0]);
    Ok(shares)
}

/// Counts over all records of a reading.
#[derive(Debug, Default)]
pub struct RecordSummary {
    /// The transactions by their number of holders.
    pub holder_counts: BTreeMap<usize, u64>,
    /// The transactions with fewer than 4 shares, or with shares that contradict each other.
    pub unreadable_count: u64,
    /// The shares of old generations and the staged ones, by holder.
    pub stale_counts: BTreeMap<AuditorId, u64>,
}

impl RecordSummary {
    /// Counts `record`.
    pub fn add_record(&mut self, record: &StoredRecord) {
        *self.holder_counts.entry(record.holder_count).or_default() += 1;
        self.unreadable_count += u64::from(record.record.is_none());
        for &auditor in &record.stale_holders {
            *self.stale_counts.entry(auditor).or_default() += 1;
        }
    }

    /// Whether every record is readable and no stale share exists.
    pub fn is_clean(&self) -> bool {
        self.unreadable_count == 0 && self.stale_counts.is_empty()
    }
}

impl fmt::Display for RecordSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { holder_counts, unreadable_count, stale_counts } = self;
        write!(
            formatter,
            "transactions by holder count {holder_counts:?}; {unreadable_count} unreadable; stale shares by auditor {stale_counts:?}"
        )
    }
}
