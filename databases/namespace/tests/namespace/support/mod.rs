pub mod cluster;
pub mod real;
pub mod workload;

pub use stratum_namespace::testing::{calls, client};
