//! Messages between nodes, and knowing who answers.
//!
//! All of a node's logs and shards share one [`Peers`]. It promises little, so that it never has
//! to wait: a message arrives intact or not at all, and those on one [`Lane`] to one node
//! usually arrive in order. Any may be lost, or be very late. Protocols resend for themselves.

mod calls;
mod dial;
mod distance;
mod distrust;
mod duplicate_id;
mod flush;
mod frame;
mod handshake;
mod health;
mod hedging;
mod inbound;
mod introductions;
mod leaders;
mod link;
mod message;
mod pace;
mod peers;
mod pings;
mod reply_room;
mod silence;
mod strand;
mod strangers;
mod tunnel;
mod wall_clock;

pub use calls::{CallError, Responder};
pub use distrust::Distrust;
pub use handshake::Identity;
pub use health::Health;
pub use inbound::Handler;
pub use introductions::Introduction;
pub use leaders::Following;
pub use message::{Lane, Message, Request};
pub use peers::Peers;
pub use strangers::Affiliation;
pub use tunnel::{TUNNELS_MAX, Tunnel, TunnelHandler};
pub use wall_clock::ReadNodeClock;
