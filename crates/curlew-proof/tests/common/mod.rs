//! Seeded policies and payments, and a committee that runs in one thread.

#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::sync::Arc;

use curlew_crypto::{Digest, MODULUS, Seat, Secret};
use curlew_proof::{
    BlockChallenge, CommittedPayment, CompiledPolicy, Dealing, Evaluation, HeldSeat,
    HolderChallenge, HolderIds, HolderPolicy, Holding, ShareError, Statement, VerifiedShare,
    commit, prove_bundle, verify_bundle,
};
use curlew_rules::{
    BUCKET_COUNT, Currency, LimitRow, MAX_AMOUNT, MemberId, Outcome, Payment, Policy, ScreeningKey,
    SettlementDate, SizeClass, TransactionKind,
};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const CURRENCY: Currency = Currency(*b"EUR");
pub const POSITION: u64 = 77;
/// The committee of a bundle with one payment.
pub const HOLDERS: HolderIds = [0, 1, 2, 3, 4, 5, 6];

pub fn draw_key(random: &mut impl Rng) -> ScreeningKey {
    let bucket = random.random_range(0..BUCKET_COUNT as u16);
    ScreeningKey { bucket, fingerprint: random.random_range(1..MODULUS) }
}

/// A policy with one block's challenges.
pub struct Network {
    pub random: ChaCha8Rng,
    pub policy: Arc<CompiledPolicy>,
    pub holder_policy: HolderPolicy,
    pub block: BlockChallenge,
    pub holder: HolderChallenge,
}

impl Network {
    /// Counterparty 1 has the limit 0, counterparty 2 the largest limit, the others random ones.
    pub fn new(member_count: usize, listed_key_count: usize) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64((member_count + listed_key_count) as u64);
        let keys: Vec<_> = (0..listed_key_count).map(|_| draw_key(&mut random)).collect();
        let rows = (0..member_count).map(|index| LimitRow {
            member: None,
            counterparty: Some(MemberId(index as u8)),
            currency: CURRENCY,
            transaction_limit: match index {
                1 => 0,
                2 => u64::MAX,
                _ => random.random_range(2..MAX_AMOUNT),
            },
            daily_limit: 0,
        });
        Self::from_policy(Policy::new(member_count, rows, keys, SizeClass::Two).unwrap())
    }

    pub fn from_policy(policy: Policy) -> Self {
        let mut random = ChaCha8Rng::from_seed(policy.digest().0);
        let policy = Arc::new(CompiledPolicy::new(Arc::new(policy)));
        let beacon = Digest(random.random());
        let block = BlockChallenge::new(policy.clone(), &beacon);
        let private_seed = Secret::from(random.random::<[u8; 32]>());
        let holder_policy = HolderPolicy::new(policy.clone(), &private_seed);
        let holder = HolderChallenge::new(&holder_policy, &beacon);
        Self { random, policy, holder_policy, block, holder }
    }

    pub fn draw_seed(&mut self) -> Secret {
        Secret::from(self.random.random::<[u8; 32]>())
    }

    /// Draws a payment with `key_count` unlisted keys.
    pub fn draw_payment(&mut self, key_count: usize) -> Payment {
        let member_count = self.policy.policy().member_count();
        let [member, counterparty] =
            [(); 2].map(|()| MemberId(self.random.random_range(0..member_count) as u8));
        Payment {
            kind: TransactionKind::Payment,
            member,
            counterparty,
            amount: self.random.random_range(1..=MAX_AMOUNT),
            currency: CURRENCY,
            settlement_date: SettlementDate(20_000),
            screening_keys: (0..key_count).map(|_| draw_key(&mut self.random)).collect(),
            id_digest: None,
            size_class: SizeClass::Two,
        }
    }

    pub fn draw_listed_key(&mut self) -> ScreeningKey {
        let keys = self.policy.policy().sanctions_keys();
        keys[self.random.random_range(0..keys.len())]
    }

    /// Returns the statement of a bundle that has only `payment`.
    pub fn get_statement(&self, payment: &Payment, seat: Seat) -> Statement {
        let terms = self.policy.policy().get_public_terms(payment).unwrap();
        let seats = vec![HeldSeat { position: POSITION, terms, seat }];
        Statement {
            first_position: POSITION,
            committees: vec![HOLDERS],
            member: payment.member,
            seats,
        }
    }

    /// Draws the committees of a bundle of one member's `payments`. Returns each of 12 holders' statement.
    pub fn draw_statements(&mut self, payments: &[Payment]) -> Vec<Statement> {
        let mut holders: Vec<_> = (0..12).collect();
        let draw_committee = |_| {
            holders.shuffle(&mut self.random);
            *holders.first_chunk().unwrap()
        };
        let committees: Vec<HolderIds> = payments.iter().map(draw_committee).collect();
        let (first_position, member) = (POSITION, payments[0].member);
        let statement =
            Statement { first_position, committees: committees.clone(), member, seats: Vec::new() };
        let mut statements = vec![statement; 12];
        for ((payment, committee), position) in payments.iter().zip(committees).zip(POSITION..) {
            let terms = self.policy.policy().get_public_terms(payment).unwrap();
            for (holder, seat) in committee.into_iter().zip(Seat::ALL) {
                statements[usize::from(holder)].seats.push(HeldSeat { position, terms, seat });
            }
        }
        statements
    }

    /// Proves a bundle that has only `committed`.
    pub fn prove(&self, committed: CommittedPayment) -> Dealing {
        prove_bundle(vec![committed], &self.block, POSITION, &[HOLDERS])
    }

    pub fn commit(&mut self, payment: &Payment) -> CommittedPayment {
        let seed = self.draw_seed();
        commit(&self.policy, payment, &seed, &create_group_key()).unwrap()
    }

    pub fn verify(
        &self,
        payment: &Payment,
        dealing: &Dealing,
        seat: Seat,
    ) -> Result<VerifiedShare, ShareError> {
        self.verify_bytes(&self.get_statement(payment, seat), &encode_share(dealing, seat))
    }

    /// Verifies the message for a `statement` with one seat.
    pub fn verify_bytes(
        &self,
        statement: &Statement,
        bytes: &[u8],
    ) -> Result<VerifiedShare, ShareError> {
        Ok(verify_bundle(&self.holder, statement, bytes)?.remove(0))
    }

    /// Proves `committed` and checks that every seat verifies its share.
    pub fn deal(&self, payment: &Payment, committed: CommittedPayment) -> [Holding; 7] {
        let commitment = committed.commitment();
        let dealing = self.prove(committed);
        for seat in Seat::ALL {
            assert_eq!(self.verify(payment, &dealing, seat).unwrap().commitment, commitment);
        }
        self.verify_all(payment, &dealing)
    }

    /// Checks that every seat verifies its share with the proof leaf of `dealing`.
    pub fn verify_all(&self, payment: &Payment, dealing: &Dealing) -> [Holding; 7] {
        Seat::ALL.map(|seat| {
            let share = self.verify(payment, dealing, seat).unwrap();
            assert_eq!(share.proof_leaf, get_proof_leaf(dealing));
            share.holding
        })
    }

    pub fn commit_and_deal(&mut self, payment: &Payment) -> [Holding; 7] {
        let committed = self.commit(payment);
        self.deal(payment, committed)
    }
}

