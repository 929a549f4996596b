//! Tells a queue that stands from one that passes, and says how much it should then hold.

use std::time::Duration;

use crate::{Instant, Timing};

/// A long queue is overloaded once it has not drained in so many periods in a row. A stall, however long,
/// is one period, since only service ends one.
const STANDING_PERIODS: u32 = 4;
const PERIOD: Duration = Timing::BURST_MAX.checked_div(STANDING_PERIODS).unwrap();

/// Compares what one queue is offered with what it serves.
#[derive(Default)]
pub(super) struct Detector {
    /// There is none while the queue keeps running empty.
    period: Option<Period>,
    standing_periods: u32,
    overload: Option<Overload>,
    latest_arrival: Instant,
}

struct Period {
    began: Instant,
    latest_arrival_before: Instant,
    offered: usize,
    served: usize,
    /// The least that waited.
    standing: usize,
    is_late: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Overload {
    /// The queue needs to hold no more.
    pub cost_max: usize,
    cost_per_second: f64,
    /// Work that had arrived by then is served.
    after: Instant,
    until: Instant,
}

impl Overload {
    pub fn cost_served_in(&self, time: Duration) -> usize {
        (self.cost_per_second * time.as_secs_f64()).ceil() as usize
    }
}

impl Detector {
    /// The overload that work met as it arrived.
    pub fn overload_at(&self, arrived: Instant) -> Option<Overload> {
        self.overload.filter(|it| it.after < arrived && arrived < it.until)
    }

    pub fn note_offered(&mut self, cost: usize, arrived: Instant) {
        self.latest_arrival = self.latest_arrival.max(arrived);
        if let Some(period) = &mut self.period {
            period.offered += cost;
        }
    }

    pub fn note_refused(&mut self, cost: usize, arrived: Instant) {
        self.note_offered(cost, arrived);
        if let Some(overload) = self.overload.as_mut().filter(|it| arrived < it.until) {
            overload.until = overload.until.max(arrived + Timing::CALM);
        }
    }

    /// The queue's waits show that it stands, whatever this period's rates are.
    pub fn note_standing(&mut self) {
        self.period.iter_mut().for_each(|period| period.is_late = true);
    }

    pub fn note_served(&mut self, cost: usize, waiting: usize, now: Instant) {
        self.overload.take_if(|overload| now >= overload.until);
        if waiting == 0 && self.overload.is_none() {
            return *self = Self::default();
        }
        if let Some(ended) = self.period.take_if(|period| now - period.began >= PERIOD) {
            self.judge(&ended, now);
        }
        let new = Period {
            began: now,
            latest_arrival_before: self.latest_arrival,
            offered: 0,
            served: 0,
            standing: waiting,
            is_late: false,
        };
        let period = self.period.get_or_insert(new);
        period.served += cost;
        period.standing = period.standing.min(waiting);
    }

    fn judge(&mut self, period: &Period, now: Instant) {
        let cost_per_second = period.served as f64 / (now - period.began).as_secs_f64();
        // One burst may reach the queue in parts, over many periods.
        let has_arrivals = self.latest_arrival - period.latest_arrival_before >= PERIOD / 4;
        let is_draining = !has_arrivals
            || period.standing == 0
            || period.offered < period.served - period.served / 8;
        self.standing_periods =
            if is_draining { 0 } else { self.standing_periods.saturating_add(1) };
        let is_long =
            period.standing as f64 > cost_per_second * Timing::QUEUE_WAIT_TOLERATED.as_secs_f64();
        let stands = period.is_late || self.standing_periods >= STANDING_PERIODS;
        if self.overload.is_none() && stands && is_long {
            let (cost_max, until) = (period.served, now + Timing::CALM);
            self.overload =
                Some(Overload { cost_max, cost_per_second, after: self.latest_arrival, until });
        }
        let Some(overload) = &mut self.overload else { return };
        overload.cost_per_second += (cost_per_second - overload.cost_per_second) / 4.0;
        // What never left the queue only added to the wait. The rest is what its server takes at a
        // time, which is much for one that works in clumps. If it ran empty, it held too little.
        overload.cost_max = match period.standing {
            0 => overload.cost_max.saturating_mul(2).min(2 * period.served),
            standing if standing > overload.cost_max => overload.cost_max,
            standing => {
                let swing = overload.cost_max.saturating_sub(standing);
                let needed = swing + overload.cost_served_in(crate::micros!("qtarget", 5000));
                overload.cost_max.midpoint(needed)
            }
        };
    }
}
