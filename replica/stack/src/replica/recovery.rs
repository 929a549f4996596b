//! What a replica does when it cannot play on. Recovery itself is only "load the store and play";
//! the question is where a usable store comes from.

use std::convert::Infallible;
use std::time::Duration;

use stratum_store::{Store, StoreError, is_bad_sector};
use stratum_types::Position;
use tokio::sync::Notify;

use super::player::Stop;
use super::{Condition, Event, Replica, ReplicaState, SnapshotCause};
use crate::state::{CONDEMNED, PLAYER};
use crate::{Fault, Read, View};

/// How that begins if the store has diverged. Earlier builds wrote all but the first.
const DIVERGENCES: [&str; 3] = ["it has diverged: ", "its digest for ", "it applied entry "];
/// Keeps a fault that recurs from spinning.
const REPLAY_PAUSE: Duration = Duration::from_millis(100);

impl Replica {
    /// `loaded` is the result of the first [load](Self::load_if_matched).
    pub(super) async fn keep_playing(self, mut loaded: Result<View, Stop>) {
        loaded = self.read_marker().await.map_err(Stop::from).and(loaded);
        loop {
            let Err(stop) = match loaded {
                Ok(view) => self.play_and_audit(view).await,
                Err(stop) => Err(stop),
            };
            let recovered = self.recover(stop).await;
            self.shared.stuck.lock().clear();
            if let Err(fault) = recovered {
                tracing::error!(shard = %self.shared.shard, "the replica has stopped: {fault}");
                self.shared.stop(Event::Halted(fault.to_string()));
                if let Fault::Disk(_) = fault {
                    self.shared.disk_failed.notify_one();
                }
                return;
            }
            let replica = self.clone();
            loaded = self.shared.peers.host().unblock(move || replica.load_if_matched()).await;
            if let Ok(view) = &loaded {
                self.shared.tell(Event::Loaded(view.clone()));
            }
        }
    }

    /// Waits until this replica has halted for a [`Fault::Disk`]. What its store holds is unknown
    /// then, so the way on is to drop both, and to open the store again as a restart would.
    pub async fn until_disk_failed(&self) {
        self.shared.disk_failed.notified().await;
    }

    async fn recover(&self, stop: Stop) -> Result<(), Fault> {
        match stop {
            Stop::Fault(fatal @ (Fault::Fatal(_) | Fault::Disk(_) | Fault::OverBudget)) => {
                Err(fatal)
            }
            Stop::AwaitsSkip(skips) => {
                self.until_skips_differ(&skips).await;
                self.shared.stop(Event::Unloaded);
                Ok(())
            }
            Stop::Mismatched(mark) => self.settle_mismatch(mark).await,
            Stop::Overtaken(copy) => self.take_shortcut(copy).await,
            Stop::Trimmed => {
                self.until_rescued(SnapshotCause::Trimmed).await;
                Ok(())
            }
            Stop::Fault(Fault::Damaged(why) | Fault::Undecodable(why)) => {
                self.replace_store(why, false).await
            }
            Stop::Fault(Fault::Diverged(why)) => self.replace_store(why, true).await,
        }
    }

    /// Every replica may have met the same fault, so the store stays until another has come.
    async fn replace_store(&self, why: String, has_diverged: bool) -> Result<(), Fault> {
        let (host, store) = (self.shared.peers.host(), self.shared.store.clone());
        tracing::error!(shard = %self.shared.shard, "the replica must rebuild: {why}");
        host.mark("stack.damaged");
        self.shared.stop(Event::Unloaded);
        let alone = self.shared.replacing_store.lock().await;
        // Where there are snapshots, the log may be about to be trimmed on this very store's word.
        let has_snapshots = self.levels.iter().any(|it| it.name == Condition::SNAPSHOT_SERVICE);
        if !has_snapshots && self.shared.log.trimmed() == Position::ZERO {
            host.mark("stack.replayed_from_the_start");
            host.unblock(move || store.clear()).await?;
            host.sleep(REPLAY_PAUSE).await;
            return Ok(());
        }
        // A bad sector gives no wrong bytes, so it needs neither a mark nor an audit. Their writes
        // could set off a compaction that meets it, after which the store takes no more.
        let is_suspect = has_diverged || !is_bad_sector(&why);
        if is_suspect {
            let prefix = if has_diverged && !is_divergence(&why) { DIVERGENCES[0] } else { "" };
            let mark = format!("{prefix}{why}");
            let _shows_its_damage_again =
                host.unblock(move || set_mark(&*store, Some(&mark))).await;
        }
        drop(alone);
        tokio::select! {
            biased;
            () = self.until_rescued(SnapshotCause::BadStore(why.clone())) => Ok(()),
            () = self.shared.no_donor.notified(), if !has_diverged => self.retry_store(why).await,
        }
    }

