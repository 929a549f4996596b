//! Keeps a session from growing large while another is losing its nodes in steps. Otherwise such ends
//! could overlap for ever, and the reads and writes that wait for a moment between them would starve.

use crate::frontend::hub::Hub;
use crate::machine::Step;
use crate::model::SessionId;

/// The end of a session with no more ephemeral nodes normally takes one step.
const NODES_MAX: usize = 500;
/// So that few writes take the hub's lock.
const UNCHECKED_MAX: usize = 32;
/// A node counts once for so many bytes of its path.
const PATH_BYTES: usize = 512;

/// A connection's ephemeral creates, less its deletes, since it last found no session ending.
#[derive(Default)]
pub(in crate::frontend) struct Growth(usize);

impl Growth {
    /// For a connection whose earlier writes are not known. Its next ephemeral node is checked.
    pub const UNKNOWN: Self = Self(UNCHECKED_MAX);

    /// Whether it has found a session ending, and so must not be forgotten.
    pub fn is_limited(&self) -> bool {
        self.0 > UNCHECKED_MAX
    }

    /// Whether a connection may make this write, whatever it has made before, and need not count it.
    pub fn is_free(steps: &[Step], hub: &Hub) -> bool {
        let mut growth = Self::UNKNOWN;
        growth.admit(steps, hub).is_ok() && !growth.is_limited()
    }

    /// Counts a write that is about to be proposed, or names a session that it must wait for.
    pub fn admit(&mut self, steps: &[Step], hub: &Hub) -> Result<(), SessionId> {
        let weight = |path: &str| path.len().div_ceil(PATH_BYTES);
        let grown = steps.iter().fold(self.0, |count, step| match step {
            Step::Create(create) if create.is_ephemeral() => count + weight(&create.path),
            Step::Delete { path, .. } => count.saturating_sub(weight(path)),
            _ => count,
        });
        if grown <= self.0.max(UNCHECKED_MAX) {
            self.0 = grown;
            return Ok(());
        }
        self.0 = match hub.any_ending_session() {
            Some(session) if grown > NODES_MAX => return Err(session),
            Some(_) => grown,
            None => 0,
        };
        Ok(())
    }
}
