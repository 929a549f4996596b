//! What the doors of different databases have in common.

mod budget;
mod grpc;
mod http;
mod unread;

pub use budget::{Budget, Share};
pub use grpc::{permit_of, refuse, serve_grpc};
pub use http::serve_http;
pub use unread::ended_if_unread;
