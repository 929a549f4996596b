//! A correct program that Rust 1.95 and 1.96 compile wrongly, unless their MIR pass
//! `SimplifyComparisonIntegral` is off. It panics if it was.

use std::hint::black_box;
use std::time::Instant;

pub struct Queue {
    waiting_since: Option<Instant>,
    is_running: bool,
}

impl Queue {
    fn begin(&mut self) -> bool {
        let was_waiting = self.waiting_since.take().is_some();
        self.is_running |= was_waiting;
        was_waiting
    }
}

#[inline(never)]
fn run(queue: &mut Queue) {
    black_box(queue);
}

#[inline(never)]
pub fn run_if_waiting(queue: &mut Queue) {
    if queue.begin() {
        run(queue);
    }
    black_box(queue);
}

pub fn main() {
    let mut queue = black_box(Queue { waiting_since: None, is_running: false });
    run_if_waiting(&mut queue);
    assert!(!queue.is_running, "a queue with no task is marked as running");
}
