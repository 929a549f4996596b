//! Temporary switches, which a trial rewrites in the file `$KNOBS`.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

static KNOBS: [AtomicI64; 64] = [const { AtomicI64::new(-1) }; 64];

pub fn knob(index: usize, default: u64) -> u64 {
    static START: std::sync::Once = std::sync::Once::new();
    START.call_once(|| {
        let Ok(path) = std::env::var("KNOBS") else { return };
        std::thread::spawn(move || {
            loop {
                for (knob, bytes) in KNOBS.iter().zip(std::fs::read(&path).unwrap().chunks(8)) {
                    knob.store(i64::from_le_bytes(bytes.try_into().unwrap()), Relaxed);
                }
                std::thread::sleep(Duration::from_millis(100));
            }
        });
    });
    KNOBS[index].load(Relaxed).try_into().unwrap_or(default)
}

pub fn knob_time(index: usize, default: Duration) -> Duration {
    Duration::from_micros(knob(index, default.as_micros() as u64))
}
