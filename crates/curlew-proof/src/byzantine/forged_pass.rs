//! The forgery that 3 honest verifiers cannot detect, and a fourth does.

use std::cell::Cell;

use curlew_crypto::sharing::evaluate_at_seat;
use curlew_crypto::{COMMITTEE_SIZE, Element, Extension, Seat, THRESHOLD};

use crate::answer::Answer;
use crate::dealing::Alterations;
use crate::{ANSWER_LENGTH, BlockChallenge, CommittedPayment, Dealing};

struct ForgedPass {
    honest_seats: [Seat; THRESHOLD - 1],
    /// The cubic of the forged answers, at the points 0 to 3.
    answers: Cell<[Extension; THRESHOLD]>,
}

impl Alterations for ForgedPass {
    /// Adds the cubic that is zero at `honest_seats` and turns the outcome into a pass.
    fn alter_answers(&self, answers: &mut [Extension; THRESHOLD]) {
        let roots = self.honest_seats.map(|seat| Element::new(u8::from(seat).into()));
        let evaluate = |point| roots.iter().map(|&root| root - Element::new(point)).product();
        let at_secret: Element = evaluate(0);
        let scale = (Extension::new(Element::ONE, Element::ONE) - answers[0]) * at_secret.invert();
        for (answer, point) in answers.iter_mut().zip(0..) {
            *answer += scale * evaluate(point);
        }
        self.answers.set(*answers);
    }
}

/// Returns a dealing whose shares verify at `honest_seats`, and each seat's answer. Any 4 of those
/// answers evaluate to a pass of both rules, whatever the outcome of `payment` is.
pub fn prove_forged_pass(
    payment: CommittedPayment,
    challenge: &BlockChallenge,
    position: u64,
    honest_seats: [Seat; THRESHOLD - 1],
) -> (Dealing, [[u8; ANSWER_LENGTH]; COMMITTEE_SIZE]) {
    let forgery = ForgedPass { honest_seats, answers: Cell::new([Extension::ZERO; THRESHOLD]) };
    let salts = payment.answer_salts.clone();
    let dealing = payment.prove_altered(challenge, position, &forgery);
    let answers = Seat::ALL.map(|seat| {
        let value = evaluate_at_seat(&forgery.answers.get(), seat);
        Answer { value, salt: salts[seat.index()] }.to_bytes()
    });
    (dealing, answers)
}
