//! Reads the log ahead of a player that is far behind, so that apply waits for no disk and no peer.

use stratum_host::Task;
use stratum_types::{Entries, Mark, Position};
use tokio::sync::mpsc;

use super::Replica;
use crate::Trimmed;

const READ_BYTES_MAX: usize = 1 << 20;
/// Larger reads come from a peer in several parts at once, and make for fewer hand-offs to apply.
const READ_AHEAD_BYTES_MAX: usize = 4 << 20;
const READS_AHEAD_MAX: usize = 2;

pub(super) struct ReadAhead {
    replica: Replica,
    /// What follows the last entries that were given out.
    ahead: Option<(mpsc::Receiver<Entries>, Task)>,
}

impl ReadAhead {
    pub fn new(replica: &Replica) -> Self {
        Self { replica: replica.clone(), ahead: None }
    }

    /// Like [`Replica::read_at`]. It may be cancelled.
    pub async fn read_at(&mut self, mark: Mark) -> Result<Entries, Trimmed> {
        if let Some((reads, _)) = &mut self.ahead
            && let Some(entries) = reads.recv().await
            && entries.start == mark
        {
            return Ok(entries);
        }
        self.ahead = None;
        let entries = self.replica.read_at(mark, READ_BYTES_MAX).await?;
        if let Some(next) = self.replica.backlog_after(&entries) {
            let (host, (sender, reads)) =
                (self.replica.shared.peers.host(), mpsc::channel(READS_AHEAD_MAX));
            host.mark("stack.read_ahead");
            self.ahead = Some((reads, host.spawn(self.replica.clone().read_on(next, sender))));
        }
        Ok(entries)
    }
}

impl Replica {
    /// Where the log goes on, if a read was cut short by its size.
    fn backlog_after(&self, entries: &Entries) -> Option<Position> {
        let next = entries.start.position + entries.payloads.len() as u64;
        let bytes: usize = entries.payloads.iter().map(|payload| payload.len()).sum();
        (bytes > READ_BYTES_MAX / 2 && self.shared.log.committed() > next).then_some(next)
    }

    /// It leaves the end of the log, and any trouble, to the player's own reads.
    async fn read_on(self, from: Position, reads: mpsc::Sender<Entries>) {
        let mut next = Some(from);
        while let Some(from) = next
            && let Ok(room) = reads.reserve().await
            && let Ok(entries) = self.shared.log.read_marked(from, READ_AHEAD_BYTES_MAX).await
        {
            next = self.backlog_after(&entries);
            room.send(entries);
        }
    }
}
