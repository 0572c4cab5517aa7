//! Collects the parts of a certificate from blocks and votes, and assembles them.

use bytes::Bytes;
use curlew_beacon::BeaconKeyCertificate;
use curlew_crypto::merkle::MerkleTree;
use curlew_crypto::{Digest, THRESHOLD};
use curlew_rules::PublicTerms;
use serde::{Deserialize, Serialize};

use crate::block::{CertifiedBlock, CertifiedEvent, Event, extract_records};
use crate::certificate::{Certificate, Inclusion, Proof, TRANSACTION_CERTIFICATE_VERSION};
use crate::entry::{Entry, EntryBody, TransactionRecord, hash_leaf};
use crate::report::{SignedVote, Tally, Vote};
use crate::roster::RosterChanges;
use crate::{IndexSet, MAX_BATCH_SIZE, Network, codec};

/// Unverified parts of one transaction's certificate.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Evidence {
    /// The ordering of the commitment.
    pub inclusion: Option<Inclusion>,
    /// The latest event that shows the acceptance.
    pub acceptance: Option<CertifiedEvent>,
    /// Votes that cover the transaction, false ones included.
    pub votes: Vec<SignedVote>,
    /// The event that recorded the verdict.
    pub recording: Option<CertifiedEvent>,
    /// The event that ended the void window of the batch, or that voided the transaction.
    pub window_end: Option<CertifiedEvent>,
}

/// Unverified parts of the certificates of several transactions of one batch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BatchEvidence {
    /// The events of the batch, in ledger order.
    events: Vec<CertifiedEvent>,
    /// The terms and the commitment of each of its transactions.
    rows: Vec<(PublicTerms, Digest)>,
    votes: Vec<SignedVote>,
}

impl Inclusion {
    /// Builds the proof of transaction `index` among the `records` of the batch in `ordering`.
    pub fn new(ordering: CertifiedEvent, records: &[TransactionRecord], index: usize) -> Self {
        let TransactionRecord { terms, commitment, .. } = records[index];
        let siblings = TransactionRecord::build_tree(records).prove([index]);
        Self { ordering, terms, commitment, siblings }
    }
}

impl BatchEvidence {
    /// Adds what `block` and its `entries` hold about the transactions `indices` of the batch that starts
    /// at position `batch`. Blocks are added in ascending order.
    pub fn add_block(
        &mut self,
        network: &Network,
        batch: u64,
        indices: IndexSet,
        block: &CertifiedBlock,
        entries: &[Bytes],
    ) {
        for (event_index, event) in block.result.events.iter().enumerate() {
            match event {
                Event::Ordered(ordered) if ordered.first_position == batch => {
                    let records = extract_records(ordered, entries).into_iter().flatten();
                    self.rows = records.map(|record| (record.terms, record.commitment)).collect();
                }
                Event::Voted { batch: voted, .. } if *voted == batch => {
                    self.add_votes(network, batch, indices, entries);
                }
                Event::VoidWindowEnded { batch: ended, .. } if *ended == batch => {}
                _ if event.get_acceptance().is_some_and(|(accepted, _)| accepted == batch) => {}
                _ => continue,
            }
            self.events.push(block.prove_event(event_index));
        }
    }

    fn add_votes(&mut self, network: &Network, batch: u64, indices: IndexSet, entries: &[Bytes]) {
        for entry in entries.iter().filter_map(|bytes| codec::decode::<Entry>(bytes).ok()) {
            let is_relevant = |vote: &Vote| {
                vote.batch == batch && !(vote.outcomes.indices() & indices).is_empty()
            };
            let is_valid = || entry.verify(network).is_ok();
            match &entry.body {
                EntryBody::Report(report) if report.votes.iter().any(is_relevant) && is_valid() => {
                    let votes = report.detach_votes(entry.signature);
                    self.votes.extend(votes.filter(|signed| is_relevant(&signed.vote)));
                }
                EntryBody::RelayedVote(signed) if is_relevant(&signed.vote) && is_valid() => {
                    self.votes.push(SignedVote::clone(signed));
                }
                _ => {}
            }
        }
    }

