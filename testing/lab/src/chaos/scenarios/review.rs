//! A finished run, to be held against a scenario's limits.

use std::ops::Range;

use crate::chaos::marks::Mark;
use crate::chaos::record::{History, Micros};
use crate::chaos::timeline::Timeline;

pub struct Review {
    pub history: History,
    pub timeline: Timeline,
    pub marks: Vec<Mark>,
    pub is_small: bool,
}

pub enum Limit {
    AtMost(f64),
    AtLeast(f64),
}

impl Review {
    /// When each mark that begins with these words was in force.
    pub fn times_of(&self, words: &str) -> impl Iterator<Item = &Range<Micros>> {
        let marks = self.marks.iter().filter(move |mark| mark.words.starts_with(words));
        marks.map(|mark| &mark.during)
    }

    /// The limits are for the full rate, so a small run says nothing of them.
    pub fn report(&self, what: &str, measured: f64, unit: &str, limit: Limit) {
        let (is_met, bound, limit) = match limit {
            Limit::AtMost(limit) => (measured <= limit, "at most", limit),
            Limit::AtLeast(limit) => (measured >= limit, "at least", limit),
        };
        if !self.is_small {
            let verdict = if is_met { "met" } else { "MISSED" };
            println!("{verdict:<8}{what}: {measured:.1} {unit} ({bound} {limit:.1})");
        }
    }
}

pub fn worst(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().fold(0.0, f64::max)
}
