//! How much of its machine a digest takes: many cores on a quiet replica, and a third of one on a busy
//! one. It takes half as many as the first while another replica waits for it, or the log outruns it.

use stratum_host::Instant;
use stratum_stack::Position;

use super::local_digests::LocalDigests;

/// A few milliseconds' work.
pub(super) const BRIEF_PART_BYTES: usize = 2 << 20;
/// Each part begins with a seek in every unmerged file, which costs little beside so many rows.
pub(super) const LONG_PART_BYTES: usize = 16 << 20;
const REST_PER_WORK: u32 = 2;
/// Until a digest ends, compactions must keep and copy each row that is replaced. So it reads at least
/// this many times as much as is played meanwhile.
const LEAD_OVER_LOG_MIN: u64 = 2;

pub(super) struct Pace<'a> {
    digests: &'a LocalDigests,
    position: Position,
    played_before: u64,
    bytes_read: u64,
    /// How many parts may be read at once.
    pub readers: usize,
    pub part_bytes: usize,
}

pub(super) struct PartStart {
    at: Instant,
    calls_served: u64,
    bytes: usize,
}

impl<'a> Pace<'a> {
    /// For the digest of the state before `position`.
    pub fn new(digests: &'a LocalDigests, position: Position) -> Self {
        let played_before = digests.context.bytes_played();
        Self {
            digests,
            position,
            played_before,
            bytes_read: 0,
            readers: 1,
            part_bytes: BRIEF_PART_BYTES,
        }
    }

    pub fn begin_part(&self, bytes: usize) -> PartStart {
        let (context, at) = (&self.digests.context, self.digests.context.host().now());
        self.digests.state.lock().part_began = Some(at);
        PartStart { at, calls_served: context.calls_served(), bytes }
    }

    /// Sets the pace by what the replica did during that part, and rests if it should.
    pub async fn end_part(&mut self, start: PartStart) {
        let LocalDigests { context, state, readers_max, .. } = self.digests;
        let is_quiet = context.calls_served() == start.calls_served;
        self.bytes_read += start.bytes as u64;
        let is_outrun =
            self.bytes_read < LEAD_OVER_LOG_MIN * (context.bytes_played() - self.played_before);
        if is_quiet || is_outrun || self.position <= state.lock().urgent_until {
            self.readers = if is_quiet { *readers_max } else { readers_max.div_ceil(2) };
            self.part_bytes = LONG_PART_BYTES;
        } else {
            (self.readers, self.part_bytes) = (1, BRIEF_PART_BYTES);
            context.host().mark("checksum.rested");
            context.host().sleep((context.host().now() - start.at) * REST_PER_WORK).await;
        }
    }
}
