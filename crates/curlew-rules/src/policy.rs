//! A policy: the limits and the sanctions list that payments are audited against.

mod codec;
mod difference;
mod eligibility;
mod exemptions;
mod key_filter;

use std::collections::BTreeMap;
use std::fmt;

use curlew_crypto::{Digest, Hasher};
pub use difference::{PartDifference, PolicyDifference, PolicyPart};
pub use eligibility::Eligibility;
pub use exemptions::{Exemption, MAX_EXEMPT_KEY_COUNT};

use self::key_filter::KeyFilter;
use crate::parties::KeyArray;
use crate::{
    BUCKET_COUNT, Currency, KeyBasis, ListedKey, MAX_AMOUNT, MAX_MEMBER_COUNT, MemberId, Outcome,
    Payment, PaymentError, PaymentFault, PublicTerms, ScreeningKey, SizeClass, TransactionKind,
};

/// The most bytes in an encoded policy.
pub const MAX_POLICY_BYTES: usize = 16 << 20;

/// The most distinct keys in a sanctions list.
pub const MAX_SANCTIONS_KEY_COUNT: usize = 1_000_000;

/// The most limit rows in a policy.
pub const MAX_LIMIT_ROW_COUNT: usize = 350_000;

/// The most keys in one bucket; every share grows with the largest bucket. The buckets of a full
/// list have a mean of 244 keys and a standard deviation of 16, so only a crafted list gets here.
pub const MAX_BUCKET_SIZE: usize = 384;

/// The limits of one sender and receiver in one currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LimitRow {
    /// The sending member, or `None` for `*`.
    pub member: Option<MemberId>,
    /// The receiving member, or `None` for `*`.
    pub counterparty: Option<MemberId>,
    /// The currency of both limits.
    pub currency: Currency,
    /// The largest payment that passes, in minor units.
    pub transaction_limit: u64,
    /// The largest daily total that passes, in minor units.
    pub daily_limit: u64,
}

impl LimitRow {
    /// What the row applies to. Within a currency, scopes sort in ascending precedence.
    pub fn scope(&self) -> (Currency, Option<MemberId>, Option<MemberId>) {
        (self.currency, self.member, self.counterparty)
    }
}

/// The parts do not form a policy, or the bytes do not encode one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PolicyError {
    /// There are no members, or too many.
    #[error("member count is {0}, expected 1..={MAX_MEMBER_COUNT}")]
    MemberCount(usize),
    /// There are too many limit rows.
    #[error("policy has {0} limit rows, expected at most {MAX_LIMIT_ROW_COUNT}")]
    TooManyLimitRows(usize),
    /// A limit row names a member that does not exist.
    #[error("a limit row names member index {0}, which is outside the membership")]
    UnknownMember(u8),
    /// A limit row is in a currency that no payment can have.
    #[error("a limit row names {0:?}, which is not a currency with minor units")]
    UnknownCurrency(Currency),
    /// Two rows have the same scope and different limits.
    #[error("two limit rows in {0} give different limits to the same member and counterparty")]
    ConflictingLimitRows(Currency),
    /// The list is too long.
    #[error("sanctions list has {0} distinct keys, expected at most {MAX_SANCTIONS_KEY_COUNT}")]
    TooManySanctionsKeys(usize),
    /// There are too many exemptions.
    #[error("policy has {0} exempt keys, expected at most {MAX_EXEMPT_KEY_COUNT}")]
    TooManyExemptKeys(usize),
    /// A key cannot be the hash of a party.
    #[error("a sanctions key has a bucket or fingerprint out of range")]
    InvalidSanctionsKey,
    /// The list is too uneven.
    #[error("a sanctions bucket has {0} keys, expected at most {MAX_BUCKET_SIZE}")]
    BucketTooLarge(usize),
    /// The encoding is of another version.
    #[error("policy encoding version is {0}, expected 1..={expected}", expected = codec::VERSION)]
    UnsupportedVersion(u8),
    /// The bytes are not the output of [`Policy::encode`].
    #[error("policy encoding is invalid: {0}")]
    InvalidEncoding(&'static str),
}

