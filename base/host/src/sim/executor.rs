//! The loop: fire what is due, draw a task, poll it, and skip ahead when all are waiting.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Duration;

use super::logging::Logging;
use super::tasks::Turn;
use super::timers::Event;
use super::world::{Shared, Status, TESTER, World};

/// Each poll takes this long, so that a busy loop cannot stop the clock.
const POLL_COST: Duration = Duration::from_micros(1);

/// Unwinds a task whose machine crashed in the middle of its turn.
pub(super) struct Crashed;

pub(super) fn run<T>(world: &Shared, test: impl Future<Output = T>) -> Result<T, String> {
    let logging = Logging::from_environment();
    let outcome = catch_unwind(AssertUnwindSafe(|| drive(world, test, logging.as_ref())));
    let outcome = outcome.unwrap_or_else(|panic| Err(describe(&*panic, &world.lock())));
    world.lock().tasks.running = None;
    // Dropping one task may start another.
    loop {
        world.lock().tasks.stop_all(|_| true);
        if !drop_stopped(world) {
            return outcome;
        }
    }
}

fn drive<T>(
    world: &Shared,
    test: impl Future<Output = T>,
    logging: Option<&Logging>,
) -> Result<T, String> {
    let mut test = pin!(test);
    world.lock().tasks.add(TESTER, None);
    loop {
        while drop_stopped(world) {}
        let Turn { id, process, work, waker } = world.lock().next_turn()?;
        if let Some(logging) = logging {
            let world = world.lock();
            logging.label(world.now, world.machines[process.machine].name.clone());
        }
        let context = &mut Context::from_waker(&waker);
        let Some(mut work) = work else {
            match test.as_mut().poll(context) {
                Poll::Ready(result) => return Ok(result),
                Poll::Pending => continue,
            }
        };
        match catch_unwind(AssertUnwindSafe(|| work.as_mut().poll(context))) {
            Ok(Poll::Pending) => world.lock().tasks.put_back(id, work),
            Err(panic) if !panic.is::<Crashed>() => return Err(describe(&*panic, &world.lock())),
            Ok(Poll::Ready(())) | Err(_) => world.lock().tasks.stop(id),
        }
    }
}

/// Says whether there were any.
fn drop_stopped(world: &Shared) -> bool {
    let stopped = {
        let tasks = &mut world.lock().tasks;
        tasks.running = None;
        std::mem::take(&mut tasks.stopped)
    };
    !stopped.is_empty()
}

fn describe(panic: &(dyn Any + Send), world: &World) -> String {
    let text = crate::contain::message_of(panic);
    let machine = &world.machines[world.tasks.running.unwrap_or(TESTER).machine];
    format!("{text} (on {} at {:.6?})", machine.name, world.now)
}

impl World {
    fn next_turn(&mut self) -> Result<Turn, String> {
        self.now += POLL_COST;
        loop {
            if self.now > self.time_limit {
                return Err(format!(
                    "still going after {:?}; see `set_time_limit`",
                    self.time_limit
                ));
            }
            self.fire_due_timers();
            let Self { tasks, random, machines, .. } = self;
            if let Some(turn) = tasks.draw(random, |p| machines[p.machine].status == Status::Paused)
            {
                self.begin(&turn);
                return Ok(turn);
            }
            let deadlock = || format!("deadlock at {:.6?}: no task can ever run again", self.now);
            self.now = self.timers.earliest().ok_or_else(deadlock)?;
        }
    }

    fn fire_due_timers(&mut self) {
        while let Some(event) = self.timers.take_due(self.now) {
            match event {
                Event::Wake(_, waker) => waker.wake(),
                Event::Deliver(socket) => self.deliver(socket),
            }
        }
    }

    fn begin(&mut self, turn: &Turn) {
        self.tasks.running = Some(turn.process);
        for word in [turn.id, self.now.as_nanos() as u64] {
            self.fingerprint = (self.fingerprint.rotate_left(5) ^ word).wrapping_mul(0x1_0000_01b3);
        }
        let countdown = &mut self.machines[turn.process.machine].polls_until_pause;
        match countdown {
            Some(0 | 1) => {
                *countdown = None;
                self.pause(turn.process.machine);
            }
            Some(left) => *left -= 1,
            None => {}
        }
    }
}
