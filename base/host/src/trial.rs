//! For a trial only. `$SWITCHES` names a file with words such as `a1 l50`, which is read again and again.
//! Sums are appended ten times a second to a file beside it.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use nix::libc;

static SWITCHES: [AtomicU64; 26] = [const { AtomicU64::new(0) }; 26];
/// Loops now; joins; stalls; their µs; is wary now; µs queued; drains now; read rounds; their µs
/// for the tail; for apply; turns that left work waiting 1 ms.
pub static SUMS: [AtomicU64; 11] = [const { AtomicU64::new(0) }; 11];
static DRAINING: parking_lot::Mutex<Vec<i32>> = parking_lot::Mutex::new(Vec::new());
thread_local!(static PACED: Cell<Option<Instant>> = const { Cell::new(None) });

pub fn switch(letter: char) -> u64 {
    SWITCHES[letter as usize - 'a' as usize].load(Relaxed)
}

pub fn or(letter: char, default: u64) -> u64 {
    Some(switch(letter)).filter(|it| *it > 0).unwrap_or(default)
}

pub fn micros(letter: char, default: Duration) -> Duration {
    Duration::from_micros(or(letter, default.as_micros() as u64))
}

pub fn add(sum: usize, amount: u64) {
    SUMS[sum].fetch_add(amount, Relaxed);
}

/// A `nice` of 20 is the idle class, and 21 the batch class.
fn schedule(thread: i32, nice: u64, slice_micros: u64) {
    let (policy, nice) = match nice {
        20 => (5, 0),
        21 => (3, 0),
        _ => (0, nice),
    };
    let attributes: [u64; 6] = [48 | policy << 32, 0, nice, slice_micros * 1000, 0, 0];
    unsafe { libc::syscall(libc::SYS_sched_setattr, thread, attributes.as_ptr(), 0) };
}

#[unsafe(no_mangle)]
extern "C" fn sched_yield() -> i32 {
    add(10, 1);
    match switch('o') {
        0 => _ = unsafe { libc::syscall(libc::SYS_sched_yield) },
        spins => (0..spins).for_each(|_| std::hint::spin_loop()),
    }
    0
}

pub struct Drain(i32);

pub fn drain() -> Drain {
    let thread = rustix::thread::gettid().as_raw_nonzero().get();
    DRAINING.lock().push(thread);
    add(6, 1);
    PACED.set(Some(Instant::now()));
    schedule(thread, switch('n'), switch('l'));
    Drain(thread)
}

pub fn pace() {
    if let Some(worked) = PACED.get().map(|it| it.elapsed())
        && switch('d') > 0
        && worked >= Duration::from_micros(500)
    {
        std::thread::sleep(worked.min(Duration::from_millis(2)) * switch('d') as u32 / 100);
        PACED.set(Some(Instant::now()));
    }
}

impl Drop for Drain {
    fn drop(&mut self) {
        DRAINING.lock().retain(|it| *it != self.0);
        SUMS[6].fetch_sub(1, Relaxed);
        PACED.set(None);
        schedule(self.0, 0, switch('s'));
    }
}

fn schedule_all() {
    for task in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
        let thread: i32 = task.file_name().to_str().unwrap().parse().unwrap();
        let name = std::fs::read_to_string(task.path().join("comm")).unwrap_or_default();
        if name.starts_with("rocksdb") || DRAINING.lock().contains(&thread) {
            schedule(thread, switch('n'), switch('l'));
        } else {
            schedule(thread, 0, switch('s'));
        }
    }
}

pub fn follow() {
    let Ok(path) = std::env::var("SWITCHES") else { return };
    let mut sums = std::fs::File::create(format!("{path}.{}", std::process::id())).unwrap();
    let life = move || {
        let mut last = String::new();
        for round in 0.. {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            for (letter, switch) in ('a'..='z').zip(&SWITCHES) {
                let value = text.split_whitespace().find_map(|it| it.strip_prefix(letter));
                switch.store(value.and_then(|it| it.parse().ok()).unwrap_or(0), Relaxed);
            }
            if text != last || round % 50 == 20 {
                schedule_all();
            }
            last = text;
            std::thread::sleep(Duration::from_millis(100));
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
            let _ = sums.write_all(format!("[{now}, {SUMS:?}]\n").as_bytes());
        }
    };
    std::thread::Builder::new().name("switches".into()).spawn(life).unwrap();
}
