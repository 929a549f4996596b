//! Seeded simulations of the real code.
//!
//! A run starts a [`System`] on simulated machines, puts it under load, and lets [`faults`] loose
//! on it. Checkers watch all that clients are told, one checker a promise. Then the faults stop,
//! and the system must get back to full health. The [`runner`] does that for many seeds.
//!
//! Faults know nothing of what they hit, so a new simulation brings only its system, its load and
//! its checkers. There are [`meta`], [`log`] and the whole [`stack`]. A new database brings less
//! still: see the [`kit`].

mod cluster;
pub mod faults;
pub mod golden;
pub mod log;
pub mod meta;
mod processes;
pub mod runner;
pub mod stack;

use std::time::Duration;

pub use cluster::{Cluster, System};
pub use stack::kit;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}
