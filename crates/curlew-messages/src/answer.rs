//! A holder's answer. For `#[serde(with)]`, this module encodes a list of answers as the differences of their positions, then all their bytes.
//!
//! In ascending order an answer takes about 33 bytes, however long the ledger is.

use curlew_proof::ANSWER_LENGTH;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;

pub(crate) fn serialize<S: Serializer>(answers: &[Answer], sink: S) -> Result<S::Ok, S::Error> {
    let mut previous = 0;
    let differences: Vec<u64> = (answers.iter())
        .map(|answer| {
            answer.position.wrapping_sub(std::mem::replace(&mut previous, answer.position))
        })
        .collect();
    let values: Vec<_> = answers.iter().map(|answer| answer.bytes).collect();
    (differences, Bytes::new(values.as_flattened())).serialize(sink)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(source: D) -> Result<Vec<Answer>, D::Error> {
    let (differences, bytes) = <(Vec<u64>, &[u8])>::deserialize(source)?;
    if bytes.len() != differences.len() * ANSWER_LENGTH {
        return Err(D::Error::invalid_length(bytes.len(), &"one answer for each position"));
    }
    let mut position = 0u64;
    let create_answer = |(difference, &bytes)| {
        position = position.wrapping_add(difference);
        Answer { position, bytes }
    };
    Ok(differences.into_iter().zip(bytes.as_chunks().0).map(create_answer).collect())
}

/// One holder's answer for one transaction.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Answer {
    /// The transaction.
    pub position: u64,
    /// A linear function of the holder's share.
    #[serde(with = "serde_bytes")]
    pub bytes: [u8; ANSWER_LENGTH],
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::codec;
    use crate::message::Message;

    fn encode_answers(answers: impl Iterator<Item = (u64, [u8; ANSWER_LENGTH])>) -> Vec<u8> {
        let answers = answers.map(|(position, bytes)| Answer { position, bytes });
        codec::encode(&Message::Answers(answers.collect()))
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn answers_in_any_order_are_decoded(expected in vec(any::<(u64, [u8; ANSWER_LENGTH])>(), 0..9)) {
            let frame = encode_answers(expected.iter().copied());
            let Ok(Message::Answers(answers)) = codec::decode(&frame) else { unreachable!() };
            prop_assert!(answers.iter().map(|it| (it.position, it.bytes)).eq(expected));
        }
    }

    #[test]
    fn ascending_answers_take_one_byte_more_than_their_values() {
        let frame = encode_answers((0..100).map(|index| ((1 << 40) + 100 * index, [0; _])));
        assert!(frame.len() < 100 * (ANSWER_LENGTH + 1) + 16);
    }

    #[test]
    fn missing_or_extra_values_are_rejected() {
        let variant = encode_answers(std::iter::empty())[0];
        for length in [ANSWER_LENGTH - 1, ANSWER_LENGTH, 2 * ANSWER_LENGTH] {
            let frame = codec::encode(&(variant, vec![7u64], vec![0u8; length]));
            assert_eq!(codec::decode::<Message>(&frame).is_ok(), length == ANSWER_LENGTH);
        }
    }
}
