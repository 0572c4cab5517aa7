//! The public size of a transaction.
//!
//! A payment's number of screening keys follows from its parties, and so can name its receiver. A member
//! therefore pads all of its payments to one class.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{MAX_SCREENING_KEY_COUNT, Payment, PaymentError, PaymentFault, Policy};

/// The number of screening keys that a transaction carries, padding included. Classes are ordered
/// by that number; the order of the variants is their encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SizeClass {
    /// 2 keys.
    Two,
    /// 6 keys.
    Six,
    /// 12 keys.
    Twelve,
    /// 8 keys.
    Eight,
    /// 24 keys.
    TwentyFour,
    /// 48 keys.
    FortyEight,
}

impl SizeClass {
    /// Every class, indexed by its encoding.
    pub const ALL: [Self; 6] =
        [Self::Two, Self::Six, Self::Twelve, Self::Eight, Self::TwentyFour, Self::FortyEight];

    /// The class of [`MAX_SCREENING_KEY_COUNT`] keys.
    pub const LARGEST: Self = Self::FortyEight;

    /// The class of a member that has configured none. It holds a cross-border pacs.008 transaction with an
    /// ultimate party and an intermediary. See journal/bugs/0.5.0/reaudit-misses-unstored-keys.md.
    pub const DEFAULT: Self = Self::TwentyFour;

    /// The number of screening keys in the class.
    pub const fn key_count(self) -> usize {
        match self {
            Self::Two => 2,
            Self::Six => 6,
            Self::Eight => 8,
            Self::Twelve => 12,
            Self::TwentyFour => 24,
            Self::FortyEight => MAX_SCREENING_KEY_COUNT,
        }
    }

    /// Returns the smallest class that holds `key_count` keys.
    pub fn find_smallest(key_count: usize) -> Option<Self> {
        Self::ALL.into_iter().filter(|size_class| size_class.key_count() >= key_count).min()
    }
}

/// A number of screening keys that is no [`SizeClass`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("size class is {0}, expected 2, 6, 8, 12, 24 or 48")]
pub struct UnknownSizeClass(usize);

impl TryFrom<usize> for SizeClass {
    type Error = UnknownSizeClass;

    fn try_from(key_count: usize) -> Result<Self, UnknownSizeClass> {
        let size_class = Self::ALL.into_iter().find(|it| it.key_count() == key_count);
        size_class.ok_or(UnknownSizeClass(key_count))
    }
}

impl Ord for SizeClass {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key_count().cmp(&other.key_count())
    }
}

impl PartialOrd for SizeClass {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Policy {
    /// Returns the [`Payment::size_class`] of a new `payment` whose member has `member_class`. It includes
    /// this policy's minimum, so that a lower one does not tell the payments in flight apart.
    pub fn select_size_class(
        &self,
        payment: &Payment,
        member_class: SizeClass,
        allows_larger_class: bool,
    ) -> Result<SizeClass, PaymentError> {
        let size_class = member_class.max(self.minimum_size_class());
        let required_class = self.get_public_terms(payment)?.size_class;
        if required_class > size_class && !allows_larger_class {
            let fault = PaymentFault::SizeClassExceeded { size_class, required_class };
            return Err(PaymentError::new("size_class", fault));
        }
        Ok(size_class.max(required_class))
    }

    /// Whether only its candidates exceed the class that was selected for `payment`. They count from
    /// [`KeyEncoding::V5`](crate::KeyEncoding::V5) on, which can take effect after the selection.
    pub fn has_outgrown_size_class(&self, payment: &Payment) -> bool {
        let key_count = payment.size_class.max(self.minimum_size_class()).key_count();
        (self.get_screening_keys(payment).len()..self.count_needed_keys(payment))
            .contains(&key_count)
    }

    /// Returns `payment` in each size class that its transaction can have under this policy, the likeliest
    /// first. The class is no part of the content, so only the ledger's record tells which one it has.
    pub fn iter_paddings(&self, payment: &Payment) -> impl Iterator<Item = Payment> {
        // Members that joined before release 0.5.0 have 12 keys by default.
        const LIKELY_CLASSES: [SizeClass; 2] = [SizeClass::DEFAULT, SizeClass::Twelve];
        let other_classes = SizeClass::ALL.into_iter().filter(|it| !LIKELY_CLASSES.contains(it));
        (LIKELY_CLASSES.into_iter().chain(other_classes))
            .map(|size_class| Payment { size_class, ..payment.clone() })
            .filter(|it| {
                self.get_public_terms(it).is_ok_and(|terms| terms.size_class == it.size_class)
            })
    }
}
