//! ZooKeeper as a source: `live` through a `client`, or `saved` as a `snapshot` and a `log`. Both
//! fill a `tree`. The `history` and the `digest` show whether any log is missing.

mod archive;
mod client;
mod digest;
mod history;
mod live;
mod log;
mod owners;
mod saved;
mod snapshot;
#[cfg(test)]
mod tests;
mod tree;

use stratum_stack::WallTime;

pub use self::live::Live;
pub use self::owners::Owners;
pub use self::saved::{LogOptions, Saved};

fn wall_time(milliseconds: i64) -> WallTime {
    WallTime(milliseconds.cast_unsigned())
}
