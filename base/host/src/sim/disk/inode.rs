//! One file: what a reader sees, what the disk holds, and the changes between the two.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

use super::contents::{Contents, split};

const SECTOR: usize = 512;

#[derive(Clone, Default)]
pub(super) struct Inode {
    pub cached: Contents,
    pub durable: Contents,
    unsynced: Vec<Change>,
    /// Sectors whose very first write failed. As on ext4, writes to them succeed and are read
    /// back, but never reach the disk for as long as they are cached. Reads past the cache fail.
    unwritten: BTreeSet<usize>,
    pub handles: u32,
    pub written_at: Duration,
}

#[derive(Clone)]
enum Change {
    Write(u64, Vec<u8>),
    Truncate(u64),
}

/// The share of unsynced changes that survive one fault. None and all are the likeliest cases.
pub(super) fn survival_rate(random: &mut SmallRng) -> f64 {
    [0.0, 0.0, 0.5, 0.9, 1.0][random.random_range(0..5)]
}

impl Inode {
    /// This file, closed and with nothing unsynced.
    pub fn holding(&self, contents: &Contents) -> Self {
        let (cached, durable) = (contents.clone(), contents.clone());
        Self { cached, durable, written_at: self.written_at, ..Self::default() }
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.cached.write(offset, bytes);
            self.unsynced.push(Change::Write(offset, bytes.to_vec()));
        }
    }

    pub fn truncate(&mut self, size: u64) {
        self.cached.truncate(size);
        self.unwritten.retain(|sector| sector * SECTOR < size as usize);
        self.unsynced.push(Change::Truncate(size));
    }

    pub fn has_unwritten(&self, bytes: Range<u64>) -> bool {
        let sectors = bytes.start as usize / SECTOR..(bytes.end as usize).div_ceil(SECTOR);
        self.unwritten.range(sectors).next().is_some()
    }

    pub fn save_all(&mut self) {
        for change in std::mem::take(&mut self.unsynced) {
            match change {
                Change::Write(offset, bytes) if self.unwritten.is_empty() => {
                    self.durable.write(offset, &bytes);
                }
                Change::Write(offset, bytes) => {
                    for (at, part) in split(offset, bytes.len(), SECTOR) {
                        self.save_sector(at, &bytes[part]);
                    }
                    self.durable.grow_to(offset + bytes.len() as u64);
                }
                Change::Truncate(size) => self.durable.truncate(size),
            }
        }
    }

    /// Saves some sectors of the unsynced changes, whatever their order, and forgets the rest.
    pub fn save_some(&mut self, random: &mut SmallRng) {
        let (rate, first_new) =
            (survival_rate(random), (self.durable.size() as usize).div_ceil(SECTOR));
        for change in std::mem::take(&mut self.unsynced) {
            match change {
                Change::Write(offset, bytes) => {
                    for (at, part) in split(offset, bytes.len(), SECTOR) {
                        if random.random_bool(rate) {
                            self.save_sector(at, &bytes[part]);
                        } else if at / SECTOR >= first_new {
                            self.unwritten.insert(at / SECTOR);
                        }
                    }
                    // A file's new size can reach the disk without its new bytes.
                    if random.random_bool(rate) {
                        self.durable.grow_to(offset + bytes.len() as u64);
                    }
                }
                Change::Truncate(size) if random.random_bool(rate) => self.durable.truncate(size),
                Change::Truncate(_) => {}
            }
        }
    }

    fn save_sector(&mut self, at: usize, bytes: &[u8]) {
        if !self.unwritten.contains(&(at / SECTOR)) {
            self.durable.write(at as u64, bytes);
        }
    }
}
