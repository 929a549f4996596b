//! A value is its write's stamp, followed by noise that depends on the stamp.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::chaos::record::{Outcome, Stamp};

pub fn encode(stamp: Stamp, bytes: u32) -> Vec<u8> {
    let mut value = vec![0; bytes as usize];
    let (head, noise) = value.split_at_mut(size_of::<Stamp>());
    head.copy_from_slice(&stamp.to_be_bytes());
    SmallRng::seed_from_u64(stamp).fill_bytes(noise);
    value
}

/// What a read that returned `value` has seen.
pub fn seen(version: u64, value: &[u8]) -> Outcome {
    match value.first_chunk().copied().map(Stamp::from_be_bytes) {
        Some(stamp) if value == encode(stamp, value.len() as u32) => {
            Outcome::Saw { version, stamp }
        }
        _ => Outcome::Garbled,
    }
}

pub const NOTHING: Outcome = Outcome::Saw { version: 0, stamp: 0 };

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_shows() {
        let mut value = encode(77, 100);
        assert_eq!(seen(3, &value), Outcome::Saw { version: 3, stamp: 77 });
        value[99] ^= 1;
        assert_eq!(seen(3, &value), Outcome::Garbled);
    }
}
