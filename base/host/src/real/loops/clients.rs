//! The order in which the clients' tasks of one [group](super::groups) run.
//!
//! Clients take turns by time, however many tasks each has, and a client's connections take turns by
//! task. A connection's tasks never run at once, though any loop may run any of them. So what one of
//! them finds room for is still there to charge, until it next waits.
//!
//! `journal/decisions/speed/fair-threads.md` has the reasons.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use foldhash::HashMap;

use crate::Owner;

/// A client's turn ends with the poll that takes it past this.
pub(super) const SLICE: Duration = Duration::from_micros(250);
/// A task that its connection wakes follows at once, while their data is in the core's cache. Two
/// are enough to go from the socket to a stream, and back.
const FOLLOWERS_MAX: u8 = 2;
const SPARE_CAPACITY_MAX: usize = 64;

pub(super) struct ClientQueue<T> {
    turns: VecDeque<Turn<T>>,
    /// For each client in `turns`, the next task of each of its connections. None is empty.
    clients: HashMap<u64, VecDeque<T>>,
    /// Those that have a task running, or in one of the queues above.
    connections: HashMap<u64, Connection<T>>,
    /// By the first client in `turns`, since its turn began.
    spent: Duration,
    /// Emptied queues of `clients`, so that a turn allocates nothing.
    spare: Vec<VecDeque<T>>,
}

enum Turn<T> {
    /// One that has no owner, or that follows another.
    Task(T),
    Client(u64),
}

struct Connection<T> {
    /// Its other tasks that are ready.
    waiting: VecDeque<T>,
    /// How many of its tasks have just run, each following the one before.
    followers: u8,
}

impl<T> Default for ClientQueue<T> {
    fn default() -> Self {
        let (turns, clients, connections, spent, spare) = Default::default();
        Self { turns, clients, connections, spent, spare }
    }
}

impl<T> ClientQueue<T> {
    /// Whether [`take`](Self::take) would give a task.
    pub fn has_task(&self) -> bool {
        !self.turns.is_empty()
    }

    /// Whether it has no task, and no connection's task is running.
    pub fn is_idle(&self) -> bool {
        self.turns.is_empty() && self.connections.is_empty()
    }

    pub fn push(&mut self, task: T, owner: Option<Owner>) {
        let Some(owner) = owner else { return self.turns.push_back(Turn::Task(task)) };
        match self.connections.entry(owner.connection) {
            Entry::Occupied(known) => known.into_mut().waiting.push_back(task),
            Entry::Vacant(new) => {
                new.insert(Connection { waiting: VecDeque::new(), followers: 0 });
                self.offer(task, owner.client);
            }
        }
    }

    fn offer(&mut self, task: T, client: u64) {
        let tasks =
            self.clients.entry(client).or_insert_with(|| self.spare.pop().unwrap_or_default());
        if tasks.is_empty() {
            self.turns.push_back(Turn::Client(client));
        }
        tasks.push_back(task);
    }

    /// If the task has an owner, [`end`](Self::end) must follow.
    pub fn take(&mut self) -> Option<T> {
        if self.spent >= SLICE && matches!(self.turns.front(), Some(Turn::Client(_))) {
            self.turns.rotate_left(1);
            self.spent = Duration::ZERO;
        }
        let client = match self.turns.pop_front()? {
            Turn::Task(task) => return Some(task),
            Turn::Client(client) => client,
        };
        let tasks = self.clients.get_mut(&client).expect("a client with a turn has tasks");
        let task = tasks.pop_front();
        if tasks.is_empty() {
            let emptied = self.clients.remove(&client);
            self.spare.extend(emptied.filter(|it| it.capacity() <= SPARE_CAPACITY_MAX));
            self.spent = Duration::ZERO;
        } else {
            self.turns.push_front(Turn::Client(client));
        }
        task
    }

    /// A task of `owner` has run for the time that it `took`. It is given back if it is ready again.
    pub fn end(&mut self, owner: Owner, took: Duration, ready_again: Option<T>) {
        if matches!(self.turns.front(), Some(Turn::Client(it)) if *it == owner.client) {
            self.spent += took;
        }
        let Entry::Occupied(mut entry) = self.connections.entry(owner.connection) else {
            unreachable!("a connection is known while its task runs")
        };
        let Connection { waiting, followers } = entry.get_mut();
        let follows = !waiting.is_empty() && *followers < FOLLOWERS_MAX;
        *followers = if follows { *followers + 1 } else { 0 };
        waiting.extend(ready_again);
        match waiting.pop_front() {
            Some(next) if follows => self.turns.push_front(Turn::Task(next)),
            Some(next) => self.offer(next, owner.client),
            None => drop(entry.remove()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn owner(client: u64, connection: u64) -> Owner {
        Owner { client, connection }
    }

    /// Every task is always ready. Returns the owners of the first thousand to run.
    fn run(tasks: impl Iterator<Item = Owner>, cost: fn(Owner) -> Duration) -> Vec<Owner> {
        let mut queue = ClientQueue::default();
        tasks.for_each(|owner| queue.push(owner, Some(owner)));
        let next = || queue.take().inspect(|&it| queue.end(it, cost(it), Some(it)));
        std::iter::from_fn(next).take(1000).collect()
    }

    fn longest_wait(order: &[Owner], of: Owner) -> usize {
        order.split(|it| *it == of).map(<[_]>::len).max().unwrap()
    }

    #[test]
    fn thousands_of_connections_get_one_slice_between_another_clients_turns() {
        let (greedy, bystander) = ((0..2000).map(|it| owner(1, it)), owner(2, 2000));
        let order = run(greedy.chain([bystander]), |_| SLICE / 5);
        assert_eq!(longest_wait(&order, bystander), 5);
    }

    #[test]
    fn thousands_of_tasks_get_one_turn_between_another_connections() {
        let (greedy, bystander) = (std::iter::repeat_n(owner(1, 1), 2000), owner(1, 2));
        let order = run(greedy.chain([bystander]), |_| SLICE / 5);
        assert_eq!(longest_wait(&order, bystander), 1 + usize::from(FOLLOWERS_MAX));
    }

    #[test]
    fn clients_share_by_time_and_not_by_polls() {
        let tasks = (0..200).map(|it| owner(it % 2, it));
        let order = run(tasks, |it| if it.client == 0 { SLICE } else { SLICE / 10 });
        assert_eq!(order.iter().filter(|it| it.client == 0).count(), 1000_usize.div_ceil(11));
    }

    #[test]
    fn a_connection_has_one_task_out_at_a_time_and_is_forgotten_when_it_has_none() {
        let (mut queue, owner) = (ClientQueue::default(), owner(1, 1));
        (0..5).for_each(|task| queue.push(task, Some(owner)));
        for task in 0..5 {
            assert_eq!((queue.take(), queue.take()), (Some(task), None));
            queue.end(owner, SLICE, None);
        }
        assert!(!queue.has_task() && queue.clients.is_empty() && queue.connections.is_empty());
    }
}
