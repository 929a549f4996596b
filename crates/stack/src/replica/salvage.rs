//! Getting a replica across a gap in its log, after an operator has accepted the loss.

use std::time::Duration;

use stratum_types::{Position, wire};

use super::{Condition, Replica};
use crate::Fault;
use crate::state::{CURSOR, PLAYER};

/// An entry that no server supplies in this time is taken to be lost.
const ENTRY_WAIT: Duration = Duration::from_secs(3);
const PLAY_CHECK: Duration = Duration::from_millis(100);

impl Replica {
    /// Waits until this replica has played all that can be read, and says where its store is then.
    pub async fn play_out(&self) -> Result<Position, Fault> {
        let host = self.shared.peers.host();
        loop {
            let position = self.stored()?.position();
            if let Condition::Halted(why) = &*self.shared.condition.borrow() {
                return Err(Fault::Fatal(why.clone()));
            }
            match host.timeout(ENTRY_WAIT, self.shared.log.read(position, 1)).await {
                Ok(Ok(_)) => host.sleep(PLAY_CHECK).await,
                _ if self.stored()?.position() == position => return Ok(position),
                _ => {}
            }
        }
    }

    /// Once the log is trimmed past this replica, has it play on from `position` as if nothing lay
    /// between. Only one replica may: the others must copy its store.
    pub async fn skip_to(&self, position: Position) -> Result<(), Fault> {
        let _ = self.condition().wait_for(|now| matches!(now, Condition::Stranded(_))).await;
        let store = self.shared.store.clone();
        let (key, cursor) = ([&PLAYER.bytes(), CURSOR].concat(), wire::encode(&position));
        let skip = move || {
            store.write(&mut [(&key[..], Some(&cursor))].into_iter()).and_then(|()| store.flush())
        };
        self.shared.rescue(skip).await
    }
}
