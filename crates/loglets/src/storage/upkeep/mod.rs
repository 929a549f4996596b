//! The background work. No commit ever waits for any of it.

mod relocation;
mod rotation;
mod scrub;
mod supply;
mod walk;

pub use relocation::relocate;
pub use rotation::Rotation;
pub use scrub::scrub;
