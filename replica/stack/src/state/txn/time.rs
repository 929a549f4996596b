//! What the time layer tells of an entry beyond its time. It is for that layer's deadlines and for change
//! logs. A database asks the time layer for a deadline, and needs none of this.

use std::sync::Arc;

use stratum_host::WallTime;

use super::{LayerTxn, Txn};
use crate::Feature;

/// What is known of when earlier entries were made.
pub trait Dating: Send + Sync {
    /// The latest for an entry with this time that has [asked](Txn::ask_for_date), once that is known.
    fn made_by(&self, time: WallTime) -> Option<WallTime>;
}

#[derive(Clone, Default)]
pub(super) struct EntryTime {
    latest: WallTime,
    dating: Option<Arc<dyn Dating>>,
    is_date_wanted: bool,
    doubt_ended: Option<WallTime>,
}

#[doc(hidden)]
impl Txn {
    /// The most that the true time could be when a command was made that
    /// [needs a poll](crate::Description::needs_clock_poll). It may go back.
    pub fn now_at_most(&self) -> WallTime {
        self.now.max(self.time.latest)
    }

    /// Says that a lifetime counts from when this entry was made.
    pub fn ask_for_date(&mut self) {
        self.time.is_date_wanted = self.has(Feature::LifetimesAreDated);
    }

    /// See [`Dating::made_by`].
    pub fn made_by(&self, time: WallTime) -> Option<WallTime> {
        self.time.dating.as_ref().map_or(Some(time), |dating| dating.made_by(time))
    }

    /// For lifetimes from before format 8: no earlier entry whose time was uncertain by over a second is
    /// from after this. A timer's command has it once the clocks agree again.
    pub fn doubt_ended(&self) -> Option<WallTime> {
        self.time.doubt_ended
    }
}

/// Each holds for the rest of this entry.
#[doc(hidden)]
impl LayerTxn {
    pub fn set_dating(&mut self, latest: WallTime, dating: Arc<dyn Dating>) {
        (self.time.latest, self.time.dating) = (latest, Some(dating));
    }

    pub fn take_ask_for_date(&mut self) -> bool {
        std::mem::take(&mut self.time.is_date_wanted)
    }

    pub fn set_doubt_ended(&mut self, latest: WallTime) {
        self.time.doubt_ended = Some(latest);
    }
}
