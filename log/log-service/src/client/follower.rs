//! Reads a log in order. If its node fails, it goes on from the same place at another.

use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;
use stratum_types::Position;
use tonic::Streaming;

use super::{Log, Stub};
use crate::pb::{self, Failure};

pub struct Follower {
    log: Log,
    unread: Range<Position>,
    stream: Option<Streaming<pb::Entries>>,
}

impl Log {
    /// Waits for entries that do not exist yet. End the range at `Position::MAX` to go on for ever.
    pub fn follow(self, positions: Range<Position>) -> Follower {
        Follower { log: self, unread: positions, stream: None }
    }
}

impl Follower {
    /// One or more entries, with the position of the first; or none at the end. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<(Position, Vec<Bytes>)>, Failure> {
        while !self.unread.is_empty() {
            let stream = match &mut self.stream {
                Some(stream) => stream,
                None => self.stream.insert(open(&mut self.log, &self.unread).await?),
            };
            match stream.message().await {
                Ok(Some(pb::Entries { first, entries })) => {
                    self.unread.start = Position(first) + entries.len() as u64;
                    return Ok(Some((Position(first), entries)));
                }
                Ok(None) => self.stream = None,
                Err(status) => {
                    self.stream = None;
                    self.log.recover(&status, Instant::now()).await?;
                }
            }
        }
        Ok(None)
    }
}

async fn open(log: &mut Log, unread: &Range<Position>) -> Result<Streaming<pb::Entries>, Failure> {
    let (from, until) = (unread.start.0, Some(unread.end.0));
    let following = |mut stub: Stub, log| async move {
        stub.follow(pb::FollowRequest { log, from, until }).await
    };
    log.call(following).await
}
