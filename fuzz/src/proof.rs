//! Shares, holdings and answers.

use std::sync::{Arc, LazyLock};

use curlew_crypto::{Digest, Seat, Secret};
use curlew_proof::{
    ANSWER_LENGTH, BlockChallenge, CompiledPolicy, Dealing, Evaluation, HeldSeat, HolderChallenge,
    HolderIds, HolderPolicy, Holding, RetainedShare, Statement, VerifiedShare, commit,
    prove_bundle, verify_bundle,
};
use curlew_rules::PublicTerms;

use crate::check_round_trip;
use crate::recording::{MEMBER, RECORDING};

const HOLDERS: HolderIds = [0, 1, 2, 3, 4, 5, 6];

static DEAL: LazyLock<Deal> = LazyLock::new(|| {
    let policy = Arc::new(CompiledPolicy::new(Arc::new(RECORDING.policy.clone())));
    let block = BlockChallenge::new(policy.clone(), &Digest([1; 32]));
    let committed =
        commit(&policy, &RECORDING.payments[0].payment, &[2; 32].into(), &[4; 32].into()).unwrap();
    Deal {
        terms: committed.terms(),
        commitment: committed.commitment(),
        dealing: prove_bundle(vec![committed], &block, 1, &[HOLDERS]),
        challenge: HolderChallenge::new(
            &HolderPolicy::new(policy, &Secret::from([3; 32])),
            &Digest([1; 32]),
        ),
    }
});

static HOLDINGS: LazyLock<[Holding; 7]> = LazyLock::new(|| {
    Seat::ALL.map(|seat| DEAL.verify_share(seat, &DEAL.encode_share(seat)).unwrap().holding)
});

struct Deal {
    terms: PublicTerms,
    commitment: Digest,
    dealing: Dealing,
    challenge: HolderChallenge,
}

impl Deal {
    fn encode_share(&self, seat: Seat) -> Vec<u8> {
        collect_bytes(|output| self.dealing.write_shares(&[(0, seat)], output))
    }

    fn verify_share(&self, seat: Seat, bytes: &[u8]) -> Option<VerifiedShare> {
        let seats = vec![HeldSeat { position: 1, terms: self.terms, seat }];
        let statement =
            Statement { first_position: 1, committees: vec![HOLDERS], member: MEMBER, seats };
        verify_bundle(&self.challenge, &statement, bytes).ok()?.pop()
    }
}

fn collect_bytes(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut bytes);
    bytes
}

/// Reads `input` as a seat index and a share. Only the dealt bytes may verify with the dealt hashes.
pub fn check_share(input: &[u8]) -> Option<()> {
    let (&seat_index, bytes) = input.split_first()?;
    let seat = *Seat::ALL.get(usize::from(seat_index))?;
    let share = DEAL.verify_share(seat, bytes)?;
    let has_dealt_hashes = share.commitment == DEAL.commitment
        && DEAL.dealing.list_proof_leaves().eq([share.proof_leaf]);
    assert_eq!(has_dealt_hashes, bytes == DEAL.encode_share(seat));
    Some(())
}

/// The share of each seat.
pub fn create_share_seeds() -> Vec<Vec<u8>> {
    Seat::ALL.map(|seat| [vec![seat.index() as u8], DEAL.encode_share(seat)].concat()).into()
}

/// Reads `input` as an answer, which only the second seat's own answer may pass as, and a holding.
pub fn check_holding(input: &[u8]) -> Option<()> {
    let (answer, stored) = input.split_first_chunk::<ANSWER_LENGTH>()?;
    let result = Evaluation::new(&HOLDINGS[0]).add_answer(Seat::ALL[1], answer);
    assert_eq!(result.is_ok(), *answer == HOLDINGS[1].answer());
    // Version 1 lacks this bit. It is read, and never written.
    if stored.first()? & 1 << 3 == 0 {
        return Holding::read(&mut &stored[..]).ok().map(|it| drop(it.retained().expand_words()));
    }
    let retained = check_round_trip(stored, |mut bytes| {
        let share = RetainedShare::read(&mut bytes).ok()?;
        share.expand_words();
        Some(collect_bytes(|output| share.write(output)))
    });
    retained.max(check_round_trip(stored, |mut bytes| {
        let holding = Holding::read(&mut bytes).ok()?;
        let mut evaluation = Evaluation::new(&holding);
        for other in HOLDINGS.iter() {
            let _ = evaluation.add_answer(other.seat(), &other.answer());
        }
        Some(collect_bytes(|output| holding.write(output)))
    }))
}

/// The answer of each seat with its open and its retained share.
pub fn create_holding_seeds() -> Vec<Vec<u8>> {
    let seeds = HOLDINGS.iter().flat_map(|holding| {
        [Holding::write, Holding::write_retained].map(|write| {
            [holding.answer().to_vec(), collect_bytes(|output| write(holding, output))].concat()
        })
    });
    seeds.collect()
}
