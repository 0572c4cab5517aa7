//! The handshake: TLS 1.3 (RFC 8446) with Ed25519 raw public keys (RFC 7250) on both sides.
//!
//! TLS proves that the peer holds the key it presents. The key is compared with the peer list
//! afterwards, before any message is sent or read.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use curlew_crypto::{Digest, Keystore, PublicKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, CommonState, DigitallySignedStruct,
    DistinguishedName, Error, PeerIncompatible, ServerConfig, SignatureAlgorithm, SignatureScheme,
    SupportedCipherSuite,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::error::{ConnectionError, run_with_timeout};
use crate::socket::Socket;

/// The ALPN protocol of peers that share no other. Each sends its latest version as 4 big-endian
/// bytes, and closes. No later version may change this.
const VERSION_EXCHANGE_PROTOCOL: &[u8] = b"curlew/version";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// The DER encoding of an Ed25519 SubjectPublicKeyInfo up to the key (RFC 8410, section 4).
const KEY_INFO_PREFIX: [u8; 12] = [0x30, 42, 0x30, 5, 0x06, 3, 0x2b, 0x65, 0x70, 0x03, 33, 0];

/// A connection on which both sides have admitted each other.
pub(crate) struct Session {
    pub(crate) socket: Socket,
    pub(crate) tls: rustls::Connection,
    /// The latest protocol version that the peer states it can speak.
    pub(crate) peer_version: u8,
}

pub(crate) struct Handshaker {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    instance: u8,
    versions: RangeInclusive<u8>,
}

/// Returns one ALPN protocol for each of `versions`, latest first. The listener selects the first that
/// the dialer offers too.
pub(crate) fn list_protocols(
    prefix: &str,
    versions: RangeInclusive<u8>,
    network_id: Digest,
) -> Vec<Vec<u8>> {
    versions.rev().map(|version| format!("{prefix}/{version}/{network_id}").into_bytes()).collect()
}

/// Returns the processor's faster implementation of `TLS_AES_128_GCM_SHA256`. aws-lc uses VAES only with
/// AVX-512, and ring also with AVX2. See journal/shared-costs.md.
fn select_cipher_suite() -> SupportedCipherSuite {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
        return rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
    }
    cipher_suite::TLS13_AES_128_GCM_SHA256
}

/// Returns the configurations of both sides, which offer the ALPN `protocols`.
pub(crate) fn create_configs(
    keystore: Arc<dyn Keystore>,
    protocols: Vec<Vec<u8>>,
) -> Result<(Arc<ClientConfig>, Arc<ServerConfig>), Error> {
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![select_cipher_suite()],
        // Recorded traffic contains shares, which must stay secret for decades.
        kx_groups: vec![kx_group::X25519MLKEM768],
        ..default_provider()
    });
    let verifier = Arc::new(RawKeyVerifier(provider.signature_verification_algorithms));
    let key_info = [&KEY_INFO_PREFIX[..], &keystore.public_key().0].concat();
    let identity =
        Arc::new(CertifiedKey::new(vec![key_info.into()], Arc::new(KeystoreSigner(keystore))));

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
            identity.clone(),
        )));
    client.alpn_protocols = protocols.clone();
    client.enable_sni = false;
    client.resumption = Resumption::disabled();

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
    server.alpn_protocols = protocols;
    server.send_tls13_tickets = 0;
    server.session_storage = Arc::new(NoServerSessionStorage {});

    Ok((client.into(), server.into()))
}

pub(crate) fn get_server_name() -> ServerName<'static> {
    ServerName::try_from("curlew").expect("the name is a valid DNS label")
}

impl Handshaker {
    pub(crate) fn new(
        keystore: Arc<dyn Keystore>,
        instance: u8,
        network_id: Digest,
        versions: RangeInclusive<u8>,
    ) -> Result<Self, Error> {
        let mut protocols = list_protocols("curlew", versions.clone(), network_id);
        protocols.push(VERSION_EXCHANGE_PROTOCOL.into());
        let (client, server) = create_configs(keystore, protocols)?;
        Ok(Self { connector: client.into(), acceptor: server.into(), instance, versions })
    }

