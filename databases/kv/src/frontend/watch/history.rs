//! What a stream asks of a replica for its watchers.

use serde::{Deserialize, Serialize};
use stratum_stack::Feature;
use tonic::Status;

use super::page::{Interest, Page};
use crate::frontend::local::Local;
use crate::frontend::questions::Question;
use crate::history::{Revision, Stamp, Totals};

/// Finds where a watch from "now" begins.
#[derive(Serialize, Deserialize)]
pub struct Start;

impl Question for Start {
    /// And whether they count every import.
    type Answer = (Totals, bool);

    async fn answer(self, local: &Local) -> Result<Self::Answer, Status> {
        let view = local.fresh_view().await?;
        Ok((local.sound(Totals::load(&view))?, view.has(Feature::ImportsHaveOwnRows)))
    }
}

/// Once it is answered, the hub has the events of all that the replica had shown before.
#[derive(Serialize, Deserialize)]
pub struct AwaitNews;

impl Question for AwaitNews {
    type Answer = ();

    async fn answer(self, local: &Local) -> Result<(), Status> {
        local.hub.until_rested().await;
        Ok(())
    }
}

/// The next page of a watcher that is behind.
#[derive(Serialize, Deserialize)]
pub struct History {
    pub(super) interest: Interest,
    pub(super) next: Revision,
    /// As when it began, unless its first revision was compacted by then.
    pub(super) records_imported: Option<u64>,
    /// The watcher's mailbox has nothing up to this revision any more, so the history must.
    pub(super) reaching: Revision,
    pub(super) page_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub enum Turn {
    /// Unless it says otherwise, it has all of the watcher's events up to this revision.
    Page(Page, Revision),
    /// The replica lags, or a large deletion or an import is under way.
    Stalled,
    /// With the earliest revision that can be watched.
    Compacted(Revision),
}

impl History {
    /// A compaction that came after it began ends it only once its next changes are swept away. An import
    /// or a leap does so at once, since no change tells of those.
    fn is_kept(&self, totals: &Totals) -> bool {
        self.next >= totals.earliest()
            || (self.records_imported == Some(totals.records_imported)
                && totals.leapt_to <= Some(self.next)
                && totals.swept <= Stamp::first_of(self.next))
    }
}

impl Question for History {
    type Answer = Turn;

    async fn answer(self, local: &Local) -> Result<Turn, Status> {
        let view = local.stale_view()?;
        let totals = local.sound(Totals::load(&view))?;
        if !totals.shows(self.reaching) {
            return Ok(Turn::Stalled);
        }
        if !self.is_kept(&totals) {
            return Ok(Turn::Compacted(totals.earliest()));
        }
        let page = local.sound(Page::of_history(local, &self, &view, &totals).await)?;
        Ok(page.map_or(Turn::Stalled, |page| Turn::Page(page, totals.revision)))
    }
}

impl Totals {
    pub(super) fn shows(&self, revision: Revision) -> bool {
        self.revision >= revision && self.import.is_none()
    }
}
