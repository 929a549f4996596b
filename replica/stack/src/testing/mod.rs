//! For testing a layer or a database without a cluster: a log that never loses anything, and a
//! shard of simulated machines on it.

mod counters;
mod fake_log;
mod observed;
mod shard;

pub use counters::{Add, Counters, Overflow};
pub use fake_log::FakeLog;
pub use observed::{Observed, Observer, Write};
pub use shard::TestShard;
