//! Gives disk space back after a database has deleted much. Left alone, a store does that only as
//! new writes push the deletions down, and an idle one never does. On a disk that is short, it does
//! so after any deletion at all: the writes that would push it down are being refused.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use stratum_stack::{Context, Fault, Freed, Roles, Service};
use tokio::sync::Notify;

/// The whole store is rewritten, so that is done only for at least one part of it in this many.
const WORTHWHILE: u64 = 8;
/// For the last deletions to reach the store, and again for readers to let go of their views.
const PAUSE: Duration = Duration::from_secs(1);

/// It hears what was [`Freed`]. A replica that restarts forgets that.
pub struct Reclaim {
    context: Context<Self>,
    freed: AtomicU64,
    asked: Notify,
    is_at_work: AtomicBool,
}

impl Reclaim {
    pub fn new(context: Context<Self>) -> Self {
        Self { context, freed: AtomicU64::new(0), asked: Notify::new(), is_at_work: false.into() }
    }

    /// Whether the store is about to shrink.
    pub fn is_at_work(&self) -> bool {
        self.is_at_work.load(Relaxed)
    }

    fn note_freed(&self, Freed(bytes): Freed) {
        self.freed.fetch_add(bytes, Relaxed);
        self.asked.notify_one();
    }

    /// A compaction that runs out of room frees nothing, and stops the replica.
    async fn is_possible(&self) -> bool {
        self.context.quota().budget().headroom().await.room_for_repair() > 0
            && self.context.view().is_ok()
    }

    /// What a view can see is kept. So the deletions are flushed first, and then an entry that does
    /// nothing has the replica exchange its view for one from after the flush.
    async fn reclaim(&self) -> Result<(), Fault> {
        let host = self.context.host();
        host.sleep(PAUSE).await;
        let store = self.context.store();
        host.unblock(move || store.flush()).await?;
        while self.context.propose_nothing().await.is_err() {
            host.sleep(PAUSE).await;
        }
        host.sleep(PAUSE).await;
        let store = self.context.store();
        Ok(host.unblock(move || store.reclaim()).await?)
    }
}

impl Service for Reclaim {
    const NAME: &'static str = Freed::SERVICE;

    fn roles(roles: &mut Roles<Self>) {
        roles.hears(Self::note_freed);
    }

    async fn run(self: Arc<Self>) {
        let (host, store) = (self.context.host(), self.context.store());
        // What was deleted before this start is not known.
        let mut deletions_reclaimed = None;
        let mut shortage = self.context.quota().budget().shortage();
        loop {
            let is_short = *shortage.borrow_and_update();
            tokio::select! {
                biased;
                () = self.asked.notified() => {}
                _ = shortage.changed() => {}
                () = async { host.sleep(PAUSE).await }, if is_short => {}
            }
            let (freed, deletions) = (self.freed.load(Relaxed), Some(store.deletions()));
            let is_worthwhile = freed > 0 && freed >= store.size() / WORTHWHILE;
            let is_needed = *shortage.borrow() && deletions != deletions_reclaimed;
            if !(is_worthwhile || is_needed && self.is_possible().await) {
                continue;
            }
            let began = host.now();
            deletions_reclaimed = deletions;
            self.freed.fetch_sub(freed, Relaxed);
            self.is_at_work.store(true, Relaxed);
            if let Err(fault) = self.reclaim().await {
                self.context.report(fault);
            }
            self.is_at_work.store(false, Relaxed);
            // A steady trickle of deletions must not keep the disk busy all the time.
            if !is_worthwhile {
                let _ = host.timeout(host.now() - began, self.asked.notified()).await;
                self.asked.notify_one();
            }
        }
    }
}
