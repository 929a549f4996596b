//! What the doors of different databases have in common.

mod budget;
mod grpc;
mod unread;

pub use budget::{Budget, Share};
pub use grpc::serve_grpc;
pub use unread::ended_if_unread;
