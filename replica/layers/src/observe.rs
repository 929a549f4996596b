//! Shows what the stack does, in the node's metrics. It sees only the layers above it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::{Counter, Gauge, Histogram, Instant, Metrics};
use stratum_stack::{
    Applied, Context, Entry, Layer, LayerTxn, Position, Proposal, ReplyTo, Roles, View,
};

/// Timing an entry reads the clock several times for each command in it, so few are timed.
const SAMPLE_PAUSE: Duration = Duration::from_millis(100);
/// How often a replica that plays nothing looks at how far behind it is.
const LAG_PAUSE: Duration = Duration::from_secs(5);

pub struct Observe {
    context: Context<Self>,
    next_sample: Mutex<Instant>,
    /// In the order of [`LayerTxn::tallies`].
    levels: OnceLock<Vec<Level>>,
    answered: Timer,
    failed: Counter,
    applied: Gauge,
    lag: Gauge,
}

/// One layer's or database's metrics.
struct Level {
    name: &'static str,
    count: Counter,
    took: Timer,
}

/// A running total. Two readings give the mean between them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timings {
    pub count: u64,
    pub seconds: f64,
}

/// A histogram whose total can be read back.
#[derive(Clone)]
struct Timer(Arc<(Histogram, Mutex<Timings>)>);

impl Timer {
    fn new(histogram: Histogram) -> Self {
        Self(Arc::new((histogram, Mutex::default())))
    }

    fn observe(&self, seconds: f64) {
        self.0.0.observe(seconds);
        let mut total = self.0.1.lock();
        *total = Timings { count: total.count + 1, seconds: total.seconds + seconds };
    }

    fn total(&self) -> Timings {
        *self.0.1.lock()
    }
}

impl Level {
    fn named(name: &'static str, metrics: &Metrics) -> Self {
        let metrics = metrics.labelled("layer", name);
        let took = "Time to apply one entry or command, here and in all that is above; sampled";
        Self {
            name,
            count: metrics.counter("layer_applied", "Entries or commands that a layer applied"),
            took: Timer::new(metrics.seconds("layer_apply_seconds", took)),
        }
    }
}

impl Observe {
    pub fn new(context: Context<Self>) -> Self {
        let metrics = context.metrics();
        Self {
            next_sample: Mutex::default(),
            levels: OnceLock::new(),
            answered: Timer::new(
                metrics.seconds("entry_seconds", "From appending an entry to its answer"),
            ),
            failed: metrics.counter("entries_failed", "Entries that got no answer"),
            applied: metrics.gauge("replica_applied", "The first position that is not applied"),
            lag: metrics.gauge("replica_lag", "Entries that are committed and not applied"),
            context,
        }
    }

    /// How long the entries that this replica appended took to be answered.
    pub fn answer_times(&self) -> Timings {
        self.answered.total()
    }

    /// How many entries or commands a layer or a database has applied, and how long a sample took.
    pub fn work_of(&self, name: &str) -> Option<(u64, Timings)> {
        let level = self.levels.get()?.iter().find(|level| level.name == name)?;
        Some((level.count.get(), level.took.total()))
    }

    fn time_until_answered(&self, proposal: &mut Proposal, sent: Instant) {
        let host = self.context.host().clone();
        let (answered, failed) = (self.answered.clone(), self.failed.clone());
        proposal.redirect(|proposer| {
            ReplyTo::new(move |outcome| {
                match outcome {
                    Ok(_) => answered.observe((host.now() - sent).as_secs_f64()),
                    Err(_) => _ = failed.inc(),
                }
                proposer.send(outcome);
            })
        });
    }

    fn show_progress(&self, applied: Position) {
        self.applied.set(applied.0 as i64);
        self.lag.set((self.context.log().committed().max(applied) - applied) as i64);
    }
}

impl Layer for Observe {
    const NAME: &'static str = "observe";

    /// Marks an entry for every replica to time.
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        let (now, mut next_sample) = (self.context.host().now(), self.next_sample.lock());
        for proposal in proposals {
            self.time_until_answered(proposal, now);
            if now >= *next_sample {
                *next_sample = now + SAMPLE_PAUSE;
                proposal.wrap::<Self>(&());
            }
        }
    }

    fn apply(&self, txn: &mut LayerTxn, (): (), rest: Entry) -> Applied {
        txn.time_this_entry(self.context.host());
        rest.apply(txn)
    }

    fn save(&self, txn: &mut LayerTxn) {
        let (tallies, metrics) = (txn.tallies(), self.context.metrics());
        let name_all = || tallies.iter().map(|tally| Level::named(tally.name, metrics)).collect();
        for (level, tally) in self.levels.get_or_init(name_all).iter().zip(tallies) {
            level.count.inc_by(tally.applied);
            if tally.timed > 0 {
                level.took.observe(tally.took.as_secs_f64() / f64::from(tally.timed));
            }
        }
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.switchable().follows_apply(Self::played).runs(Self::run);
    }
}

/// Its roles.
impl Observe {
    fn played(&self, view: &View) {
        self.show_progress(view.position());
    }

    async fn run(self: Arc<Self>) {
        loop {
            let applied = self.context.view().map(|view| view.position());
            self.show_progress(applied.unwrap_or(Position(self.applied.get() as u64)));
            self.context.host().tick(LAG_PAUSE).await;
        }
    }
}
