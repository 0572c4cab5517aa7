//! The canonical encoding of a policy. Integers are little-endian.
//!
//! | field | type |
//! | --- | --- |
//! | version | `u8` |
//! | member count | `u16` |
//! | key count of the minimum size class | `u8` |
//! | limit row count | `u32` |
//! | each row, by ascending scope | currency, member and counterparty (`u16`: 0 for `*`, else index + 1), two `u64` limits |
//! | each of the 4,096 buckets | key count (`u16`), ascending `u64` fingerprints |
//! | exemption count | `u32` |
//! | each exemption, by ascending key | bucket (`u16`), fingerprint (`u64`), 1 if it is listed or else 0 (`u8`) |
//! | to the end, each member whose eligibility is restricted, by ascending index | index (`u8`), first date (`u16`), and a `u8`: 0, 1 if it is removed, or 2 if it is removed and its last date (`u16`) follows |
//!
//! The 2 highest bits of a listed key's fingerprint are its [`KeyBasis`]: 0 if unclassified, 1 if stated and 2 if
//! guessed. Version 1 has only 0, and ends after the buckets.

use super::{
    Eligibility, Exemption, LimitRow, MAX_EXEMPT_KEY_COUNT, MAX_LIMIT_ROW_COUNT, MAX_POLICY_BYTES,
    MAX_SANCTIONS_KEY_COUNT,
};
use crate::PolicyError::{self, InvalidEncoding};
use crate::{
    BUCKET_COUNT, Currency, KeyBasis, ListedKey, MAX_MEMBER_COUNT, MemberId, Policy, ScreeningKey,
    SettlementDate, SizeClass,
};

pub(super) const VERSION: u8 = 2;

/// Indexed by the bits of a fingerprint from [`BASIS_SHIFT`] on.
const BASES: [KeyBasis; 3] = [KeyBasis::Unclassified, KeyBasis::Stated, KeyBasis::Guessed];
const BASIS_SHIFT: u32 = 62;

const fn compute_encoded_length(row_count: usize, key_count: usize, exempt_count: usize) -> usize {
    12 + 23 * row_count + 2 * BUCKET_COUNT + 8 * key_count + 11 * exempt_count
}

const _: () = assert!(
    compute_encoded_length(MAX_LIMIT_ROW_COUNT, MAX_SANCTIONS_KEY_COUNT, MAX_EXEMPT_KEY_COUNT)
        + 6 * MAX_MEMBER_COUNT
        <= MAX_POLICY_BYTES
);

pub(super) fn encode_limit_row(row: &LimitRow, bytes: &mut Vec<u8>) {
    bytes.extend(row.currency.0);
    for member in [row.member, row.counterparty] {
        bytes.extend(member.map_or(0, |id| u16::from(id.0) + 1).to_le_bytes());
    }
    bytes.extend(row.transaction_limit.to_le_bytes());
    bytes.extend(row.daily_limit.to_le_bytes());
}

pub(super) fn encode_key(listed: &ListedKey, bytes: &mut Vec<u8>) {
    bytes.extend(listed.key.bucket.to_le_bytes());
    bytes.extend(encode_fingerprint(listed));
}

fn encode_fingerprint(ListedKey { key, basis }: &ListedKey) -> [u8; 8] {
    let code = BASES.iter().position(|it| it == basis).expect("BASES has every basis");
    (key.fingerprint | (code as u64) << BASIS_SHIFT).to_le_bytes()
}

fn decode_key(bucket: u16, bytes: [u8; 8]) -> Result<ListedKey, PolicyError> {
    let word = u64::from_le_bytes(bytes);
    let &basis =
        BASES.get((word >> BASIS_SHIFT) as usize).ok_or(PolicyError::InvalidSanctionsKey)?;
    Ok(ListedKey { key: ScreeningKey { bucket, fingerprint: word % (1 << BASIS_SHIFT) }, basis })
}

