//! The hooks of a fault-test build. A node behaves as the file `behaviour` in its data directory
//! says, and honestly while there is none. Auditors and gateways follow changes of the file; a
//! ledger node reads it at its start.

use std::path::Path;
use std::sync::{Arc, Once};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use curlew_auditor::StoreCommand;
use curlew_auditor::byzantine::{FaultyAuditor, FaultyJobRunner, JobLie};
use curlew_consensus::Misbehavior;
use curlew_gateway::byzantine::FaultyMember;
use curlew_gateway::{Job, JobOutput};
use curlew_ledger::BlockInput;
use curlew_messages::byzantine::Behaviour;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::maintenance::{Motion, Proposal};
use curlew_messages::{NodeId, codec};
use curlew_store::vault::Vault;
use tokio::sync::watch;
use tracing::warn;

use super::lying_vault::LyingVault;
use crate::process::Identity;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
enum Fault {
    None,
    Auditor(Arc<FaultyAuditor>),
    /// The `Once` logs the first lie.
    JobRunner(Arc<(FaultyJobRunner, Once)>),
    Member(Arc<FaultyMember>),
    Ledger(Misbehavior),
    /// A defect of a release, which the approval of a refresh in a block above the given height
    /// triggers: it ignores that block's entries. The name is `divergent-result HEIGHT`.
    DivergentResult(u64),
    /// Like [`Self::DivergentResult`], but it only records a proposer that does not exist.
    DivergentState(u64),
}

impl Fault {
    fn parse(identity: &Identity, name: &str) -> anyhow::Result<Self> {
        if name.is_empty() {
            return Ok(Self::None);
        }
        warn!(behaviour = name, "this node deviates from the protocol");
        let Identity { network, node, keystore } = identity.clone();
        if let NodeId::Ledger(_) = node {
            return Ok(match name.split_once(' ') {
                Some(("divergent-result", height)) => Self::DivergentResult(height.parse()?),
                Some(("divergent-state", height)) => Self::DivergentState(height.parse()?),
                _ => Self::Ledger(serde_json::from_value(name.replace('-', "_").into())?),
            });
        }
        if let Ok(lie) = name.parse() {
            let faulty = FaultyJobRunner { network, keystore, lie };
            return Ok(Self::JobRunner(Arc::new((faulty, Once::new()))));
        }
        Ok(match name.parse()? {
            Behaviour::Auditor(lie) => {
                Self::Auditor(Arc::new(FaultyAuditor::new(network, keystore, lie)))
            }
            Behaviour::Member(cheat) => Self::Member(Arc::new(FaultyMember::new(cheat))),
        })
    }
}

fn log_lie(once: &Once) {
    once.call_once(|| warn!("this node has lied in a job"));
}

#[derive(Clone)]
pub(crate) struct Hooks {
    identity: Identity,
    fault: watch::Receiver<Fault>,
}

impl Hooks {
    pub(crate) fn start(identity: &Identity, data_directory: &Path) -> anyhow::Result<Self> {
        let path = data_directory.join("behaviour");
        let read_name =
            move || std::fs::read_to_string(&path).unwrap_or_default().trim().to_owned();
        let (identity, mut name) = (identity.clone(), read_name());
        let (sender, fault) = watch::channel(Fault::parse(&identity, &name)?);
        let hooks = Self { identity: identity.clone(), fault };
        thread::spawn(move || {
            while !sender.is_closed() {
                thread::sleep(POLL_INTERVAL);
                if std::mem::replace(&mut name, read_name()) != name {
                    match Fault::parse(&identity, &name) {
                        Ok(fault) => drop(sender.send_replace(fault)),
                        Err(error) => warn!(%error, "the behaviour file is invalid"),
                    }
                }
            }
        });
        Ok(hooks)
    }

    pub(crate) fn observe_frame(&self, frame: &Bytes) {
        if let Fault::Auditor(faulty) = &*self.fault.borrow() {
            faulty.observe_frame(frame);
        }
    }

    pub(crate) fn filter_frames(&self, frames: Vec<(NodeId, Bytes)>) -> Vec<(NodeId, Bytes)> {
        match &*self.fault.borrow() {
            Fault::Auditor(faulty) => faulty.filter_frames(frames),
            Fault::JobRunner(faulty) => {
                let rewrite = |(recipient, frame)| {
                    let rewritten = faulty.0.rewrite_frame(&frame);
                    (rewritten.as_ref() != Some(&frame)).then(|| log_lie(&faulty.1));
                    Some((recipient, rewritten?))
                };
                frames.into_iter().filter_map(rewrite).collect()
            }
            _ => frames,
        }
    }

    pub(crate) fn wrap_vault(&self, vault: Arc<dyn Vault>) -> Arc<dyn Vault> {
        let fault = self.fault.clone();
        let is_lying = move || match &*fault.borrow() {
            Fault::JobRunner(faulty) if faulty.0.lie == JobLie::WrongShares => {
                log_lie(&faulty.1);
                true
            }
            _ => false,
        };
        Arc::new(LyingVault { vault, is_lying })
    }

    pub(crate) fn filter_store_commands(
        &self,
        commands: Vec<(u64, StoreCommand)>,
    ) -> Vec<(u64, StoreCommand)> {
        match &*self.fault.borrow() {
            Fault::Auditor(faulty) => faulty.filter_store_commands(commands),
            _ => commands,
        }
    }

    pub(crate) fn run_job(&self, job: Job) -> JobOutput {
        let Identity { network, keystore, .. } = &self.identity;
        let fault = self.fault.borrow().clone();
        match fault {
            Fault::Member(faulty) => faulty.run_job(job, network, &**keystore),
            _ => job.run(network, &**keystore),
        }
    }

    pub(crate) fn alter_block<'a>(&self, block: BlockInput<'a>) -> BlockInput<'a> {
        let approves_refresh = |bytes: &Bytes| {
            matches!(codec::decode(bytes), Ok(Entry { body: EntryBody::ApprovalRequest(it), .. })
                if it.proposal == Proposal::Motion(Motion::Refresh))
        };
        let is_triggered =
            |height| block.height > height && block.entries.iter().any(approves_refresh);
        match *self.fault.borrow() {
            Fault::DivergentResult(height) if is_triggered(height) => {
                BlockInput { entries: &[], ..block }
            }
            Fault::DivergentState(height) if is_triggered(height) => {
                BlockInput { proposer: block.proposer + 1000, ..block }
            }
            _ => block,
        }
    }

    pub(crate) fn configure_consensus(&self, config: &mut curlew_consensus::Config) {
        if let Fault::Ledger(misbehavior) = *self.fault.borrow() {
            config.misbehavior = Some(misbehavior);
        }
        // A snapshot is then due between the divergence and the next state digest.
        if let Fault::DivergentState(_) = *self.fault.borrow() {
            config.snapshot_interval_blocks = 1;
        }
    }
}
