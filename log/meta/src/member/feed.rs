//! A member's registers, and the long polls that wait for them to change.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use stratum_log::Swap;
use stratum_net::Responder;
use stratum_types::NodeId;

use crate::minor::is_minor;
use crate::protocol::{Changes, Poll};
use crate::registers::{Command, Keys, Registers, Revision, Write};
use crate::view::Directory;

pub struct Feed {
    directory: Directory,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    registers: Registers,
    /// All writes since were [minor](crate::minor).
    last_major: Revision,
    /// That of the registers' history.
    generation: usize,
    /// Whether commits are reaching this member. If not, polls are sent elsewhere.
    is_current: bool,
    /// At most one a node.
    polls: BTreeMap<NodeId, (Poll, Responder<Poll>)>,
    /// Who waits for what, so that a write does not look at every poll.
    waiting: BTreeMap<Keys, BTreeSet<NodeId>>,
}

impl Feed {
    pub fn new(directory: Directory) -> Self {
        Self { directory, state: Mutex::default() }
    }

    pub fn read<T>(&self, look: impl FnOnce(&Registers) -> T) -> T {
        look(&self.state.lock().registers)
    }

    pub fn apply(&self, command: Command) -> Option<Swap> {
        let state = &mut *self.state.lock();
        let (woken, is_major) = match &command {
            Command::Swap(Write { key, value, .. }) => {
                let before = state.registers.value(key);
                let is_major = !before.is_some_and(|before| is_minor(key, before, value));
                (state.waiting_for(key, is_major), is_major)
            }
            _ => (state.polls.keys().copied().collect(), true),
        };
        let outcome = state.registers.apply(command);
        if !matches!(outcome, Some(Swap::Lost(_))) {
            if is_major {
                state.last_major = state.registers.revision;
            }
            // Its own node renews its poll seldom, and costs no packet.
            let own = (!is_major).then(|| self.directory.me());
            woken.into_iter().chain(own).for_each(|node| self.release(state, node));
        }
        outcome
    }

    pub fn clear(&self, generation: usize) {
        self.replace(Registers::default());
        self.state.lock().generation = generation;
    }

    pub fn replace(&self, registers: Registers) {
        let state = &mut *self.state.lock();
        (state.last_major, state.registers) = (registers.revision, registers);
        self.release_all(state);
    }

    /// Answers every poll whenever this node's view changes.
    pub async fn spread_view(&self) {
        let mut view = self.directory.changes();
        while view.changed().await.is_ok() {
            self.release_all(&mut self.state.lock());
        }
    }

    pub fn set_current(&self, is_current: bool) {
        let state = &mut *self.state.lock();
        state.is_current = is_current;
        self.release_all(state);
    }

    pub fn poll(&self, from: NodeId, poll: Poll, responder: Responder<Poll>) {
        let state = &mut *self.state.lock();
        let wants_all = state.take(from).is_some() || from == self.directory.me();
        let reply = self.directory.reply(state.generation, state.changes(&poll));
        let has_news = reply.answer.as_ref().is_none_or(|changes| match wants_all {
            true => !changes.registers.is_empty(),
            false => changes.has_more || poll.woken_by(changes, state.last_major).next().is_some(),
        });
        if poll.at_once || has_news || reply.view.has_news_for(poll.view) {
            return responder.reply(&reply);
        }
        for (keys, _) in &poll.seen {
            state.waiting.entry(keys.clone()).or_default().insert(from);
        }
        state.polls.insert(from, (poll, responder));
    }

    fn release(&self, state: &mut State, node: NodeId) {
        if let Some((poll, responder)) = state.take(node) {
            responder.reply(&self.directory.reply(state.generation, state.changes(&poll)));
        }
    }

    fn release_all(&self, state: &mut State) {
        while let Some(&node) = state.polls.keys().next() {
            self.release(state, node);
        }
    }
}

impl State {
    fn waiting_for(&self, key: &str, is_major: bool) -> BTreeSet<NodeId> {
        let prefixes = self.waiting.range(Keys::Prefix(String::new())..).filter(|_| is_major);
        let by_prefix = prefixes.filter(|(keys, _)| keys.contains(key)).map(|(_, nodes)| nodes);
        by_prefix.chain(self.waiting.get(&Keys::One(key.to_owned()))).flatten().copied().collect()
    }

    fn take(&mut self, node: NodeId) -> Option<(Poll, Responder<Poll>)> {
        let taken = self.polls.remove(&node)?;
        for (keys, _) in &taken.0.seen {
            if let Some(nodes) = self.waiting.get_mut(keys)
                && nodes.remove(&node)
                && nodes.is_empty()
            {
                self.waiting.remove(keys);
            }
        }
        Some(taken)
    }

    fn changes(&self, poll: &Poll) -> Option<Changes> {
        self.is_current.then(|| Changes::page(&self.registers, &poll.seen))
    }
}
