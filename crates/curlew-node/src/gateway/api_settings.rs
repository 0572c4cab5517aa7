//! The settings of the gateway's API, whose certificate and tokens SIGHUP reloads.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use curlew_crypto::{Keystore, Secret};
use curlew_formats::{MemberCodes, read_member_codes};
use curlew_http::{ApiConfig, Limits, Server};
use curlew_rules::{MemberDirectory, MemberId};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tracing::{error, info, warn};

use crate::config::{ConfigFile, GatewayConfig};
use crate::process::Identity;

/// The gateway's configuration, with the credentials of the last reload. It outlives a restart of the stores.
pub(super) struct ApiSettings {
    config_file: PathBuf,
    config: RefCell<GatewayConfig>,
    member_codes: Option<MemberCodes>,
}

impl ApiSettings {
    pub(super) fn new(config_file: &Path, config: &GatewayConfig) -> anyhow::Result<Self> {
        let member_codes = config.member_codes_file.as_ref().map(read_member_codes).transpose()?;
        for title in member_codes.iter().flat_map(MemberCodes::iter_ignored_columns) {
            warn!("member_codes_file: column {title:?} is ignored");
        }
        Ok(Self { config_file: config_file.into(), config: config.clone().into(), member_codes })
    }

    pub(super) fn get_config(&self) -> GatewayConfig {
        self.config.borrow().clone()
    }

    pub(super) fn build_api_config(
        &self,
        identity: &Identity,
        member: MemberId,
        directory: watch::Receiver<Arc<MemberDirectory>>,
    ) -> ApiConfig {
        let (config, limits) = (self.get_config(), Limits::default());
        let connection_count = curlew_transport::get_connection_limit(limits.connection_count);
        ApiConfig {
            viewer_secret: derive_viewer_secret(&*identity.keystore, &config),
            listen_address: config.api_listen_address,
            certificate_file: config.tls_certificate_file,
            key_file: config.tls_key_file,
            token_digests: config.token_digests,
            web_listen_address: config.web_listen_address,
            member,
            size_class: config.size_class,
            member_codes: self.member_codes.clone(),
            directory,
            limits: Limits { connection_count, ..limits },
        }
    }

    /// Reloads the credentials of `server` at each SIGHUP. Invalid files leave the previous ones in use.
    pub(super) async fn reload_at_hangups(
        &self,
        server: &Server,
        api_config: ApiConfig,
        keystore: &dyn Keystore,
    ) -> anyhow::Result<()> {
        let reload = || {
            let latest = GatewayConfig::load(&self.config_file)?;
            server.reload_credentials(&ApiConfig {
                viewer_secret: derive_viewer_secret(keystore, &latest),
                certificate_file: latest.tls_certificate_file.clone(),
                key_file: latest.tls_key_file.clone(),
                token_digests: latest.token_digests.clone(),
                ..api_config.clone()
            })?;
            let mut config = self.config.borrow_mut();
            config.tls_certificate_file = latest.tls_certificate_file;
            config.tls_key_file = latest.tls_key_file;
            config.token_digests = latest.token_digests;
            anyhow::Ok(())
        };
        let mut hangups = signal(SignalKind::hangup())?;
        loop {
            hangups.recv().await;
            match reload() {
                Ok(()) => info!("reloaded the API's certificate and tokens"),
                Err(error) => error!("keeping the API's certificate and tokens: {error:#}"),
            }
        }
    }
}

/// Rotating an API token revokes the viewer tokens that it may have created.
fn derive_viewer_secret(keystore: &dyn Keystore, config: &GatewayConfig) -> Secret {
    let token_digests: Vec<_> = config.token_digests.iter().flat_map(|digest| digest.0).collect();
    keystore.derive_secret("gateway/viewer-token", &token_digests)
}
