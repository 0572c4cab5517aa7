//! Reads which positions the auditors' stores hold.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use curlew_crypto::{SoftwareKeystore, THRESHOLD};
use curlew_devnet::cluster::{LocalCluster, Node, Role};
use curlew_history::{Event, Fault, Record};
use curlew_messages::codec::Stored;
use curlew_messages::maintenance::TOTALS_START;
use curlew_messages::{ACCEPTANCE_QUORUM, NodeId};
use curlew_rules::Payment;
use curlew_store::{StoredShares, inspect_intake, inspect_vault};

use crate::records::RecordReader;

pub fn open_keystore(auditor: &Node) -> anyhow::Result<SoftwareKeystore> {
    Ok(SoftwareKeystore::open(&auditor.directory.join("node.key"))?)
}

pub fn get_store_path(auditor: &Node) -> PathBuf {
    auditor.data_directory().join("shares")
}

/// Calls `function` on each of `items` on a thread of its own, and returns the results in order.
pub fn run_in_parallel<T: Sync, R: Send>(
    items: &[T],
    function: impl Fn(&T) -> anyhow::Result<R> + Sync,
) -> anyhow::Result<Vec<R>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.iter().map(|item| scope.spawn(|| function(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("reading does not panic")).collect()
    })
}

/// Returns the positions whose shares can be decrypted from the disk of `auditor`, which is stopped
/// or paused.
pub fn list_readable_positions(auditor: &Node) -> anyhow::Result<BTreeSet<u64>> {
    Ok(list_readable_shares(auditor)?.into_iter().map(|(position, _)| position).collect())
}

/// Returns the position and the generation of each of those shares.
fn list_readable_shares(auditor: &Node) -> anyhow::Result<BTreeSet<(u64, u64)>> {
    let mut shares: BTreeSet<_> = list_open_positions(auditor)?.into_iter().collect();
    inspect_vault(get_store_path(auditor), &open_keystore(auditor)?, 0..TOTALS_START, |_, row| {
        shares.insert((row.info.position, row.info.generation));
    })?;
    Ok(shares)
}

/// Returns the positions in the intake log of `auditor`, with their generations. An item counts until
/// it is erased, even if a later record marks it as removed.
pub fn list_open_positions(auditor: &Node) -> anyhow::Result<BTreeMap<u64, u64>> {
    let (mut items, mut positions) = (Vec::new(), BTreeMap::new());
    let add_item = |batch, record| items.push((batch, record));
    inspect_intake(get_store_path(auditor), &open_keystore(auditor)?, add_item)?;
    for (batch, record) in items {
        let header = StoredShares::from_stored(&record)?.header;
        positions.extend(header.indices.iter().map(|index| (batch + index as u64, header.height)));
    }
    Ok(positions)
}

/// Checks that 6 holders of each certified transaction in `records` have its share on disk. A
/// holder that lied or lost its disk counts as having it. The holders are the certificate's committee
/// until the transaction is reshared, and only a share of the latest generation counts. Returns the
/// number of transactions.
pub fn check_holders(cluster: &LocalCluster, records: &[Record]) -> anyhow::Result<usize> {
    let (mut certificates, mut excused) = (BTreeMap::new(), BTreeSet::new());
    for record in records {
        match &record.event {
            Event::Certificate { position, certificate, .. } => {
                certificates.insert(*position, certificate);
            }
            Event::Fault(Fault::DiskLoss(name) | Fault::Byzantine(name)) => {
                excused.insert(name);
            }
            _ => {}
        }
    }
    let auditors: Vec<_> =
        cluster.nodes().iter().filter(|node| node.role == Role::Auditor).collect();
    let shares = run_in_parallel(&auditors, |node| list_readable_shares(node))?;
    let shares_by_auditor: BTreeMap<_, _> =
        auditors.iter().map(|node| &node.name).zip(shares).collect();
    let mut latest_rows = BTreeMap::new();
    RecordReader::new(cluster, &[])?.read_records(|stored| {
        latest_rows.insert(stored.info.position, (stored.info.committee, stored.info.generation));
        Ok(())
    })?;
    for (&position, certificate) in &certificates {
        let get_name = |(_, id)| cluster.network().get_name(NodeId::Auditor(id)).to_string();
        let (committee, min_generation) = match latest_rows.get(&position) {
            Some(&(committee, generation)) => {
                (committee.seats().map(get_name).collect(), generation)
            }
            None => (certificate.claims().committee.to_vec(), 0),
        };
        let is_stored = |shares: &BTreeSet<_>| {
            shares.range((position, min_generation)..=(position, u64::MAX)).next().is_some()
        };
        let holders = (committee.iter()).filter(|name| {
            excused.contains(name) || shares_by_auditor.get(name).is_some_and(is_stored)
        });
        let holders: Vec<_> = holders.collect();
        ensure!(
            holders.len() >= ACCEPTANCE_QUORUM,
            "position {position} is stored only by {holders:?}, expected {ACCEPTANCE_QUORUM} holders"
        );
    }
    Ok(certificates.len())
}

