//! Public coins that take 1 round each.
//!
//! Each seat commits to a hash chain, and reveals its next link once it has all earlier messages. The coin
//! is the hash of the 7 links, so nobody knows it while an honest seat lacks a dealing. A malicious seat can
//! withhold its link, but cannot choose it.

use std::array;
use std::iter::successors;

use curlew_crypto::{COMMITTEE_SIZE, Element, Hasher, Secret};

use super::{LANE, WideLane};
use crate::dealing::derive_seed;
use crate::opening::broadcast_words;
use crate::{Abort, Exchange, Lanes};

/// The number of words that hold a digest.
pub(super) const LINK_WORD_COUNT: usize = 4;

/// The most coins after one commitment. Two checks of up to 2^40 products take fewer.
const MAX_COIN_COUNT: usize = 48;

type Link = [Element; LINK_WORD_COUNT];

#[derive(Default)]
pub(super) struct Coins {
    /// This seat's unrevealed links. The last one is revealed next.
    own_links: Vec<Link>,
    /// By seat, the hash of the link that it reveals next.
    commitments: [Link; COMMITTEE_SIZE],
    /// The digest of the announcements since the last coin. It is equal at all seats unless a king lied.
    announcement_digest: Option<Link>,
}

impl Coins {
    /// Starts a chain from the private words `seed`, and returns the commitment to it.
    pub fn start_chain(&mut self, seat_index: usize, seed: &[Element]) -> Link {
        let links =
            successors(Some(hash_link(seat_index, seed)), |link| Some(hash_link(seat_index, link)));
        self.own_links = links.take(MAX_COIN_COUNT + 1).collect();
        self.own_links.pop().expect("MAX_COIN_COUNT + 1 links")
    }

    /// Records the `announcements` by seat, each of which ends with that seat's commitment.
    ///
    /// # Panics
    /// If no coin has followed the previous announcements.
    pub fn record_announcements(&mut self, announcements: &[Vec<Element>; COMMITTEE_SIZE]) {
        let mut hasher = Hasher::new("curlew/mpc/1/king");
        for (commitment, words) in self.commitments.iter_mut().zip(announcements) {
            hasher.update(bytemuck::cast_slice::<_, u8>(words));
            *commitment = *words.last_chunk().expect("an announcement has a commitment");
        }
        let previous = self.announcement_digest.replace(finish_link(hasher));
        assert!(previous.is_none(), "the previous announcements were not compared");
    }
}

impl<E: Exchange> WideLane<'_, E> {
    /// Returns a public uniform seed, in 1 round. It also aborts the lane unless all seats have the same
    /// announcements. With different factors for one root, a king could otherwise make a valid bit that
    /// it knows.
    pub(super) async fn generate_coin(&mut self) -> Secret {
        let Coins { own_links, commitments, announcement_digest } = &mut self.coins;
        let own_link = own_links.pop().expect("a chain has MAX_COIN_COUNT links");
        let digest = Vec::from_iter(announcement_digest.take().into_iter().flatten());
        let words = Lanes::from_single([&own_link[..], &digest].concat());
        let links = broadcast_words(&mut self.session.mesh, &words, |words, output| {
            output.extend(words.map(|words| -> Link { array::from_fn(|index| words[index]) }));
            if words.iter().any(|words| words[LINK_WORD_COUNT..] != digest) {
                return Err(Abort::InconsistentAnnouncement);
            }
            let hashes = output.iter().enumerate().map(|(index, link)| hash_link(index, link));
            hashes.eq(*commitments).then_some(()).ok_or(Abort::InvalidCoin)
        })
        .await;
        commitments.copy_from_slice(&links.values[LANE]);
        derive_seed(commitments.as_flattened())
    }
}

fn hash_link(seat_index: usize, words: &[Element]) -> Link {
    let mut hasher = Hasher::new("curlew/mpc/1/link").chain([seat_index as u8]);
    words.iter().for_each(|word| hasher.update(word.value().to_le_bytes()));
    finish_link(hasher)
}

fn finish_link(hasher: Hasher) -> Link {
    let digest = hasher.finish().0;
    array::from_fn(|index| Element::new(u64::from_le_bytes(digest.as_chunks().0[index])))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Session;
    use crate::testing::{COMMITTEE, derive_randomness, run_parties};

    /// Returns the two coins of a session in which `changed_seat` has other randomness.
    fn draw_coins(changed_seat: Option<usize>) -> Vec<Vec<u8>> {
        let run_party = async |seat, exchange| {
            let randomness = derive_randomness(u64::from(changed_seat == Some(seat)), seat);
            let mut session =
                Session::start(exchange, seat, &[COMMITTEE], &randomness).await.unwrap();
            let mut lane = WideLane::new(&mut session, 0);
            lane.generate_masks(1, 0).await;
            let coins = [lane.generate_coin().await, lane.generate_coin().await];
            assert_eq!(session.get_abort(LANE), None);
            Vec::from_iter(coins.iter().map(|coin| coin.expose().to_vec()))
        };
        let mut coins = run_parties(COMMITTEE_SIZE, run_party, |_, _| ());
        coins.dedup();
        assert_eq!(coins.len(), 1, "the seats have different coins");
        coins.remove(0)
    }

    #[test]
    fn each_coin_is_new_and_depends_on_every_seat() {
        let changed_seats = COMMITTEE.map(Some).into_iter().chain([None]);
        let coins = BTreeSet::from_iter(changed_seats.flat_map(draw_coins));
        assert_eq!(coins.len(), 2 * (COMMITTEE_SIZE + 1));
    }
}