impl Policy {
    /// Whether the policy has the encoding version that [`Policy::new`] gives.
    pub fn has_current_encoding(&self) -> bool {
        self.encoding_version == VERSION
    }

    /// Returns the policy's only encoding, of at most [`MAX_POLICY_BYTES`].
    pub fn encode(&self) -> Vec<u8> {
        let length = compute_encoded_length(
            self.limit_rows.len(),
            self.sanctions_keys.len(),
            self.exemptions.len(),
        );
        let mut bytes = Vec::with_capacity(length);
        bytes.push(self.encoding_version);
        bytes.extend((self.member_count as u16).to_le_bytes());
        bytes.push(self.minimum_size_class.key_count() as u8);
        bytes.extend((self.limit_rows.len() as u32).to_le_bytes());
        self.limit_rows.iter().for_each(|row| encode_limit_row(row, &mut bytes));
        let mut keys = self.iter_active_keys();
        for bounds in self.bucket_starts.windows(2) {
            let key_count = bounds[1] - bounds[0];
            bytes.extend((key_count as u16).to_le_bytes());
            for key in keys.by_ref().take(key_count as usize) {
                bytes.extend(encode_fingerprint(&key));
            }
        }
        if self.encoding_version == 1 {
            return bytes;
        }
        bytes.extend((self.exemptions.len() as u32).to_le_bytes());
        for &Exemption { key, basis } in &self.exemptions {
            encode_key(&ListedKey { key, basis: basis.unwrap_or(BASES[0]) }, &mut bytes);
            bytes.push(basis.is_some().into());
        }
        debug_assert_eq!(bytes.len(), length);
        for (&eligibility, index) in self.eligibilities.iter().zip(0..=u8::MAX) {
            if eligibility != Eligibility::UNRESTRICTED {
                let [low, high] = eligibility.first_date.0.to_le_bytes();
                let last_date = eligibility.last_date.filter(|_| eligibility.is_removed);
                let flag = u8::from(eligibility.is_removed) + u8::from(last_date.is_some());
                bytes.extend([index, low, high, flag]);
                bytes.extend(last_date.iter().flat_map(|date| date.0.to_le_bytes()));
            }
        }
        bytes
    }

    /// Decodes the output of [`Policy::encode`] and rejects all other bytes.
    pub fn decode(bytes: &[u8]) -> Result<Self, PolicyError> {
        if bytes.len() > MAX_POLICY_BYTES {
            return Err(InvalidEncoding("it is longer than 16 MiB"));
        }
        let mut decoder = Decoder(bytes);
        let [version] = decoder.read_array()?;
        if !(1..=VERSION).contains(&version) {
            return Err(PolicyError::UnsupportedVersion(version));
        }
        let member_count = usize::from(u16::from_le_bytes(decoder.read_array()?));
        let [minimum_key_count] = decoder.read_array()?;
        let minimum_size_class = SizeClass::try_from(usize::from(minimum_key_count))
            .map_err(|_| InvalidEncoding("the minimum size class is unknown"))?;
        let row_count = u32::from_le_bytes(decoder.read_array()?);
        let rows: Vec<_> =
            (0..row_count).map(|_| decoder.read_limit_row()).collect::<Result<_, _>>()?;
        let keys = decoder.read_buckets()?;
        if version == 1 && keys.iter().any(|it| it.basis != KeyBasis::Unclassified) {
            return Err(PolicyError::InvalidSanctionsKey);
        }
        let exemptions = if version == 1 { Vec::new() } else { decoder.read_exemptions()? };
        let restrictions = if version == 1 { Vec::new() } else { decoder.read_restrictions()? };
        if !decoder.0.is_empty() {
            return Err(InvalidEncoding("it has trailing bytes"));
        }
        if !rows.is_sorted_by(|left, right| left.scope() < right.scope())
            || !keys.is_sorted_by(|left, right| left.key < right.key)
        {
            return Err(InvalidEncoding("rows or keys are not in strictly ascending order"));
        }
        let mut policy = Self::from_sorted(member_count, rows, keys, minimum_size_class)?;
        policy.set_exemptions(exemptions)?;
        for (index, eligibility) in restrictions {
            *(policy.eligibilities.get_mut(usize::from(index)))
                .ok_or(InvalidEncoding("a restricted member is outside the membership"))? =
                eligibility;
        }
        policy.encoding_version = version;
        policy.digest = Self::compute_digest(bytes);
        Ok(policy)
    }
}

