//! Random shares in the stored formats, for tests, benchmarks and fuzzing.

use std::ops::Range;

use curlew_crypto::{COMMITTEE_SIZE, Digest, Element, Extension, Secret, expand_key, packing};
use curlew_messages::codec::Stored;
use curlew_messages::genesis::AuditorId;
use curlew_messages::{Committee, IndexSet, Outcomes};
use curlew_proof::{Holding, RetainedShare};
use curlew_rules::{
    Currency, MemberId, Outcome, PublicTerms, SettlementDate, SizeClass, TransactionKind,
};
use rand::Rng;

use crate::vault::{Columns, Row, RowInfo, Vault};
use crate::{ShareSetHeader, StoredShares};

/// The auditor that holds the generated shares.
pub const OWNER: AuditorId = AuditorId(0);

/// A row in a form that can be compared and printed.
pub type PlainRow = (RowInfo, Vec<Extension>, Vec<Extension>);

/// Copies `row`.
pub fn to_plain_row(row: &Row) -> PlainRow {
    (row.info, row.record.clone(), row.flow.clone())
}

/// Returns all columns of the current rows in `range`.
pub fn scan_rows(vault: &dyn Vault, range: Range<u64>) -> Vec<PlainRow> {
    let mut rows = Vec::new();
    let mut visit = |row| rows.push(to_plain_row(&row));
    vault.scan(range, Columns::All, &mut |_| true, &mut visit).expect("the disk works");
    rows
}

/// Draws a committee from 12 firms of 5 auditors, with [`OWNER`] at a random seat.
pub fn generate_committee(rng: &mut impl Rng) -> Committee {
    let firms = rand::seq::index::sample(rng, 11, COMMITTEE_SIZE);
    let mut auditors: [_; COMMITTEE_SIZE] =
        std::array::from_fn(|seat| 5 * (1 + firms.index(seat) as u16) + rng.random_range(0..5));
    auditors[rng.random_range(0..COMMITTEE_SIZE)] = OWNER.0;
    auditors.map(AuditorId).into()
}

/// Returns `length` random elements.
pub fn generate_vector(rng: &mut impl Rng, length: usize) -> Vec<Extension> {
    let mut words = vec![Element::ZERO; 2 * length];
    expand_key(&Secret::from(rng.random::<[u8; 32]>()), &mut words);
    Extension::from_words(&words).to_vec()
}

/// Returns the archive record of a batch that was ordered at `height`, with shares at `indices`.
pub fn generate_archive_record(
    rng: &mut impl Rng,
    height: u64,
    indices: IndexSet,
    member_count: u8,
    size_classes: &[SizeClass],
) -> Vec<u8> {
    let (mut transactions, mut shares) = (Vec::new(), Vec::new());
    for _ in indices.iter() {
        let size_class = size_classes[rng.random_range(0..size_classes.len())];
        let terms = PublicTerms {
            currency: Currency([*b"EUR", *b"USD", *b"GBP"][rng.random_range(0..3)]),
            settlement_date: SettlementDate(rng.random_range(20_000..20_002)),
            size_class,
            kind: TransactionKind::Payment,
        };
        let committee = generate_committee(rng);
        let seat = u8::from(committee.find_seat(OWNER).expect("the owner has a seat"));
        shares.extend([(size_class as u8) << 4 | 1 << 3 | seat, member_count - 1]);
        if seat <= 3 {
            shares.extend(rng.random::<[u8; 32]>());
        } else {
            let length = 1 + size_class.key_count() + usize::from(member_count);
            let vector = generate_vector(rng, length + 2);
            packing::pack(Extension::as_words(&vector), &mut shares);
        }
        transactions.push((terms, committee));
    }
    let member = MemberId(rng.random_range(0..member_count));
    let header = ShareSetHeader {
        height,
        member,
        policy_version: 1,
        proof_root: Digest([0; 32]),
        indices,
        #[cfg(feature = "next-protocol")]
        roster_version: None,
    };
    let mut failures = Outcomes::default();
    for index in indices.iter().filter(|_| rng.random_ratio(1, 50)) {
        failures.insert(index, Outcome::IllFormed);
    }
    let (missing, is_recorded_as_lost) = Default::default();
    StoredShares { header, transactions, missing, failures, shares: &shares, is_recorded_as_lost }
        .to_stored()
}

/// Returns an open record with the shares of `archive_record`. Its answers are not valid.
pub fn generate_open_record(archive_record: &[u8]) -> Vec<u8> {
    let stored = StoredShares::from_stored(archive_record).expect("the record is well-formed");
    let (mut input, mut shares) = (stored.shares, Vec::new());
    while let Ok(share) = RetainedShare::read(&mut input) {
        share.write(&mut shares);
        shares.extend([0; Holding::PENDING_LENGTH]);
    }
    StoredShares { shares: &shares, ..stored }.to_stored()
}

/// Returns a row of `generation` with the terms and lengths of `row`, and another committee.
pub fn generate_successor(rng: &mut impl Rng, row: &Row, generation: u64) -> Row {
    Row {
        info: RowInfo { generation, committee: generate_committee(rng), ..row.info },
        record: generate_vector(rng, row.record.len()),
        flow: generate_vector(rng, row.flow.len()),
    }
}
