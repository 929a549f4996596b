//! Proof that a restart lost nothing.
//!
//! Between each sync and its acknowledgements, the machine's [`Watermark`] is set to name the boot,
//! the file and the byte that the commit ended at. A disk that reaches that byte, and has kept its
//! `DiskId`, holds all that the boot acknowledged, since each commit vouches for the one before.
//!
//! A disk that fails that test may only have been on another machine. So a second watermark, the
//! [`Reach`], holds how far the files had come. A disk that is short of that did go back.

use serde::{Deserialize, Serialize};
use stratum_host::{Disk, Host, Watermark};
use stratum_types::{BootId, DiskId};

use super::format::{Address, FileNumber, Listed};
use super::state::Files;

/// The list is for e51ed8b, and for the boots that it began. This build's show their
/// [lineage](BootId::lineage), however many there have been.
const BOOTS_MAX: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    pub boot: BootId,
    /// The earlier boots of which the disk is proven to hold all that they acknowledged, newest
    /// first.
    pub intact_since: Vec<BootId>,
    /// The watermark as of the files that the manifest lists. It outlives the file that it names.
    watermark: Option<u64>,
}

impl Lineage {
    /// Begins a boot. `found` is the manifest's lineage, unless the disk has lost something, and
    /// `files` are as far as they were recovered.
    pub fn begin(
        host: &Host,
        watermark: &Watermark,
        found: Option<Self>,
        mut files: impl Iterator<Item = Listed>,
    ) -> Self {
        let proven = found.zip(watermark.get()).filter(|(last, value)| {
            last.watermark == Some(*value)
                || files.any(|file| last.value_at_end_of(file).wrapping_sub(*value) <= file.end)
        });
        let (boot, intact_since) = if let Some((last, _)) = proven {
            host.mark("storage.proven_intact");
            (last.boot.successor(host.random()), last.boots().collect())
        } else {
            watermark.set(host.random());
            (BootId(host.random()), Vec::new())
        };
        Self { boot, intact_since, watermark: None }
    }

    /// This boot, and then those that it had proven intact.
    pub fn boots(&self) -> impl Iterator<Item = BootId> {
        [self.boot].into_iter().chain(self.intact_since.iter().copied()).take(BOOTS_MAX)
    }

    /// What to set the watermark to when a commit has been synced at the end of `file`.
    pub fn value_at_end_of(&self, file: Listed) -> u64 {
        self.boot.0.wrapping_add(file.salt.0).wrapping_add(file.end)
    }

    /// For a manifest that lists the files as they are now.
    pub fn as_of(&self, watermark: &Watermark) -> Self {
        Self { watermark: watermark.get(), ..self.clone() }
    }
}

/// The end of the last commit that this machine acknowledged, or else the start of the file that
/// it began with. It stays true after a failure.
#[derive(Default)]
pub struct Reach(Watermark);

impl Reach {
    pub fn of(disk: &dyn Disk, id: DiskId) -> Self {
        Self(disk.watermark_of(id.origin()))
    }

    pub fn set(&self, end: Address) {
        self.0.set((end.file.0 << 32) | end.byte.min(u32::MAX.into()));
    }

    pub fn get(&self) -> Option<Address> {
        self.0
            .get()
            .map(|it| Address { file: FileNumber(it >> 32), byte: it & u64::from(u32::MAX) })
    }

    /// A file that is gone was retired, if a later one is there.
    pub fn is_beyond(&self, files: &Files) -> bool {
        let Some(Address { file: last, byte }) = self.get() else { return false };
        let next = files.iter().find(|(number, _)| *number >= last);
        next.is_none_or(|(number, file)| number == last && file.listed.end < byte)
    }
}
