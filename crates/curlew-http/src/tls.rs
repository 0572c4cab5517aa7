//! The TLS identity of the gateway API.

use std::path::Path;
use std::sync::Arc;

use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

use crate::ServerError;

/// Returns a self-signed certificate for `host_names` (DNS names or IP addresses) and its private
/// key, both as PEM. Clients use the certificate itself as their CA certificate.
pub fn generate_tls_identity(
    host_names: impl IntoIterator<Item = impl AsRef<str>>,
) -> Result<(String, String), ServerError> {
    let host_names: Vec<_> = host_names.into_iter().map(|name| name.as_ref().to_owned()).collect();
    let mut parameters = CertificateParams::new(host_names)?;
    // OpenSSL tries only the first trusted certificate with a subject, and a rotation needs two.
    let subject = format!("Curlew gateway {:016x}", rand::random::<u64>());
    parameters.distinguished_name.push(DnType::CommonName, subject);
    parameters.is_ca = IsCa::ExplicitNoCa;
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    let key = KeyPair::generate()?;
    Ok((parameters.self_signed(&key)?.pem(), key.serialize_pem()))
}

/// Fails unless a server can start with `certificate_file` and `key_file`.
pub fn check_tls_identity(certificate_file: &Path, key_file: &Path) -> Result<(), ServerError> {
    load_acceptor(certificate_file, key_file).map(drop)
}

pub(crate) fn load_acceptor(
    certificate_file: &Path,
    key_file: &Path,
) -> Result<TlsAcceptor, ServerError> {
    let name_file = |path: &Path, error| ServerError::Pem { path: path.to_owned(), error };
    let certificates = CertificateDer::pem_file_iter(certificate_file)
        .and_then(Iterator::collect::<Result<Vec<_>, _>>)
        .and_then(|chain| if chain.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(chain) })
        .map_err(|error| name_file(certificate_file, error))?;
    let key = PrivateKeyDer::from_pem_file(key_file).map_err(|error| name_file(key_file, error))?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates, key)?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(TlsAcceptor::from(Arc::new(config)))
}
