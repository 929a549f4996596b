//! Forking a store without waiting for the disk.
//!
//! The child at once reads through a snapshot of its origin, and both go on buffering. What is slow
//! happens behind them, and neither passes a later write down until it is done. So after a crash
//! either the child has its contents, or the origin is back where it can fork again.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use super::snapshot::Strata;
use super::{Buffered, State};
use crate::contract::{Changes, borrowed, owned};
use crate::row_sum::{changed_in_memory, sum_rows};
use crate::{Change, Store, StoreError};

pub(super) struct Handover {
    work: Mutex<Option<Work>>,
    outcome: OnceLock<Result<(), StoreError>>,
}

/// Both stores are those below the buffers.
struct Work {
    origin: Arc<dyn Store>,
    child: Arc<dyn Store>,
    cut: Arc<Strata>,
    changes: Changes,
    changes_sum: u32,
}

impl Buffered {
    pub(super) fn take_over(
        &self,
        origin: &Self,
        changes: &mut dyn Iterator<Item = Change>,
    ) -> Result<(), StoreError> {
        let _alone = self.0.writing_below.lock();
        self.forget_handover();
        origin.finish_handover()?;
        let (cut, changes) = (origin.strata(), owned(changes));
        let mut now = Strata::over(&self.0.host, &self.0.share.pool, cut.clone());
        now.write(&Vec::from_iter(borrowed(&changes)));
        let mut state = State::new(now);

        let (child, changes_sum) = (self.0.below.clone(), sum_rows(borrowed(&changes)));
        let work = Work { origin: origin.0.below.clone(), child, cut, changes, changes_sum };
        let handover = Arc::new(Handover { work: Some(work).into(), outcome: OnceLock::new() });
        state.handover = Some(handover.clone());
        origin.0.state.lock().handover = Some(handover.clone());
        *self.0.state.lock() = state;
        // A failure is kept, for each store to meet when it next drains.
        drop(self.0.host.unblock(move || handover.finish()));
        Ok(())
    }

    /// *Slow.*
    pub(super) fn finish_handover(&self) -> Result<(), StoreError> {
        let handover = self.0.state.lock().handover.clone();
        handover.map_or(Ok(()), |handover| handover.finish())
    }

    /// For a store that is about to get other contents. *Slow.*
    pub(super) fn forget_handover(&self) {
        let _the_other_store_learns = self.finish_handover();
    }
}

impl Handover {
    /// Does the work, or waits for whoever is doing it. *Slow.*
    pub fn finish(&self) -> Result<(), StoreError> {
        self.outcome.get_or_init(|| self.work.lock().take().map_or(Ok(()), Work::carry_out)).clone()
    }
}

impl Work {
    fn carry_out(self) -> Result<(), StoreError> {
        self.child.fork_from(&*self.origin, &mut std::iter::empty())?;
        for strata in self.cut.draining.iter().chain([&self.cut]) {
            strata.with_sorted(|rows| rows.write_to(&*self.child))?;
        }
        let check = |sum| if sum == self.changes_sum { Ok(()) } else { Err(changed_in_memory()) };
        self.child.write_if(&mut borrowed(&self.changes), &check)?;
        self.child.flush()
    }
}