    /// Runs the dialer's side with a peer that must hold the key `expected`.
    pub(crate) async fn connect(
        &self,
        socket: Socket,
        expected: PublicKey,
        expected_instance: u8,
    ) -> Result<Session, ConnectionError> {
        run_with_timeout("handshake", HANDSHAKE_TIMEOUT, async {
            let name = get_server_name();
            let mut stream = self.connector.connect(name, socket).await.map_err(convert_error)?;
            check_peer_key(stream.get_ref().1, expected)?;
            if stream.get_ref().1.alpn_protocol() == Some(VERSION_EXCHANGE_PROTOCOL) {
                return Err(self.exchange_versions(stream).await?);
            }
            stream.write_all(&[self.instance, expected_instance, *self.versions.end()]).await?;
            stream.flush().await?;
            // A TLS 1.3 client finishes before the server has seen its key, so the listener
            // confirms admission with its latest version.
            let peer_version = stream.read_u8().await.map_err(|_| ConnectionError::NotAdmitted)?;
            let (socket, tls) = stream.into_inner();
            Ok(Session { socket, tls: tls.into(), peer_version })
        })
        .await
    }

    /// Runs the listener's side, and admits the dialer if `find_peer` knows its key and instance.
    pub(crate) async fn accept<T>(
        &self,
        socket: Socket,
        find_peer: impl FnOnce(PublicKey, u8) -> Option<T>,
    ) -> Result<(T, Session), ConnectionError> {
        run_with_timeout("handshake", HANDSHAKE_TIMEOUT, async {
            let mut stream = self.acceptor.accept(socket).await.map_err(convert_error)?;
            let key = get_peer_key(stream.get_ref().1)?;
            if stream.get_ref().1.alpn_protocol() == Some(VERSION_EXCHANGE_PROTOCOL) {
                return Err(self.exchange_versions(stream).await?);
            }
            let mut greeting = [0; 3];
            stream.read_exact(&mut greeting).await?;
            let [dialer_instance, actual, peer_version] = greeting;
            if actual != self.instance {
                return Err(ConnectionError::InstanceMismatch { expected: self.instance, actual });
            }
            let peer = find_peer(key, dialer_instance).ok_or(ConnectionError::UnknownKey(key))?;
            stream.write_u8(*self.versions.end()).await?;
            stream.flush().await?;
            let (socket, tls) = stream.into_inner();
            Ok((peer, Session { socket, tls: tls.into(), peer_version }))
        })
        .await
    }

    /// Returns the reason that the peer shares no other protocol.
    async fn exchange_versions(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> std::io::Result<ConnectionError> {
        let expected = u32::from(*self.versions.end());
        stream.write_u32(expected).await?;
        stream.flush().await?;
        Ok(match stream.read_u32().await? {
            actual if u8::try_from(actual).is_ok_and(|it| self.versions.contains(&it)) => {
                ConnectionError::NetworkMismatch
            }
            actual => ConnectionError::VersionMismatch { expected, actual },
        })
    }
}

fn convert_error(error: std::io::Error) -> ConnectionError {
    match error.downcast::<Error>() {
        Ok(
            Error::NoApplicationProtocol
            | Error::AlertReceived(AlertDescription::NoApplicationProtocol),
        ) => ConnectionError::UnreportedVersion,
        Ok(error) => error.into(),
        Err(error) => error.into(),
    }
}

pub(crate) fn check_peer_key(
    state: &CommonState,
    expected: PublicKey,
) -> Result<(), ConnectionError> {
    let actual = get_peer_key(state)?;
    if actual != expected {
        return Err(ConnectionError::KeyMismatch { expected, actual });
    }
    Ok(())
}

fn get_peer_key(state: &CommonState) -> Result<PublicKey, ConnectionError> {
    // rustls completes a handshake with a peer that sends no ALPN extension.
    if state.alpn_protocol().is_none() {
        return Err(ConnectionError::UnreportedVersion);
    }
    let key_info = state.peer_certificates().and_then(<[_]>::first);
    Ok(parse_key_info(key_info.ok_or(Error::NoCertificatesPresented)?)?)
}

fn parse_key_info(key_info: &[u8]) -> Result<PublicKey, Error> {
    let key = key_info.strip_prefix(&KEY_INFO_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// Signs handshakes. The signed content starts with 64 spaces and a TLS context string
/// (RFC 8446, section 4.4.3), which separates it from the node's other signatures.
#[derive(Clone)]
struct KeystoreSigner(Arc<dyn Keystore>);

impl fmt::Debug for KeystoreSigner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "KeystoreSigner({})", self.0.public_key())
    }
}

