//! The state of a simulation, behind one lock.
//!
//! No future is polled or dropped while the lock is held, since either may take it again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot;

use super::clock::Clock;
use super::cores::Cores;
use super::disk::Drive;
use super::network::{Fabric, Route};
use super::tasks::Tasks;
use super::timers::Timers;
use crate::Watermark;

pub(super) type Shared = Arc<Mutex<World>>;
pub(super) type MachineId = usize;

/// One run of a program on a machine, from a boot to a crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ProcessId {
    pub machine: MachineId,
    pub incarnation: u32,
}

/// The test's own process.
pub(super) const TESTER: ProcessId = ProcessId { machine: 0, incarnation: 0 };

pub(super) struct World {
    /// True time, which no machine can read.
    pub now: Duration,
    pub time_limit: Duration,
    pub contains_panics: bool,
    pub random: SmallRng,
    pub machines: Vec<MachineState>,
    pub tasks: Tasks,
    pub timers: Timers,
    pub network: Fabric,
    pub marks: BTreeMap<&'static str, u64>,
    /// Those who wait to hear which machine marks a path next.
    pub mark_waiters: Vec<(&'static str, oneshot::Sender<MachineId>)>,
    pub fingerprint: u64,
}

pub(super) struct MachineState {
    pub name: Arc<str>,
    /// Rises at each crash, which disowns whatever the old process left behind.
    pub incarnation: u32,
    pub status: Status,
    pub polls_until_pause: Option<u32>,
    pub isolated_work_hangs: bool,
    /// None until a test has some of them taken.
    pub cores: Option<Cores>,
    pub clock: Clock,
    pub drive: Drive,
    /// They die with the power, and stay when the disk is changed.
    pub watermarks: BTreeMap<String, Watermark>,
    pub marks: BTreeMap<&'static str, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Status {
    Running,
    Paused,
    NoProcess,
    NoPower,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Crash {
    Kill,
    PowerLoss,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut world = Self {
            now: Duration::ZERO,
            time_limit: Duration::from_secs(3600),
            contains_panics: false,
            random: SmallRng::seed_from_u64(seed),
            machines: Vec::new(),
            tasks: Tasks::default(),
            timers: Timers::default(),
            network: Fabric::default(),
            marks: BTreeMap::new(),
            mark_waiters: Vec::new(),
            fingerprint: seed,
        };
        let tester = world.find_or_add_machine("test");
        world.boot(tester);
        world
    }

    pub fn find_machine(&self, name: &str) -> Option<MachineId> {
        self.machines.iter().position(|machine| &*machine.name == name)
    }

    pub fn find_or_add_machine(&mut self, name: &str) -> MachineId {
        self.find_machine(name).unwrap_or_else(|| {
            // Steady clocks disagree from the start, so that comparing two of them shows.
            let uptime = self.between(Duration::from_secs(1)..Duration::from_secs(100_000));
            self.machines.push(MachineState {
                name: name.into(),
                incarnation: 0,
                status: Status::NoProcess,
                polls_until_pause: None,
                isolated_work_hangs: false,
                cores: None,
                clock: Clock::new(self.now, uptime),
                drive: Drive::default(),
                watermarks: BTreeMap::new(),
                marks: BTreeMap::new(),
            });
            self.machines.len() - 1
        })
    }

    pub fn route(&mut self, from: &str, to: &str) -> Route {
        (self.find_or_add_machine(from), self.find_or_add_machine(to))
    }

    pub fn between(&mut self, durations: Range<Duration>) -> Duration {
        let (least, most) = (durations.start.as_nanos() as u64, durations.end.as_nanos() as u64);
        Duration::from_nanos(self.random.random_range(least..most.max(least + 1)))
    }

    pub fn is_alive(&self, process: ProcessId) -> bool {
        self.machines[process.machine].incarnation == process.incarnation
    }

    pub fn boot(&mut self, id: MachineId) -> ProcessId {
        self.crash(id, Crash::Kill);
        self.machines[id].status = Status::Running;
        self.reset_forgotten_connections(id);
        ProcessId { machine: id, incarnation: self.machines[id].incarnation }
    }

    pub fn crash(&mut self, id: MachineId, how: Crash) {
        self.resume(id);
        let machine = &mut self.machines[id];
        machine.drive.crash_ahead = None;
        if machine.status == Status::Running {
            machine.incarnation += 1;
            machine.status = Status::NoProcess;
        }
        if how == Crash::PowerLoss {
            machine.status = Status::NoPower;
            machine.watermarks.clear();
            machine.drive.files.lose_power(&mut self.random);
        }
        self.tasks.stop_all(|process| process.machine == id);
        self.end_connections(id, how);
    }

    pub fn pause(&mut self, id: MachineId) {
        let machine = &mut self.machines[id];
        if machine.status == Status::Running {
            machine.status = Status::Paused;
        }
    }

    pub fn resume(&mut self, id: MachineId) {
        let machine = &mut self.machines[id];
        machine.polls_until_pause = None;
        if machine.status == Status::Paused {
            machine.status = Status::Running;
            machine.clock.set_frozen(self.now, false);
            self.tasks.release_held();
        }
    }
}
