//! A TLS session like that of a connection, whose ciphertext the caller carries. It performs no I/O.

use std::io::{self, BufRead, IoSlice, Write};
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::{Digest, Keystore, PublicKey};
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};

use crate::error::ConnectionError;
use crate::frame::{Decoder, encode_header};
use crate::tls::{check_peer_key, create_configs, get_server_name, list_protocols};
use crate::versions::PROTOCOL_VERSIONS;

const CONFIG_IS_VALID: &str = "the provider supports TLS 1.3";

/// Starts the tunnel sessions of one node.
pub struct TunnelFactory {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    max_frame_bytes: usize,
}

impl TunnelFactory {
    /// A received message over `max_frame_bytes` fails its session.
    pub fn new(keystore: Arc<dyn Keystore>, network_id: Digest, max_frame_bytes: usize) -> Self {
        // No listener has these protocols, so a relay cannot turn a tunnel into a connection.
        let protocols = list_protocols("curlew/tunnel", PROTOCOL_VERSIONS, network_id);
        let (client, server) = create_configs(keystore, protocols).expect(CONFIG_IS_VALID);
        Self { client, server, max_frame_bytes }
    }

    /// Starts the client's side of a session with the holder of `peer_key`.
    pub fn connect(&self, peer_key: PublicKey) -> TunnelSession {
        let tls = ClientConnection::new(self.client.clone(), get_server_name());
        self.create_session(tls.expect(CONFIG_IS_VALID).into(), peer_key)
    }

    /// Starts the server's side of a session with the holder of `peer_key`.
    pub fn accept(&self, peer_key: PublicKey) -> TunnelSession {
        let tls = ServerConnection::new(self.server.clone());
        self.create_session(tls.expect(CONFIG_IS_VALID).into(), peer_key)
    }

    fn create_session(&self, mut tls: Connection, peer_key: PublicKey) -> TunnelSession {
        tls.set_buffer_limit(None);
        TunnelSession { tls: Box::new(tls), peer_key, decoder: Decoder::new(self.max_frame_bytes) }
    }
}

/// One side of a session. It must be dropped after an error.
pub struct TunnelSession {
    tls: Box<Connection>,
    peer_key: PublicKey,
    decoder: Decoder,
}

impl TunnelSession {
    /// Whether the peer has proved its key.
    pub fn is_established(&self) -> bool {
        !self.tls.is_handshaking()
    }

    /// Returns the messages that `ciphertext` completes.
    pub fn decrypt_messages(&mut self, ciphertext: &[u8]) -> io::Result<Vec<Bytes>> {
        self.decode_ciphertext(ciphertext).map_err(io::Error::other)
    }

    fn decode_ciphertext(&mut self, mut ciphertext: &[u8]) -> Result<Vec<Bytes>, ConnectionError> {
        let mut messages = Vec::new();
        while !ciphertext.is_empty() {
            self.tls.read_tls(&mut ciphertext)?;
            if self.tls.process_new_packets()?.peer_has_closed() {
                return Err(ConnectionError::Closed);
            }
            if self.is_established() {
                check_peer_key(&self.tls, self.peer_key)?;
            }
            let mut reader = self.tls.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                let length = plaintext.len();
                self.decoder.decode(plaintext, &mut messages)?;
                reader.consume(length);
            }
        }
        Ok(messages)
    }

    /// Appends `message` to the ciphertext of an established session.
    pub fn encrypt_message(&mut self, message: &[u8]) {
        assert!(self.is_established(), "the peer's key is not checked yet");
        let header = encode_header(message.len());
        let result = self.tls.writer().write_vectored(&[&header, message].map(IoSlice::new));
        result.expect("rustls has no buffer limit");
    }

    /// Removes and returns the ciphertext to send.
    pub fn take_ciphertext(&mut self) -> Vec<u8> {
        let mut ciphertext = Vec::new();
        while self.tls.wants_write() {
            self.tls.write_tls(&mut ciphertext).expect("a vector accepts every write");
        }
        ciphertext
    }
}