/// The validated limits and sanctions list of one policy version.
///
/// A pair of members that no row of a currency covers has limits of 0 in that currency.
#[derive(Clone, PartialEq, Eq)]
pub struct Policy {
    /// A decoded policy keeps the version of its encoding, which its digest covers.
    encoding_version: u8,
    member_count: usize,
    minimum_size_class: SizeClass,
    limit_rows: Vec<LimitRow>,
    currencies: Vec<Currency>,
    /// Indexed by currency, member and counterparty.
    transaction_limits: Vec<u64>,
    /// Indexed like `transaction_limits`.
    daily_limits: Vec<u64>,
    sanctions_keys: Vec<ScreeningKey>,
    /// Indexed like `sanctions_keys`.
    key_bases: Vec<KeyBasis>,
    /// The index of each bucket's first key, and then the number of keys.
    bucket_starts: Vec<u32>,
    key_filter: KeyFilter,
    largest_bucket_size: usize,
    exemptions: Vec<Exemption>,
    /// By member.
    eligibilities: Vec<Eligibility>,
    digest: Digest,
}

impl Policy {
    /// Like [`Self::from_listed_keys`], with keys that are [`KeyBasis::Unclassified`].
    pub fn new(
        member_count: usize,
        limit_rows: impl IntoIterator<Item = LimitRow>,
        sanctions_keys: impl IntoIterator<Item = ScreeningKey>,
        minimum_size_class: SizeClass,
    ) -> Result<Self, PolicyError> {
        let keys = KeyBasis::Unclassified.label_keys(sanctions_keys);
        Self::from_listed_keys(member_count, limit_rows, keys, minimum_size_class)
    }

    /// Builds a policy without exemptions, in which every member is eligible on every date. The order
    /// and repetitions of `limit_rows` and `listed_keys` have no effect.
    pub fn from_listed_keys(
        member_count: usize,
        limit_rows: impl IntoIterator<Item = LimitRow>,
        mut listed_keys: Vec<ListedKey>,
        minimum_size_class: SizeClass,
    ) -> Result<Self, PolicyError> {
        let mut rows_by_scope = BTreeMap::new();
        for row in limit_rows {
            if *rows_by_scope.entry(row.scope()).or_insert(row) != row {
                return Err(PolicyError::ConflictingLimitRows(row.currency));
            }
        }
        let limit_rows = rows_by_scope.into_values().collect();
        listed_keys.sort_unstable();
        listed_keys.dedup_by_key(|it| it.key);
        let mut policy =
            Self::from_sorted(member_count, limit_rows, listed_keys, minimum_size_class)?;
        policy.digest = Self::compute_digest(&policy.encode());
        Ok(policy)
    }

    /// Validates and indexes strictly ascending rows and keys. The caller sets the digest.
    fn from_sorted(
        member_count: usize,
        limit_rows: Vec<LimitRow>,
        listed_keys: Vec<ListedKey>,
        minimum_size_class: SizeClass,
    ) -> Result<Self, PolicyError> {
        let (sanctions_keys, key_bases): (Vec<_>, _) =
            listed_keys.into_iter().map(|it| (it.key, it.basis)).unzip();
        check_limit_rows(member_count, &limit_rows)?;
        let largest_bucket_size = check_sanctions_keys(&sanctions_keys)?;
        let (mut currencies, mut transaction_limits, mut daily_limits) =
            (Vec::new(), Vec::new(), Vec::new());
        for rows in limit_rows.chunk_by(|left, right| left.currency == right.currency) {
            currencies.push(rows[0].currency);
            let get_transaction_limit = |row: &LimitRow| row.transaction_limit.min(MAX_AMOUNT);
            transaction_limits.extend(build_limit_table(member_count, rows, get_transaction_limit));
            daily_limits.extend(build_limit_table(member_count, rows, |row| row.daily_limit));
        }
        let find_start = |bucket| sanctions_keys.partition_point(|key| key.bucket < bucket) as u32;
        Ok(Self {
            bucket_starts: (0..=BUCKET_COUNT as u16).map(find_start).collect(),
            key_filter: KeyFilter::new(&sanctions_keys),
            member_count,
            minimum_size_class,
            limit_rows,
            currencies,
            transaction_limits,
            daily_limits,
            sanctions_keys,
            key_bases,
            largest_bucket_size,
            encoding_version: codec::VERSION,
            exemptions: Vec::new(),
            eligibilities: vec![Eligibility::UNRESTRICTED; member_count],
            digest: Digest([0; 32]),
        })
    }

