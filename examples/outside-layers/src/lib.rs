//! Two layers that are written as an outsider would. `main.rs` puts them in every node.

pub mod compression;
pub mod tenant_quota;
