use curlew_crypto::THRESHOLD;
use curlew_crypto::sharing::evaluate_at_seat;

use super::*;

const FIRM_COUNT: usize = 9;

/// The check values of one row. Auditor `k` is the only one of firm `k + 1`.
#[derive(Clone)]
struct TestRow {
    /// The old and the new holders.
    holders: [Seats; 2],
    values: [[Extension; COMMITTEE_SIZE]; 2],
}

fn draw_element(seed: [usize; 3]) -> Extension {
    Extension::from_digest(&Digest::compute("test", seed.map(|it| it as u8)))
}

fn create_row(seed: usize, absent: Option<usize>) -> TestRow {
    let mut holders: [Seats; 2] = [2, 4].map(|step| {
        let get_auditor = |seat: Seat| (seed + step * (1 + seat.index())) % FIRM_COUNT;
        Seat::ALL.into_iter().map(|seat| (seat, AuditorId(get_auditor(seat) as u16))).collect()
    });
    holders[0].retain(|(seat, _)| Some(seat.index()) != absent);
    let values = [1, 2].map(|side| {
        let points: [_; THRESHOLD] =
            std::array::from_fn(|point| draw_element([seed, point, point.min(1) * side]));
        Seat::ALL.map(|seat| evaluate_at_seat(&points, seat))
    });
    TestRow { holders, values }
}

/// Returns the triples whose sum is zero.
fn list_passing_triples(rows: &[TestRow]) -> Vec<FirmSet> {
    let firms = Firms { numbers: (1..=FIRM_COUNT).map(Some).collect(), count: FIRM_COUNT };
    let weights = Weights::new(Digest::compute("test", []));
    let mut totals = vec![Extension::ZERO; firms.list_triples().count()];
    for auditor in (0..FIRM_COUNT as u16).map(AuditorId) {
        let mut terms = Terms::new(&firms, &weights, auditor);
        for (position, TestRow { holders: [old, new], values }) in (1..).zip(rows) {
            if let Some(index) = terms.find_seat_index(old) {
                terms.add_old_value(position, old, values[0][index]).unwrap();
            }
            if let Some(index) = terms.find_seat_index(new) {
                terms.add_new_value(position, old, new, values[1][index]).unwrap();
            }
        }
        firms.add_shares(auditor, &terms.list_sums(), &mut totals).unwrap();
    }
    let triples = firms.list_triples().zip(totals);
    triples.filter(|&(_, total)| total == Extension::ZERO).map(|(triple, _)| triple).collect()
}

fn count_omitted(triple: &FirmSet, holders: &Seats) -> usize {
    holders.iter().filter(|(_, id)| triple.contains(&(usize::from(id.0) + 1))).count()
}

fn list_absences() -> impl Iterator<Item = Option<usize>> {
    (0..COMMITTEE_SIZE).map(Some).chain([None])
}

#[test]
fn consistent_rows_pass_for_every_triple() {
    let rows =
        Vec::from_iter(list_absences().zip(0..).map(|(absent, seed)| create_row(seed, absent)));
    assert_eq!(list_passing_triples(&rows).len(), 84);
}

#[test]
fn wrong_value_passes_only_where_its_firm_is_omitted_or_no_secret_remains() {
    let all_triples = list_passing_triples(&[]);
    for absent in [None, Some(2)] {
        let row = create_row(1, absent);
        for side in 0..2 {
            for &(seat, holder) in &row.holders[side] {
                let mut row = row.clone();
                row.values[side][seat.index()] += Extension::ONE;
                let mut expected = all_triples.clone();
                expected.retain(|triple| {
                    let has_secret = absent.is_none() || count_omitted(triple, &row.holders[0]) < 3;
                    let is_unchecked = side == 0 || count_omitted(triple, &row.holders[1]) == 3;
                    triple.contains(&(usize::from(holder.0) + 1)) || !has_secret && is_unchecked
                });
                assert_eq!(list_passing_triples(&[row]), expected, "side {side}, {seat:?}");
            }
        }
    }
}

#[test]
fn changed_secret_passes_only_where_three_of_six_old_holders_are_omitted() {
    for absent in list_absences() {
        let mut row = create_row(2, absent);
        row.values[1].iter_mut().for_each(|value| *value += Extension::ONE);
        let mut expected = list_passing_triples(&[]);
        expected.retain(|it| absent.is_some() && count_omitted(it, &row.holders[0]) == 3);
        assert_eq!(list_passing_triples(&[row]), expected);
    }
}

#[test]
fn errors_do_not_cancel_between_rows_or_between_committees() {
    let mut rows = [create_row(3, None), create_row(3, None)];
    for (row, error) in rows.iter_mut().zip([Extension::ONE, -Extension::ONE]) {
        row.values[1].iter_mut().for_each(|value| *value += error);
    }
    assert!(list_passing_triples(&rows).is_empty());

    let mut row = create_row(3, None);
    row.holders[1] = row.holders[0].clone();
    row.values.iter_mut().for_each(|values| values[0] += Extension::ONE);
    let (firm, holders) = (usize::from(row.holders[0][0].1.0) + 1, row.holders[0].clone());
    let passing = list_passing_triples(&[row]);
    assert!(passing.iter().all(|it| it.contains(&firm) || count_omitted(it, &holders) == 3));
}

#[test]
fn row_with_five_old_holders_has_no_sum() {
    let firms = Firms { numbers: (1..=FIRM_COUNT).map(Some).collect(), count: FIRM_COUNT };
    let weights = Weights::new(Digest::compute("test", []));
    let TestRow { holders: [mut old, new], .. } = create_row(0, Some(6));
    old.pop();
    assert!(
        Terms::new(&firms, &weights, old[0].1).add_old_value(1, &old, Extension::ONE).is_none()
    );
    let mut terms = Terms::new(&firms, &weights, new[0].1);
    assert!(terms.add_new_value(1, &old, &new, Extension::ONE).is_none());
}
