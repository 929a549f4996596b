//! How much of its machine a digest takes: many cores on a quiet replica, fewer while another replica
//! waits for it, and else a third of one.

use stratum_host::Instant;
use stratum_stack::Position;

use super::local_digests::LocalDigests;

/// A few milliseconds' work.
pub(super) const BRIEF_PART_BYTES: usize = 2 << 20;
/// Each part begins with a seek in every unmerged file, which costs little beside so many rows.
const LONG_PART_BYTES: usize = 16 << 20;
const REST_PER_WORK: u32 = 2;

pub(super) struct Pace<'a> {
    digests: &'a LocalDigests,
    position: Position,
    /// How many parts may be read at once.
    pub readers: usize,
    pub part_bytes: usize,
}

pub(super) struct PartStart {
    at: Instant,
    calls_served: u64,
}

impl<'a> Pace<'a> {
    /// For the digest of the state before `position`.
    pub fn new(digests: &'a LocalDigests, position: Position) -> Self {
        Self { digests, position, readers: 1, part_bytes: BRIEF_PART_BYTES }
    }

    pub fn begin_part(&self) -> PartStart {
        let (context, at) = (&self.digests.context, self.digests.context.host().now());
        self.digests.state.lock().part_began = Some(at);
        PartStart { at, calls_served: context.calls_served() }
    }

    /// Sets the pace by what the replica did during that part, and rests if it should.
    pub async fn end_part(&mut self, start: PartStart) {
        let LocalDigests { context, state, readers_max, .. } = self.digests;
        let is_quiet = context.calls_served() == start.calls_served;
        if is_quiet || self.position <= state.lock().urgent_until {
            self.readers = if is_quiet { *readers_max } else { readers_max.div_ceil(2) };
            self.part_bytes = LONG_PART_BYTES;
        } else {
            *self = Self::new(self.digests, self.position);
            context.host().mark("checksum.rested");
            context.host().sleep((context.host().now() - start.at) * REST_PER_WORK).await;
        }
    }
}
