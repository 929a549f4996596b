//! Work that runs beside the controller's rounds, one piece at a time.

use std::sync::{Arc, Weak};

use stratum_host::{Host, Task};

#[derive(Default)]
pub(super) struct Job {
    running: Weak<()>,
    _task: Option<Task>,
}

impl Job {
    pub fn start(host: &Host, work: impl Future<Output = ()> + Send + 'static) -> Self {
        let running = Arc::new(());
        let watched = Arc::downgrade(&running);
        let task = host.spawn(async move {
            work.await;
            drop(running);
        });
        Self { running: watched, _task: Some(task) }
    }

    pub fn is_running(&self) -> bool {
        self.running.strong_count() > 0
    }
}