impl SigningKey for KeystoreSigner {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for KeystoreSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).0.to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// Accepts any Ed25519 key whose holder signed the handshake.
#[derive(Debug)]
struct RawKeyVerifier(WebPkiSupportedAlgorithms);

/// The methods that rustls's client and server verifier traits have in common.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key_info: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key_info: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key_info = key_info.as_ref().into();
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message, &key_info, signature, &self.0,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    implement_signature_verification!();

    fn verify_server_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_key_info(key_info).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for RawKeyVerifier {
    implement_signature_verification!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_key_info(key_info).map(|_| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::SoftwareKeystore;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn peers_select_their_latest_common_version_and_learn_each_others_latest() {
        let keystore = Arc::new(SoftwareKeystore::from_seed(&[0; 32].into()));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let create_socket =
            |stream| Socket::new(stream, HANDSHAKE_TIMEOUT, Arc::default()).unwrap();
        for (ranges, expected) in
            [([4..=4, 4..=5], 4), ([4..=5, 4..=4], 4), ([4..=5, 4..=5], 5), ([5..=6, 4..=5], 5)]
        {
            let [dialer, acceptor] = (ranges.clone())
                .map(|range| Handshaker::new(keystore.clone(), 0, Digest([0; 32]), range).unwrap());
            let outbound = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let inbound = listener.accept().await.unwrap().0;
            let (dialed, accepted) = tokio::join!(
                dialer.connect(create_socket(outbound), keystore.public_key(), 0),
                acceptor.accept(create_socket(inbound), |_, _| Some(())),
            );
            let protocol = &list_protocols("curlew", expected..=expected, Digest([0; 32]))[0];
            for (session, range) in [accepted.unwrap().1, dialed.unwrap()].iter().zip(ranges) {
                assert_eq!(session.tls.alpn_protocol(), Some(&protocol[..]));
                assert_eq!(session.peer_version, *range.end());
            }
        }
    }

    #[tokio::test]
    async fn both_peers_name_the_mismatched_version_or_network() {
        let keystore = Arc::new(SoftwareKeystore::from_seed(&[0; 32].into()));
        let create_handshaker = |network_id, version| {
            Handshaker::new(keystore.clone(), 0, Digest([network_id; 32]), version..=version)
                .unwrap()
        };
        let create_socket =
            |stream| Socket::new(stream, HANDSHAKE_TIMEOUT, Arc::default()).unwrap();
        let (acceptor, listener) =
            (create_handshaker(0, 2), TcpListener::bind("127.0.0.1:0").await.unwrap());
        for (dialer, expected) in [
            (create_handshaker(0, 3), ["version 2, expected 3", "version 3, expected 2"]),
            (create_handshaker(1, 2), ["another genesis"; 2]),
        ] {
            let outbound = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let inbound = listener.accept().await.unwrap().0;
            let (dialed, accepted) = tokio::join!(
                dialer.connect(create_socket(outbound), keystore.public_key(), 0),
                acceptor.accept(create_socket(inbound), |_, _| Some(())),
            );
            for (error, expected) in
                [dialed.err(), accepted.err()].map(Option::unwrap).iter().zip(expected)
            {
                assert!(
                    error.is_protocol_mismatch() && error.to_string().contains(expected),
                    "{error}"
                );
            }
        }
    }
}
