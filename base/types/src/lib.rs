//! Positions, IDs and the encoding that every other crate shares, and the way to write a small file.

pub mod decoders;
mod history;
mod ids;
mod mark;
mod owner;
mod position;
mod principal;
pub mod shape;
pub mod small_file;
pub mod wire;

pub use history::{History, Rebuilding};
pub use ids::{BootId, DiskId, Incarnation, LogId, NodeId, ParseIdError};
pub use mark::{Entries, Mark, Salt, SegmentId, SegmentNumber};
pub use owner::{ClusterId, DataOwner, DataStamp};
pub use position::Position;
pub use principal::{ClientId, ClientName, Principal};
