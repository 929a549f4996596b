//! For testing a layer or a database without a cluster: a log that never loses anything, and a
//! shard of simulated machines on it.

mod applied;
mod counters;
mod fake_log;
mod shard;

pub use applied::{Applied, Observer, Write};
pub use counters::{Add, Counters, Overflow};
pub use fake_log::FakeLog;
pub use shard::TestShard;
