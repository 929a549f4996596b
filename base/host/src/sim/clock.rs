//! A machine's clocks, which drift, freeze and jump, and sleeping by them.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use super::timers::{Event, TimerId};
use super::world::{MachineId, Shared, TESTER};
use crate::{Instant, WallTime};

const MILLION: u128 = 1_000_000;
/// The wall clock when a world begins: 1 January 2027.
const FIRST_DAY: WallTime = WallTime(1_798_761_600_000);
/// Longer sleeps are taken in parts, which keeps the arithmetic in range.
const SLEEP_MAX: Duration = Duration::from_secs(1 << 30);

pub(super) struct Clock {
    /// The true time of the last change of pace, and the reading then.
    anchor: (Duration, Instant),
    /// Ticks for each million of true time.
    pace: u128,
    frozen: bool,
    /// The wall clock, less the steady one.
    wall_offset_ms: i64,
}

impl Clock {
    pub fn new(now: Duration, uptime: Duration) -> Self {
        Self {
            anchor: (now, Instant::after_boot(uptime)),
            pace: MILLION,
            frozen: false,
            wall_offset_ms: (FIRST_DAY + now).0 as i64 - uptime.as_millis() as i64,
        }
    }

    pub fn read(&self, now: Duration) -> Instant {
        let (since, reading) = self.anchor;
        match (self.frozen, self.pace) {
            (true, _) => reading,
            (_, MILLION) => reading + (now - since),
            (_, pace) => {
                reading + Duration::from_nanos_u128((now - since).as_nanos() * pace / MILLION)
            }
        }
    }

    pub fn read_wall(&self, now: Duration) -> WallTime {
        let steady_ms = self.read(now).since_boot().as_millis() as u64;
        WallTime(steady_ms.saturating_add_signed(self.wall_offset_ms))
    }

    pub fn set_frozen(&mut self, now: Duration, frozen: bool) {
        self.anchor = (now, self.read(now));
        self.frozen = frozen;
    }

    pub fn set_drift(&mut self, now: Duration, parts_per_million: i32) {
        self.anchor = (now, self.read(now));
        let pace = MILLION.checked_add_signed(parts_per_million.into()).filter(|&pace| pace > 0);
        self.pace = pace.expect("a steady clock runs forward");
    }

    pub fn advance(&mut self, now: Duration, by: Duration) {
        self.anchor = (now, self.read(now) + by);
    }

    pub fn step_wall(&mut self, milliseconds: i64) {
        self.wall_offset_ms += milliseconds;
    }

    fn true_length(&self, by_this_clock: Duration) -> Duration {
        let ticks = by_this_clock.min(SLEEP_MAX).as_nanos();
        Duration::from_nanos_u128((ticks * MILLION).div_ceil(self.pace))
    }
}

/// Ends when one machine's steady clock reaches a deadline.
pub(super) struct Sleep {
    world: Shared,
    machine: MachineId,
    deadline: Instant,
    timer: Option<TimerId>,
}

impl Sleep {
    pub fn until(world: &Shared, machine: MachineId, deadline: Instant) -> Self {
        Self { world: world.clone(), machine, deadline, timer: None }
    }

    pub fn for_true_time(shared: &Shared, duration: Duration) -> Self {
        let world = shared.lock();
        let now = world.machines[TESTER.machine].clock.read(world.now);
        Self::until(shared, TESTER.machine, now + duration)
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let this = self.get_mut();
        let world = &mut *this.world.lock();
        let clock = &world.machines[this.machine].clock;
        let left = this.deadline - clock.read(world.now);
        if left.is_zero() {
            return Poll::Ready(());
        }
        if let Some(Event::Wake(_, waker)) = this.timer.and_then(|id| world.timers.get_mut(id)) {
            waker.clone_from(context.waker());
        } else {
            let wake = Event::Wake(this.machine, context.waker().clone());
            this.timer = Some(world.timers.set(world.now + clock.true_length(left), wake));
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(timer) = self.timer {
            self.world.lock().timers.cancel(timer);
        }
    }
}
