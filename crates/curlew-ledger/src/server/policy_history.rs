//! Reads past policies out of segments, or out of the archive's headers and entries.

use bytes::Bytes;
use curlew_messages::Network;
use curlew_messages::block::{Header, PolicyId};
use curlew_messages::policy_upload::{ChunkLocation, UploadSearch, decode_chunk};
use curlew_rules::Policy;

use super::Host;

/// The reason that a policy cannot be read from the archive.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    /// The archive lacks a block. A later attempt may succeed.
    #[error("a block has yet to be backfilled")]
    BlockUnavailable,
    /// The archived entries do not hold the policy.
    #[error("no upload at heights {lowest_height} to {height} has the policy's digest")]
    UploadNotFound {
        /// The first height searched.
        lowest_height: u64,
        /// The height at which the policy came into force.
        height: u64,
    },
}

/// Reads past policies from an archive.
pub struct PolicyHistory<'a, A>(pub &'a A);

impl<A: Host> PolicyHistory<'_, A> {
    /// Returns the first height whose header names `version`, and the policy's id. The height is 0 if
    /// a segment has the policy. Returns `None` for a version that was replaced within its first block.
    pub async fn find_activation(
        &self,
        version: u64,
    ) -> Result<Option<(u64, PolicyId)>, RecoveryError> {
        let segments = self.0.segments().clone();
        let stored = A::run_blocking(move || segments.find_policy(version)).await;
        if let Some(policy) = stored.and_then(Result::ok).ok_or(RecoveryError::BlockUnavailable)? {
            return Ok((policy.version == version).then_some((0, policy)));
        }
        let height = self.find_first_height(version).await?;
        if height <= self.0.segments().get_floor().height {
            return Err(RecoveryError::BlockUnavailable);
        }
        let policy = self.read_header(height).await?.policy;
        Ok(policy.filter(|policy| policy.version == version).map(|policy| (height, policy)))
    }

    /// Returns the verified content of `policy`, which came into force at `height`.
    pub async fn recover_content(
        &self,
        height: u64,
        policy: PolicyId,
    ) -> Result<Vec<u8>, RecoveryError> {
        let error = match self.find_upload(height, policy).await {
            Err(error @ RecoveryError::UploadNotFound { .. }) => error,
            result => return result,
        };
        // The version after a change of members is the latest uploaded one with the roster's members.
        for version in (1..policy.version).rev() {
            let Some((base_height, base)) = self.find_activation(version).await? else { continue };
            let content = match self.find_upload(base_height, base).await {
                Err(RecoveryError::UploadNotFound { .. }) => continue,
                result => result?,
            };
            let eligibilities = self.read_network_before(height).await?.list_eligibilities();
            let derived =
                Policy::decode(&content).and_then(|it| it.replace_members(&eligibilities));
            let derived = derived.ok().filter(|derived| derived.digest() == policy.digest);
            return derived.map(|derived| derived.encode()).ok_or(error);
        }
        Err(error)
    }

    async fn find_upload(&self, height: u64, policy: PolicyId) -> Result<Vec<u8>, RecoveryError> {
        if height == 0 {
            let segments = self.0.segments().clone();
            let content = A::run_blocking(move || segments.read_policy(policy.version)).await;
            return content.flatten().map(Vec::from).ok_or(RecoveryError::BlockUnavailable);
        }
        // The ledger takes uploads only for the version after the one in force.
        let lowest_height = self.find_first_height(policy.version - 1).await?;
        let mut search = UploadSearch::new(policy);
        for height in (lowest_height..=height).rev() {
            let entries = self.read_entries(height).await?;
            if !entries.iter().any(|entry| search.is_relevant(entry)) {
                continue;
            }
            let network = self.read_network_before(height).await?;
            for locations in search.prepend_block(&network, height, &entries) {
                let content = self.join_chunks(&locations).await?;
                if Policy::compute_digest(&content) == policy.digest {
                    return Ok(content);
                }
            }
        }
        Err(RecoveryError::UploadNotFound { lowest_height, height })
    }

    /// Bisects the headers for the first that has at least `version`. Versions never decrease.
    async fn find_first_height(&self, version: u64) -> Result<u64, RecoveryError> {
        let mut heights = self.0.segments().get_floor().height.max(1)..self.0.get_height() + 1;
        while !heights.is_empty() {
            let middle = heights.start.midpoint(heights.end);
            match self.read_header(middle).await?.policy.map_or(0, |it| it.version) >= version {
                true => heights.end = middle,
                false => heights.start = middle + 1,
            }
        }
        // The block that puts `version` in force may be executed and not yet certified.
        let found_version =
            self.read_header(heights.start).await?.policy.map_or(0, |it| it.version);
        (found_version >= version).then_some(heights.start).ok_or(RecoveryError::BlockUnavailable)
    }

    async fn join_chunks(&self, locations: &[ChunkLocation]) -> Result<Vec<u8>, RecoveryError> {
        let mut content = Vec::new();
        for group in locations.chunk_by(|left, right| left.height == right.height) {
            let entries = self.read_entries(group[0].height).await?;
            for (_, chunk) in
                group.iter().filter_map(|it| decode_chunk(entries.get(it.entry_index)?))
            {
                content.extend_from_slice(&chunk.bytes);
            }
        }
        Ok(content)
    }

    /// Returns the network under which the ledger authenticated the entries at `height`.
    async fn read_network_before(&self, height: u64) -> Result<Network, RecoveryError> {
        let version = match height {
            1 => 0,
            _ => self.read_header(height - 1).await?.roster.version,
        };
        self.0.get_network().to_version(version).ok_or(RecoveryError::BlockUnavailable)
    }

    async fn read_header(&self, height: u64) -> Result<Header, RecoveryError> {
        let result = self.0.read_result(height).await;
        result.map(|result| result.header).ok_or(RecoveryError::BlockUnavailable)
    }

    async fn read_entries(&self, height: u64) -> Result<Vec<Bytes>, RecoveryError> {
        self.0.read_entries(height).await.ok_or(RecoveryError::BlockUnavailable)
    }
}
