//! How many loops a node's work needs, by the CPU time that they have lately had, and their stalls.
//!
//! A backlog cannot tell that. Each loop makes the others' work dearer, since they pass its data and
//! locks between cores, so loops that join for a backlog make more of one.
//! `journal/decisions/speed/fewer-loops-and-honest-gaps.md` has the figures.
//!
//! A host that shares its cores takes them from the busiest threads, which then never seem busy. So
//! while loops are stalled they are *starved*, and their work is spread over more of them. But more
//! threads are no cure for a wait in this machine's own run queue, so those stalls count against it.
//! `journal/decisions/speed/loops-on-a-shared-host.md` has the figures for that.

use std::time::{Duration, Instant};

use super::usage::Usage;

/// The loops should be this busy at most.
const UTILIZATION_MAX: f32 = 0.8;
/// The same in a surge, whose height the loops cannot show until there are enough of them.
const SURGE_UTILIZATION_MAX: f32 = 0.52;
/// It is a surge while the short average is this many times the long one, and for a while after.
const SURGE_RATIO: f32 = 1.3;
const SURGE_LASTS: Duration = Duration::from_millis(30);
/// The time constants of the two averages.
const DECAY_TIMES: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(30)];
/// The work is spread over this many times the loops that its CPU time needs. At rest that is under
/// one, so that a few stalls change nothing.
const SPREAD_AT_REST: f32 = 0.6;
const SPREAD_MAX: f32 = 2.6;
/// So much time withheld adds one to the spread, and so much in the run queue takes one away.
const WITHHELD_A_SPREAD: Duration = Duration::from_millis(40);
const QUEUED_A_SPREAD: Duration = Duration::from_millis(200);
const SPREAD_DECAY_TIME: Duration = Duration::from_secs(3);

pub(super) struct Demand {
    /// The short average, and the long one.
    cores: [f32; 2],
    updated: Instant,
    surge_until: Instant,
    spread: f32,
    /// Work is not spread over more loops than this.
    machine_cores: usize,
}

impl Demand {
    pub fn new(machine_cores: usize, now: Instant) -> Self {
        Self {
            cores: [0.0; 2],
            updated: now,
            surge_until: now,
            spread: SPREAD_AT_REST,
            machine_cores,
        }
    }

    pub fn add(&mut self, Usage { cpu_time, queued, withheld }: Usage, now: Instant) {
        let kept = (-(now - self.updated).div_duration_f32(SPREAD_DECAY_TIME)).exp();
        let raised = (self.spread - SPREAD_AT_REST) * kept
            + withheld.div_duration_f32(WITHHELD_A_SPREAD)
            - queued.div_duration_f32(QUEUED_A_SPREAD);
        self.spread = (SPREAD_AT_REST + raised).clamp(SPREAD_AT_REST, SPREAD_MAX);

        for (cores, decay_time) in self.cores.iter_mut().zip(DECAY_TIMES) {
            let kept = |age: Duration| (-age.div_duration_f32(decay_time)).exp();
            *cores = *cores * kept(now - self.updated) + (1.0 - kept(cpu_time));
        }
        self.updated = self.updated.max(now);
        let [short, long] = &mut self.cores;
        if *short > SURGE_RATIO * *long {
            self.surge_until = now + SURGE_LASTS;
        }
        // Else loops that are still needed would leave when the surge ends.
        if now < self.surge_until {
            *long = long.max(*short);
        }
    }

    pub fn is_starved(&self) -> bool {
        self.spread > 1.0
    }

    /// Whether another loop should join `loops` at once, with or without a backlog.
    pub fn wants_spreading(&self, loops: usize) -> bool {
        self.may_spread(loops) && !self.is_met_by(loops)
    }

    pub fn is_met_by(&self, loops: usize) -> bool {
        let utilization_max = if self.may_spread(loops) {
            UTILIZATION_MAX / self.spread
        } else if self.updated < self.surge_until {
            SURGE_UTILIZATION_MAX
        } else {
            UTILIZATION_MAX
        };
        self.cores[1] <= loops as f32 * utilization_max
    }

