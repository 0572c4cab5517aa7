//! The joint computation of an outcome from 4 answers.

use std::fmt;

use arrayvec::ArrayVec;
use curlew_crypto::sharing::get_quorum_weights;
use curlew_crypto::{Extension, Seat, THRESHOLD};
use curlew_rules::Outcome;

use crate::answer::{Answer, AnswerCheck};
use crate::{ANSWER_LENGTH, Holding};

/// An answer that the dealer did not commit to. Its sender is faulty or holds another proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AnswerError {
    /// The answer does not have [`ANSWER_LENGTH`] bytes.
    #[error("answer has {0} bytes, expected {ANSWER_LENGTH}")]
    WrongLength(usize),
    /// The answer does not match the proof.
    #[error("answer of seat {} does not match its hash and the check cubic", u8::from(*.0))]
    Mismatch(Seat),
}

/// One holder's collection of answers for one transaction.
#[derive(Clone)]
pub struct Evaluation {
    answer_check: AnswerCheck,
    answers: ArrayVec<(Seat, Extension), THRESHOLD>,
    outcome: Option<Outcome>,
}

impl Evaluation {
    /// Starts with the holder's own answer.
    pub fn new(holding: &Holding) -> Self {
        Self {
            answer_check: holding.answer_check.clone(),
            answers: [(holding.seat(), holding.answer.value)].into_iter().collect(),
            outcome: None,
        }
    }

    /// Checks and counts the answer of `seat`, and returns the outcome from the fourth distinct
    /// seat onwards. An error or a repeated answer leaves the evaluation unchanged.
    pub fn add_answer(&mut self, seat: Seat, bytes: &[u8]) -> Result<Option<Outcome>, AnswerError> {
        let bytes = bytes.try_into().map_err(|_| AnswerError::WrongLength(bytes.len()))?;
        let answer = Answer::from_bytes(bytes)
            .filter(|answer| self.answer_check.is_valid(seat, answer))
            .ok_or(AnswerError::Mismatch(seat))?;
        if self.outcome.is_none() && self.answers.iter().all(|&(other, _)| other != seat) {
            self.answers.push((seat, answer.value));
            self.outcome = self.answers.as_array().map(decide_outcome);
        }
        Ok(self.outcome)
    }

    /// The outcome, once 4 valid answers are present.
    pub fn outcome(&self) -> Option<Outcome> {
        self.outcome
    }
}

/// Any error in the proof makes the interpolated value uniform, and so not a pair of bits.
fn decide_outcome(answers: &[(Seat, Extension); THRESHOLD]) -> Outcome {
    let weights = get_quorum_weights(answers.iter().map(|(seat, _)| 1 << seat.index()).sum());
    let value: Extension = answers.iter().map(|&(seat, share)| share * weights[seat.index()]).sum();
    match [value.real.value(), value.imaginary.value()] {
        [limit @ 0..=1, sanctions @ 0..=1] => {
            Outcome::WellFormed { counterparty_limit: limit == 1, sanctions: sanctions == 1 }
        }
        _ => Outcome::IllFormed,
    }
}

impl fmt::Debug for Evaluation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("Evaluation"))
            .field("answer_count", &self.answers.len())
            .field("outcome", &self.outcome)
            .finish_non_exhaustive()
    }
}