pub fn create_group_key() -> Secret {
    Secret::from([9; 32])
}

pub fn encode_share(dealing: &Dealing, seat: Seat) -> Vec<u8> {
    let mut bytes = Vec::new();
    dealing.write_shares(&[(0, seat)], &mut bytes);
    assert_eq!(bytes.len(), dealing.get_message_length(&[(0, seat)]));
    bytes
}

/// Appends the message for the holder with `statement`.
pub fn write_message(dealing: &Dealing, statement: &Statement, output: &mut Vec<u8>) {
    let seats = statement.seats.iter().map(|it| ((it.position - POSITION) as usize, it.seat));
    dealing.write_shares(&Vec::from_iter(seats), output);
}

/// Returns the leaf of the first payment.
pub fn get_proof_leaf(dealing: &Dealing) -> Digest {
    dealing.list_proof_leaves().next().unwrap()
}

/// Every subset of `N` seats.
pub fn list_subsets<const N: usize>() -> impl Iterator<Item = [Seat; N]> {
    (0..1 << 7).filter_map(|mask: u32| {
        let seats = Seat::ALL.into_iter().filter(|seat| mask >> seat.index() & 1 == 1);
        seats.collect::<Vec<_>>().try_into().ok()
    })
}

/// Checks that each of the 35 quorums reaches one outcome with its fourth answer, and returns it.
pub fn decide_in_every_quorum(holdings: &[Holding; 7]) -> Outcome {
    let outcomes: Vec<_> = (list_subsets::<4>().enumerate())
        .map(|(index, mut seats)| {
            seats.rotate_left(index % 4);
            let mut evaluation = Evaluation::new(&holdings[seats[0].index()]);
            let [.., third, fourth] = seats
                .map(|seat| evaluation.add_answer(seat, &holdings[seat.index()].answer()).unwrap());
            assert_eq!(third, None);
            fourth.unwrap()
        })
        .collect();
    assert_eq!(outcomes, [outcomes[0]; 35]);
    outcomes[0]
}