    fn may_spread(&self, loops: usize) -> bool {
        self.is_starved() && loops < self.machine_cores
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The loops that are needed after each stretch of so many milliseconds on so many cores.
    fn loops_after<const N: usize>(stretches: [(u32, f32); N]) -> [usize; N] {
        let mut now = Instant::now();
        let mut demand = Demand::new(32, now);
        stretches.map(|(millis, cores)| {
            for _ in 0..10 * millis {
                now += Duration::from_micros(100);
                let cpu_time = Duration::from_micros(100).mul_f32(cores);
                demand.add(Usage { cpu_time, ..Usage::default() }, now);
            }
            (1..100).find(|&loops| demand.is_met_by(loops)).unwrap()
        })
    }

    #[test]
    fn the_loops_follow_the_load_both_ways() {
        assert_eq!(loops_after([(200, 0.3), (200, 1.0), (200, 3.9), (200, 0.3)]), [1, 2, 5, 1]);
    }

    #[test]
    fn a_surge_gets_another_loop_within_milliseconds() {
        assert_eq!(loops_after([(200, 0.3), (3, 1.0), (3, 2.0), (3, 3.0)]), [1, 2, 3, 4]);
    }

    #[test]
    fn the_loops_that_a_surge_needs_outlast_it() {
        for millis in 10..200 {
            assert!(loops_after([(200, 0.3), (millis, 3.9)])[1] >= 5, "after {millis} ms");
        }
    }

    #[test]
    fn a_brief_lull_or_burst_changes_nothing() {
        assert_eq!(loops_after([(200, 2.1), (3, 0.0), (3, 3.0)]), [3, 3, 3]);
    }

    /// A steady load of one and a half cores, which needs two loops on a quiet host.
    struct Node {
        demand: Demand,
        now: Instant,
    }

    impl Node {
        fn on(machine_cores: usize) -> Self {
            let now = Instant::now();
            let mut node = Self { demand: Demand::new(machine_cores, now), now };
            assert_eq!(node.run(1, |_| [0, 0]), [2; 1000]);
            node
        }

        /// `stalls` takes the number of loops, and gives how many stalls of 4 ms they have a second:
        /// withheld, and queued. Returns that number for each millisecond, after a tenth of a second.
        fn run(&mut self, seconds: u32, stalls: impl Fn(usize) -> [u32; 2]) -> Vec<usize> {
            let loops = |demand: &Demand| (1..100).find(|&it| demand.is_met_by(it)).unwrap();
            let mut counts = Vec::new();
            for milli in 0..1000 * seconds + 100 {
                let stall = |rate| Duration::from_millis(4) * u32::from(milli * rate % 1000 < rate);
                let [withheld, queued] = stalls(loops(&self.demand)).map(stall);
                self.now += Duration::from_millis(1);
                let cpu_time = Duration::from_micros(1500);
                self.demand.add(Usage { cpu_time, queued, withheld }, self.now);
                counts.push(loops(&self.demand));
            }
            counts.split_off(100)
        }
    }

    /// The host lets a thread have half of a core.
    fn capped(loops: usize) -> [u32; 2] {
        [if loops < 4 { 100 } else { 0 }, 0]
    }

    #[test]
    fn a_host_that_caps_each_thread_gets_enough_loops_to_stay_under_the_cap() {
        let counts = Node::on(32).run(10, capped).split_off(300);
        assert!(counts.iter().filter(|&&loops| loops < 4).count() < counts.len() / 20);
        assert_eq!(counts.iter().max(), Some(&4));
    }

    #[test]
    fn the_added_loops_leave_once_the_host_is_quiet() {
        let mut node = Node::on(32);
        node.run(10, capped);
        assert_eq!(node.run(5, |_| [0, 0]).last(), Some(&2));
        assert!(!node.demand.is_starved());
    }

    #[test]
    fn rare_stalls_and_waits_in_the_run_queue_add_no_loop() {
        for stalls in [[1, 0], [0, 200], [30, 200]] {
            assert_eq!(Node::on(32).run(10, |_| stalls), [2; 10_000], "{stalls:?}");
        }
    }

    #[test]
    fn stalls_that_no_loop_cures_add_few_and_none_beyond_the_cores() {
        let most_on = |cores| Node::on(cores).run(10, |_| [200, 0]).into_iter().max();
        assert_eq!([32, 3, 2].map(most_on), [5, 3, 2].map(Some));
    }
}