/// The bytes that remain to be decoded.
struct Decoder<'a>(&'a [u8]);

impl<'a> Decoder<'a> {
    fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], PolicyError> {
        self.0.split_off(..length).ok_or(InvalidEncoding("it is truncated"))
    }

    fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], PolicyError> {
        Ok(self.read_bytes(LENGTH)?.try_into().expect("the slice has LENGTH bytes"))
    }

    fn read_member(&mut self) -> Result<Option<MemberId>, PolicyError> {
        let index = u16::from_le_bytes(self.read_array()?).checked_sub(1);
        (index.map(|index| u8::try_from(index).map(MemberId)).transpose())
            .map_err(|_| InvalidEncoding("a member index is above 255"))
    }

    fn read_limit_row(&mut self) -> Result<LimitRow, PolicyError> {
        Ok(LimitRow {
            currency: Currency(self.read_array()?),
            member: self.read_member()?,
            counterparty: self.read_member()?,
            transaction_limit: u64::from_le_bytes(self.read_array()?),
            daily_limit: u64::from_le_bytes(self.read_array()?),
        })
    }

    fn read_exemptions(&mut self) -> Result<Vec<Exemption>, PolicyError> {
        let exemption_count = u32::from_le_bytes(self.read_array()?);
        let read_exemption = |_| {
            let bucket = u16::from_le_bytes(self.read_array()?);
            let ListedKey { key, basis } = decode_key(bucket, self.read_array()?)?;
            match self.read_array()? {
                [0] if basis == BASES[0] => Ok(Exemption { key, basis: None }),
                [0] => Err(PolicyError::InvalidSanctionsKey),
                [1] => Ok(Exemption { key, basis: Some(basis) }),
                _ => Err(InvalidEncoding("the flag of an exemption is neither 0 nor 1")),
            }
        };
        (0..exemption_count).map(read_exemption).collect()
    }

    /// Reads the index and the eligibility of each restricted member.
    fn read_restrictions(&mut self) -> Result<Vec<(u8, Eligibility)>, PolicyError> {
        let mut restrictions = Vec::new();
        while let Ok([index, low, high, flag]) = self.read_array() {
            let first_date = SettlementDate(u16::from_le_bytes([low, high]));
            let last_date = (flag == 2).then(|| self.read_array()).transpose()?;
            let last_date = last_date.map(|bytes| SettlementDate(u16::from_le_bytes(bytes)));
            let eligibility = Eligibility { first_date, is_removed: flag > 0, last_date };
            let is_ascending = restrictions.last().is_none_or(|&(last, _)| last < index);
            if flag > 2 || eligibility == Eligibility::UNRESTRICTED || !is_ascending {
                return Err(InvalidEncoding("the restricted members are not in canonical form"));
            }
            restrictions.push((index, eligibility));
        }
        Ok(restrictions)
    }

    fn read_buckets(&mut self) -> Result<Vec<ListedKey>, PolicyError> {
        let mut keys = Vec::with_capacity(self.0.len() / 8);
        for bucket in 0..BUCKET_COUNT as u16 {
            let key_count = usize::from(u16::from_le_bytes(self.read_array()?));
            let (words, _) = self.read_bytes(8 * key_count)?.as_chunks();
            for &word in words {
                keys.push(decode_key(bucket, word)?);
            }
        }
        Ok(keys)
    }
}
