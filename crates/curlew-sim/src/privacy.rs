//! Searches stored state for amounts and parties.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::{Element, Seat};
use curlew_history::PROMISED_THRESHOLD;
use curlew_messages::codec::Stored;
use curlew_messages::{NodeId, codec};
use curlew_proof::RetainedShare;
use curlew_store::StoredShares;

use crate::{Invariant, Simulation};

/// Long enough that random bytes match no secret in billions of records.
const PATTERN_LENGTH: usize = 7;

/// The prefixes of the usual encodings of secret values.
struct Patterns {
    patterns: BTreeSet<[u8; PATTERN_LENGTH]>,
    /// Indexed by a pattern's first 2 bytes.
    has_prefix: Vec<bool>,
}

impl Patterns {
    fn add_bytes(&mut self, bytes: &[u8]) {
        // The variable-length encoding of 1 fingerprint in 500,000 is too short to search for.
        let Some(&pattern) = bytes.first_chunk() else { return };
        self.has_prefix[get_prefix(&pattern)] = true;
        self.patterns.insert(pattern);
    }

    fn add_number(&mut self, number: u64) {
        self.add_bytes(&number.to_le_bytes());
        self.add_bytes(&number.to_be_bytes()[1..]);
        self.add_bytes(&codec::encode(&number));
    }

    fn is_found_in(&self, bytes: &[u8]) -> bool {
        let mut windows = bytes.array_windows();
        windows.any(|window| self.has_prefix[get_prefix(window)] && self.patterns.contains(window))
    }
}

fn get_prefix(pattern: &[u8; PATTERN_LENGTH]) -> usize {
    u16::from_le_bytes([pattern[0], pattern[1]]).into()
}

/// Returns the value at 0 of the polynomial of least degree through `shares`.
fn interpolate_secret(shares: &[(Seat, Element)]) -> Element {
    let to_point = |seat: Seat| Element::new(u8::from(seat).into());
    let terms = shares.iter().map(|&(seat, share)| {
        let others = shares.iter().filter(|other| other.0 != seat).map(|other| to_point(other.0));
        let (numerator, denominator) = others
            .fold((share, Element::ONE), |(top, bottom), point| {
                (top * point, bottom * (point - to_point(seat)))
            });
        numerator * denominator.invert()
    });
    terms.fold(Element::ZERO, |sum, term| sum + term)
}

impl Simulation {
    pub(crate) fn check_privacy(&mut self) {
        let findings =
            [self.find_plaintext(), self.find_wrong_threshold(), self.find_exposed_outcome()];
        for description in findings.into_iter().flatten() {
            self.report_violation(Invariant::Privacy, description);
        }
    }

    /// Covers the auditors' latest processes.
    fn find_exposed_outcome(&self) -> Option<String> {
        self.network().auditors().find_map(|id| {
            let mut members = self.get_auditor(id)?.statistics().exposed_members.iter();
            let member = members.find(|it| !self.config.faulty_members.contains_key(it))?;
            Some(format!("{id:?} has evaluated a refused transaction of {member:?}"))
        })
    }

    fn find_plaintext(&self) -> Option<String> {
        let mut patterns = Patterns { patterns: BTreeSet::new(), has_prefix: vec![false; 1 << 16] };
        for payment in &self.client.payments {
            patterns.add_number(payment.tagged.payment.amount);
            patterns.add_bytes(payment.record.amount.as_bytes());
            // The keys of listed parties are public.
            let keys = payment.tagged.payment.screening_keys.iter();
            let policies = || self.policies.iter().chain(&self.discarded_policies);
            for key in keys.filter(|&&key| !policies().any(|it| it.is_listed(key))) {
                patterns.add_number(key.fingerprint);
            }
            payment
                .record
                .iter_parties()
                .for_each(|(_, _, text)| patterns.add_bytes(text.as_bytes()));
        }
        let mut shares = self
            .auditors
            .iter()
            .flat_map(|it| it.disk().open.values().chain(it.disk().archive.values()));
        let is_in_index = self.gateways.values().any(|gateway| {
            let writes = gateway.store.lock_writes();
            let mut rows = writes.iter().flatten();
            rows.any(|(_, key, value)| patterns.is_found_in(key) || patterns.is_found_in(value))
        });
        let mut entries = self.consensus.blocks.iter().flat_map(|block| &block.entries);
        let findings = [
            (shares.any(|record| patterns.is_found_in(record)), "an auditor's disk"),
            (is_in_index, "a gateway's index"),
            (entries.any(|entry| patterns.is_found_in(entry)), "a block"),
        ];
        let (_, location) = findings.into_iter().find(|&(is_found, _)| is_found)?;
        Some(format!("{location} holds an amount or a party"))
    }

    /// Checks that the archived shares of each honest member's amount have exactly degree 3.
    fn find_wrong_threshold(&self) -> Option<String> {
        let mut shares_by_position = BTreeMap::<u64, Vec<_>>::new();
        for (batch, record) in self.auditors.iter().flat_map(|node| &node.disk().archive) {
            let StoredShares { header, mut shares, .. } =
                StoredShares::from_stored(record).expect("the auditor encoded the record");
            for index in header.indices.iter() {
                let share =
                    RetainedShare::read(&mut shares).expect("the auditor encoded the share");
                let point = (share.seat(), share.expand_words().record()[0]);
                shares_by_position.entry(batch + index as u64).or_default().push(point);
            }
        }
        self.client.payments.iter().find_map(|submitted| {
            let (position, payment) = (submitted.state?.get_position()?, &submitted.tagged.payment);
            let shares = shares_by_position.get(&position)?.first_chunk::<PROMISED_THRESHOLD>()?;
            let reveals_amount =
                |shares| interpolate_secret(shares) == Element::new(payment.amount);
            let is_honest = !self.config.is_byzantine(NodeId::Gateway(payment.member));
            (is_honest && (!reveals_amount(shares) || reveals_amount(&shares[1..])))
                .then(|| format!("the shares of position {position} do not have threshold 4"))
        })
    }
}
