//! The forgery that 3 honest verifiers cannot detect, and a fourth does.

use std::cell::RefCell;

use curlew_crypto::sharing::evaluate_at_seat;
use curlew_crypto::{COMMITTEE_SIZE, Element, Extension, Seat, THRESHOLD};

use crate::answer::Answer;
use crate::dealing::{Alterations, prove_altered};
use crate::{ANSWER_LENGTH, BlockChallenge, CommittedPayment, Dealing, HolderIds};

/// Each seat's answer for one payment.
pub type ForgedAnswers = [[u8; ANSWER_LENGTH]; COMMITTEE_SIZE];

struct ForgedPasses<'a> {
    honest_seats: &'a [Option<[Seat; THRESHOLD - 1]>],
    /// The cubic of each payment's answers, at the points 0 to 3.
    answers: RefCell<Vec<[Extension; THRESHOLD]>>,
}

impl Alterations for ForgedPasses<'_> {
    /// Adds the cubic that is zero at the honest seats and turns the outcome into a pass.
    fn alter_answers(&self, index: usize, answers: &mut [Extension; THRESHOLD]) {
        if let Some(honest_seats) = self.honest_seats[index] {
            let roots = honest_seats.map(|seat| Element::new(u8::from(seat).into()));
            let evaluate = |point| roots.iter().map(|&root| root - Element::new(point)).product();
            let at_secret: Element = evaluate(0);
            let scale =
                (Extension::new(Element::ONE, Element::ONE) - answers[0]) * at_secret.invert();
            for (answer, point) in answers.iter_mut().zip(0..) {
                *answer += scale * evaluate(point);
            }
        }
        self.answers.borrow_mut().push(*answers);
    }
}

/// Returns a dealing and the answers for each of `payments`. If a payment has `honest_seats`, its
/// shares verify at those, and any 4 of its answers evaluate to a pass of both rules, whatever its
/// outcome is.
pub fn prove_forged_passes(
    payments: Vec<CommittedPayment>,
    challenge: &BlockChallenge,
    first_position: u64,
    committees: &[HolderIds],
    honest_seats: &[Option<[Seat; THRESHOLD - 1]>],
) -> (Dealing, Vec<ForgedAnswers>) {
    let forgery = ForgedPasses { honest_seats, answers: RefCell::default() };
    let salts: Vec<_> = payments.iter().map(|payment| payment.answer_salts.clone()).collect();
    let dealing = prove_altered(payments, challenge, first_position, committees, &forgery);
    let answers = forgery.answers.into_inner().into_iter().zip(salts).map(|(cubic, salts)| {
        Seat::ALL.map(|seat| {
            Answer { value: evaluate_at_seat(&cubic, seat), salt: salts[seat.index()] }.to_bytes()
        })
    });
    (dealing, answers.collect())
}