    /// Returns the digest of the policy that `encoded_policy` encodes, without decoding it.
    pub fn compute_digest(encoded_policy: &[u8]) -> Digest {
        Digest::compute("curlew/policy", encoded_policy)
    }

    /// The hash of the encoding.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The number of members that the limits are indexed by, removed ones included.
    pub fn member_count(&self) -> usize {
        self.member_count
    }

    /// The smallest size class that a transaction may have.
    pub fn minimum_size_class(&self) -> SizeClass {
        self.minimum_size_class
    }

    /// The limit rows, sorted by scope.
    pub fn limit_rows(&self) -> &[LimitRow] {
        &self.limit_rows
    }

    /// The currencies that have limits, sorted.
    pub fn currencies(&self) -> &[Currency] {
        &self.currencies
    }

    /// The listed keys that are not exempt, sorted and distinct.
    pub fn sanctions_keys(&self) -> &[ScreeningKey] {
        &self.sanctions_keys
    }

    /// The most listed keys that share a bucket, at most [`MAX_BUCKET_SIZE`].
    pub fn largest_bucket_size(&self) -> usize {
        self.largest_bucket_size
    }

    /// Whether `key` is on the sanctions list.
    #[inline]
    pub fn is_listed(&self, key: ScreeningKey) -> bool {
        self.get_basis(key).is_some()
    }

    /// Returns the basis of `key` if it is on the sanctions list.
    #[inline]
    pub fn get_basis(&self, key: ScreeningKey) -> Option<KeyBasis> {
        self.key_filter.may_contain(key).then(|| self.search_bucket(key)).flatten()
    }

    fn search_bucket(&self, key: ScreeningKey) -> Option<KeyBasis> {
        let &[start, end] = self.bucket_starts.get(key.bucket.into()..)?.first_chunk()?;
        let offset = self.sanctions_keys[start as usize..end as usize].binary_search(&key).ok()?;
        Some(self.key_bases[start as usize + offset])
    }

    /// Returns [`Self::sanctions_keys`] with their bases.
    fn iter_active_keys(&self) -> impl Iterator<Item = ListedKey> {
        let pairs = self.sanctions_keys.iter().zip(&self.key_bases);
        pairs.map(|(&key, &basis)| ListedKey { key, basis })
    }

    /// Returns the transaction limits of `member`, indexed by counterparty and clamped to
    /// [`MAX_AMOUNT`], or `None` if `member` is unknown or `currency` has no limits.
    pub fn get_transaction_limits(&self, member: MemberId, currency: Currency) -> Option<&[u64]> {
        self.get_table_row(&self.transaction_limits, member, currency)
    }

    /// Returns the limits that a transaction of `kind` is compared with. Every part of a statement
    /// is within them, so that its verdict says nothing about a balance.
    pub fn get_applicable_limits(
        &self,
        kind: TransactionKind,
        member: MemberId,
        currency: Currency,
    ) -> Option<&[u64]> {
        static UNLIMITED: [u64; MAX_MEMBER_COUNT] = [MAX_AMOUNT; MAX_MEMBER_COUNT];
        match kind {
            TransactionKind::Payment => self.get_transaction_limits(member, currency),
            TransactionKind::Statement { .. } => {
                (usize::from(member.0) < self.member_count).then(|| &UNLIMITED[..self.member_count])
            }
        }
    }

    /// Returns the daily limits of `member`, indexed by counterparty. They are 0 where no row
    /// applies, as in a currency that this version no longer has.
    pub fn get_daily_limits(&self, member: MemberId, currency: Currency) -> &[u64] {
        static ZEROS: [u64; MAX_MEMBER_COUNT] = [0; MAX_MEMBER_COUNT];
        self.get_table_row(&self.daily_limits, member, currency)
            .unwrap_or(&ZEROS[..self.member_count])
    }

    /// Returns a digest that changes only with the currencies and their daily limits.
    pub fn compute_daily_limits_digest(&self) -> Digest {
        let mut hasher = Hasher::new("policy/daily-limits");
        let tables = self.daily_limits.chunks(self.member_count.pow(2));
        for (currency, table) in self.currencies.iter().zip(tables) {
            hasher.update(currency.0);
            table.iter().for_each(|limit| hasher.update(limit.to_le_bytes()));
        }
        hasher.finish()
    }

