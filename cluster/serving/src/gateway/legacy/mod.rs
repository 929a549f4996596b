//! Relays, which copy each connection's bytes to a frontend on a node with a replica.
//!
//! They serve until format 8 is final, and after that only an extension whose protocol has no gateway.
//! The frontend cannot tell a relayed connection from another:
//! both come through its listener, with the client's own principal and address.

mod copying;
pub(super) mod draining;
pub(super) mod relay;
pub(super) mod surplus;
pub(super) mod upstreams;
