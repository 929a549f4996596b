//! Reads the log ahead of a player that is far behind, so that apply waits for no disk and no peer.
//!
//! That takes room in the node's [budget](CatchUpBudget). A player that gets none makes small reads.

use stratum_host::{CatchUpBudget, Reservation, Task};
use stratum_types::{Entries, Mark, Position};
use tokio::sync::mpsc;

use super::Replica;
use crate::Trimmed;

const OWN_READ_BYTES_MAX: usize = CatchUpBudget::SMALL_STEP_BYTES;
/// Larger reads come from a peer in several parts at once, and make for fewer hand-offs to apply.
const READ_AHEAD_BYTES_MAX: usize = 4 << 20;
/// A read ahead that brings less is near the end of the log.
const READ_AHEAD_BYTES_MIN: usize = 512 << 10;
const READS_AHEAD_MAX: usize = 2;
/// A follower with more to play waits for its turn. If all played at once, in small reads, each would
/// take a thread and write small files.
const FAR_BEHIND_BYTES: u64 = 2 << 20;

type Read = (Entries, Reservation);

struct Backlog {
    from: Position,
    /// If its entries are like the last ones.
    bytes: u64,
}

pub(super) struct ReadAhead {
    replica: Replica,
    /// What follows the last entries that were given out.
    ahead: Option<(mpsc::Receiver<Read>, Task)>,
    /// Of those entries, until the player asks for more.
    playing: Option<Reservation>,
}

impl ReadAhead {
    pub fn new(replica: &Replica) -> Self {
        Self { replica: replica.clone(), ahead: None, playing: None }
    }

    /// Like [`Replica::read_at`]. It may be cancelled.
    pub async fn read_at(&mut self, mark: Mark) -> Result<Entries, Trimmed> {
        self.playing = None;
        if let Some((reads, _)) = &mut self.ahead
            && let Some((entries, reservation)) = reads.recv().await
            && entries.start == mark
        {
            self.playing = Some(reservation);
            return Ok(entries);
        }
        self.ahead = None;
        let entries = self.replica.read_at(mark, OWN_READ_BYTES_MAX).await?;
        if let Some(next) = self.replica.backlog_after(&entries, OWN_READ_BYTES_MAX / 2) {
            let (host, (sender, reads)) =
                (self.replica.shared.peers.host(), mpsc::channel(READS_AHEAD_MAX));
            host.mark("stack.read_ahead");
            self.ahead = Some((reads, host.spawn(self.replica.clone().read_on(next, sender))));
        }
        Ok(entries)
    }
}

impl Replica {
    /// What follows a read that weighs over `bytes_min`, and so was cut short by its size.
    fn backlog_after(&self, entries: &Entries, bytes_min: usize) -> Option<Backlog> {
        let (count, weight) = (entries.payloads.len() as u64, weight_of(entries));
        let from = entries.start.position + count;
        let end =
            (weight > bytes_min).then(|| self.shared.log.committed()).filter(|&it| it > from)?;
        Some(Backlog { from, bytes: (end - from).saturating_mul(weight as u64 / count) })
    }

    /// It leaves the end of the log, and any trouble, to the player's own reads.
    async fn read_on(self, backlog: Backlog, reads: mpsc::Sender<Read>) {
        let mut next = Some(backlog);
        while let Some(Backlog { from, bytes }) = next
            && let Ok(place) = reads.reserve().await
            && let Some(mut reservation) = self.room_for_read(bytes).await
            && let Ok(entries) = self.shared.log.read_marked(from, READ_AHEAD_BYTES_MAX).await
        {
            next = self.backlog_after(&entries, READ_AHEAD_BYTES_MIN);
            reservation.shrink_to(weight_of(&entries));
            place.send((entries, reservation));
        }
    }

    /// Clients wait for a leader, so it never waits for other shards.
    async fn room_for_read(&self, backlog_bytes: u64) -> Option<Reservation> {
        let host = self.shared.peers.host();
        if backlog_bytes > FAR_BEHIND_BYTES && self.members().leader != self.node() {
            host.catch_up_budget().reserve_in_turn(host, READ_AHEAD_BYTES_MAX).await
        } else {
            host.catch_up_budget().try_reserve(READ_AHEAD_BYTES_MAX)
        }
    }
}

fn weight_of(entries: &Entries) -> usize {
    entries.payloads.iter().map(|payload| size_of_val(payload) + payload.len()).sum()
}
