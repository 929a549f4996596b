//! A map by request number, for numbers that leave lowest first.
//!
//! A busy session's requests come by way of several nodes, and in an overload as retries. So most of them
//! fill gaps among thousands of answers, which are not in the processor's cache. Neighbouring numbers
//! therefore share a group, whose place follows from its number, and which knows its gaps.

use smallvec::SmallVec;

use super::ring::Ring;

type Members = u32;
const GROUP_NUMBERS: u64 = Members::BITS as u64;

pub(super) struct ByRequest<T> {
    /// None is empty.
    groups: Ring<Group<T>>,
    len: usize,
}

struct Group<T> {
    /// A bit for each number that has a value.
    members: Members,
    /// Lowest first, after a `None` for each that has left. So none moves while they come and go in
    /// order. A session that writes to many shards has few neighbours on each.
    values: SmallVec<[Option<T>; 1]>,
}

impl<T> Default for Group<T> {
    fn default() -> Self {
        Self { members: 0, values: SmallVec::new() }
    }
}

impl<T> Default for ByRequest<T> {
    fn default() -> Self {
        Self { groups: Ring::default(), len: 0 }
    }
}

impl<T> Group<T> {
    /// The request's bit, and where its value is or belongs.
    fn place(&self, request: u64) -> (Members, usize) {
        let offset = request % GROUP_NUMBERS;
        (1 << offset, self.values.len() - (self.members >> offset).count_ones() as usize)
    }
}

impl<T> ByRequest<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, request: u64) -> Option<&T> {
        let group = self.groups.get(request / GROUP_NUMBERS)?;
        let (bit, at) = group.place(request);
        (group.members & bit != 0).then(|| group.values[at].as_ref())?
    }

    /// A request's first value stands.
    pub fn insert(&mut self, request: u64, value: T) {
        let group = self.groups.get_or_default(request / GROUP_NUMBERS);
        let (bit, at) = group.place(request);
        if group.members & bit == 0 {
            group.members |= bit;
            if group.values.len() == group.values.capacity() {
                group
                    .values
                    .reserve_exact((3 * group.values.len()).min(GROUP_NUMBERS as usize / 2));
            }
            group.values.insert(at, Some(value));
            self.len += 1;
        }
    }

    pub fn lowest(&self) -> Option<u64> {
        let (number, group) = self.groups.lowest()?;
        Some(number * GROUP_NUMBERS + u64::from(group.members.trailing_zeros()))
    }

    pub fn pop_lowest(&mut self) -> Option<T> {
        let group = self.groups.get_or_default(self.groups.lowest()?.0);
        let (_, lowest) = group.place(0);
        let value = group.values[lowest].take();
        group.members &= group.members - 1;
        if group.members == 0 {
            self.groups.remove_lowest();
        }
        self.len -= 1;
        value
    }

    /// All of them, in order.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u64, &mut T)> {
        self.groups.iter_mut().flat_map(|(number, Group { members, values })| {
            let mut left = *members;
            values.iter_mut().flatten().map(move |value| {
                let offset = u64::from(left.trailing_zeros());
                left &= left - 1;
                (number * GROUP_NUMBERS + offset, value)
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_map_however_late_and_far_apart_requests_come() {
        for spacing in [1, 7, 100] {
            let mut draws = (0u64..).map(|n| xxh3_64(&n.to_le_bytes()));
            let mut below = |bound: u64| draws.next().unwrap() % bound;
            let (mut map, mut plain, mut most_late) = (ByRequest::default(), BTreeMap::new(), 0);
            for step in 0..100_000 {
                let lateness = [1, 8, 2000][below(3) as usize];
                let request = (step + 2000 - below(lateness)) * spacing;
                assert_eq!(map.get(request), plain.get(&request));
                assert_eq!(map.get(u64::MAX), None);
                plain.entry(request).or_insert(step);
                map.insert(request, step);
                for _ in 0..if below(500) == 0 { below(800) } else { 0 } {
                    assert_eq!(map.pop_lowest(), plain.pop_first().map(|(_, value)| value));
                }
                assert_eq!((map.len(), map.lowest()), (plain.len(), plain.keys().next().copied()));
                most_late = most_late.max(map.groups.late_len());
                if below(3000) == 0 {
                    assert!(map.iter_mut().eq(plain.iter_mut().map(|(number, it)| (*number, it))));
                }
            }
            assert!(spacing < GROUP_NUMBERS || most_late > 64, "{most_late}");
        }
    }
}
