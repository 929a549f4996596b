//! One read barrier for all of a replica's readers, whichever database and thread they are of.
//!
//! The replica's own task finds the tail and waits for the player to reach it. So a reader sets no
//! timer, and is woken once, together with all who asked in the same round.

use std::pin::pin;

use stratum_host::FutureSet;

use super::Replica;
use crate::{Failure, FailureKind, View};

impl Replica {
    /// A view with every write that anyone was told of, or saw, before this call.
    pub(crate) async fn fresh_view(&self) -> Result<View, Failure> {
        // It joins first, since the replica is halted before its last round is abandoned.
        let round = self.shared.barriers.join();
        self.shared.view()?;
        let stopped =
            || Err(FailureKind::Unavailable.because("this replica has stopped; try another"));
        round.await.unwrap_or_else(stopped)
    }

    /// A round asks for its tail while earlier ones still wait for the player.
    pub(super) async fn keep_passing_barriers(self) {
        let (shared, mut catching_up) = (&self.shared, FutureSet::default());
        loop {
            let asking = async {
                let announce = shared.barriers.begin().await;
                (announce, shared.checked_tail(self.barrier()).await)
            };
            let mut asking = pin!(asking);
            let (announce, tail) = loop {
                tokio::select! {
                    biased;
                    Some(()) = catching_up.next() => {}
                    asked = &mut asking => break asked,
                }
            };
            let shared = shared.clone();
            catching_up.push(async move {
                let _ = announce.send(async { shared.catch_up_to(tail?).await }.await);
            });
        }
    }
}
