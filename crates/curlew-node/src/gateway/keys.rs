//! Opens the keys that a gateway has had.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use curlew_crypto::{Keystore, SoftwareKeystore};
use curlew_gateway::MemberKeys;
use curlew_rules::MemberId;

use crate::config::GatewayConfig;
use crate::process::Identity;

/// Fails unless the first key is that of the admission of `member`. Under any other, a repeated payment
/// would have a new id tag and be accepted twice.
pub(super) fn open_member_keys(
    identity: &Identity,
    member: MemberId,
    config: &GatewayConfig,
) -> anyhow::Result<MemberKeys> {
    let open_key = |path: &PathBuf| -> anyhow::Result<Arc<dyn Keystore>> {
        Ok(Arc::new(SoftwareKeystore::open(path)?))
    };
    let current = identity.keystore.clone();
    let first = config.tag_key_file.as_ref().map_or(Ok(current.clone()), open_key)?;
    let expected =
        identity.network.get_member_record(member).expect("it has an identity").first_key;
    ensure!(
        first.public_key() == expected,
        "tag_key_file must hold the key that {} was admitted with, {expected}",
        identity.get_name()
    );
    let former = config.former_key_files.iter().map(open_key).collect::<Result<_, _>>()?;
    Ok(MemberKeys { first, former, current, lost: config.lost_keys.clone() })
}
