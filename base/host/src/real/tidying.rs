//! Lets the program have a thread give its unused memory back, after each long piece of work.

use std::time::{Duration, Instant};

use parking_lot::RwLock;

use super::isolated::Job;

/// After shorter work, the page faults of the next would cost more than the work does.
const LONG_WORK: Duration = Duration::from_millis(2);

static TIDY: RwLock<Option<fn()>> = RwLock::new(None);

/// It holds for the whole process, as its allocator does.
pub fn tidy_threads_with(tidy: Option<fn()>) {
    *TIDY.write() = tidy;
}

pub(super) fn tidied(work: Job) -> Job {
    let Some(tidy) = *TIDY.read() else { return work };
    Box::new(move || {
        let began = Instant::now();
        work();
        if began.elapsed() >= LONG_WORK {
            tidy();
        }
    })
}
