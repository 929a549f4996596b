//! Groups of tasks take turns by time, so a flood at one port costs another a slice at each step.

use std::collections::VecDeque;
use std::time::Duration;

use super::clients::{ClientQueue, SLICE};
use crate::Owner;
use crate::task_group::TaskGroup;

pub(super) struct GroupQueue<T> {
    /// An idle group's place goes to the next that needs one, so there are few to search.
    groups: Vec<(TaskGroup, ClientQueue<T>)>,
    /// The places of exactly those that have a task to take.
    turns: VecDeque<usize>,
    /// By the first in `turns`, since its turn began.
    spent: Duration,
}

impl<T> Default for GroupQueue<T> {
    fn default() -> Self {
        let (turns, groups, spent) = Default::default();
        Self { turns, groups, spent }
    }
}

impl<T> GroupQueue<T> {
    /// Whether [`take`](Self::take) would give a task.
    pub fn has_task(&self) -> bool {
        !self.turns.is_empty()
    }

    pub fn push(&mut self, task: T, group: TaskGroup, owner: Option<Owner>) {
        self.add_to(group, |queue| queue.push(task, owner));
    }

    /// [`end`](Self::end) must follow.
    pub fn take(&mut self) -> Option<T> {
        if self.spent >= SLICE {
            self.turns.rotate_left(1);
            self.spent = Duration::ZERO;
        }
        let queue = &mut self.groups[*self.turns.front()?].1;
        let task = queue.take();
        if !queue.has_task() {
            self.turns.pop_front();
            self.spent = Duration::ZERO;
        }
        task
    }

    /// A task has run for the time that it `took`. It is given back if it is ready again and had an
    /// `owner` when it began.
    pub fn end(
        &mut self,
        group: TaskGroup,
        owner: Option<Owner>,
        took: Duration,
        ready_again: Option<T>,
    ) {
        if self.turns.front().is_some_and(|&place| self.groups[place].0 == group) {
            self.spent += took;
        }
        if let Some(owner) = owner {
            self.add_to(group, |queue| queue.end(owner, took, ready_again));
        }
    }

    fn add_to(&mut self, group: TaskGroup, add: impl FnOnce(&mut ClientQueue<T>)) {
        let place = self.place_of(group);
        let queue = &mut self.groups[place].1;
        let had_task = queue.has_task();
        add(queue);
        if !had_task && queue.has_task() {
            self.turns.push_back(place);
        }
    }

    fn place_of(&mut self, group: TaskGroup) -> usize {
        if let Some(place) = self.groups.iter().position(|it| it.0 == group) {
            place
        } else if let Some(place) = self.groups.iter().position(|it| it.1.is_idle()) {
            self.groups[place].0 = group;
            place
        } else {
            self.groups.push((group, ClientQueue::default()));
            self.groups.len() - 1
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thousands_of_clients_at_one_port_get_one_slice_between_another_ports_turns() {
        let (mut queue, flooded, quiet) =
            (GroupQueue::default(), TaskGroup::new(), TaskGroup::new());
        let crowd = (0..2000).map(|it| (flooded, Owner { client: it, connection: it }));
        for task @ (group, owner) in crowd.chain([(quiet, Owner { client: 0, connection: 2000 })]) {
            queue.push(task, group, Some(owner));
        }
        let next = || queue.take().inspect(|&it| queue.end(it.0, Some(it.1), SLICE / 5, Some(it)));
        let order = Vec::from_iter(std::iter::from_fn(next).take(1000));
        assert_eq!(order.split(|it| it.0 == quiet).map(<[_]>::len).max(), Some(5));
    }

    #[test]
    fn ports_that_have_closed_are_forgotten() {
        let mut queue = GroupQueue::default();
        for _ in 0..10 {
            queue.push((), TaskGroup::new(), None);
            assert_eq!((queue.take(), queue.take()), (Some(()), None));
        }
        assert_eq!(queue.groups.len(), 1);
    }
}
