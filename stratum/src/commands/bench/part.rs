//! One machine's share of work that many do together.

use std::str::FromStr;

use stratum_table_api::partition_hash;

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Part {
    /// From zero.
    pub index: u32,
    pub count: u32,
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(number, count): (&str, &str)| {
            let index = number.parse::<u32>().ok()?.checked_sub(1)?;
            Some(Self { index, count: count.parse().ok()? })
        };
        let part = text.split_once('/').and_then(parse).filter(|part| part.index < part.count);
        part.ok_or("give a part and the number of parts, from 1/8 to 8/8")
    }
}

impl Part {
    /// Those of `0..partitions` in its range of hashes. They come in the order of the stores' keys,
    /// which spares the stores compaction.
    pub fn of(self, partitions: u64) -> impl Iterator<Item = u64> {
        let hashed = (0..partitions).map(|it| (partition_hash(&it.to_be_bytes()), it));
        let index_of = |hash: u64| ((u128::from(hash) * u128::from(self.count)) >> 64) as u32;
        let mut own = Vec::from_iter(hashed.filter(|&(hash, _)| index_of(hash) == self.index));
        own.sort_unstable();
        own.into_iter().map(|(_, partition)| partition)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_hold_each_partition_once() {
        let parts = ["1/3", "2/3", "3/3"].map(|text| text.parse::<Part>().unwrap());
        let mut all = Vec::from_iter(parts.into_iter().flat_map(|part| part.of(100)));
        all.sort();
        assert_eq!(all, Vec::from_iter(0..100));
        assert!(["0/3", "4/3", "3"].iter().all(|text| text.parse::<Part>().is_err()));
    }
}
