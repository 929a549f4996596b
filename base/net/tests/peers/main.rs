//! The peer network, on the simulator and on real sockets.

mod distance;
mod health;
mod hedging;
mod introductions;
mod large_replies;
mod loopback;
mod messages;
mod node;
mod strangers;
