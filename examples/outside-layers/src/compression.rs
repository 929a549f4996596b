//! Compresses entries on their way to the log, so that the network, the log's disks and the backups
//! carry less. Databases and the other layers never see the difference.

use serde::{Deserialize, Serialize};
use stratum_stack::{Applied, Entry, FailureKind, Layer, LayerTxn, Proposal};

/// A smaller entry is not worth the time.
const BYTES_MIN: usize = 512;
/// The stack meters commands, but not a layer's own work. So no header may make a replica produce
/// more than this, whatever it claims. A larger entry goes as it is.
const BYTES_MAX: usize = 4 << 20;

pub struct Compression;

/// What the entry was before it was compressed.
#[derive(Serialize, Deserialize)]
pub struct Original {
    length: usize,
}

impl Layer for Compression {
    const NAME: &'static str = "compression";

    type Header = Original;

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        for proposal in proposals {
            let length = proposal.bytes().len();
            if (BYTES_MIN..=BYTES_MAX).contains(&length) {
                let compressed = lz4_flex::compress(proposal.bytes());
                if compressed.len() < length - length / 8 {
                    proposal.rewrite::<Self>(&Original { length }, &compressed);
                }
            }
        }
    }

    fn apply(&self, txn: &mut LayerTxn, Original { length }: Original, rest: Entry) -> Applied {
        match decompress(rest.bytes(), length) {
            Some(original) => rest.restored_to(&original).apply(txn),
            // Every replica has the same bytes, so all of them refuse the entry, and play on.
            None => Ok(Err(FailureKind::Invalid.because("the entry does not decompress"))),
        }
    }
}

fn decompress(compressed: &[u8], length: usize) -> Option<Vec<u8>> {
    let mut original = (length <= BYTES_MAX).then(|| vec![0; length])?;
    (lz4_flex::decompress_into(compressed, &mut original).ok()? == length).then_some(original)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bomb_is_refused_whatever_length_it_claims() {
        let bomb = lz4_flex::compress(&vec![0; 4 * BYTES_MAX]);
        for claimed in [0, BYTES_MIN, BYTES_MAX, 4 * BYTES_MAX, usize::MAX] {
            assert_eq!(decompress(&bomb, claimed).map(|it| it.len()), None);
        }
        let honest = lz4_flex::compress(&[7; BYTES_MIN]);
        assert_eq!(decompress(&honest, BYTES_MIN), Some(vec![7; BYTES_MIN]));
        assert_eq!(decompress(&honest, BYTES_MIN + 1), None);
    }
}
