//! Panics that stop only the work that they happen in.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crate::Host;

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// For a panic hook, which should end the process unless this is so.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

impl Host {
    /// Turns a panic of `work` into its message. What `work` was changing is then left half done.
    pub fn contain_panic<T>(&self, work: impl FnOnce() -> T) -> Result<T, String> {
        let outer = IS_CONTAINED.replace(true);
        let result = catch_unwind(AssertUnwindSafe(work));
        IS_CONTAINED.set(outer);
        result.map_err(|panic| {
            if !self.machine.may_contain(&*panic) {
                resume_unwind(panic);
            }
            message_of(&*panic).to_owned()
        })
    }
}

pub(crate) fn message_of(panic: &(dyn std::any::Any + Send)) -> &str {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic")
}
