//! Who waits for a command, and for how long.

use std::sync::{Arc, Weak};

use stratum_host::Instant;

/// Stands for a connection, or a call, that waits for commands. Once it and all of its clones are
/// dropped, those of its commands that have not gone to the log never do.
#[derive(Clone, Default)]
pub struct Caller(Arc<()>);

/// On what terms a command waits its turn.
#[derive(Clone, Default)]
pub(crate) struct Terms {
    caller: Option<Weak<()>>,
    pub send_by: Option<Instant>,
    /// Its caller cannot be told to back off.
    pub must_wait: bool,
    pub is_first: bool,
}

impl Terms {
    pub fn set_caller(&mut self, caller: &Caller) {
        self.caller = Some(Arc::downgrade(&caller.0));
    }

    pub fn may_be_refused(&self) -> bool {
        !self.must_wait && !self.is_first
    }

    pub fn has_caller_gone(&self) -> bool {
        self.caller.as_ref().is_some_and(|caller| caller.strong_count() == 0)
    }

    pub fn is_wanted(&self, now: Instant) -> bool {
        self.send_by.is_none_or(|latest| now <= latest) && !self.has_caller_gone()
    }
}
