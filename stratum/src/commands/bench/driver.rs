//! Offers a workload's operations at fixed rates, from several threads.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::value_parser;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use parking_lot::Mutex;

use super::cpu::CpuMeter;
use super::recorder::Recorder;
use super::report::{Report, print_progress};
use super::schedule::{Alarm, Phase, RATE_MAX, Schedule};
use super::tally::{Miss, Tally};
use crate::cluster_file::Target;
use crate::commands::runtime;

/// For each thread. Beyond it operations wait their turn, and that counts in their latency.
const IN_FLIGHT_MAX: usize = 65_536;
/// A thread that is behind stops this often to let its connections work.
const BURST_MAX: usize = 1024;
/// About half of what one thread can offer.
const RATE_A_THREAD: u64 = 125_000;
/// How long after the end an operation that is late may still be sent.
const GRACE: Duration = Duration::from_millis(250);
/// How long a thread waits at a time for its last operations.
const LAST_WAIT: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default)]
pub struct Operation {
    /// Its place among the workload's kinds.
    pub kind: usize,
    pub key: u64,
}

#[allow(async_fn_in_trait, reason = "its futures stay on one thread")]
pub trait Workload: Sync {
    /// What one thread needs, such as connections.
    type Client;

    /// Names the kinds of operation, which are timed apart.
    fn kinds(&self) -> Vec<String>;

    /// Called on the tokio runtime that will use the result.
    fn connect(&self) -> anyhow::Result<Self::Client>;

    /// Runs before anything is timed.
    async fn prepare(&self, client: &Self::Client) -> anyhow::Result<()>;

    /// Chooses the next operation.
    fn draw(&self) -> Operation {
        Operation::default()
    }

    /// Makes one operation, which must end by some deadline.
    async fn operate(&self, client: &Self::Client, drawn: Operation) -> Result<(), Miss>;

    /// Runs beside the operations, on a thread of its own, and is told when they are timed.
    fn disturb(&self, _timed: Range<Instant>) -> anyhow::Result<()> {
        Ok(())
    }

    /// Runs after all operations have ended, to look for anything that they lost.
    async fn review(&self, client: &Self::Client) -> Result<(), Miss>;
}

#[derive(clap::Args)]
#[group(id = "driver")]
pub struct Options {
    /// Operations a second to offer, whether or not they are answered
    #[arg(long, global = true, default_value_t = 20_000, value_parser = value_parser!(u64).range(1..=RATE_MAX))]
    pub rate: u64,
    /// How long to measure
    #[arg(long, global = true, default_value_t = 10, value_parser = value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Go on at another rate, on the same connections, with a result of its own. Repeat it to
    /// show overload and recovery, or bursts after silence
    #[arg(long, global = true, value_name = "RATE:SECONDS")]
    then: Vec<Phase>,
    /// Seconds of the first load before it all, which are checked and not timed
    #[arg(long, global = true, default_value_t = 1, value_name = "SECONDS")]
    warm_up: u32,
    /// Each has connections of its own [default: enough for the rate]
    #[arg(long, global = true, value_parser = value_parser!(u64).range(1..=1024))]
    threads: Option<u64>,
    /// A thread sends at most this often, and its operations' wait counts in their latency
    #[arg(long, global = true, default_value_t = 500, value_name = "MICROSECONDS")]
    tick: u16,
    /// Print the result as JSON; with --then, as a list
    #[arg(long, global = true)]
    pub json: bool,
}

/// Prints the result, and fails if any answer was wrong.
pub fn run<W: Workload>(workload: &W, options: &Options, target: &Target) -> anyhow::Result<()> {
    on_own_runtime(async { workload.prepare(&workload.connect()?).await })?;
    let run = Run::new(workload, options);
    let mut reports = run.measure(target)?;
    if let Err(miss) = on_own_runtime(async { Ok(workload.review(&workload.connect()?).await) })? {
        reports.last_mut().expect("a run has a phase").tally.miss(miss);
    }

    Report::print_all(&reports, options.json);
    ensure!(reports.iter().all(|it| it.tally.wrong.count == 0), "some answers were wrong");
    ensure!(reports.iter().any(|it| it.tally.done() > 0), "no operation was done");
    Ok(())
}

pub fn on_own_runtime<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    // One task holds all of a thread's operations, and tokio's budget would stop it after a few.
    runtime()?.block_on(tokio::task::unconstrained(work))
}

struct Run<'a, W> {
    workload: &'a W,
    options: &'a Options,
    kinds: Vec<String>,
    spans: Vec<Span>,
    timed: Range<Instant>,
    /// Each thread's, since the last line of progress.
    tallies: Vec<Mutex<Tally>>,
}

/// A phase, placed in time. The first begins with the warm-up.
struct Span {
    phase: Phase,
    time: Range<Instant>,
    unsent: AtomicU64,
    /// Its misses that a starved thread learnt of after its end, and that are no later phase's fault.
    late_misses: Mutex<Tally>,
}

impl<'a, W: Workload> Run<'a, W> {
    fn new(workload: &'a W, options: &'a Options) -> Self {
        let first = Phase { rate: options.rate, seconds: options.seconds };
        let phases = [&[first], &options.then[..]].concat();
        let rate_max = phases.iter().fold(0, |most, phase| phase.rate.max(most));
        let cores = thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
        let threads = options.threads.unwrap_or(rate_max.div_ceil(RATE_A_THREAD).min(cores));
        let kinds = workload.kinds();
        let tallies = (0..threads).map(|_| Mutex::new(Tally::new(kinds.len()))).collect();

        let mut start = Instant::now();
        let timed_from = start + Duration::from_secs(options.warm_up.into());
        let mut end = timed_from;
        let spans = Vec::from_iter(phases.into_iter().map(|phase| {
            end += Duration::from_secs(phase.seconds.into());
            let (time, late_misses) =
                (std::mem::replace(&mut start, end)..end, Mutex::new(Tally::new(kinds.len())));
            Span { phase, time, unsent: 0.into(), late_misses }
        }));
        Self { workload, options, kinds, spans, timed: timed_from..end, tallies }
    }