    /// Returns the leaf of each transaction, if the blocks include the one that ordered the batch.
    pub fn list_leaves(&self) -> Vec<Digest> {
        self.rows.iter().map(|&(terms, commitment)| hash_leaf(terms, commitment)).collect()
    }

    /// Returns the parts of transaction `index` of the batch that starts at position `batch`.
    pub fn select_transaction(self, batch: u64, index: usize) -> Evidence {
        let Self { events, rows, mut votes } = self;
        votes.retain(|signed| signed.vote.outcomes.get(index).is_some());
        let (mut evidence, mut ordering) = (Evidence { votes, ..Evidence::default() }, None);
        for certified in events {
            let event = &certified.event;
            if matches!(event, Event::Ordered(_)) {
                ordering = Some(certified);
            } else if matches!(event, Event::VoidWindowEnded { .. }) {
                evidence.window_end = Some(certified);
            } else if event.get_verdict(batch, index).is_some() {
                evidence.recording = Some(certified);
            } else if event.get_acceptance().is_some_and(|(_, it)| it.indices.contains(index)) {
                evidence.acceptance = Some(certified);
            }
        }
        evidence.inclusion =
            ordering.zip(rows.get(index)).map(|(ordering, &(terms, commitment))| {
                let leaves = rows.iter().map(|&(terms, commitment)| hash_leaf(terms, commitment));
                let siblings = MerkleTree::new(leaves.collect()).prove([index]);
                Inclusion { ordering, terms, commitment, siblings }
            });
        evidence
    }
}

impl Evidence {
    /// Like [`BatchEvidence::add_block`], for the transaction `index`.
    pub fn add_block(
        &mut self,
        network: &Network,
        batch: u64,
        index: usize,
        block: &CertifiedBlock,
        entries: &[Bytes],
    ) {
        if index < MAX_BATCH_SIZE {
            let mut evidence = BatchEvidence::default();
            evidence.add_block(network, batch, IndexSet::from_iter([index]), block, entries);
            self.merge(evidence.select_transaction(batch, index));
        }
    }

    /// Adds the parts of `later`, which is about the same transaction.
    pub fn merge(&mut self, later: Self) {
        self.inclusion = later.inclusion.or(self.inclusion.take());
        self.acceptance = later.acceptance.or(self.acceptance.take());
        self.votes.extend(later.votes);
        self.recording = later.recording.or(self.recording.take());
        self.window_end = later.window_end.or(self.window_end.take());
    }

    /// Returns a verified certificate for `position`, or `None` if the parts do not make one.
    pub fn assemble(
        &self,
        network: &Network,
        beacon_key: &BeaconKeyCertificate,
        position: u64,
    ) -> Option<Certificate> {
        let (inclusion, acceptance) = (self.inclusion.clone()?, self.acceptance.clone());
        let verifier = network.verify_beacon_key(beacon_key).ok()?;
        let transaction = inclusion.verify(network, &verifier, position).ok()?;
        let proof_root = match &acceptance {
            Some(certified) => certified.event.get_acceptance()?.1.proof_root,
            None => self.votes.first()?.vote.proof_root,
        };
        let mut tally = Tally::default();
        let mut counted = Vec::new();
        for signed in &self.votes {
            if let Ok((seat, outcome)) = transaction.verify_vote(network, proof_root, signed)
                && tally.insert(seat, outcome)
            {
                counted.push((outcome, signed));
            }
        }
        let verdict = tally.get_verdict()?;
        let matching = counted.into_iter().filter(|(outcome, _)| *outcome == verdict);
        let votes = matching.take(THRESHOLD).map(|(_, signed)| signed.clone()).collect();
        let roster_version = inclusion.ordering.header.roster.version as usize;
        let roster_changes =
            RosterChanges(network.roster_changes().get(..roster_version)?.to_vec());
        let proof = Proof {
            beacon_key: beacon_key.clone(),
            roster_changes,
            inclusion,
            acceptance,
            votes,
            recording: self.recording.clone(),
            window_end: self.window_end.clone(),
        };
        let claims = proof.derive_claims(network, position).ok()?;
        Some(Certificate { version: TRANSACTION_CERTIFICATE_VERSION, claims, proof })
    }
}
