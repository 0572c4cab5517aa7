//! The interface to a node's private keys, and its software implementation.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use aws_lc_rs::hmac;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use zeroize::Zeroizing;

use crate::{PublicKey, Signature};

/// The first bytes of a key file; the digit is the format version.
const KEY_FILE_PREFIX: &str = "curlew-key-1:";

/// 32 secret bytes, redacted when printed and zeroized when dropped.
#[derive(Clone)]
pub struct Secret([u8; 32]);

/// `Zeroize` writes one byte at a time, and a payment drops about 100 secrets.
impl Drop for Secret {
    #[inline]
    fn drop(&mut self) {
        self.0 = [0; 32];
        zeroize::optimization_barrier(&self.0);
    }
}

impl Secret {
    /// Draws a secret from the operating system's random source.
    pub fn generate() -> Self {
        let mut secret = Self([0; 32]);
        aws_lc_rs::rand::fill(&mut secret.0).expect("the system random source failed");
        secret
    }

    /// Returns the secret bytes.
    pub fn expose(&self) -> &[u8; 32] {
        &self.0
    }
}

impl From<[u8; 32]> for Secret {
    fn from(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Secret(redacted)")
    }
}

/// The operations that a hardware security module would provide. Neither the signing key nor the
/// PRF key leaves the implementation.
pub trait Keystore: Send + Sync + 'static {
    /// The identity that the ledger's membership lists for this node.
    fn public_key(&self) -> PublicKey;

    /// Signs `message` with the identity key.
    fn sign(&self, message: &[u8]) -> Signature;

    /// Evaluates the keystore's PRF on `input`. Each `purpose` gives an independent function.
    fn derive_secret(&self, purpose: &'static str, input: &[u8]) -> Secret;
}

/// A key file that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum KeystoreError {
    /// The file cannot be read or created.
    #[error("cannot access key file {path}")]
    Io {
        /// The key file.
        path: PathBuf,
        /// The operating system's error.
        source: io::Error,
    },
    /// The file has other content than a key.
    #[error("key file {0} is not `{KEY_FILE_PREFIX}` followed by 64 hexadecimal digits")]
    Malformed(PathBuf),
}

/// A keystore whose keys derive from one seed held in memory.
pub struct SoftwareKeystore {
    key_pair: Ed25519KeyPair,
    prf_key: hmac::Key,
}

impl SoftwareKeystore {
    /// Derives the signing key and the PRF key from `seed`.
    pub fn from_seed(seed: &Secret) -> Self {
        let root_key = hmac::Key::new(hmac::HMAC_SHA256, seed.expose());
        let signing_seed = evaluate_prf(&root_key, "keystore/signing", &[]);
        let prf_seed = evaluate_prf(&root_key, "keystore/prf", &[]);
        Self {
            key_pair: Ed25519KeyPair::from_seed_unchecked(signing_seed.expose())
                .expect("any 32 bytes are an Ed25519 seed"),
            prf_key: hmac::Key::new(hmac::HMAC_SHA256, prf_seed.expose()),
        }
    }

    /// Generates a seed and writes it durably to a new file that only its owner can read.
    pub fn create(path: &Path) -> Result<Self, KeystoreError> {
        let seed = Secret::generate();
        let write_seed = || {
            let absolute_path = std::path::absolute(path)?;
            let directory = absolute_path.parent().unwrap_or(path);
            let prefix = format!(".{}.tmp", path.file_name().unwrap_or_default().display());
            // The file has mode 0600, and gets its name only when it is complete.
            let mut file = tempfile::Builder::new().prefix(&prefix).tempfile_in(directory)?;
            writeln!(file, "{KEY_FILE_PREFIX}{}", *Zeroizing::new(hex::encode(seed.expose())))?;
            file.as_file().sync_all()?;
            file.persist_noclobber(path)?;
            File::open(directory)?.sync_all()
        };
        write_seed().map_err(|source| KeystoreError::Io { path: path.into(), source })?;
        Ok(Self::from_seed(&seed))
    }

    /// Loads a file written by [`Self::create`].
    pub fn open(path: &Path) -> Result<Self, KeystoreError> {
        let content = std::fs::read_to_string(path)
            .map(Zeroizing::new)
            .map_err(|source| KeystoreError::Io { path: path.into(), source })?;
        let mut seed = Secret([0; 32]);
        content
            .trim_end()
            .strip_prefix(KEY_FILE_PREFIX)
            .and_then(|digits| hex::decode_to_slice(digits, &mut seed.0).ok())
            .ok_or_else(|| KeystoreError::Malformed(path.into()))?;
        Ok(Self::from_seed(&seed))
    }
}

impl Keystore for SoftwareKeystore {
    fn public_key(&self) -> PublicKey {
        PublicKey(self.key_pair.public_key().as_ref().try_into().expect("keys have 32 bytes"))
    }

    fn sign(&self, message: &[u8]) -> Signature {
        Signature(
            self.key_pair.sign(message).as_ref().try_into().expect("signatures have 64 bytes"),
        )
    }

    fn derive_secret(&self, purpose: &'static str, input: &[u8]) -> Secret {
        evaluate_prf(&self.prf_key, purpose, input)
    }
}

fn evaluate_prf(key: &hmac::Key, purpose: &'static str, input: &[u8]) -> Secret {
    let mut context = hmac::Context::with_key(key);
    context.update(&[u8::try_from(purpose.len()).expect("purpose exceeds 255 bytes")]);
    context.update(purpose.as_bytes());
    context.update(input);
    Secret(context.sign().as_ref().try_into().expect("HMAC-SHA-256 outputs 32 bytes"))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn key_file_is_private_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.key");
        let created = SoftwareKeystore::create(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert!(SoftwareKeystore::create(&path).is_err());
        assert_eq!(SoftwareKeystore::open(&path).unwrap().public_key(), created.public_key());
    }

    #[test]
    fn signature_verifies_for_its_message_only() {
        let keystore = SoftwareKeystore::from_seed(&[1; 32].into());
        let signature = keystore.sign(b"first");
        assert!(keystore.public_key().verify(b"first", &signature).is_ok());
        assert!(keystore.public_key().verify(b"second", &signature).is_err());
    }

    #[test]
    fn purpose_and_input_are_separated() {
        let keystore = SoftwareKeystore::from_seed(&[1; 32].into());
        let derive = |purpose, input| *keystore.derive_secret(purpose, input).expose();
        assert_eq!(derive("a", b"bc"), derive("a", b"bc"));
        assert_ne!(derive("a", b"bc"), derive("ab", b"c"));
    }
}
