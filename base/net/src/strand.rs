//! Which of the connections to a node a frame takes.

use serde::{Deserialize, Serialize};
use stratum_host::Host;

use crate::Lane;
use crate::calls::CallId;

/// Networks often limit what one connection carries, and a snapshot must outrun the log.
const BULK_STRANDS: u8 = 4;
pub(crate) const STRANDS: usize = Lane::Bulk as usize + BULK_STRANDS as usize;

/// One connection of a lane. It is dialled when it is first needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Strand(u8);

impl Strand {
    pub const CONTROL: Self = Self(0);
    /// In a hello, for a connection that is a [tunnel](crate::tunnel) and belongs to no lane.
    pub const TUNNEL: Self = Self(u8::MAX);

    pub fn all() -> impl Iterator<Item = Self> {
        (0..STRANDS as u8).map(Self)
    }

    /// Messages all take this, so that they stay in order.
    pub fn first_of(lane: Lane) -> Self {
        Self(lane as u8)
    }

    /// For a request, and for its reply.
    pub fn of_call(lane: Lane, call: CallId) -> Self {
        match lane {
            Lane::Bulk => Self(lane as u8 + (call.0 % u64::from(BULK_STRANDS)) as u8),
            _ => Self::first_of(lane),
        }
    }

    /// Where its connections are served.
    pub fn host(self, node: &Host) -> Host {
        if self.is_for_control() { node.clone() } else { node.for_clients() }
    }

    pub fn is_for_control(self) -> bool {
        self.index() <= Lane::Data as usize
    }

    /// Always in range, whatever a peer has sent.
    pub fn index(self) -> usize {
        usize::from(self.0) % STRANDS
    }
}
