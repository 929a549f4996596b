pub mod calls;
pub mod client;
pub mod cluster;
pub mod real;
pub mod workload;