    fn get_table_row<'a>(
        &self,
        tables: &'a [u64],
        member: MemberId,
        currency: Currency,
    ) -> Option<&'a [u64]> {
        let currency_index = self.currencies.binary_search(&currency).ok()?;
        let table = tables.chunks(self.member_count.pow(2)).nth(currency_index)?;
        table.chunks(self.member_count).nth(usize::from(member.0))
    }

    /// Returns the required keys of `payment`. Under encoding version 1, earlier
    /// releases had only the exact keys, on which their commitments and advices depend.
    pub fn get_screening_keys<'a>(&self, payment: &'a Payment) -> &'a [ScreeningKey] {
        match self.encoding_version {
            1 if payment.screening_keys.is_earlier_encoding() => {
                payment.screening_keys.exact_keys()
            }
            _ => &payment.screening_keys,
        }
    }

    /// Returns the fewest keys in a size class of `payment`. They do not depend on the list.
    pub fn count_needed_keys(&self, payment: &Payment) -> usize {
        self.get_screening_keys(payment).len() + payment.screening_keys.count_candidate_slots()
    }

    /// Whether a key of `payment` or one of its [candidates](crate::PaymentKeys::candidates) is listed.
    pub fn has_listed_party(&self, payment: &Payment) -> bool {
        let mut keys =
            self.get_screening_keys(payment).iter().chain(payment.screening_keys.candidates());
        keys.any(|&key| self.is_listed(key))
    }

    /// Returns the `key_count` keys of a transaction of `payment`: [`Self::get_screening_keys`], its first
    /// listed candidate, the other candidates that fit, so that a re-audit finds them, and then padding.
    ///
    /// [`Self::count_needed_keys`] has room for the listed candidate and the likely ones. Only before
    /// [`KeyEncoding::V5`](crate::KeyEncoding::V5) can the required keys fill a class; a candidate that decides the verdict then
    /// replaces the last one.
    pub fn pad_screening_keys(&self, payment: &Payment, key_count: usize) -> KeyArray {
        let mut keys =
            KeyArray::from_iter(self.get_screening_keys(payment).iter().copied().take(key_count));
        let candidates = payment.screening_keys.candidates();
        let listed_candidate = candidates.iter().find(|&&key| self.is_listed(key));
        if listed_candidate.is_some()
            && keys.len() == key_count
            && !keys.iter().any(|&key| self.is_listed(key))
        {
            keys.pop();
        }
        for &candidate in listed_candidate.into_iter().chain(candidates) {
            // The proof cannot represent two keys with one fingerprint.
            if keys.len() < key_count
                && keys.iter().all(|key| key.fingerprint != candidate.fingerprint)
            {
                keys.push(candidate);
            }
        }
        keys.extend(std::iter::repeat_n(ScreeningKey::PADDING, key_count - keys.len()));
        keys
    }

    /// Returns how many keys and candidates of `payment` a transaction with `key_count` keys lacks. If it
    /// lacks none, every re-audit equals a complete screening.
    pub fn count_unstored_keys(&self, payment: &Payment, key_count: usize) -> usize {
        let stored_keys = self.pad_screening_keys(payment, key_count);
        let keys = payment.screening_keys.iter().chain(payment.screening_keys.candidates());
        keys.filter(|key| !stored_keys.contains(key)).count()
    }

    /// Whether earlier releases gave a transaction under this policy variant keys, which include those of address lines.
    pub fn has_variant_keys(&self) -> bool {
        self.encoding_version > 1
    }

    /// Returns what is public about `payment`, with the smallest size class that fits, and that both
    /// the payment and this policy allow.
    pub fn get_public_terms(&self, payment: &Payment) -> Result<PublicTerms, PaymentError> {
        self.get_payment_limit(payment)?;
        payment.screening_keys.check_capacity()?;
        let minimum_class = self.minimum_size_class.max(payment.size_class);
        let key_count = self.count_needed_keys(payment).max(minimum_class.key_count());
        let size_class = match SizeClass::find_smallest(key_count) {
            // Commitments bind the class, and version 1 had none between 6 and 12 keys.
            Some(SizeClass::Eight) if self.encoding_version == 1 => SizeClass::Twelve,
            size_class => size_class.expect("the largest size class holds every payment"),
        };
        let Payment { kind, currency, settlement_date, .. } = *payment;
        Ok(PublicTerms { kind, currency, settlement_date, size_class })
    }

    /// Evaluates the rules in plaintext. A committee reaches the same outcome on shares.
    pub fn evaluate(&self, payment: &Payment) -> Result<Outcome, PaymentError> {
        let limit = self.get_payment_limit(payment)?;
        if !(1..=MAX_AMOUNT).contains(&payment.amount) || self.check_eligibility(payment).is_err() {
            return Ok(Outcome::IllFormed);
        }
        Ok(Outcome::WellFormed {
            counterparty_limit: payment.amount <= limit,
            sanctions: !self.has_listed_party(payment),
        })
    }

    /// Returns the counterparty limit of `payment`, whether or not its members are still eligible.
    pub fn get_payment_limit(&self, payment: &Payment) -> Result<u64, PaymentError> {
        for (field, id) in [("member", payment.member), ("counterparty", payment.counterparty)] {
            if usize::from(id.0) >= self.member_count {
                return Err(PaymentError::new(field, PaymentFault::UnknownMember));
            }
        }
        let keys = self.get_screening_keys(payment);
        let has_collision = |(index, key): (usize, &ScreeningKey)| {
            let collides = |it: &ScreeningKey| it.fingerprint == key.fingerprint && it != key;
            collides(&ScreeningKey::PADDING) || keys[..index].iter().any(collides)
        };
        if keys.iter().enumerate().any(has_collision) {
            return Err(PaymentError::new("screening_keys", PaymentFault::FingerprintCollision));
        }
        let limits = self
            .get_applicable_limits(payment.kind, payment.member, payment.currency)
            .ok_or(PaymentError::new(
                "currency",
                PaymentFault::CurrencyWithoutLimits(payment.currency),
            ))?;
        Ok(limits[usize::from(payment.counterparty.0)])
    }
}

