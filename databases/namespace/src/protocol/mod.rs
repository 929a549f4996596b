//! The ZooKeeper 3.8 client protocol, as bytes. Nothing here does I/O or keeps state.
//!
//! Each message is a frame: a 32-bit length, then that many bytes. The first each way is the
//! [`handshake`]. After it come [`Request`]s, their replies in the same order, and notifications.

pub mod handshake;
pub mod jute;
pub mod opcode;
pub mod reply;
mod request;

pub use request::{
    AddMode, Kind, Query, Request, SetWatches, Shape, Tagged, WatchKind, WatchRequest, is_close,
    looked_up,
};

/// ZooKeeper's default `jute.maxbuffer`.
pub const FRAME_BYTES_MAX: usize = 0xf_ffff;
