//! The keys that a local cluster rotates.
//!
//! A new key is *staged* in a file with a higher number than the configured one, and *installed* in
//! the configuration once the roster has it. Both states are read from the files and the roster,
//! and whatever next uses the key installs it, so a rotation can stop at any point.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use curlew_crypto::{Keystore, SoftwareKeystore};
use curlew_messages::Network;
use curlew_messages::roster::Status;
use curlew_node::config::{ConfigFile, GatewayConfig, LedgerConfig, OperatorConfig};

use super::files::{copy_file, create_key_file, update_toml};
use super::{LocalCluster, Node, Role, stop_nodes};

/// The key files of one ledger node, gateway or operator.
struct KeyFiles<'a> {
    network: &'a Network,
    /// The configured file.
    installed: PathBuf,
    config_file: PathBuf,
    /// The first key is `{stem}.key`, and each later one `{stem}{separator}{number}.key`.
    stem: &'a str,
    separator: char,
}

impl KeyFiles<'_> {
    fn parse_number(&self, path: &Path) -> Option<u32> {
        match path.file_name()?.to_str()?.strip_prefix(self.stem)?.strip_suffix(".key")? {
            "" => Some(0),
            suffix => suffix.strip_prefix(self.separator)?.parse().ok(),
        }
    }

    /// Returns the files before the installed one, and those after it, by number.
    fn list_previous_and_staged(&self) -> anyhow::Result<[BTreeMap<u32, PathBuf>; 2]> {
        let directory = self.config_file.with_file_name("");
        let mut files = BTreeMap::new();
        for entry in directory.read_dir().with_context(|| directory.display().to_string())? {
            let path = entry?.path();
            files.extend(self.parse_number(&path).map(|number| (number, path)));
        }
        let installed_number = self.parse_number(&self.installed).unwrap_or(0);
        files.remove(&installed_number);
        let staged = files.split_off(&installed_number);
        Ok([files, staged])
    }

    fn is_in_roster(&self, path: &Path) -> bool {
        SoftwareKeystore::open(path)
            .is_ok_and(|it| self.network.find_node(it.public_key()).is_some())
    }

    /// Returns the name of the staged file whose key the roster has.
    fn find_approved(&self) -> anyhow::Result<Option<PathBuf>> {
        let [_, staged] = self.list_previous_and_staged()?;
        let approved = staged.values().find(|path| self.is_in_roster(path));
        Ok(approved.and_then(|path| path.file_name()).map(Into::into))
    }

    /// Returns the key of an unfinished rotation, or else a new one.
    fn stage_key(&self) -> anyhow::Result<SoftwareKeystore> {
        let [_, mut staged] = self.list_previous_and_staged()?;
        if let Some(file) = self.find_approved()?.or(staged.pop_last().map(|(_, path)| path)) {
            return Ok(SoftwareKeystore::open(&self.config_file.with_file_name(file))?);
        }
        let Self { stem, separator, .. } = self;
        let name = format!("{stem}{separator}{}.key", self.network.roster_id().version + 1);
        create_key_file(&self.config_file.with_file_name(name))
    }
}

impl LocalCluster {
    /// Returns the next key of the ledger node or gateway `node`, which its next start installs
    /// once the roster has it. A member's further gateways get a copy.
    pub fn stage_node_key(&self, node: &Node) -> anyhow::Result<SoftwareKeystore> {
        // A rotation is unfinished until the last of the gateways has installed its key.
        for replica in self.layout.list_gateways(&node.name).iter().skip(1) {
            if let Some(name) = self.open_node_keys(replica)?.find_approved()? {
                return Ok(SoftwareKeystore::open(&replica.directory.join(name))?);
            }
        }
        let keys = self.open_node_keys(node)?;
        let keystore = keys.stage_key()?;
        let [_, staged] = keys.list_previous_and_staged()?;
        for replica in self.layout.list_gateways(&node.name).iter().skip(1) {
            for name in staged.values().filter_map(|path| path.file_name()) {
                copy_file(&node.directory.join(name), &replica.directory.join(name))?;
            }
        }
        Ok(keystore)
    }

