//! Decides how many threads the clients' load needs. It adds threads quickly, and gives them up
//! slowly.

use std::time::{Duration, Instant};

/// A thread that has work reports its load this often.
pub(super) const WINDOW: Duration = Duration::from_millis(50);
/// Requests begin to queue at a thread that works for more than this share of its time.
const HOT_LOAD: f64 = 0.7;
/// A hot thread doubles the count only if the mean load is above this. More threads would not help
/// one hot connection.
const MEAN_LOAD_TO_DOUBLE: f64 = 0.3;
/// The count is halved once the mean load has been below this for so long.
const MEAN_LOAD_TO_HALVE: f64 = 0.25;
const CALM_TIME: Duration = Duration::from_secs(1);

pub(super) struct Packing {
    count: usize,
    /// Each thread's last report, and when it came. An idle thread makes none.
    loads: Vec<(f64, Instant)>,
    changed: Instant,
    calm_since: Instant,
}

impl Packing {
    pub fn new(count_max: usize, now: Instant) -> Self {
        Self { count: 1, loads: vec![(0.0, now); count_max], changed: now, calm_since: now }
    }

    /// Takes the share of its last window in which `thread` worked, and says how many to use now.
    pub fn note_load(&mut self, thread: usize, load: f64, now: Instant) -> usize {
        self.loads[thread] = (load, now);
        let recent = self.loads.iter().filter(|(_, when)| now - *when <= 2 * WINDOW);
        let mean = recent.map(|(load, _)| load).sum::<f64>() / self.count as f64;
        if mean >= MEAN_LOAD_TO_HALVE {
            self.calm_since = self.calm_since.max(now);
        }
        // A window that began before the last change says nothing about the new count.
        if load > HOT_LOAD && mean > MEAN_LOAD_TO_DOUBLE && now - self.changed >= WINDOW {
            (self.count, self.changed) = ((2 * self.count).min(self.loads.len()), now);
        } else if now - self.calm_since >= CALM_TIME {
            (self.count, self.changed, self.calm_since) = (self.count.div_ceil(2), now, now);
        }
        self.count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Packing {
        pub fn fixed_at(count: usize) -> Self {
            Self { count, ..Self::new(64, Instant::now() + Duration::from_secs(3600)) }
        }
    }

    #[test]
    fn it_follows_the_load_and_not_one_hot_connection() {
        let mut now = Instant::now();
        let mut packing = Packing::new(32, now);
        let mut count_after = |windows, load_of: fn(usize, usize) -> f64| {
            for _ in 0..windows {
                now += WINDOW;
                let count = packing.count;
                (0..count).for_each(|it| _ = packing.note_load(it, load_of(it, count), now));
            }
            packing.count
        };
        assert_eq!(count_after(100, |_, count| 0.6 / count as f64), 1);
        assert_eq!(count_after(100, |thread, _| if thread == 0 { 1.0 } else { 0.0 }), 4);
        assert_eq!(count_after(6, |_, count| (9.0 / count as f64).min(1.0)), 16);
        assert_eq!(count_after(10, |_, _| 0.0), 16);
        assert_eq!(count_after(100, |_, count| 0.4 / count as f64), 1);
    }
}
