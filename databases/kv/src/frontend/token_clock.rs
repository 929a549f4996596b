//! A token passes from node to node, so its age goes by the time on which the shard's wall clocks
//! agree, and not by this node's.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::{Instant, WallTime};
use stratum_layers::time::{Issued, Time};
use tonic::Status;

use super::Frontend;
use super::local::Local;
use super::questions::Question;

const READING_KEPT: Duration = Duration::from_secs(10);
/// A node that is cut off still answers serializable reads.
const READING_WAIT: Duration = Duration::from_secs(1);
/// It covers the poll that is under way and the next, over the slowest links that take writes.
const LOGIN_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct TokenClock(Mutex<State>);

#[derive(Default)]
struct State {
    last_reading: Option<(Instant, WallTime)>,
    next_reading: Instant,
}

fn time_of(local: &Local) -> Arc<Time> {
    local.handle.layer().expect("the key-value store needs it")
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReadTime;

impl Question for ReadTime {
    type Answer = Option<WallTime>;

    async fn answer(self, local: &Local) -> Result<Option<WallTime>, Status> {
        Ok(time_of(local).wall_time().await)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct IssueToken;

impl Question for IssueToken {
    type Answer = Option<Issued>;

    async fn answer(self, local: &Local) -> Result<Option<Issued>, Status> {
        Ok(time_of(local).issue().await)
    }
}

/// For a token that was issued while the clocks disagreed. The log may have dated it since.
#[derive(Serialize, Deserialize)]
pub(super) struct TokenAge {
    pub issued: Issued,
    pub now: WallTime,
}

impl Question for TokenAge {
    type Answer = Duration;
    const IS_CONTROL: bool = true;

    async fn answer(self, local: &Local) -> Result<Duration, Status> {
        Ok(time_of(local).age_of(self.issued, self.now))
    }
}

impl Frontend {
    pub(super) async fn date_token(&self) -> Option<Issued> {
        // They share one poll.
        let start = Box::pin(self.host.timeout(LOGIN_WAIT, self.ask(IssueToken)));
        futures::join!(start, self.read_token_time(LOGIN_WAIT)).0.ok()?.ok()?
    }

    /// Counted on from the last reading. Only a node that never had one goes by its own wall clock.
    pub(super) fn token_time(&self) -> WallTime {
        match self.token_clock.0.lock().last_reading {
            Some((then, time)) => time + (self.host.now() - then),
            None => self.host.wall_time(),
        }
    }

    /// Does nothing unless it is due. Once there is a reading, only one call waits for the next.
    pub(super) async fn refresh_token_time(&self) {
        let (state, now) = (&self.token_clock.0, self.host.now());
        match &mut *state.lock() {
            state if now < state.next_reading => return,
            state if state.last_reading.is_some() => state.next_reading = now + READING_KEPT,
            _ => {}
        }
        self.read_token_time(READING_WAIT).await;
    }

    async fn read_token_time(&self, wait: Duration) {
        let (state, now) = (&self.token_clock.0, self.host.now());
        let reading = async {
            let time = self.ask(ReadTime).await.ok()??;
            Some((self.host.now(), time))
        };
        let reading = Box::pin(self.host.timeout(wait, reading)).await.ok().flatten();
        let state = &mut *state.lock();
        state.last_reading = reading.or(state.last_reading);
        state.next_reading = now + READING_KEPT;
    }
}