    fn measure(&self, target: &Target) -> anyhow::Result<Vec<Report>> {
        thread::scope(|scope| {
            let offer = |index| scope.spawn(move || on_own_runtime(self.offer(index)));
            let threads = Vec::from_iter((0..self.tallies.len()).map(offer));
            let disturbing = scope.spawn(|| self.workload.disturb(self.timed.clone()));
            let has_ended = |span: &Span| {
                span.time.end < self.timed.end || threads.iter().all(ScopedJoinHandle::is_finished)
            };
            let watch = |span| self.watch(span, target, || has_ended(span));
            let mut reports = Vec::from_iter(self.spans.iter().map(watch));
            for (report, span) in reports.iter_mut().zip(&self.spans) {
                report.unsent = span.unsent.load(Relaxed);
                report.tally.absorb(span.late_misses.lock().clone());
            }
            threads
                .into_iter()
                .chain([disturbing])
                .try_for_each(|thread| thread.join().expect("no thread panics"))?;
            Ok(reports)
        })
    }

    /// Shows each second's progress, and adds the seconds up.
    fn watch(&self, span: &Span, target: &Target, has_ended: impl Fn() -> bool) -> Report {
        let sleep_until =
            |time: Instant| thread::sleep(time.saturating_duration_since(Instant::now()));
        let (from, Phase { rate, seconds }) = (span.time.start.max(self.timed.start), span.phase);
        sleep_until(from);
        let (mut servers, mut own) =
            (CpuMeter::of_servers(target), CpuMeter::of([std::process::id()]));
        let mut tally = Tally::new(self.kinds.len());
        for second in 1..=seconds {
            sleep_until(from + Duration::from_secs(second.into()));
            let latest = self.collect();
            print_progress(second, seconds, &self.kinds, &latest);
            tally.absorb(latest);
            servers.as_mut().map(CpuMeter::read);
        }
        while !has_ended() {
            thread::sleep(Duration::from_millis(1));
        }
        tally.absorb(self.collect());
        Report {
            kinds: self.kinds.clone(),
            offered: rate,
            unsent: 0,
            seconds: from.elapsed().as_secs_f64(),
            server_peak_mib: servers.as_ref().and_then(CpuMeter::peak_resident_mib),
            server_cpu: servers.map(|mut meter| (meter.read(), meter.processes())),
            own_cpu: own.read(),
            tally,
        }
    }

    fn collect(&self) -> Tally {
        let mut sum = Tally::new(self.kinds.len());
        for tally in &self.tallies {
            let empty = Tally::new(self.kinds.len());
            let taken = std::mem::replace(&mut *tally.lock(), empty);
            sum.absorb(taken);
        }
        sum
    }

    fn schedule(&self, Span { phase, time, .. }: &Span, thread: usize) -> Schedule {
        let (rate, threads) = (phase.rate, self.tallies.len() as u64);
        let total = rate * (time.end - time.start).as_secs();
        Schedule { start: time.start, rate, next: thread as u64, threads, total }
    }

    /// One thread's work.
    async fn offer(&self, thread: usize) -> anyhow::Result<()> {
        let (client, alarm) = (&self.workload.connect()?, Alarm::new()?);
        let tick = Duration::from_micros(self.options.tick.into());
        let phases = self.spans.iter().map(|span| (span.time.end, &span.late_misses)).collect();
        let mut recorder = Recorder::new(&self.tallies[thread], self.timed.start, phases);
        let mut in_flight = FuturesUnordered::new();
        let mut schedules = self.spans.iter().map(|span| (span, self.schedule(span, thread)));
        let mut current = schedules.next();
        while let Some((span, schedule)) = &mut current {
            let (now, room) = (Instant::now(), BURST_MAX.min(IN_FLIGHT_MAX - in_flight.len()));
            for due in std::iter::from_fn(|| schedule.take_due(now)).take(room) {
                let drawn = self.workload.draw();
                let begun = recorder.begin(drawn.kind, due);
                in_flight.push(async move { (begun, self.workload.operate(client, drawn).await) });
            }
            let Some(next_due) = schedule.next_due().filter(|_| now < span.time.end + GRACE) else {
                span.unsent.fetch_add(schedule.left(), Relaxed);
                current = schedules.next();
                continue;
            };
            let is_behind = next_due <= now && room == BURST_MAX;
            let wake = if is_behind { now } else { next_due.max(now + tick) };
            if span.time.start >= self.spans[0].time.end {
                recorder.note_wait(now..wake);
            }
            let recording = future::poll_fn(|context| {
                while let Poll::Ready(Some((begun, outcome))) = in_flight.poll_next_unpin(context) {
                    recorder.end(begun, outcome, Instant::now());
                }
                Poll::Pending
            });
            tokio::select! {
                biased;
                () = recording => {}
                rung = alarm.sleep_until(wake) => rung?,
            }
        }
        while !in_flight.is_empty() {
            let now = Instant::now();
            recorder.note_wait(now..now + LAST_WAIT);
            let recording = async {
                while let Some((begun, outcome)) = in_flight.next().await {
                    recorder.end(begun, outcome, Instant::now());
                }
            };
            tokio::select! {
                biased;
                () = recording => {}
                rung = alarm.sleep_until(now + LAST_WAIT) => rung?,
            }
        }
        Ok(())
    }
}
