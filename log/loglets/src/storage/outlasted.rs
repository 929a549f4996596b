//! What a disk shows by itself of its earlier boots, though it may be an older copy.
//!
//! All that is on it was written in order. A segment has its end before the next takes a record. So
//! if a boot left such a record, it *outlasted* the segment: the tail that it left covers all that it
//! had acknowledged when that end was chosen. A seal would not show that, since records are repaired
//! after it.
//!
//! Only the next start can tell which boot left what, so it saves that. What it saves stays true
//! whichever files are put back, and a disk that still reaches that tail has lost nothing of it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stratum_host::Disk;
use stratum_log::{LogletId, Offset};
use stratum_types::BootId;

use super::side_file;
use super::state::LogletStates;

const FILE: &str = "outlasted";

/// For each segment, the first boot that outlasted it, and the tail that it left. No later boot can
/// have served that segment.
#[derive(Default, Serialize, Deserialize)]
pub struct Outlasted {
    loglets: BTreeMap<LogletId, (BootId, Offset)>,
}

impl Outlasted {
    /// Adds what the `last` boot has `left`, before the manifest that names it is replaced. `last` is
    /// `None` if the disk has lost something.
    pub fn remember(disk: &dyn Disk, last: Option<BootId>, left: &LogletStates) -> Self {
        let saved = side_file::load::<Self>(disk, FILE);
        let (is_readable, mut all) = (saved.is_some(), saved.unwrap_or_default());
        let Some(last) = last else { return all };
        let count = all.loglets.len();
        for (loglet, tail) in left.followed_tails() {
            all.loglets.entry(loglet).or_insert((last, tail));
        }
        if is_readable && all.loglets.len() > count {
            side_file::save(disk, FILE, &all);
        }
        all
    }

    /// The boot that outlasted `loglet`, unless it had left more than `tail`.
    pub fn boot(&self, loglet: LogletId, tail: Offset) -> Option<BootId> {
        self.loglets.get(&loglet).filter(|&&(_, left)| left <= tail).map(|&(boot, _)| boot)
    }
}