    pub(super) async fn until_rescued(&self, cause: SnapshotCause) {
        self.shared.peers.host().mark("stack.needs_snapshot");
        self.shared.stop(Event::StoreGivenUp(cause));
        let mut status = self.shared.status.subscribe();
        let _ = status.wait_for(|now| now.state() == ReplicaState::Loading).await;
    }

    /// A suspect store keeps its mark until it is audited, so a restart does not skip that.
    async fn retry_store(&self, why: String) -> Result<(), Fault> {
        let (shard, store) = (self.shared.shard, self.shared.store.clone());
        tracing::warn!(%shard, "no other replica has a store, so this one tries its own again");
        self.shared.peers.host().mark("stack.store_retried");
        *self.shared.store_retried.lock() = Some(self.shared.peers.host().now());
        let is_suspect = !is_bad_sector(&why);
        if is_suspect {
            self.shared.tell(Event::Unaudited(true));
        }
        // After one bad read in a compaction, RocksDB takes no writes until it is opened again.
        let readying =
            move || if is_suspect { set_mark(&*store, Some(&why)) } else { store.flush() };
        self.shared.rescue(readying).await.map_err(|fault| Fault::Disk(fault.to_string()))
    }

    async fn play_and_audit(&self, view: View) -> Result<Infallible, Stop> {
        let audit_passed = Notify::new();
        let auditing = async {
            if self.shared.is_unaudited() {
                // By layers that are switched off too, since this store is known to be suspect.
                let findings = self.levels.hooks.examine.iter().map(|(_, examine)| examine());
                match futures::future::try_join_all(findings).await {
                    Ok(_) => audit_passed.notify_one(),
                    Err(why) => self.shared.report(Fault::Damaged(why)),
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            stop = self.play(view, &audit_passed) => stop,
            never = auditing => never,
        }
    }

    /// For the player, since only it may write to the store.
    pub(super) async fn trust_store(&self, view: &View) -> Result<(), Fault> {
        let (host, store) = (self.shared.peers.host(), self.shared.store.clone());
        host.unblock(move || set_mark(&*store, None)).await?;
        for level in self.levels.iter() {
            level.machine.set_muted(false);
            level.machine.announce_gap(&view.clone().of(level.tag));
        }
        tracing::info!(shard = %self.shared.shard, "the store has passed its audit, and serves again");
        self.shared.tell(Event::Unaudited(false));
        Ok(())
    }
}

/// The mark of a divergence stays, though a bad read may have come before it was seen.
fn set_mark(store: &dyn Store, why: Option<&str>) -> Result<(), StoreError> {
    let key = [&PLAYER.bytes(), CONDEMNED].concat();
    if let Ok(Some(mark)) = store.snapshot().get(&key)
        && is_divergence(&String::from_utf8_lossy(&mark))
    {
        return Ok(());
    }
    store.write(&mut [(&key[..], why.map(str::as_bytes))].into_iter())?;
    store.flush()
}

fn is_divergence(mark: &str) -> bool {
    DIVERGENCES.iter().any(|start| mark.starts_with(start))
}

pub(super) fn check_not_condemned(player: &View, is_retried: bool) -> Result<(), Fault> {
    let Some(mark) = player.get(CONDEMNED)? else { return Ok(()) };
    let why = String::from_utf8_lossy(&mark).into_owned();
    match is_divergence(&why) {
        true => Err(Fault::Diverged(why)),
        false if is_retried => Ok(()),
        false => Err(Fault::Damaged(why)),
    }
}
