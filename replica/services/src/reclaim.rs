//! Gives disk space back after a database has deleted much. Left alone, a store does that only as
//! new writes push the deletions down, and an idle one never does. On a disk that is short, it does
//! so after any deletion at all: the writes that would push it down are being refused. It also
//! rewrites a store that [wants it](stratum_store::Store::wants_rewriting).

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use stratum_stack::{Context, Fault, Freed, Roles, Service};
use tokio::sync::{Notify, watch};

/// The whole store is rewritten, so that is done only for at least one part of it in this many.
const WORTHWHILE: u64 = 8;
/// For the last deletions to reach the store, and again for readers to let go of their views.
const PAUSE: Duration = Duration::from_secs(1);

/// It hears what was [`Freed`]. Once that is worth reclaiming, a marker file keeps it across restarts.
pub struct Reclaim {
    context: Context<Self>,
    freed: AtomicU64,
    asked: Notify,
    is_at_work: AtomicBool,
    long_views: LongViews,
}

/// Counts the views of a store that are kept for minutes. Clones share the count.
#[derive(Clone, Default)]
pub struct LongViews(watch::Sender<()>);

/// It counts until it is dropped. What was deleted meanwhile is then reclaimed again.
#[derive(Clone)]
pub struct LongView {
    _counted: watch::Receiver<()>,
}

impl LongViews {
    pub fn add(&self) -> LongView {
        LongView { _counted: self.0.subscribe() }
    }
}

impl Reclaim {
    pub fn new(context: Context<Self>) -> Self {
        let (freed, asked, is_at_work, long_views) = Default::default();
        Self { context, freed, asked, is_at_work, long_views }
    }

    pub fn long_views(&self) -> LongViews {
        self.long_views.clone()
    }

    /// Whether the store is about to shrink.
    pub fn is_at_work(&self) -> bool {
        self.is_at_work.load(Relaxed)
    }

    fn note_freed(&self, Freed(bytes): Freed) {
        self.freed.fetch_add(bytes, Relaxed);
        self.asked.notify_one();
    }

    fn is_worthwhile(&self, freed: u64) -> bool {
        freed > 0 && freed >= self.context.store().size() / WORTHWHILE
    }

    fn marker_path(&self) -> PathBuf {
        format!("reclaim-{}", self.context.shard()).into()
    }

    /// A failure costs only space or a needless compaction, and only after a restart.
    async fn set_marker(&self, is_owed: bool) {
        let (disk, path) = (self.context.host().disk(), self.marker_path());
        let setting =
            move || if is_owed { disk.replace_whole(&path, &[]) } else { disk.remove(&path) };
        let _ = self.context.host().unblock(setting).await;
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
        host.unblock(move || store.reclaim()).await?;
        host.mark("reclaim.reclaimed");
        Ok(())
    }
}

impl Service for Reclaim {
    const NAME: &'static str = Freed::SERVICE;

    fn roles(roles: &mut Roles<Self>) {
        roles.hears(Self::note_freed);
    }

    async fn run(self: Arc<Self>) {
        let (host, store) = (self.context.host(), self.context.store());
        let (disk, path) = (host.disk(), self.marker_path());
        if host.unblock(move || disk.open(&path).is_ok()).await {
            self.note_freed(Freed(store.size().max(1)));
        }
        // What was deleted before this start is not known.
        let mut deletions_reclaimed = None;
        // Once, so that a store which it does not help is not rewritten for ever.
        let mut wants_rewriting = store.wants_rewriting();
        let mut shortage = self.context.quota().budget().shortage();
        // What was freed before the last compactions, if a long view may have kept that.
        let mut kept = None;
        loop {
            let is_short = *shortage.borrow_and_update();
            tokio::select! {
                biased;
                () = self.asked.notified() => {}
                _ = shortage.changed() => {}
                () = self.long_views.0.closed(), if kept.is_some() => {
                    self.freed.fetch_add(kept.take().unwrap_or(0), Relaxed);
                    deletions_reclaimed = None;
                }
                () = async { host.sleep(PAUSE).await }, if is_short || wants_rewriting => {}
            }
            let (freed, deletions) = (self.freed.load(Relaxed), Some(store.deletions()));
            let is_worthwhile = self.is_worthwhile(freed);
            let is_needed =
                wants_rewriting || (*shortage.borrow() && deletions != deletions_reclaimed);
            if !(is_worthwhile || is_needed && self.is_possible().await) {
                continue;
            }
            let rewrite = match is_worthwhile || wants_rewriting {
                true => None,
                false => match self.context.quota().budget().begin_rewrite().await {
                    None => continue,
                    turn => turn,
                },
            };
            let began = host.now();
            (deletions_reclaimed, wants_rewriting) = (deletions, false);
            self.freed.fetch_sub(freed, Relaxed);
            if !self.long_views.0.is_closed() {
                *kept.get_or_insert(0) += freed;
            }
            self.is_at_work.store(true, Relaxed);
            if is_worthwhile {
                self.set_marker(true).await;
            }
            match self.reclaim().await {
                Ok(()) if self.is_worthwhile(self.freed.load(Relaxed) + kept.unwrap_or(0)) => {}
                Ok(()) => self.set_marker(false).await,
                Err(fault) => self.context.report(fault),
            }
            self.is_at_work.store(false, Relaxed);
            drop(rewrite);
            // A steady trickle of deletions must not keep the disk busy all the time.
            if !is_worthwhile {
                let _ = host.timeout(host.now() - began, self.asked.notified()).await;
                self.asked.notify_one();
            }
        }
    }
}
