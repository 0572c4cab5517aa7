//! The hooks of a production build.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use curlew_auditor::StoreCommand;
use curlew_gateway::{Job, JobOutput};
use curlew_ledger::BlockInput;
use curlew_messages::NodeId;
use curlew_store::vault::Vault;

use crate::process::Identity;

#[derive(Clone)]
pub(crate) struct Hooks(Identity);

impl Hooks {
    pub(crate) fn start(identity: &Identity, _data_directory: &Path) -> anyhow::Result<Self> {
        Ok(Self(identity.clone()))
    }

    pub(crate) fn observe_frame(&self, _frame: &Bytes) {}

    pub(crate) fn filter_frames(&self, frames: Vec<(NodeId, Bytes)>) -> Vec<(NodeId, Bytes)> {
        frames
    }

    pub(crate) fn wrap_vault(&self, vault: Arc<dyn Vault>) -> Arc<dyn Vault> {
        vault
    }

    pub(crate) fn filter_store_commands(
        &self,
        commands: Vec<(u64, StoreCommand)>,
    ) -> Vec<(u64, StoreCommand)> {
        commands
    }

    pub(crate) fn run_job(&self, job: Job) -> JobOutput {
        job.run(&self.0.network, &*self.0.keystore)
    }

    pub(crate) fn alter_block<'a>(&self, block: BlockInput<'a>) -> BlockInput<'a> {
        block
    }

    pub(crate) fn configure_consensus(&self, _config: &mut curlew_consensus::Config) {}
}
