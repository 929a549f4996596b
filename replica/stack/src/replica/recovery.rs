//! What a replica does when it cannot play on. Recovery itself is only "load the store and play";
//! the question is where a usable store comes from.

use std::time::Duration;

use stratum_store::Store;
use stratum_types::Position;

use super::player::Stop;
use super::{Condition, Replica};
use crate::state::PLAYER;
use crate::{Fault, Read, View};

/// In the player's keyspace: why this store must not be used, even after a restart.
const CONDEMNED: &[u8] = b"condemned";
/// Keeps a fault that recurs from spinning.
const REPLAY_PAUSE: Duration = Duration::from_millis(100);

impl Replica {
    /// `loaded` is the result of the first [`reload`](Self::reload).
    pub(super) async fn keep_playing(self, mut loaded: Result<View, Fault>) {
        loaded = self.read_marker().await.and(loaded);
        loop {
            let Err(stop) = match loaded {
                Ok(view) => self.play(view).await,
                Err(fault) => Err(fault.into()),
            };
            let recovered = self.recover(stop).await;
            self.shared.stuck.lock().clear();
            if let Err(fault) = recovered {
                tracing::error!(shard = %self.shared.shard, "the replica has stopped: {fault}");
                self.shared.stop(Condition::Halted(fault.to_string()));
                if let Fault::Disk(_) = fault {
                    self.shared.disk_failed.notify_one();
                }
                return;
            }
            let replica = self.clone();
            loaded = self.shared.peers.host().unblock(move || replica.reload()).await;
            if let Ok(view) = &loaded {
                self.shared.resume(view.clone());
            }
        }
    }

    /// Waits until this replica has halted for a [`Fault::Disk`]. What its store holds is unknown
    /// then, so the way on is to drop both, and to open the store again as a restart would.
    pub async fn until_disk_failed(&self) {
        self.shared.disk_failed.notified().await;
    }

    async fn recover(&self, stop: Stop) -> Result<(), Fault> {
        let (host, store) = (self.shared.peers.host(), self.shared.store.clone());
        let why = match stop {
            Stop::Fault(fatal @ (Fault::Fatal(_) | Fault::Disk(_) | Fault::OverBudget)) => {
                return Err(fatal);
            }
            Stop::AwaitsSkip(skips) => {
                self.until_skips_differ(&skips).await;
                self.shared.stop(Condition::Loading);
                return Ok(());
            }
            Stop::Trimmed => "the log was trimmed past it".to_owned(),
            Stop::Fault(Fault::Damaged(why)) => {
                tracing::error!(shard = %self.shared.shard, "the replica must rebuild: {why}");
                host.mark("stack.damaged");
                self.shared.stop(Condition::Loading);
                let _alone = self.shared.replacing_store.lock().await;
                if self.shared.log.trimmed() == Position::ZERO {
                    host.mark("stack.replayed_from_the_start");
                    host.unblock(move || store.clear()).await?;
                    host.sleep(REPLAY_PAUSE).await;
                    return Ok(());
                }
                let reason = why.clone();
                host.unblock(move || condemn(&*store, reason)).await;
                why
            }
        };
        host.mark("stack.needs_snapshot");
        self.shared.stop(Condition::NeedsSnapshot(why));
        let mut condition = self.shared.condition.subscribe();
        let _ = condition.wait_for(|condition| matches!(condition, Condition::Loading)).await;
        Ok(())
    }
}

/// A store too damaged to take the mark will show its damage again by itself.
fn condemn(store: &dyn Store, why: String) {
    let key = [&PLAYER.bytes(), CONDEMNED].concat();
    let _ = store
        .write(&mut [(&key[..], Some(why.as_bytes()))].into_iter())
        .and_then(|()| store.flush());
}

pub(super) fn check_not_condemned(player: &View) -> Result<(), Fault> {
    match player.get(CONDEMNED)? {
        Some(why) => Err(Fault::Damaged(String::from_utf8_lossy(&why).into_owned())),
        None => Ok(()),
    }
}
