//! A vector for each lane, in one allocation.

use std::ops::{Index, Range};

/// A vector for each lane of a session. The vectors may differ in length.
#[derive(Clone)]
pub struct Lanes<T> {
    items: Vec<T>,
    /// The index in `items` after each lane's last item.
    ends: Vec<usize>,
}

impl<T> Lanes<T> {
    /// Returns a single lane that holds `items`.
    pub fn from_single(items: Vec<T>) -> Self {
        Self { ends: vec![items.len()], items }
    }

    /// Calls `append` with each lane index and a vector to which it appends that lane's items.
    pub fn build(lane_count: usize, mut append: impl FnMut(usize, &mut Vec<T>)) -> Self {
        let mut lanes = Self { items: Vec::new(), ends: Vec::with_capacity(lane_count) };
        for lane in 0..lane_count {
            append(lane, &mut lanes.items);
            lanes.ends.push(lanes.items.len());
        }
        lanes
    }

    /// The number of lanes.
    pub fn lane_count(&self) -> usize {
        self.ends.len()
    }

    /// The items of all lanes, concatenated.
    pub fn items(&self) -> &[T] {
        &self.items
    }

    pub(crate) fn into_items(self) -> Vec<T> {
        self.items
    }

    /// Returns the items of each lane.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[T]> {
        (0..self.lane_count()).map(|lane| &self[lane])
    }

    /// Converts each item.
    pub fn map<U>(&self, convert: impl FnMut(&T) -> U) -> Lanes<U> {
        Lanes { items: self.items.iter().map(convert).collect(), ends: self.ends.clone() }
    }

    /// [`Self::build`], where `append` also receives the lane's items in `self`.
    pub fn map_lanes<U>(&self, mut append: impl FnMut(usize, &[T], &mut Vec<U>)) -> Lanes<U> {
        Lanes::build(self.lane_count(), |lane, output| append(lane, &self[lane], output))
    }

    fn get_range(&self, lane: usize) -> Range<usize> {
        lane.checked_sub(1).map_or(0, |previous| self.ends[previous])..self.ends[lane]
    }
}

impl<T> Index<usize> for Lanes<T> {
    type Output = [T];

    #[inline]
    fn index(&self, lane: usize) -> &[T] {
        &self.items[self.get_range(lane)]
    }
}

impl<T, Lane: IntoIterator<Item = T>> FromIterator<Lane> for Lanes<T> {
    fn from_iter<I: IntoIterator<Item = Lane>>(lanes: I) -> Self {
        let (mut items, mut ends) = (Vec::new(), Vec::new());
        for lane in lanes {
            items.extend(lane);
            ends.push(items.len());
        }
        Self { items, ends }
    }
}
