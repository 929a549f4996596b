//! The simulator is only worth what its faults are, so each is shown to happen.

mod busy_disk;
mod disk;
mod loops;
mod network;
mod tasks;

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}
