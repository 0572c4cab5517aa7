//! Seeded policies and payments, and a committee that runs in one thread.

#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::sync::Arc;

use curlew_crypto::{Digest, MODULUS, Seat, Secret};
use curlew_proof::{
    BlockChallenge, CommittedPayment, CompiledPolicy, Dealing, Evaluation, HolderChallenge,
    HolderPolicy, Holding, ShareError, Statement, VerifiedShare, commit, verify_share,
};
use curlew_rules::{
    BUCKET_COUNT, Currency, LimitRow, MAX_AMOUNT, MemberId, Outcome, Payment, Policy, ScreeningKey,
    SettlementDate, SizeClass, TransactionKind,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const CURRENCY: Currency = Currency(*b"EUR");
pub const POSITION: u64 = 77;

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
        }
    }

    pub fn draw_listed_key(&mut self) -> ScreeningKey {
        let keys = self.policy.policy().sanctions_keys();
        keys[self.random.random_range(0..keys.len())]
    }

    pub fn get_statement(&self, payment: &Payment) -> Statement {
        let terms = self.policy.policy().get_public_terms(payment).unwrap();
        Statement { position: POSITION, member: payment.member, terms }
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
        verify_share(&self.holder, &self.get_statement(payment), seat, &encode_share(dealing, seat))
    }

    /// Proves `committed` and checks that every seat verifies its share.
    pub fn deal(&self, payment: &Payment, committed: CommittedPayment) -> [Holding; 7] {
        let commitment = committed.commitment();
        let dealing = committed.prove(&self.block, POSITION);
        for seat in Seat::ALL {
            assert_eq!(self.verify(payment, &dealing, seat).unwrap().commitment, commitment);
        }
        self.verify_all(payment, &dealing)
    }

    /// Checks that every seat verifies its share with the proof leaf of `dealing`.
    pub fn verify_all(&self, payment: &Payment, dealing: &Dealing) -> [Holding; 7] {
        Seat::ALL.map(|seat| {
            let share = self.verify(payment, dealing, seat).unwrap();
            assert_eq!(share.proof_leaf, dealing.proof_leaf());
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
    dealing.write_share(seat, &mut bytes);
    bytes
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
