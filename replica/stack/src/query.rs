//! Reads whose cost a client chooses. They are metered, wait their turn, run on other threads, and
//! stop when nobody waits for them any more.

use std::sync::Arc;

use stratum_host::Turns;
use tokio::sync::oneshot;

use crate::state::{DiskUse, Length, ReadMeter};
use crate::{ClientId, Database, Failure, FailureKind, Handle, HeldView, View};

/// Runs one brief read after another on the caller's thread, with no allocation for each.
pub struct BriefReader {
    view: View,
    meter: Arc<ReadMeter>,
}

/// Why a read must leave a thread that others need.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slow {
    /// It needs a row that is not in memory.
    Cold,
    /// It is more than a few rows.
    Long,
}

impl BriefReader {
    pub fn new(view: View) -> Self {
        let meter = Arc::new(ReadMeter::new(Length::Brief));
        Self { view: view.metered_by(meter.clone()), meter }
    }

    /// Like [`View::briefly`], but it also gives up at a get that would wait for the disk.
    pub fn read_at_once<T>(&mut self, read: impl FnOnce(&View) -> T) -> Result<T, Slow> {
        self.meter.restart(DiskUse::Nothing);
        let found = read(&self.view);
        match (self.meter.is_cold(), self.meter.is_stopped()) {
            (true, _) => Err(Slow::Cold),
            (false, true) => Err(Slow::Long),
            (false, false) => Ok(found),
        }
    }

    /// Brings what a brief `read` needs into memory. It is for a thread that may wait for the disk.
    pub fn warm<T>(&mut self, read: impl FnOnce(&View) -> T) {
        self.meter.restart(DiskUse::Anything);
        read(&self.view);
    }

    /// About how much memory the rows of the last read take.
    pub fn bytes_kept(&self) -> usize {
        self.meter.bytes_kept()
    }
}

impl View {
    /// Runs `read` on this thread, unless it proves to be more than a few rows, or a range of it
    /// would wait for the disk.
    pub fn briefly<T>(&self, read: impl FnOnce(&View) -> T) -> Option<T> {
        self.read_within(Arc::new(ReadMeter::new(Length::Brief)), read)
    }

    fn read_within<T>(&self, meter: Arc<ReadMeter>, read: impl FnOnce(&View) -> T) -> Option<T> {
        let found = read(&self.clone().metered_by(meter.clone()));
        (!meter.is_stopped()).then_some(found)
    }
}

impl<D: Database> Handle<D> {
    /// Runs `read`, which may be of any size. It may be begun more than once, so it must change
    /// nothing. One that is too large fails as [`OverBudget`](FailureKind::OverBudget). Set a
    /// deadline: dropping this ends the read.
    pub async fn query<T: Send + 'static>(
        &self,
        client: ClientId,
        view: HeldView,
        read: impl Fn(&View) -> T + Send + Sync + 'static,
    ) -> Result<T, Failure> {
        if let Some(found) = view.view()?.briefly(&read) {
            return Ok(found);
        }
        self.query_at_length(client, view, read).await
    }

    /// Like [`query`](Self::query), for a read that is known to be long. None of it runs here.
    pub async fn query_at_length<T: Send + 'static>(
        &self,
        client: ClientId,
        view: HeldView,
        read: impl Fn(&View) -> T + Send + Sync + 'static,
    ) -> Result<T, Failure> {
        // In a task, so that a caller which is not being polled keeps no turn.
        let (handle, (answer, answered)) = (self.clone(), oneshot::channel());
        let reading =
            async move { drop(answer.send(handle.query_aside(client, view, read).await)) };
        let _task = self.host().for_clients().spawn(reading);
        let stopping = |_| FailureKind::Unavailable.because("the node is stopping; try another");
        answered.await.map_err(stopping)?
    }

    async fn query_aside<T: Send + 'static>(
        &self,
        client: ClientId,
        view: HeldView,
        read: impl Fn(&View) -> T + Send + Sync + 'static,
    ) -> Result<T, Failure> {
        let (read, turns) = (Arc::new(read), &self.replica.shared().read_turns);
        for (length, turns) in [(Length::Short, &turns.short), (Length::Long, &turns.long)] {
            let turn = turns.take(client).await;
            let meter = StopsWhenDropped(Arc::new(ReadMeter::new(length)));
            let (view, read, shared_meter) = (view.view()?, read.clone(), meter.0.clone());
            let reading = move || (view.read_within(shared_meter, &*read), drop(turn)).0;
            self.host().mark("stack.read_aside");
            if let Some(found) = self.host().isolate(reading).await {
                return Ok(found);
            }
        }
        Err(FailureKind::OverBudget.because("the read is too large; ask for a part at a time"))
    }
}

struct StopsWhenDropped(Arc<ReadMeter>);

impl Drop for StopsWhenDropped {
    fn drop(&mut self) {
        self.0.stop();
    }
}

/// Short reads never wait for long ones, and no client can take every turn.
pub(crate) struct ReadTurns {
    short: Turns,
    long: Turns,
}

impl Default for ReadTurns {
    fn default() -> Self {
        Self { short: Turns::new(16, 4), long: Turns::new(3, 1) }
    }
}
