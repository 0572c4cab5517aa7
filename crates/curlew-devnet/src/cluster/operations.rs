//! The intent log of the commands that add or remove the nodes of a local cluster.
//!
//! On a deployment the arguments name the joining keys, so a repeated command is the same change.
//! A local cluster creates the keys itself. It therefore stores each command's plan before the first
//! approval and deletes it at the end, and the same command takes over a plan that it finds.

use std::fs::{File, TryLockError};
use std::io;
use std::path::PathBuf;

use anyhow::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::files::{remove_file, write_json};
use super::{LocalCluster, PortReservation, lock_cluster};

#[derive(Serialize, Deserialize)]
struct Record {
    command: String,
    plan: Value,
}

/// A command in progress. Dropping it leaves the plan for the next run.
pub struct Operation {
    path: PathBuf,
    /// Its lock tells a running command from an interrupted one.
    _record_file: File,
    /// Keeps other clusters from the ports of new nodes until they run.
    _reservation: Option<PortReservation>,
    /// Keeps other commands from the names of new nodes until they are admitted.
    cluster_lock: Option<File>,
}

impl Operation {
    /// Lets other commands, and [`LocalCluster::start_nodes`], lock the cluster again.
    pub fn release_cluster_lock(&mut self) {
        self.cluster_lock = None;
    }

    /// Deletes the plan, after the command has succeeded or the ledger has refused it.
    pub fn finish(self) -> anyhow::Result<()> {
        remove_file(&self.path)
    }
}

impl LocalCluster {
    /// Returns the plan of an interrupted run of `command`, or else stores that of `create_plan`.
    pub async fn begin_operation<P: Serialize + DeserializeOwned>(
        &mut self,
        command: &str,
        create_plan: impl FnOnce(&Self) -> anyhow::Result<(P, PortReservation)>,
    ) -> anyhow::Result<(P, Operation)> {
        let cluster_lock = Some(lock_cluster(&self.layout).await?);
        self.wait_for_roster(0).await?;
        for (path, file, record) in self.list_records()? {
            match (record.command == command).then(|| file.try_lock()) {
                Some(Ok(())) if path.exists() => {
                    print_notice!("resuming an interrupted `{command}`");
                    let operation =
                        Operation { path, _record_file: file, _reservation: None, cluster_lock };
                    return Ok((serde_json::from_value(record.plan)?, operation));
                }
                Some(Err(TryLockError::Error(error))) => return Err(error.into()),
                _ => {}
            }
        }
        let (plan, reservation) = create_plan(self)?;
        let path =
            self.layout.operations_directory().join(format!("{:016x}.json", rand::random::<u64>()));
        write_json(&path, &Record { command: command.into(), plan: serde_json::to_value(&plan)? })?;
        let file = File::open(&path)?;
        file.lock()?;
        Ok((
            plan,
            Operation { path, _record_file: file, _reservation: Some(reservation), cluster_lock },
        ))
    }

    /// Whether a run of `command` has begun and not finished.
    pub fn has_operation(&self, command: &str) -> anyhow::Result<bool> {
        Ok(self.list_records()?.iter().any(|(.., record)| record.command == command))
    }

    /// Returns the unfinished plans of type `P`.
    pub(super) fn list_plans<P: DeserializeOwned>(&self) -> anyhow::Result<Vec<P>> {
        let records = self.list_records()?.into_iter();
        Ok(records.filter_map(|(.., record)| serde_json::from_value(record.plan).ok()).collect())
    }

    fn list_records(&self) -> anyhow::Result<Vec<(PathBuf, File, Record)>> {
        let directory = self.layout.operations_directory();
        let read_records = || {
            std::fs::create_dir_all(&directory)?;
            let mut records = Vec::new();
            for entry in directory.read_dir()? {
                let path = entry?.path();
                match File::open(&path) {
                    Ok(file) if path.extension().is_some_and(|extension| extension == "json") => {
                        let record = serde_json::from_str(&io::read_to_string(&file)?)?;
                        records.push((path, file, record));
                    }
                    Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                    // The file is a temporary one, or its command has just finished.
                    _ => {}
                }
            }
            Ok(records)
        };
        read_records().with_context(|| format!("cannot read the plans in {}", directory.display()))
    }
}
