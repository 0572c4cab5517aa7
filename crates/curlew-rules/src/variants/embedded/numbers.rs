//! Finds the numbers within a value, whatever letter or separator adjoins them.

use std::ops::Range;

use smallvec::SmallVec;

use super::{FOREIGN_CHARACTER, LEI_LENGTH, MIN_WALLET_LENGTH, Scanner};
use crate::ScreeningKey;
use crate::variants::party_keys::Rank;
use crate::variants::remarks::MIN_NUMBER_DIGIT_COUNT;

/// The most runs of digits or of letters in one number.
const MAX_NUMBER_RUN_COUNT: usize = 6;

/// The most letters in one number, such as those of a passport's series or of a register.
const MAX_LETTER_COUNT: usize = 4;

/// A number that starts with these is padded to the width of a private identifier, as in `PAYER000000017`.
const PADDING: &[u8] = b"000000";

impl Scanner<'_> {
    /// Adds each sequence of whole runs of digits and letters that has the digits of an identifier.
    pub(super) fn find_numbers(&mut self) {
        if self.code.iter().filter(|it| it.is_ascii_digit()).count() < MIN_NUMBER_DIGIT_COUNT - 1 {
            return;
        }
        // One in 97 words such as `Paris257933105971146` has the check digits of an LEI.
        let code = self.code;
        self.established.retain(|it| {
            it.len() != LEI_LENGTH || !code[it.start..][..3].iter().all(u8::is_ascii_alphabetic)
        });
        if self.established.iter().any(|it| it.len() == self.code.len()) {
            return;
        }
        let runs = self.list_runs();
        for (index, first_run) in runs.iter().enumerate() {
            let (mut digit_count, mut letter_count, mut end) = (0, 0, first_run.start);
            for run in runs[index..].iter().take(MAX_NUMBER_RUN_COUNT) {
                match self.code[run.start].is_ascii_digit() {
                    true => digit_count += run.len(),
                    false => letter_count += run.len(),
                }
                if run.start != end || letter_count > MAX_LETTER_COUNT {
                    break;
                }
                end = run.end;
                let range = first_run.start..end;
                // A house number and a postal code have 7 digits together.
                let min_digit_count = match (letter_count, self.is_within_word(&range)) {
                    (0, true) => MIN_NUMBER_DIGIT_COUNT,
                    (0, false) => MIN_NUMBER_DIGIT_COUNT + 1,
                    _ => MIN_NUMBER_DIGIT_COUNT - 1,
                };
                let is_padded = first_run.start > 0
                    && !self.is_boundary[first_run.start]
                    && self.code[range.clone()].starts_with(PADDING);
                if digit_count >= min_digit_count && range.len() < self.code.len() && !is_padded {
                    let rank = if run == first_run { Rank::Probable } else { Rank::Possible };
                    let key = ScreeningKey::from_normalized(&self.code[range]);
                    self.result.part_candidates.push((rank, key));
                }
            }
        }
    }

    /// Returns the runs of digits and of letters outside IBANs, LEIs and wallets.
    fn list_runs(&self) -> SmallVec<[Range<usize>; 16]> {
        let mut runs = SmallVec::<[Range<usize>; 16]>::new();
        for word in self.list_words(1) {
            let (run_count, mut start) = (runs.len(), word.start);
            let is_established =
                |offset: usize| self.established.iter().any(|it| it.contains(&offset));
            let classify_offset =
                |offset: usize| (self.code[offset].is_ascii_digit(), is_established(offset));
            for end in word.start + 1..=word.end {
                if end == word.end || classify_offset(end) != classify_offset(start) {
                    if !is_established(start) && self.code[start] != FOREIGN_CHARACTER {
                        runs.push(start..end);
                    }
                    start = end;
                }
            }
            // A wallet without a known checksum has many runs.
            if word.len() >= MIN_WALLET_LENGTH && runs.len() - run_count > MAX_NUMBER_RUN_COUNT {
                runs.truncate(run_count);
            }
        }
        runs
    }
}