impl fmt::Debug for Policy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("Policy"))
            .field("digest", &self.digest)
            .field("limit_row_count", &self.limit_rows.len())
            .field("sanctions_key_count", &self.sanctions_keys.len())
            .finish_non_exhaustive()
    }
}

fn check_limit_rows(member_count: usize, rows: &[LimitRow]) -> Result<(), PolicyError> {
    if !(1..=MAX_MEMBER_COUNT).contains(&member_count) {
        return Err(PolicyError::MemberCount(member_count));
    }
    if rows.len() > MAX_LIMIT_ROW_COUNT {
        return Err(PolicyError::TooManyLimitRows(rows.len()));
    }
    for row in rows {
        if let Some(MemberId(index)) = row.member.max(row.counterparty)
            && usize::from(index) >= member_count
        {
            return Err(PolicyError::UnknownMember(index));
        }
        row.currency.get_decimal_count().ok_or(PolicyError::UnknownCurrency(row.currency))?;
    }
    Ok(())
}

/// Checks sorted `keys` and returns the size of their largest bucket.
fn check_sanctions_keys(keys: &[ScreeningKey]) -> Result<usize, PolicyError> {
    if keys.len() > MAX_SANCTIONS_KEY_COUNT {
        return Err(PolicyError::TooManySanctionsKeys(keys.len()));
    }
    if !keys.iter().all(|key| key.is_valid()) {
        return Err(PolicyError::InvalidSanctionsKey);
    }
    let buckets = keys.chunk_by(|left, right| left.bucket == right.bucket);
    match buckets.map(<[_]>::len).max().unwrap_or(0) {
        size @ ..=MAX_BUCKET_SIZE => Ok(size),
        size => Err(PolicyError::BucketTooLarge(size)),
    }
}

/// Expands the sorted `rows` of one currency into a table indexed by member and counterparty. A
/// later row has the higher precedence and overwrites an earlier one.
fn build_limit_table(
    member_count: usize,
    rows: &[LimitRow],
    get_limit: impl Fn(&LimitRow) -> u64,
) -> Vec<u64> {
    let get_indices = |member: Option<MemberId>| match member {
        Some(MemberId(index)) => usize::from(index)..usize::from(index) + 1,
        None => 0..member_count,
    };
    let mut table = vec![0; member_count * member_count];
    for row in rows {
        for member_index in get_indices(row.member) {
            table[member_index * member_count..][get_indices(row.counterparty)]
                .fill(get_limit(row));
        }
    }
    table
}
