//! When each version of the policy came into force, and who approved it.

use std::io;

use curlew_api::PolicyVersion;
use curlew_messages::Network;
use curlew_messages::block::PolicyAdoption;
use curlew_messages::codec::Stored;

use crate::index::{Index, Row, Table};
use crate::listing::convert_time;

fn build_key(version: u64) -> Vec<u8> {
    [&b"policy-adoption"[..], &version.to_be_bytes()].concat()
}

pub(crate) fn build_row(adoption: &PolicyAdoption) -> Row {
    (Table::Progress, build_key(adoption.policy.version), adoption.to_stored())
}

/// Returns the adoption of `version`, which earlier releases did not record.
pub(crate) fn find_adoption(index: &Index, version: u64) -> io::Result<Option<PolicyAdoption>> {
    index.get_row(Table::Progress, &build_key(version))
}

/// Returns every version up to the one in force, oldest first.
pub fn list_policy_versions(index: &Index, network: &Network) -> io::Result<Vec<PolicyVersion>> {
    let list_approvers = |adoption: &PolicyAdoption| {
        let firms = network.firm_records().filter(|(firm, ..)| adoption.approvers.contains(firm));
        firms.map(|(_, record, _)| record.name.clone()).collect()
    };
    let mut versions = Vec::new();
    for version in 1..=index.get_cursor()?.policy_version {
        let adoption = find_adoption(index, version)?;
        let policy = match &adoption {
            Some(adoption) => Some(adoption.policy),
            None => index.find_policy(version)?.filter(|policy| policy.version == version),
        };
        versions.extend(policy.map(|policy| PolicyVersion {
            version,
            digest: policy.digest.to_string(),
            time: adoption.as_ref().and_then(|adoption| convert_time(adoption.time?)),
            approvers: adoption.as_ref().map(list_approvers),
        }));
    }
    Ok(versions)
}