    /// Returns the next key of the operator of `firm`, which [`Self::load_operators`] installs once
    /// the roster has it.
    pub fn stage_operator_key(&self, firm: &str) -> anyhow::Result<SoftwareKeystore> {
        self.open_operator_keys(firm)?.stage_key()
    }

    /// Loads the credentials of the firms' operators.
    ///
    /// The motion of an interrupted command can replace a key at any moment, so a firm with a staged
    /// key is left out unless the quorum needs it.
    pub fn load_operators(&self) -> anyhow::Result<Vec<OperatorConfig>> {
        let (mut configs, mut rotating_configs) = (Vec::new(), Vec::new());
        let mut firms =
            Vec::from_iter(self.network.firm_records().filter(|&(.., it)| it != Status::Retired));
        // A command connects with the first key, and would lose its connection at that firm's retirement.
        firms.sort_by_key(|&(.., status)| status != Status::Active);
        for (_, firm, _) in firms {
            self.install_operator_key(&firm.name)?;
            let keys = self.open_operator_keys(&firm.name)?;
            let [_, staged] = keys.list_previous_and_staged()?;
            let list = if staged.is_empty() { &mut configs } else { &mut rotating_configs };
            list.push(OperatorConfig::load(&keys.config_file)?);
        }
        rotating_configs.truncate(self.network.firm_quorum().saturating_sub(configs.len()));
        configs.append(&mut rotating_configs);
        Ok(configs)
    }

    /// Installs the staged key of the operator of `firm`, if the roster has it.
    pub fn install_operator_key(&self, firm: &str) -> anyhow::Result<()> {
        let keys = self.open_operator_keys(firm)?;
        let Some(key_file) = keys.find_approved()? else { return Ok(()) };
        update_toml(&keys.config_file, |config: &mut OperatorConfig| config.key_file = key_file)
    }

    /// If the roster has the staged key of `node`, stops the node and installs the key.
    pub(super) fn install_node_key(&self, node: &Node) -> anyhow::Result<()> {
        if let Some(key_file) = self.open_node_keys(node)?.find_approved()? {
            stop_nodes(std::slice::from_ref(node))?;
            match node.role {
                Role::Gateway => update_toml(&node.config_file(), |config: &mut GatewayConfig| {
                    let previous = std::mem::replace(&mut config.node.key_file, key_file);
                    match config.tag_key_file {
                        None => config.tag_key_file = Some(previous),
                        Some(_) => config.former_key_files.push(previous),
                    }
                }),
                _ => update_toml(&node.config_file(), |config: &mut LedgerConfig| {
                    config.node.key_file = key_file;
                }),
            }?;
        }
        // Former ledger keys yield shares of the beacon key.
        let keys = self.open_node_keys(node)?;
        if node.role == Role::Ledger && keys.is_in_roster(&keys.installed) {
            let [previous, _] = keys.list_previous_and_staged()?;
            previous.values().try_for_each(|path| super::files::remove_file(path))?;
        }
        Ok(())
    }

    fn open_node_keys(&self, node: &Node) -> anyhow::Result<KeyFiles<'_>> {
        let (installed, config_file) = (node.read_key_file()?, node.config_file());
        Ok(KeyFiles {
            network: &self.network,
            installed,
            config_file,
            stem: "node",
            separator: '-',
        })
    }

    fn open_operator_keys<'a>(&'a self, firm: &'a str) -> anyhow::Result<KeyFiles<'a>> {
        let config_file = self.layout.operator_config_file(firm);
        let installed = OperatorConfig::load(&config_file)?.key_file;
        Ok(KeyFiles { network: &self.network, installed, config_file, stem: firm, separator: '.' })
    }
}
