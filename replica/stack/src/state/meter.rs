//! Counts the work of commands, and says where each must stop.
//!
//! Nobody knows what a command costs until it is applied, and by then many entries are committed
//! behind it. So an ordinary entry gets little more than its size suggests. A command that needs
//! more is taken back and *postponed*: its proposer sends it again in a costly entry, and a shard
//! admits those one at a time. Everyone else waits for one costly entry at most.
//!
//! Every replica must stop a command at the same place. So only what follows from the log is
//! counted: never a cache miss, a tombstone in the store, or where an apply batch began.

use std::cell::Cell;

use super::work::{self, COMMAND_MAX, ENTRY_SLACK, PARTS_MAX, STEP, Work};
use crate::Fault;

/// What an entry's commands may do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Budget {
    /// Their allowances, and a little slack.
    #[default]
    Ordinary,
    /// Up to the limit for a command, until they have done a step between them.
    Costly,
}

/// Why a command was stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Overrun {
    Postponed,
    Rejected,
}

#[derive(Default)]
pub(crate) struct Meter {
    /// By everyone, in this apply batch. Only its growth during a command is deterministic.
    spent: Cell<Work>,
    entry: EntryAccount,
    command: Option<CommandAccount>,
}

#[derive(Default)]
struct EntryAccount {
    budget: Budget,
    /// By the commands that have ended, postponed ones too.
    spent: Work,
    allowed: Work,
    /// By layers, on answers that they had kept. It limits no command, so it decides no write.
    repeated: Work,
}

#[derive(Default)]
struct CommandAccount {
    began: Work,
    /// There is none for a command that nobody could send again.
    limit: Option<Work>,
    /// What its earlier parts have used of their allowances, and its last part's.
    parts_used: Work,
    part_allowance: Work,
    /// What the command had done when that part began.
    part_began: Work,
    /// For the bytes that it has written. Those stay in memory, so no allowance is for them.
    written: Work,
}

impl CommandAccount {
    fn limit_with_parts(&self) -> Option<Work> {
        let limit = self.limit?;
        let for_parts = (self.parts_used + self.part_allowance).min(PARTS_MAX);
        Some(if self.written > limit { limit } else { limit + for_parts })
    }
}

impl Meter {
    pub fn begin_entry(&mut self, budget: Budget) {
        self.entry = EntryAccount { budget, ..EntryAccount::default() };
    }

    pub fn begin_command(&mut self, bytes: usize, has_proposer: bool) {
        assert!(self.command.is_none(), "a database cannot apply a command within another");
        let EntryAccount { budget, spent, allowed, .. } = self.entry;
        let limit = match budget {
            // A command learns a row's size only by reading it, so each may overdraw by one row.
            Budget::Ordinary if spent > allowed + 3 * ENTRY_SLACK => 0,
            Budget::Ordinary => {
                work::allowance(bytes) + (allowed + ENTRY_SLACK).saturating_sub(spent)
            }
            Budget::Costly if spent < STEP => COMMAND_MAX,
            Budget::Costly => 0,
        };
        self.entry.allowed += work::allowance(bytes).min(limit);
        let limit = has_proposer.then_some(limit.min(COMMAND_MAX));
        self.command =
            Some(CommandAccount { began: self.spent.get(), limit, ..Default::default() });
    }

    /// Only a command that would otherwise be rejected gains by it, so ordinary entries stay short.
    pub fn begin_part(&mut self, allowance: Work) {
        let (spent, is_over) = (self.spent_by_command(), self.is_over());
        let command = self.command.as_mut().filter(|it| it.limit == Some(COMMAND_MAX));
        // One that is over has had reads fail or writes dropped, so it must stay over.
        if let Some(command) = command.filter(|_| !is_over) {
            command.parts_used += (spent - command.part_began).min(command.part_allowance);
            (command.part_began, command.part_allowance) = (spent, allowance);
        }
    }

    pub fn end_command(&mut self) -> Result<(), Overrun> {
        let (is_over, spent) = (self.is_over(), self.spent_by_command());
        self.entry.spent += spent;
        match self.command.take().expect("a command was begun").limit {
            _ if !is_over => Ok(()),
            Some(COMMAND_MAX) => Err(Overrun::Rejected),
            _ => Err(Overrun::Postponed),
        }
    }

    /// Counts what a layer does in a database's place, such as an answer, if the entry has room for it.
    pub fn admit(&mut self, work: Work) -> bool {
        let repeated = self.entry.repeated;
        let has_room = match self.entry.budget {
            Budget::Ordinary => work <= work::allowance(0) || repeated + work <= ENTRY_SLACK,
            Budget::Costly => repeated < STEP,
        };
        if has_room {
            self.entry.repeated += work;
            self.spent.set(self.spent.get().saturating_add(work));
        }
        has_room
    }

    /// Whether a costly entry has no room for more.
    pub fn is_step_done(&self) -> bool {
        self.entry.spent.max(self.entry.repeated) >= STEP
    }

    pub fn spend(&self, work: Work) -> Result<(), Fault> {
        self.spent.set(self.spent.get().saturating_add(work));
        if self.is_over() { Err(Fault::OverBudget) } else { Ok(()) }
    }

    pub fn note_written(&mut self, bytes: usize) {
        if let Some(command) = &mut self.command {
            command.written += work::of_bytes(bytes);
        }
    }

    pub fn has_limit(&self) -> bool {
        self.command.as_ref().is_some_and(|command| command.limit.is_some())
    }

    /// `None` unless a command with a limit is under way.
    pub fn work_left(&self) -> Option<Work> {
        let limit = self.command.as_ref()?.limit_with_parts()?;
        Some(limit.saturating_sub(self.spent_by_command()))
    }

    pub fn spent_by_batch(&self) -> Work {
        self.spent.get()
    }

    pub fn spent_by_entry(&self) -> Work {
        self.entry.spent
    }

    pub fn spent_by_command(&self) -> Work {
        self.command.as_ref().map_or(0, |command| self.spent.get() - command.began)
    }

    fn is_over(&self) -> bool {
        !self.has_room_for(0)
    }

    pub fn has_room_for(&self, work: Work) -> bool {
        let limit = self.command.as_ref().and_then(CommandAccount::limit_with_parts);
        limit.is_none_or(|limit| self.spent_by_command().saturating_add(work) <= limit)
    }
}
