//! A node's numbered read rounds, over a network that loses, delays and repeats messages.
//!
//! [`log`](crate::log) shows that a majority's answers make a barrier, if each was given after the
//! read arrived. This shows which answers a node may take to be such, when its rounds overlap, an
//! answer stands in for those that were lost, and one number serves all of its logs. The size of a
//! majority plays no part in that, so there are three servers, of which the reader's node is one.

use stateright::{Model, Property, Representative};

use crate::{require, spend};

pub const FRESH_READ: &str = "a read is never behind an append acknowledged before it arrived";

const SERVERS: usize = 3;
const MAJORITY: usize = 2;
const ASKER: usize = 0;
const SEQUENCER: usize = 1;
const ROUNDS: usize = 2;
/// Beyond the one entry that this segment can have.
const IN_NEXT_SEGMENT: Offset = 2;

type Offset = u8;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    /// Each may be on an older copy of the disk, which has no seal and no entry.
    #[arg(long, default_value_t = 1)]
    pub restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// A read joins a round whose questions have left.
    JoinsRoundInFlight,
    /// An answer stands in for later ones too, and not only for earlier ones.
    AnswerCountsForLaterRounds,
    /// An answer that does not name a log says that nothing has changed there.
    UnnamedLogIsUnchanged,
    /// A server puts the newest number on what it found for an earlier question.
    AnswerIsPrepared,
    /// A node numbers its rounds from the start again when it restarts.
    NumbersAreReused,
    /// A peer's own question shows that it is not sealed.
    QuestionCountsAsAnswer,
    /// A sealed server gives its progress.
    SealedAnswers,
    /// A restarted server's answer counts.
    RestartedCounts,
    /// A round that the sequencer has not answered takes the last commit point that it gave.
    CommitPointIsRemembered,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Store {
        server: usize,
    },
    Commit,
    Seal {
        server: usize,
    },
    AppendToNextSegment,
    Restart {
        server: usize,
    },
    Read,
    /// It names this log if a read waits, and else is for the node's other logs.
    BeginRound,
    /// Replaces the answer that is on its way, which is then lost.
    Answer {
        server: usize,
        round: usize,
    },
    /// The server's own question, which the design ignores.
    Ask {
        server: usize,
    },
    /// The message stays on its way, and so may arrive again.
    Deliver {
        server: usize,
    },
    Finish {
        round: usize,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    servers: [Server; SERVERS],
    committed: Offset,
    acknowledged: Offset,
    /// What had been acknowledged when the last read that waits for a round arrived.
    waiting: Option<Offset>,
    rounds: [Option<Round>; ROUNDS],
    /// For each number, whether its question has been sent, and whether that names the log.
    questions: [Option<bool>; ROUNDS],
    next_round: usize,
    is_stale: bool,
    restarts: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    tail: Offset,
    is_sealed: bool,
    /// What the others were told, which no restart undoes.
    has_stored: bool,
    has_sealed: bool,
    has_restarted: bool,
    on_its_way: Option<Message>,
    /// Kept only for the weakenings that use it.
    last_given: Option<Offset>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Message {
    /// With the sequencer's commit point, or another's tail, unless the server does not count.
    Answer {
        round: usize,
        bound: Option<Offset>,
    },
    /// About other logs.
    Echo {
        round: usize,
    },
    Question {
        bound: Offset,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Round {
    needed: Offset,
    bounds: [Option<Offset>; SERVERS],
}

impl Round {
    fn has_majority(self) -> bool {
        self.bounds.iter().flatten().count() >= MAJORITY
    }
}

impl Representative for State {
    fn representative(&self) -> Self {
        *self
    }
}

pub struct ReadRounds {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl ReadRounds {
    fn has(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn bound(&self, state: &State, server: usize) -> Option<Offset> {
        let Server { tail, is_sealed, has_restarted, .. } = state.servers[server];
        require(!is_sealed || self.has(Weakening::SealedAnswers))?;
        require(!has_restarted || self.has(Weakening::RestartedCounts))?;
        Some(if server == SEQUENCER && !has_restarted { state.committed } else { tail })
    }

    fn restart(&self, state: &mut State, server: usize) -> Option<()> {
        spend(&mut state.restarts)?;
        let it = &mut state.servers[server];
        (it.tail, it.is_sealed, it.has_restarted) = (0, false, true);
        if server == ASKER {
            (state.waiting, state.rounds) = Default::default();
            if self.has(Weakening::NumbersAreReused) {
                state.next_round = 0;
            }
        }
        Some(())
    }

    fn read(&self, state: &mut State) {
        match state.rounds.iter_mut().flatten().last() {
            Some(round) if self.has(Weakening::JoinsRoundInFlight) => {
                round.needed = state.acknowledged;
            }
            _ => state.waiting = Some(state.acknowledged),
        }
    }

    fn begin_round(&self, state: &mut State) -> Option<()> {
        let number = state.next_round;
        require(number < ROUNDS)?;
        let mut bounds = [None; SERVERS];
        bounds[ASKER] = self.bound(state, ASKER);
        state.rounds[number] = state.waiting.take().map(|needed| Round { needed, bounds });
        state.questions[number] = Some(state.rounds[number].is_some());
        state.next_round += 1;
        Some(())
    }

    fn answer(&self, state: &mut State, server: usize, round: usize) -> Option<()> {
        let mut bound = self.bound(state, server);
        let it = &mut state.servers[server];
        if self.has(Weakening::AnswerIsPrepared) {
            bound = it.last_given.or(bound);
            it.last_given = bound;
        }
        it.on_its_way = Some(match state.questions[round]? {
            true => Message::Answer { round, bound },
            false => Message::Echo { round },
        });
        Some(())
    }

    fn deliver(&self, state: &mut State, server: usize) -> Option<()> {
        use Weakening::*;
        let it = &mut state.servers[server];
        let (number, bound) = match it.on_its_way? {
            Message::Answer { round, bound } => (round, bound?),
            Message::Echo { round } => {
                require(self.has(UnnamedLogIsUnchanged))?;
                (round, it.last_given.unwrap_or(0))
            }
            Message::Question { bound } => (ROUNDS, bound),
        };
        if self.has(UnnamedLogIsUnchanged) || self.has(CommitPointIsRemembered) {
            it.last_given = Some(bound);
        }
        for (earlier, round) in state.rounds.iter_mut().enumerate() {
            let is_covered = earlier <= number || self.has(AnswerCountsForLaterRounds);
            if let Some(round) = round.as_mut().filter(|_| is_covered) {
                round.bounds[server].get_or_insert(bound);
            }
        }
        Some(())
    }

    fn finish(&self, state: &mut State, round: usize) -> Option<()> {
        let Round { needed, bounds } = state.rounds[round].take_if(|it| it.has_majority())?;
        let remembered = (state.servers[SEQUENCER].last_given)
            .filter(|_| self.has(Weakening::CommitPointIsRemembered));
        let tail = bounds[SEQUENCER].or(remembered).or(bounds.into_iter().flatten().max())?;
        state.is_stale |= tail < needed;
        Some(())
    }
}

impl State {
    fn has_majority(&self, matches: fn(&Server) -> bool) -> Option<()> {
        require(self.servers.iter().filter(|it| matches(it)).count() >= MAJORITY)
    }

    /// Merges states that differ only in messages and history that no round will look at.
    fn forget_spent_messages(&mut self) {
        for server in &mut self.servers {
            let says_nothing =
                |message: &mut Message| matches!(message, Message::Answer { bound: None, .. });
            server.on_its_way.take_if(says_nothing);
            server.has_stored &= self.acknowledged == 0;
            server.has_sealed &= self.acknowledged < IN_NEXT_SEGMENT;
        }
    }

    fn is_open(&self, server: usize) -> Option<()> {
        require(!self.servers[server].is_sealed && !self.servers[server].has_restarted)
    }
}

impl Model for ReadRounds {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { restarts: self.bounds.restarts, ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Commit, Step::AppendToNextSegment, Step::Read, Step::BeginRound]);
        steps.extend((0..ROUNDS).map(|round| Step::Finish { round }));
        for server in 0..SERVERS {
            steps.extend([Step::Store { server }, Step::Seal { server }, Step::Restart { server }]);
            if server != ASKER {
                steps.extend([Step::Ask { server }, Step::Deliver { server }]);
                steps.extend((0..ROUNDS).map(|round| Step::Answer { server, round }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::Store { server } => {
                next.is_open(server)?;
                (next.servers[server].tail, next.servers[server].has_stored) = (1, true);
            }
            Step::Commit => {
                next.is_open(SEQUENCER).and(next.has_majority(|it| it.has_stored))?;
                (next.committed, next.acknowledged) = (1, next.acknowledged.max(1));
            }
            Step::Seal { server } => {
                (next.servers[server].is_sealed, next.servers[server].has_sealed) = (true, true);
            }
            Step::AppendToNextSegment => {
                next.has_majority(|it| it.has_sealed)?;
                next.acknowledged = IN_NEXT_SEGMENT;
            }
            Step::Restart { server } => self.restart(&mut next, server)?,
            Step::Read => self.read(&mut next),
            Step::BeginRound => self.begin_round(&mut next)?,
            Step::Answer { server, round } => self.answer(&mut next, server, round)?,
            Step::Ask { server } => {
                require(self.has(Weakening::QuestionCountsAsAnswer))?;
                let bound = self.bound(state, server)?;
                next.servers[server].on_its_way = Some(Message::Question { bound });
            }
            Step::Deliver { server } => self.deliver(&mut next, server)?,
            Step::Finish { round } => self.finish(&mut next, round)?,
        }
        next.forget_spent_messages();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FRESH_READ, |_, it: &State| !it.is_stale),
            Property::sometimes("two rounds in flight both have a majority", |_, it: &State| {
                it.rounds.iter().all(|round| round.is_some_and(Round::has_majority))
            }),
        ]
    }
}
