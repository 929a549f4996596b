//! Only one attempt at a recovery goes on at a time.
//!
//! Two would seal each other's gaps, and one would wait for a shard that serves again to play out. The
//! later wins, since the earlier may be on a node that is paused or dead.

use std::time::Duration;

use super::START_WAIT;
use crate::admin::unavailable;
use crate::map::Key;
use crate::{AdminError, Node};

const RIVAL_CHECK: Duration = Duration::from_millis(200);

/// The random number that an attempt has put in the MetaStore.
#[derive(Clone, Copy)]
pub(super) struct AttemptId(u32);

impl Node {
    /// Tells every earlier attempt to end.
    pub(super) async fn begin_attempt(&self) -> Result<AttemptId, AdminError> {
        let id = self.host().random() as u32;
        let recording = || self.update(Key::RecoveryAttempt, move |_| Some(id));
        self.retry_for(START_WAIT, recording).await.map_err(unavailable)?;
        Ok(AttemptId(id))
    }

    /// Returns once a recovery has begun after this call did.
    pub(crate) async fn until_next_recovery(&self) {
        let mut first = None;
        loop {
            if let Ok(latest) = self.read_record::<u32>(Key::RecoveryAttempt).await
                && *first.get_or_insert(latest) != latest
            {
                return;
            }
            self.host().sleep(RIVAL_CHECK).await;
        }
    }

    pub(super) async fn until_superseded(&self, AttemptId(own): AttemptId) -> AdminError {
        loop {
            let latest = self.read_record::<u32>(Key::RecoveryAttempt).await;
            if latest.is_ok_and(|latest| latest != Some(own)) {
                self.host().mark("recover.superseded");
                return unavailable(
                    "another `stratum recover` has begun, so this one has stopped. If a shard is \
                     still down when that ends, give the command again",
                );
            }
            self.host().sleep(RIVAL_CHECK).await;
        }
    }
}
