//! The client configuration file.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::ClientError;

/// The address of one member's gateway and the credentials for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The gateway's URL, such as `https://gateway.example:8443`.
    pub url: String,
    /// The URLs of the member's further gateway processes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replica_urls: Vec<String>,
    /// A PEM file with the only certificates that the client trusts.
    pub ca_certificate_file: PathBuf,
    /// A file with the bearer token.
    pub token_file: PathBuf,
    /// The name of the member that runs the gateway.
    pub member: String,
}

impl ClientConfig {
    /// Reads the TOML file at `path`. Relative paths in it start at the file's directory.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ClientError> {
        let path = path.as_ref();
        let mut config: Self = toml::from_str(&read_text(path)?)
            .map_err(|error| ClientError::from_file(path, error))?;
        let directory = path.parent().unwrap_or(Path::new(""));
        config.ca_certificate_file = directory.join(config.ca_certificate_file);
        config.token_file = directory.join(config.token_file);
        Ok(config)
    }
}

pub(crate) fn read_text(path: &Path) -> Result<String, ClientError> {
    let text =
        std::fs::read_to_string(path).map_err(|error| ClientError::from_file(path, error))?;
    Ok(text.trim_start_matches('\u{feff}').into())
}
