//! A batch of one, for a caller who awaits its answer.

use std::sync::Arc;

use stratum_host::yield_now;
use stratum_stack::{Database, Failure, FailureKind, Fault, Handle, Place, View};

use super::{Executor, Outlet, Read, Source, Work};
use crate::{Owed, Served};

/// A read of a view that its caller has chosen.
pub(crate) struct Closure<F, T> {
    pub read: Arc<F>,
    pub bytes_of: Option<fn(&T) -> usize>,
    pub must_wait: bool,
}

enum Outcome<T> {
    Waiting,
    Shed,
    Answered(Result<T, Failure>),
}

impl<D: Database> Served<D> {
    /// Gives `None` if the read is cold, and the disk is overloaded. It has no deadline.
    pub(crate) async fn execute<W: Work>(
        &self,
        replica: &Handle<D>,
        source: Source,
        work: W,
    ) -> Option<Result<W::Output, Failure>> {
        let (mut executor, mut outcome) = (Executor::default(), Outcome::Waiting);
        executor.add(replica.clone(), source, vec![Read { owed: Owed::NOTHING, work }]);
        executor.answer_small(&mut outcome, self.host());
        if !executor.is_idle() {
            // The small reads of a forwarded batch go first. Meanwhile this one holds no rows.
            yield_now().await;
        }
        loop {
            executor.answer_large(&mut outcome, self.host());
            let Some(aside) = executor.aside.pop() else { break };
            // Boxed, so that the many reads that need none of this are small futures.
            let back = Box::pin(aside.start(self.clone(), None)).await;
            executor.resume(back, &mut outcome, self.host());
            executor.answer_small(&mut outcome, self.host());
        }
        match outcome {
            Outcome::Answered(answer) => Some(answer),
            Outcome::Shed => None,
            Outcome::Waiting => {
                assert_eq!(executor.moved.len(), 1, "a read ends, or is moved");
                Some(Err(FailureKind::Moved.because("the shard no longer has this partition")))
            }
        }
    }
}

impl<W: Work> Outlet<W> for Outcome<W::Output> {
    fn answer(&mut self, _: Read<W>, answer: Result<W::Output, Failure>) {
        *self = Self::Answered(answer);
    }

    fn shed(&mut self, _: Owed) {
        *self = Self::Shed;
    }

    fn waiting(&self) -> (usize, usize) {
        (0, 0)
    }
}

impl<F, T> Clone for Closure<F, T> {
    fn clone(&self) -> Self {
        Self { read: self.read.clone(), ..*self }
    }
}

impl<F, T> Work for Closure<F, T>
where
    F: Fn(&View) -> Result<T, Fault> + Send + Sync + 'static,
    T: Send + 'static,
{
    type Output = T;

    fn run(&self, view: &View) -> Result<T, Fault> {
        (self.read)(view)
    }

    fn must_own(&self) -> Option<Place> {
        None
    }

    fn gives_way(&self, _: Option<usize>) -> bool {
        false
    }

    fn must_wait(&self) -> bool {
        self.must_wait
    }

    fn key(&self) -> Option<impl AsRef<[u8]>> {
        None::<&[u8]>
    }

    fn bytes_of(&self, output: &T, view: &View) -> usize {
        self.bytes_of.map_or_else(|| view.bytes_kept(), |bytes_of| bytes_of(output))
    }
}
