//! Encodes a [`Message::Deal`] with each share written once, straight into the frame.

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_messages::answer_key::AnswerKey;
use curlew_messages::codec;
use curlew_messages::message::{Deal, Message};
use curlew_messages::substitution::SeatMap;
use curlew_rules::PublicTerms;

/// A [`DealtBundle`](curlew_messages::message::DealtBundle) with the length of its bytes instead of them.
pub(crate) type BundleHeader = (Vec<(u16, PublicTerms)>, usize);

/// The auditor that a deal is for.
pub(crate) enum Recipient {
    /// A holder, with the key of its answers.
    Holder(AnswerKey),
    /// A substitute of these seats.
    Substitute(SeatMap),
}

/// Returns the frame of the deal for `batch` at `height`. `write_bundle` appends the bytes of the
/// bundle with a given index in `headers`. `siblings` are those of the commitments and of the proofs.
pub(crate) fn encode_deal(
    height: u64,
    batch: u64,
    recipient: Recipient,
    headers: &[BundleHeader],
    write_bundle: impl Fn(usize, &mut Vec<u8>),
    siblings: &[Vec<Digest>; 2],
) -> Bytes {
    let (answer_key, bundles, commitment_siblings, proof_siblings) = Default::default();
    let deal = Deal { height, batch, answer_key, bundles, commitment_siblings, proof_siblings };
    let empty = match recipient {
        Recipient::Holder(key) => Message::Deal(Deal { answer_key: Some(key), ..deal }),
        Recipient::Substitute(seats) => Message::SubstituteDeal(seats, deal),
    };
    let header_length = codec::compute_length(&(&empty, headers, siblings));
    let share_length: usize = headers.iter().map(|&(.., length)| length).sum();
    let capacity = header_length + share_length;
    let mut frame = codec::append(&empty, Vec::with_capacity(capacity));
    // Each of the 3 empty lists is one byte.
    frame.truncate(frame.len() - 3);
    frame = codec::append(&headers.len(), frame);
    for (index, header) in headers.iter().enumerate() {
        frame = codec::append(header, frame);
        write_bundle(index, &mut frame);
    }
    codec::append(siblings, frame).into()
}

#[cfg(test)]
mod tests {
    use curlew_crypto::Secret;
    use curlew_messages::AuditorId;
    use curlew_messages::answer_key::BatchKey;
    use curlew_messages::message::DealtBundle;
    use curlew_rules::{Currency, SettlementDate, SizeClass, TransactionKind};

    use super::*;

    #[test]
    fn frame_is_the_encoding_of_the_message() {
        let terms = PublicTerms {
            kind: TransactionKind::Payment,
            currency: Currency(*b"EUR"),
            settlement_date: SettlementDate(20_000),
            size_class: SizeClass::Six,
        };
        let key = BatchKey::derive(&Secret::from([3; 32])).derive_answer_key(7, AuditorId(0));
        for bundle_count in [0, 1, 200] {
            let contents: Vec<_> =
                (0..bundle_count).map(|index| vec![index as u8; 3 * index]).collect();
            let create_bundle =
                |(bytes, index)| DealtBundle { transactions: vec![(index, terms)], bytes };
            let bundles: Vec<_> =
                contents.iter().map(Vec::as_slice).zip(0..).map(create_bundle).collect();
            let headers: Vec<_> =
                bundles.iter().map(|it| (it.transactions.clone(), it.bytes.len())).collect();
            let siblings = [vec![Digest([1; 32]); bundle_count], vec![Digest([2; 32]); 3]];
            let write_bundle = |index: usize, frame: &mut Vec<u8>| frame.extend(&contents[index]);
            let actual =
                encode_deal(1 << 40, 7, Recipient::Holder(key), &headers, write_bundle, &siblings);
            let [commitment_siblings, proof_siblings] = siblings;
            let deal = Deal {
                height: 1 << 40,
                batch: 7,
                answer_key: Some(key),
                bundles,
                commitment_siblings,
                proof_siblings,
            };
            assert_eq!(actual, Message::Deal(deal).to_frame());
        }
    }
}
