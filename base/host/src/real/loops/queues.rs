//! The work that is ready, and which of it a loop takes next.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::clients::ClientQueue;
use super::task::Ready;
use crate::Owner;
use crate::real::isolated::Job;

/// Control tasks and jobs go first, but after so long in a row the clients have their share.
const CONTROL_SHARE: Duration = Duration::from_micros(400);
const CLIENTS_SHARE: Duration = Duration::from_micros(200);
const GATHERING_TIME_MAX: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(super) struct Queues {
    /// These run one at a time, so protocol code sees no more interleavings than on one thread.
    control: VecDeque<Ready>,
    is_control_running: bool,
    /// Control tasks that clients have woken. They wait for the other clients, so that one read round
    /// or append carries all the requests of a turn.
    gathering: VecDeque<Ready>,
    gathering_since: Option<Instant>,
    jobs: VecDeque<Job>,
    /// Since when clients have waited behind control tasks and jobs.
    overtaken_since: Option<Instant>,
    clients_first_until: Option<Instant>,
    clients: ClientQueue<Ready>,
    /// No more loops than this run clients' tasks. Those beyond it are left for the other work.
    clients_max: usize,
    clients_running: usize,
}

/// The `end_` of a task's kind must follow.
pub(super) enum Work {
    Control(Ready),
    Job(Job),
    Client(Ready),
}

impl Queues {
    pub fn new(clients_max: usize) -> Self {
        Self { clients_max, ..Self::default() }
    }

    pub fn push_control(&mut self, task: Ready, is_for_client: bool) {
        if is_for_client { &mut self.gathering } else { &mut self.control }.push_back(task);
    }

    pub fn push_job(&mut self, job: Job) {
        self.jobs.push_back(job);
    }

    pub fn push_client(&mut self, task: Ready) {
        let owner = task.metadata().owner.get().copied();
        self.clients.push(task, owner);
    }

    /// How many clients' tasks could run now.
    pub fn clients_ready(&self) -> usize {
        if self.clients_running < self.clients_max { self.clients.ready() } else { 0 }
    }

    fn is_control_ready(&self) -> bool {
        !self.is_control_running && !self.control.is_empty()
    }

    /// Whether [`take`](Self::take) would give anything.
    pub fn has_work(&self) -> bool {
        self.clients_ready() > 0 || self.is_control_ready() || !self.jobs.is_empty()
    }

    /// Says whether any control task was waiting for clients.
    pub fn end_gathering(&mut self) -> bool {
        let was_any = !self.gathering.is_empty();
        self.gathering_since = None;
        self.control.append(&mut self.gathering);
        was_any
    }

    pub fn end_gathering_if_late(&mut self, now: Instant) {
        if !self.gathering.is_empty()
            && now - *self.gathering_since.get_or_insert(now) >= GATHERING_TIME_MAX
        {
            self.end_gathering();
        }
    }

    pub fn take(&mut self, now: Instant) -> Option<Work> {
        self.end_gathering_if_late(now);
        let has_other = self.is_control_ready() || !self.jobs.is_empty();
        if self.clients_ready() > 0 && (!has_other || self.is_clients_share(now)) {
            self.overtaken_since = None;
            self.clients_running += 1;
            return self.clients.take().map(Work::Client);
        }
        // A control task starts each job, so jobs cannot keep those waiting.
        self.jobs.pop_front().map(Work::Job).or_else(|| self.take_control().map(Work::Control))
    }

    fn is_clients_share(&mut self, now: Instant) -> bool {
        if now - *self.overtaken_since.get_or_insert(now) >= CONTROL_SHARE {
            self.clients_first_until = Some(now + CLIENTS_SHARE);
        }
        self.clients_first_until.is_some_and(|until| now < until)
    }

    fn take_control(&mut self) -> Option<Ready> {
        let task = self.control.pop_front_if(|_| !self.is_control_running)?;
        self.is_control_running = true;
        Some(task)
    }

    pub fn take_any_control(&mut self) -> Option<Ready> {
        self.end_gathering();
        self.take_control()
    }

    pub fn end_control(&mut self, ready_again: Option<Ready>) {
        self.is_control_running = false;
        self.control.extend(ready_again);
    }

    pub fn end_client(&mut self, owner: Option<Owner>, took: Duration, ready_again: Option<Ready>) {
        self.clients_running -= 1;
        match owner {
            Some(owner) => self.clients.end(owner, took, ready_again),
            None => ready_again.into_iter().for_each(|task| self.push_client(task)),
        }
        if self.clients_running + self.clients.ready() == 0 {
            self.end_gathering();
        }
    }
}
