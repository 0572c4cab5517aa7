//! What a return and its original have in common besides the link.

use curlew_crypto::Digest;

use crate::normalization::NormalizedText;
use crate::{PaymentRecord, is_placeholder};

/// What a return states about its original.
#[derive(Clone, Default)]
pub struct OriginalTraits {
    /// The possible values of its [`PaymentRecord::hash_main_parties`].
    pub party_digests: Vec<Digest>,
    /// Its [`PaymentRecord::hash_transaction_id`].
    pub transaction_digest: Option<Digest>,
}

/// Returns the name and the identifier of a party, as far as it has them.
fn list_forms<'a>(
    name: Option<&'a str>,
    identifier: &'a str,
) -> impl Iterator<Item = &'a str> + Clone {
    name.into_iter().chain([identifier]).filter(|text| !is_placeholder(text))
}

fn hash_parties(debtor: &str, creditor: &str) -> Digest {
    let hash_party = |text| {
        Digest::compute("return/party", NormalizedText::new(text).remove_punctuation().as_bytes()).0
    };
    Digest::compute("return/parties", [debtor, creditor].map(hash_party).concat())
}

impl PaymentRecord {
    /// Identifies the debtor and the creditor, each by its name or else by its identifier.
    pub fn hash_main_parties(&self) -> Digest {
        let debtor = list_forms(self.debtor_name.as_deref(), &self.debtor).next();
        let creditor = list_forms(self.creditor_name.as_deref(), &self.creditor).next();
        hash_parties(debtor.unwrap_or_default(), creditor.unwrap_or_default())
    }

    /// Identifies the last of several `message_references`: the `TxId` of a transfer without a UETR, or the `OrgnlTxId` of a return.
    pub fn hash_transaction_id(&self) -> Option<Digest> {
        let (_, transaction_id) = self.message_references.rsplit_once('/')?;
        (!is_placeholder(transaction_id))
            .then(|| Digest::compute("return/transaction-id", transaction_id))
    }

    /// Returns what the payment states about its original, or nothing unless it is a return.
    pub fn derive_original_traits(&self) -> OriginalTraits {
        if self.original_payment_id.is_none() {
            return OriginalTraits::default();
        }
        let debtors = list_forms(self.creditor_name.as_deref(), &self.creditor);
        let creditors = list_forms(self.debtor_name.as_deref(), &self.debtor);
        let digests =
            debtors.flat_map(|debtor| creditors.clone().map(move |it| hash_parties(debtor, it)));
        OriginalTraits {
            party_digests: digests.collect(),
            transaction_digest: self.hash_transaction_id(),
        }
    }
}
