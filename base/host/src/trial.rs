//! For trials only: settings that are read from the file that `KNOBS` names, and a trace of every poll.
#![allow(missing_docs)]
use std::cell::Cell;
use std::io::Write;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

pub struct Knob(pub &'static str, pub u64, pub AtomicU64, pub AtomicBool);
static ALL: Mutex<Vec<&'static Knob>> = Mutex::new(Vec::new());

impl Knob {
    pub fn get(&'static self) -> u64 {
        if !self.3.load(Relaxed) && !self.3.swap(true, Relaxed) {
            ALL.lock().push(self);
        }
        self.2.load(Relaxed)
    }
}

#[macro_export]
macro_rules! knob {
    ($name:literal, $value:literal) => {{
        static K: $crate::trial::Knob = $crate::trial::Knob($name, $value, std::sync::atomic::AtomicU64::new($value), std::sync::atomic::AtomicBool::new(false));
        K.get()
    }};
}
#[macro_export]
macro_rules! micros {
    ($name:literal, $value:literal) => { std::time::Duration::from_micros($crate::knob!($name, $value)) };
}

type Events = Arc<Mutex<Vec<(&'static str, &'static str, u64, u64, u64)>>>;
static THREADS: Mutex<Vec<Events>> = Mutex::new(Vec::new());
static ON: AtomicBool = AtomicBool::new(false);
thread_local! {
    pub static NAME: Cell<&'static str> = const { Cell::new("") };
    static EVENTS: Events = { let it = Events::default(); THREADS.lock().push(it.clone()); it };
}

pub fn stamp() -> u64 {
    if !ON.load(Relaxed) {
        return 0;
    }
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

pub fn span(kind: &'static str, name: &'static str, queued: u64, began: u64) {
    if began != 0 && let ended @ 1.. = stamp() {
        EVENTS.with(|it| it.lock().push((kind, name, queued, began, ended)));
    }
}

pub fn watch() {
    let Some(path) = std::env::var_os("KNOBS") else { return };
    let mut trace = std::env::var("TRACE").ok();
    std::thread::spawn(move || {
        loop {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            for Knob(name, default, value, _) in ALL.lock().iter() {
                let mut pairs = text.split_whitespace().filter_map(|it| it.split_once('='));
                let given = pairs.find(|it| it.0 == *name).and_then(|it| it.1.parse().ok());
                value.store(given.unwrap_or(*default), Relaxed);
            }
            if text.contains("timed=1") && text.contains("trace=1") && let Some(to) = trace.take() {
                std::thread::sleep(Duration::from_millis(200));
                ON.store(true, Relaxed);
                std::thread::sleep(Duration::from_secs(1));
                ON.store(false, Relaxed);
                let mut file = std::io::BufWriter::new(std::fs::File::create(format!("{to}.{}", std::process::id())).unwrap());
                let threads = THREADS.lock().clone();
                for (thread, events) in threads.iter().enumerate() {
                    let events = std::mem::take(&mut *events.lock());
                    for (kind, name, queued, began, ended) in events {
                        writeln!(file, "{thread}\t{kind}\t{queued}\t{began}\t{ended}\t{name}").unwrap();
                    }
                }
            }
            std::thread::sleep(Duration::from_millis(60));
        }
    });
}
