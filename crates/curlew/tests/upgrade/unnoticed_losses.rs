//! The upgrade's refresh restores the shares that an auditor of release 0.2.0 lost unnoticed.

use std::collections::BTreeMap;
use std::ops::Range;

use curlew::cluster::{Node, Role};
use curlew_crypto::{COMMITTEE_SIZE, SoftwareKeystore};
use curlew_messages::AuditorId;
use curlew_store::vault::{Change, Vault};
use curlew_store::{RowStatus, ShareStore, inspect_vault};

use crate::fixture::extract_cluster_from;
use crate::harness::disks::list_nodes;
use crate::harness::{TestCluster, wait_until};

/// Release 0.2.0 re-audited these positions under the policy that is still in force.
const ERASED_POSITIONS: Range<u64> = 1..51;

#[test]
fn refresh_restores_lost_shares_of_reaudited_payments() {
    let (cluster, _) = extract_cluster_from("fixture/../0.2.0/clusters.tar.xz", "busy");
    let expected = count_holders(&cluster).unwrap();
    assert!(expected.values().all(|&count| count == COMMITTEE_SIZE), "{expected:?}");
    erase_shares(&list_nodes(&cluster, Role::Auditor)[0]);
    cluster.run_command("cluster up").expect_success();
    cluster.run_command("reaudit --rule sanctions --wait").expect_success();
    let actual = wait_until("every vault is readable", || count_holders(&cluster));
    assert_ne!(actual, expected, "the shares were restored without the refresh");

    cluster.run_command("refresh --wait").expect_success();
    wait_until("7 vaults have each payment", || {
        count_holders(&cluster).filter(|actual| *actual == expected)
    });
}

fn open_keystore(auditor: &Node) -> SoftwareKeystore {
    SoftwareKeystore::open(&auditor.directory.join("node.key")).unwrap()
}

/// Leaves a valid vault without the rows of [`ERASED_POSITIONS`] to the network's first `auditor`.
fn erase_shares(auditor: &Node) {
    let directory = auditor.data_directory().join("shares");
    let (store, _) = ShareStore::open(directory, &open_keystore(auditor), AuditorId(0)).unwrap();
    let vault = store.vault();
    vault.apply(vault.get_height(), &[Change::Erase(ERASED_POSITIONS)]).unwrap();
}

/// Returns the number of vaults that have each of [`ERASED_POSITIONS`], or `None` if a read fails.
fn count_holders(cluster: &TestCluster) -> Option<BTreeMap<u64, usize>> {
    let mut counts = BTreeMap::new();
    for auditor in list_nodes(cluster, Role::Auditor) {
        let directory = auditor.data_directory().join("shares");
        inspect_vault(directory, &open_keystore(&auditor), ERASED_POSITIONS, |status, row| {
            *counts.entry(row.info.position).or_default() +=
                usize::from(status == RowStatus::Current);
        })
        .ok()?;
    }
    Some(counts)
}
