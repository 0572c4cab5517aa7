use super::*;

#[test]
fn slices_cover_each_position_once_within_the_duration() {
    for range in [0..0, 7..7, 5..9, 0..SLICE_LENGTH, 70_000..670_000, 65_535..65_537] {
        for phase in [0, PHASE_COUNT - 1] {
            let slices = Vec::from_iter(plan_slices(range.clone(), 3000, phase));
            assert!(slices.iter().flat_map(|(_, slice)| slice.clone()).eq(range.clone()));
            assert!(slices.is_sorted_by(|left, right| left.0 < right.0));
            assert!(slices.iter().all(|&(offset_ms, _)| offset_ms < 3000));
        }
    }
}
