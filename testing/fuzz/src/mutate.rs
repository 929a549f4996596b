//! The kinds of damage.

use rand::Rng;
use rand::seq::IndexedRandom;

/// The largest and least numbers, as varints and at fixed widths.
const EXTREMES: [&[u8]; 7] = [
    &[0],
    &[0; 8],
    &[0xff; 8],
    &[0x7f, 0xff, 0xff, 0xff],
    &[0x80, 0, 0, 0],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

/// Damages `bytes` in a few places. Pieces of `other` may be spliced in.
pub fn mutate(bytes: &mut Vec<u8>, other: &[u8], random: &mut impl Rng) {
    for _ in 0..random.random_range(1..4) {
        let at = random.random_range(0..=bytes.len());
        let until = |length: usize| bytes.len().min(at + length);
        let extreme = EXTREMES.choose(random).expect("there are some").to_vec();
        let (replaced, new) = match random.random_range(0..8) {
            0 => (at..bytes.len(), Vec::new()),
            1 => (at..until(random.random_range(1..9)), Vec::new()),
            2 => (at..at, vec![random.random()]),
            3 => (at..until(1), vec![random.random_range(0..16)]),
            4 => (at..until(1), vec![bytes.get(at).unwrap_or(&0) ^ 1 << random.random_range(0..8)]),
            5 => (at..until(1), extreme),
            6 => (at..until(extreme.len()), extreme),
            _ => (at..bytes.len(), other[random.random_range(0..=other.len())..].to_vec()),
        };
        bytes.splice(replaced, new);
    }
}
