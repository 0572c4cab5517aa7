//! The settings of the gateway's API, whose certificate and tokens SIGHUP reloads.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use curlew_crypto::Keystore;
use curlew_formats::{MemberCodes, read_member_codes};
use curlew_http::{ApiConfig, Limits, Server, ViewerSettings, check_tls_identity};
use curlew_rules::{MemberDirectory, MemberId};
use tokio::signal::unix::Signal;
use tokio::sync::watch;
use tracing::{error, info, warn};

use super::viewer_keys::ViewerKeys;
use crate::config::{ConfigFile, GatewayConfig};
use crate::process::{Clock, Identity};

const CERTIFICATE_ERROR: &str = "keeping the API's certificate, and using the new tokens";

/// The gateway's configuration, with the credentials of the last reload. It outlives a restart of the stores.
pub(super) struct ApiSettings {
    config_file: PathBuf,
    config: RefCell<GatewayConfig>,
    viewer_keys: RefCell<ViewerKeys>,
    member_codes: Option<MemberCodes>,
}

impl ApiSettings {
    pub(super) fn new(config_file: &Path, config: &GatewayConfig) -> anyhow::Result<Self> {
        let member_codes = config.member_codes_file.as_ref().map(read_member_codes).transpose()?;
        for title in member_codes.iter().flat_map(MemberCodes::iter_ignored_columns) {
            warn!("member_codes_file: column {title:?} is ignored");
        }
        let now_unix_ms = Clock::start().get_unix_ms();
        Ok(Self {
            config_file: config_file.into(),
            config: config.clone().into(),
            viewer_keys: ViewerKeys::open(&config.node.data_directory, now_unix_ms).into(),
            member_codes,
        })
    }

    pub(super) fn get_config(&self) -> GatewayConfig {
        self.config.borrow().clone()
    }

    /// Reads the credentials again, since a SIGHUP has no effect while no API runs. Subscribe to it before.
    pub(super) fn build_api_config(
        &self,
        identity: &Identity,
        member: MemberId,
        directory: watch::Receiver<Arc<MemberDirectory>>,
    ) -> ApiConfig {
        if let Err(error) = self.read_credentials() {
            error!("{error:#}");
        }
        let (config, limits) = (self.get_config(), Limits::default());
        let connection_count = curlew_transport::get_connection_limit(limits.connection_count);
        ApiConfig {
            viewer: self.select_viewer_key(&*identity.keystore),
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

    /// Reloads the credentials of `server` at each of `hangups`.
    pub(super) async fn reload_at_hangups(
        &self,
        mut hangups: Signal,
        server: &Server,
        api_config: ApiConfig,
        keystore: &dyn Keystore,
    ) {
        loop {
            hangups.recv().await;
            let (read_result, config) = (self.read_credentials(), self.get_config());
            let reload_result = server.reload_credentials(&ApiConfig {
                viewer: self.select_viewer_key(keystore),
                certificate_file: config.tls_certificate_file,
                key_file: config.tls_key_file,
                token_digests: config.token_digests,
                ..api_config.clone()
            });
            match read_result.and(reload_result.context(CERTIFICATE_ERROR)) {
                Ok(()) => info!("reloaded the API's certificate and tokens"),
                Err(error) => error!("{error:#}"),
            }
        }
    }

    /// Takes the tokens of the configuration file, and its TLS files if they are valid.
    fn read_credentials(&self) -> anyhow::Result<()> {
        let latest = GatewayConfig::load(&self.config_file)
            .context("keeping the API's certificate and tokens")?;
        let mut config = self.config.borrow_mut();
        config.token_digests = latest.token_digests;
        check_tls_identity(&latest.tls_certificate_file, &latest.tls_key_file)
            .context(CERTIFICATE_ERROR)?;
        config.tls_certificate_file = latest.tls_certificate_file;
        config.tls_key_file = latest.tls_key_file;
        Ok(())
    }

    /// Rotating an API token revokes the viewer tokens that it may have created.
    fn select_viewer_key(&self, keystore: &dyn Keystore) -> ViewerSettings {
        let digests = Vec::from_iter(self.config.borrow().token_digests.iter().flat_map(|it| it.0));
        let secret = keystore.derive_secret("gateway/viewer-token", &digests);
        self.viewer_keys.borrow_mut().select_key(secret, Clock::start().get_unix_ms())
    }
}
