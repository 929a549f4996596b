//! `tracing` output that says when and where each line was written.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tracing::subscriber::DefaultGuard;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

/// Prints this thread's events for as long as it lives.
pub(super) struct Logging {
    label: Label,
    _installed: DefaultGuard,
}

#[derive(Clone, Default)]
struct Label(Arc<Mutex<(Duration, Arc<str>)>>);

impl Logging {
    /// `None` unless `RUST_LOG` is set.
    pub fn from_environment() -> Option<Self> {
        let label = Label::default();
        let subscriber = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::try_from_default_env().ok()?)
            .with_timer(label.clone())
            .with_ansi(false)
            .with_test_writer()
            .finish();
        Some(Self { label, _installed: tracing::subscriber::set_default(subscriber) })
    }

    pub fn label(&self, now: Duration, machine: Arc<str>) {
        *self.label.0.lock() = (now, machine);
    }
}

impl FormatTime for Label {
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        let (now, machine) = &*self.0.lock();
        write!(line, "{:11.6} {machine:<4}", now.as_secs_f64())
    }
}
