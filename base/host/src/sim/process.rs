//! The simulated [`Machine`], as one process sees it. Once that has crashed, it can change nothing.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use rand::Rng;

use super::clock::Sleep;
use super::executor::Crashed;
use super::world::{MachineState, ProcessId, Shared};
use crate::{Disk, Host, Instant, Machine, Network, Task, WallTime};

const THAW_CHECK: Duration = Duration::from_millis(50);
const THREAD_WAKE_UP: Range<Duration> = Duration::from_micros(10)..Duration::from_micros(100);

#[derive(Clone)]
pub(super) struct Process {
    pub world: Shared,
    pub id: ProcessId,
}

pub(super) fn host(world: &Shared, id: ProcessId) -> Host {
    Host::new(Arc::new(Process { world: world.clone(), id }))
}

impl Process {
    fn run_after(
        &self,
        delay: Range<Duration>,
        hangs: fn(&MachineState) -> bool,
        work: Box<dyn FnOnce() + Send>,
    ) {
        let Self { world, id } = self.clone();
        let delay = self.world.lock().between(delay);
        let wait = Sleep::for_true_time(&self.world, delay);
        let task = async move {
            wait.await;
            while hangs(&world.lock().machines[id.machine]) {
                Sleep::for_true_time(&world, THAW_CHECK).await;
            }
            work();
        };
        self.spawn(Box::pin(task)).detach();
    }
}

impl Machine for Process {
    fn now(&self) -> Instant {
        let world = self.world.lock();
        world.machines[self.id.machine].clock.read(world.now)
    }

    fn wall_time(&self) -> WallTime {
        let world = self.world.lock();
        world.machines[self.id.machine].clock.read_wall(world.now)
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(Sleep::until(&self.world, self.id.machine, deadline))
    }

    fn random(&self) -> u64 {
        self.world.lock().random.random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) -> Task {
        let mut world = self.world.lock();
        let id = world.tasks.add(self.id, Some(task));
        if !world.is_alive(self.id) {
            world.tasks.stop(id);
        }
        let world = self.world.clone();
        Task::stopped_by(move || world.lock().tasks.stop(id))
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        let latency = self.world.lock().machines[self.id.machine].drive.latency.clone();
        self.run_after(latency, |machine| machine.drive.hung, work);
    }

    fn spawn_isolated(&self, work: Box<dyn FnOnce() + Send>) {
        self.run_after(THREAD_WAKE_UP, |machine| machine.isolated_work_hangs, work);
    }

    fn network(&self) -> &dyn Network {
        self
    }

    fn disk(&self) -> Arc<dyn Disk> {
        Arc::new(self.clone())
    }

    fn idle_time_of_each_core(&self) -> Option<Duration> {
        let world = self.world.lock();
        world.machines[self.id.machine].cores.map(|cores| cores.idle_time(world.now))
    }

    fn may_contain(&self, panic: &(dyn Any + Send)) -> bool {
        !panic.is::<Crashed>() && self.world.lock().contains_panics
    }

    fn mark(&self, path: &'static str) {
        tracing::debug!(path, "mark");
        let mut world = self.world.lock();
        if world.is_alive(self.id) {
            *world.marks.entry(path).or_default() += 1;
            *world.machines[self.id.machine].marks.entry(path).or_default() += 1;
            for (_, waiter) in world.mark_waiters.extract_if(.., |(awaited, _)| *awaited == path) {
                let _may_have_left = waiter.send(self.id.machine);
            }
        }
    }
}
