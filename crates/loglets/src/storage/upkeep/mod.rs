//! The background work. No commit ever waits for any of it.

mod preparation;
mod relocation;
mod removal;
mod rotation;
mod scrub;
mod walk;

pub use relocation::relocate;
pub use removal::remove_surplus;
pub use rotation::Rotation;
pub use scrub::scrub;
