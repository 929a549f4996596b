//! Many machines on one thread, in virtual time, with every choice drawn from one seed.
//!
//! ```
//! # use std::time::Duration;
//! # use stratum_host::sim::Sim;
//! let sim = Sim::new(7);
//! sim.run(async {
//!     let machine = sim.machine("n1");
//!     let host = machine.boot();
//!     let disk = host.disk();
//!     host.unblock(move || disk.replace_whole("vote".as_ref(), b"n3")).await.unwrap();
//!
//!     machine.lose_power();
//!     sim.sleep(Duration::from_secs(60)).await;
//!     let vote = machine.boot().disk().read_whole("vote".as_ref()).unwrap();
//!     assert_eq!(vote.unwrap(), b"n3");
//! });
//! ```
//!
//! Set `RUST_LOG` to see a run's `tracing` output, with the time and the machine on each line.

mod clock;
mod cores;
mod disk;
mod executor;
mod logging;
mod machine;
mod network;
mod process;
mod tasks;
mod timers;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use disk::DiskCopy;
pub use machine::{MachineMemory, SimMachine};
use parking_lot::Mutex;
use rand::Rng;

use self::world::{Shared, TESTER, World};
use crate::Host;

/// One simulated world. Clones share it.
#[derive(Clone)]
pub struct Sim {
    seed: u64,
    world: Shared,
}

impl Sim {
    pub fn new(seed: u64) -> Self {
        Self { seed, world: Arc::new(Mutex::new(World::new(seed))) }
    }

    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// Runs the world until `test` ends, and then drops every task.
    ///
    /// # Panics
    /// Naming the seed, if a task panics, if nothing can run any more, or at the time limit.
    pub fn run<T>(&self, test: impl Future<Output = T>) -> T {
        self.try_run(test).unwrap_or_else(|why| panic!("seed {} failed: {why}", self.seed))
    }

    /// Like [`run`](Self::run), but returns what it would have panicked with.
    pub fn try_run<T>(&self, test: impl Future<Output = T>) -> Result<T, String> {
        executor::run(&self.world, self.host().enter(test))
    }

    /// Fails a run that is still going at this virtual time. The default is an hour.
    pub fn set_time_limit(&self, limit: Duration) {
        self.world.lock().time_limit = limit;
    }

    /// Without this, a panic fails the run even where a real host would contain it.
    pub fn contain_panics(&self) {
        self.world.lock().contains_panics = true;
    }

    /// A host for the test itself, on the machine `test`: a true clock, and no crash or pause.
    pub fn host(&self) -> Host {
        process::host(&self.world, TESTER)
    }

    /// The machine of this name, which is made at first use. Its addresses are `name:port`.
    pub fn machine(&self, name: &str) -> SimMachine {
        let id = self.world.lock().find_or_add_machine(name);
        SimMachine::new(self.world.clone(), id)
    }

    /// True time since the world began.
    pub fn elapsed(&self) -> Duration {
        self.world.lock().now
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + use<> {
        clock::Sleep::for_true_time(&self.world, duration)
    }

    /// Holds back what `from` sends to `to`, but not the reverse. New connections need both ways.
    pub fn cut(&self, from: &str, to: &str) {
        let mut world = self.world.lock();
        let route = world.route(from, to);
        world.network.cut(route);
    }

    /// Ends one cut. What it held back arrives within 200 ms, as if sent again.
    pub fn heal(&self, from: &str, to: &str) {
        let mut world = self.world.lock();
        let route = world.route(from, to);
        world.heal(|cut| cut == route);
    }

    /// Cuts both ways between one machine and all the others, except `test`.
    pub fn isolate(&self, name: &str) {
        let mut world = self.world.lock();
        let lonely = world.find_or_add_machine(name);
        for other in (0..world.machines.len()).filter(|&id| id != lonely && id != TESTER.machine) {
            world.network.cut((lonely, other));
            world.network.cut((other, lonely));
        }
    }

    /// Ends every cut and every added delay.
    pub fn heal_all(&self) {
        let mut world = self.world.lock();
        world.network.delays.clear();
        world.heal(|_| true);
    }

    /// Waits for all that is now on its way. Until then, a delay that was ended still does harm.
    pub fn drain_network(&self) -> impl Future<Output = ()> + Send + use<> {
        let last_arrival = self.world.lock().network.last_arrival();
        self.sleep(last_arrival.saturating_sub(self.elapsed()))
    }

    /// How long bytes take from any machine to any other. The default is 50 to 250 µs.
    pub fn set_latency(&self, latency: Range<Duration>) {
        self.world.lock().network.latency = latency;
    }

    /// Adds `extra` to the latency from `from` to `to`, until it is set back to zero.
    pub fn delay(&self, from: &str, to: &str, extra: Duration) {
        let mut world = self.world.lock();
        let route = world.route(from, to);
        world.network.delays.insert(route, extra);
    }

    /// Puts two machines a `round_trip` apart, as a [`delay`](Self::delay) of half of it each way.
    pub fn set_distance(&self, one: &str, other: &str, round_trip: Duration) {
        self.delay(one, other, round_trip / 2);
        self.delay(other, one, round_trip / 2);
    }

    /// Lets two machines send each other only so much, each way. Their connections share it evenly, and
    /// each then buffers megabytes, as a real one does.
    pub fn set_bandwidth(&self, one: &str, other: &str, bits_per_second: u64) {
        let mut world = self.world.lock();
        for route in [world.route(one, other), world.route(other, one)] {
            world.network.bottlenecks.insert(route, network::Bottleneck::new(bits_per_second));
        }
    }

    /// Delays each write, and so all behind it, by up to `longest` more with this probability.
    pub fn set_delay_spikes(&self, probability: f64, longest: Duration) {
        self.world.lock().network.spikes = (probability, longest);
    }

    /// How often each path given to [`Host::mark`] has run.
    pub fn marks(&self) -> BTreeMap<&'static str, u64> {
        self.world.lock().marks.clone()
    }

    pub fn marked(&self, path: &str) -> u64 {
        self.world.lock().marks.get(path).copied().unwrap_or(0)
    }

    /// Waits until a machine marks `path`, so that a test can strike it at just that moment.
    pub async fn next_mark(&self, path: &'static str) -> SimMachine {
        let (waiter, marker) = tokio::sync::oneshot::channel();
        self.world.lock().mark_waiters.push((path, waiter));
        SimMachine::new(self.world.clone(), marker.await.expect("the world keeps its waiters"))
    }

    /// How many handles on this world exist besides this one. After a run, any is a leak.
    pub fn other_handles(&self) -> usize {
        Arc::strong_count(&self.world) - 1
    }

    /// A hash of which task ran when, so far. Two runs of one seed must agree on it.
    pub fn fingerprint(&self) -> u64 {
        self.world.lock().fingerprint
    }

    pub fn random(&self) -> u64 {
        self.world.lock().random.random()
    }

    /// A number in `0..bound`.
    pub fn below(&self, bound: u64) -> u64 {
        self.world.lock().random.random_range(0..bound)
    }

    pub fn chance(&self, probability: f64) -> bool {
        self.world.lock().random.random_bool(probability)
    }

    pub fn between(&self, durations: Range<Duration>) -> Duration {
        self.world.lock().between(durations)
    }

    pub fn pick<'a, T>(&self, choices: &'a [T]) -> &'a T {
        &choices[self.below(choices.len() as u64) as usize]
    }

    pub fn shuffle<T>(&self, items: &mut [T]) {
        rand::seq::SliceRandom::shuffle(items, &mut self.world.lock().random);
    }
}
