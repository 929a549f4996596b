//! The simulated [`Machine`], as one process sees it. Once that has crashed, it can change nothing.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use rand::Rng;

use super::clock::Sleep;
use super::world::{ProcessId, Shared};
use crate::{Disk, Host, Instant, Machine, Network, Task, WallTime};

const THAW_CHECK: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(super) struct Process {
    pub world: Shared,
    pub id: ProcessId,
}

pub(super) fn host(world: &Shared, id: ProcessId) -> Host {
    Host::new(Arc::new(Process { world: world.clone(), id }))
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
        let delay = {
            let mut world = self.world.lock();
            let latency = world.machines[self.id.machine].drive.latency.clone();
            world.between(latency)
        };
        let wait = Sleep::for_true_time(&self.world, delay);
        let Self { world, id } = self.clone();
        let task = async move {
            wait.await;
            while world.lock().machines[id.machine].drive.hung {
                Sleep::for_true_time(&world, THAW_CHECK).await;
            }
            work();
        };
        self.spawn(Box::pin(task)).detach();
    }

    fn network(&self) -> &dyn Network {
        self
    }

    fn disk(&self) -> Arc<dyn Disk> {
        Arc::new(self.clone())
    }

    fn mark(&self, path: &'static str) {
        tracing::debug!(path, "mark");
        let mut world = self.world.lock();
        if world.is_alive(self.id) {
            *world.marks.entry(path).or_default() += 1;
            for (_, waiter) in world.mark_waiters.extract_if(.., |(awaited, _)| *awaited == path) {
                let _may_have_left = waiter.send(self.id.machine);
            }
        }
    }
}