/// Returns the honest members' accepted payments in `records`, by position.
pub fn list_accepted_payments(
    cluster: &LocalCluster,
    records: &[Record],
) -> anyhow::Result<BTreeMap<u64, Payment>> {
    let (mut submissions, mut positions) = (BTreeMap::new(), BTreeMap::new());
    for record in records {
        match &record.event {
            Event::Submission(payment) => {
                submissions.insert((&payment.member, &payment.payment_id), payment);
            }
            Event::State { member, payment_id, state: Some(state) } => {
                positions
                    .extend(state.get_position().map(|position| (position, (member, payment_id))));
            }
            _ => {}
        }
    }
    let liars = list_liars(records);
    positions.retain(|_, (member, _)| !liars.contains(member));
    let find_payment = |(position, key)| {
        let payment = submissions.get(&key).context("a payment has a state but no submission")?;
        Ok((position, payment.to_payment(cluster.members())?))
    };
    positions.into_iter().map(find_payment).collect()
}

fn list_liars(records: &[Record]) -> Vec<String> {
    let names = records.iter().filter_map(|record| match &record.event {
        Event::Fault(Fault::Byzantine(name)) => Some(name.clone()),
        _ => None,
    });
    names.collect()
}

/// Checks that each stored record of a payment in `records` is that payment, if 4 honest auditors
/// have it in their vaults; with fewer than 4 honest firms, any 4. Returns the number of such payments.
pub fn check_stored_records(cluster: &LocalCluster, records: &[Record]) -> anyhow::Result<usize> {
    let (payments, mut liars) = (list_accepted_payments(cluster, records)?, list_liars(records));
    liars.retain(|name| cluster.network().find_auditor(name).is_some());
    let honest = cluster.network().auditor_records().filter(|(_, it, _)| !liars.contains(&it.name));
    // When most firms have lied in turn, the others hold no record, so the liars' shares must match.
    if honest.map(|(_, auditor, _)| auditor.firm).collect::<BTreeSet<_>>().len() < THRESHOLD {
        liars.clear();
    }
    // The member version, and with it the keys of a payment, can have changed since `cluster` was opened.
    let latest = LocalCluster::open(&cluster.layout().0)?;
    let mut checked_count = 0;
    RecordReader::new(cluster, &liars)?.read_records(|stored| {
        let position = stored.info.position;
        if let Some(payment) = payments.get(&position).filter(|_| stored.holder_count >= THRESHOLD)
        {
            ensure!(
                stored.matches_payment(
                    &payment.to_encoding(latest.network().get_key_encoding(position))
                ),
                "the stored record at position {position} is not the submitted payment"
            );
            checked_count += 1;
        }
        Ok(())
    })?;
    ensure!(checked_count > 0, "no payment is in 4 vaults");
    Ok(checked_count)
}
