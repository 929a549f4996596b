//! What a stream asks of a replica for its watchers.

use serde::{Deserialize, Serialize};
use stratum_stack::Feature;
use tonic::Status;

use super::page::{Interest, Page};
use crate::frontend::local::Local;
use crate::frontend::questions::Question;
use crate::history::{Revision, Stamp, Totals};

/// No further watcher gets a page once those of one question have taken this much work.
const WORK_MAX: usize = 64 << 10;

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

/// The next page of each of some watchers that are behind. It is answered for the first few, if they have much.
#[derive(Serialize, Deserialize)]
pub struct History {
    pub(super) cursors: Vec<Cursor>,
    /// Their mailbox has nothing up to this revision any more, so the history must.
    pub(super) reaching: Revision,
}

#[derive(Serialize, Deserialize)]
pub struct Cursor {
    pub(super) interest: Interest,
    pub(super) next: Revision,
    /// As when its watch began, unless its first revision was compacted by then.
    pub(super) records_imported: Option<u64>,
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

impl Cursor {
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
    type Answer = Vec<Turn>;

    async fn answer(self, local: &Local) -> Result<Vec<Turn>, Status> {
        let view = local.stale_view()?;
        let totals = local.sound(Totals::load(&view))?;
        local.host.mark("kv.history_asked");
        let (mut turns, mut work) = (Vec::new(), 0);
        for cursor in &self.cursors {
            turns.push(if !totals.shows(self.reaching) {
                Turn::Stalled
            } else if !cursor.is_kept(&totals) {
                Turn::Compacted(totals.earliest())
            } else {
                let page = local.sound(Page::of_history(local, cursor, &view, &totals).await)?;
                work += page.as_ref().map_or(0, |it| it.work);
                page.map_or(Turn::Stalled, |page| Turn::Page(page, totals.revision))
            });
            if work >= WORK_MAX {
                break;
            }
        }
        Ok(turns)
    }
}

impl Totals {
    pub(super) fn shows(&self, revision: Revision) -> bool {
        self.revision >= revision && self.import.is_none()
    }
}
