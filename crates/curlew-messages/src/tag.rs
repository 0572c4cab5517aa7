//! The tags by which a gateway recognizes its member's payments and sessions.

use curlew_crypto::Secret;

curlew_crypto::byte_array!(
    /// An output of a member's keystore PRF, meaningless to everyone else.
    Tag,
    16
);

impl Tag {
    /// Publishes the first half of `secret`, which has no other use.
    pub fn from_secret(secret: &Secret) -> Self {
        Self(*secret.expose().first_chunk().expect("a secret is longer than a tag"))
    }
}
