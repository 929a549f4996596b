//! A gateway that takes one session from replica to replica, and tells its client nothing of that.
//!
//! The session pipelines [`CALLS`] on one node, which another client changes too. The gateway keeps
//! the watch and the unanswered calls. On a new stream it says how far it has heard, is told the
//! changes since then, and sends those calls again. A replica that it has left may go on with them.
//! Streams keep their order, so this model has a queue for the way down.

use stateright::{Model, Property, Representative};

use crate::{require, spend};

pub const IN_ORDER: &str = "a read shows the session's earlier writes, and none of its later ones";
pub const ONCE: &str = "a write takes effect once at most";
pub const NO_MISSED_CHANGE: &str = "an event comes before any answer that shows its change";
pub const NO_FALSE_EVENT: &str = "an event is for the first change after the watch was answered";

const CALLS: [Call; 5] = [Call::Watch, Call::Write, Call::Read, Call::Write, Call::Read];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Call {
    /// A read that sets a one-time watch.
    Watch,
    Read,
    Write,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    /// Changes of replica.
    #[arg(long, default_value_t = 2)]
    pub moves: u8,
    /// Writes by the other client.
    #[arg(long, default_value_t = 2)]
    pub changes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// Answers are passed on before the writes that were sent again have theirs.
    AnswersInDoubt,
    /// A write that is sent again applies whatever its number.
    UnnumberedWrites,
    /// The new replica tells only of changes from then on.
    NoReplay,
    /// It takes the stream though it has forgotten some of the changes to tell.
    ReplaysPastHorizon,
    /// It takes the stream before it has come as far as the gateway.
    OpensBehind,
    /// A session moves although it has a watch whose read has not been answered.
    MovesUnansweredWatch,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Send,
    OtherWrites,
    /// The replica of the open stream applies an entry.
    Apply,
    /// It takes the next call.
    Serve,
    /// A replica that has been left commits a write that it was sent.
    LandLate {
        call: u8,
    },
    Receive,
    PassAnswerOn,
    PassEventOn,
    /// To a replica that has `applied` so many entries, and remembers those after `horizon`.
    Move {
        applied: u8,
        horizon: u8,
    },
}

/// Every number in these is a zxid, which counts the log's entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Down {
    Notice(u8),
    Watched(u8),
    Answer(u8),
    /// A write was out of turn, so it may have taken effect before.
    Refused,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Stream {
    applied: u8,
    next_call: u8,
    is_subscribed: bool,
    down: Vec<Down>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Each entry changes the node. Those of the session name their call.
    log: Vec<Option<u8>>,
    stream: Stream,
    sent: u8,
    /// The calls before this were sent to a replica that has been left.
    abandoned: u8,
    /// The gateway has heard of all that it watches up to here.
    heard: u8,
    is_watching: bool,
    has_set_watch: bool,
    event: Option<u8>,
    /// Those that the gateway has, and has not passed on.
    answers: Vec<u8>,
    /// No answer is passed on until so many calls have theirs.
    doubt_until: u8,
    has_hung_up: bool,
    told_answers: Vec<u8>,
    told_events: Vec<u8>,
    has_false_event: bool,
    moves: u8,
    changes: u8,
}

impl State {
    fn answered(&self) -> u8 {
        self.told_answers.len() as u8
    }

    fn own_writes_up_to(&self, zxid: u8) -> usize {
        self.log[..zxid.into()].iter().flatten().count()
    }

    fn apply(&mut self) -> Option<()> {
        let stream = &mut self.stream;
        require(usize::from(stream.applied) < self.log.len())?;
        stream.applied += 1;
        if std::mem::take(&mut stream.is_subscribed) {
            stream.down.push(Down::Notice(stream.applied));
        }
        Some(())
    }

    fn receive(&mut self) -> Option<()> {
        require(!self.stream.down.is_empty())?;
        let down = self.stream.down.remove(0);
        match down {
            Down::Notice(zxid) if std::mem::take(&mut self.is_watching) => self.event = Some(zxid),
            Down::Notice(_) => {}
            Down::Watched(_) => (self.is_watching, self.has_set_watch) = (true, true),
            Down::Answer(zxid) => self.answers.push(zxid),
            Down::Refused => self.has_hung_up = true,
        }
        if let Down::Notice(zxid) | Down::Watched(zxid) | Down::Answer(zxid) = down {
            self.heard = self.heard.max(zxid);
        }
        Some(())
    }

    fn tell_event_up_to(&mut self, zxid: u8) {
        if let Some(event) = self.event.take_if(|event| *event <= zxid) {
            let expected = self.told_answers.first().map(|watched| watched + 1);
            self.has_false_event |= expected != Some(event) || !self.told_events.is_empty();
            self.told_events.push(event);
        }
    }
}

impl Representative for State {
    fn representative(&self) -> Self {
        self.clone()
    }
}

fn writes_before(call: usize) -> usize {
    CALLS[..call].iter().filter(|&&it| it == Call::Write).count()
}

pub struct Gateway {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl Gateway {
    fn has(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    /// The sessions layer takes only the next of a connection's writes.
    fn commit(&self, state: &mut State, call: u8) -> Option<()> {
        let is_next = state.own_writes_up_to(state.log.len() as u8) == writes_before(call.into());
        let is_repeat = state.log.iter().filter(|&&it| it == Some(call)).count() == 1;
        require(is_next || (is_repeat && self.has(Weakening::UnnumberedWrites)))?;
        state.log.push(Some(call));
        Some(())
    }

    /// A read has passed its barrier, and a write has been applied, when it is answered.
    fn serve(&self, state: &mut State) -> Option<()> {
        let call = state.stream.next_call;
        require(call < state.sent)?;
        state.stream.next_call += 1;
        if CALLS[usize::from(call)] == Call::Write && self.commit(state, call).is_none() {
            state.stream.down.push(Down::Refused);
            return Some(());
        }
        while state.apply().is_some() {}
        let stream = &mut state.stream;
        if CALLS[usize::from(call)] == Call::Watch {
            stream.is_subscribed = true;
            stream.down.push(Down::Watched(stream.applied));
        }
        stream.down.push(Down::Answer(stream.applied));
        Some(())
    }

    fn pass_answer_on(&self, state: &mut State) -> Option<()> {
        let is_sure = state.answered() + state.answers.len() as u8 >= state.doubt_until;
        require(!state.answers.is_empty() && (is_sure || self.has(Weakening::AnswersInDoubt)))?;
        let zxid = state.answers.remove(0);
        state.tell_event_up_to(zxid);
        state.told_answers.push(zxid);
        Some(())
    }

    fn move_to(&self, state: &mut State, applied: u8, horizon: u8) -> Option<()> {
        spend(&mut state.moves)?;
        require(applied >= state.heard || self.has(Weakening::OpensBehind))?;
        let has_unanswered_watch = state.has_set_watch && state.answered() == 0;
        state.has_hung_up = (horizon > state.heard && !self.has(Weakening::ReplaysPastHorizon))
            || (has_unanswered_watch && !self.has(Weakening::MovesUnansweredWatch));

        let mut stream = Stream { applied, next_call: state.answered(), ..Stream::default() };
        let first_remembered = state.heard.max(horizon) + 1;
        if state.is_watching && first_remembered <= applied && !self.has(Weakening::NoReplay) {
            stream.down.push(Down::Notice(first_remembered));
        } else {
            stream.is_subscribed = state.is_watching;
        }
        let is_write = |call: &u8| CALLS[usize::from(*call)] == Call::Write;
        state.doubt_until = (state.answered()..state.sent).rfind(is_write).map_or(0, |it| it + 1);
        (state.stream, state.abandoned) = (stream, state.sent);
        state.answers.clear();
        Some(())
    }
}

impl Model for Gateway {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let Bounds { moves, changes } = self.bounds;
        vec![State { moves, changes, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        if state.has_hung_up {
            return;
        }
        steps.extend([Send, OtherWrites, Apply, Serve, Receive, PassAnswerOn, PassEventOn]);
        steps.extend((0..state.abandoned).map(|call| LandLate { call }));
        for applied in 0..=state.log.len() as u8 {
            steps.extend((0..=applied).map(|horizon| Move { applied, horizon }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Send => next.sent = Some(next.sent + 1).filter(|&it| it <= CALLS.len() as u8)?,
            Step::OtherWrites => spend(&mut next.changes).map(|()| next.log.push(None))?,
            Step::Apply => next.apply()?,
            Step::Serve => self.serve(&mut next)?,
            Step::LandLate { call } => {
                require(CALLS[usize::from(call)] == Call::Write)?;
                self.commit(&mut next, call)?;
            }
            Step::Receive => next.receive()?,
            Step::PassAnswerOn => self.pass_answer_on(&mut next)?,
            Step::PassEventOn => {
                require(next.answered() == next.sent)?;
                next.tell_event_up_to(u8::MAX);
            }
            Step::Move { applied, horizon } => self.move_to(&mut next, applied, horizon)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, |_, it: &State| {
                it.told_answers
                    .iter()
                    .enumerate()
                    .all(|(call, &zxid)| it.own_writes_up_to(zxid) == writes_before(call + 1))
            }),
            Property::always(ONCE, |_, it: &State| {
                let count = |call| it.log.iter().filter(|&&entry| entry == Some(call)).count();
                (0..it.sent).all(|call| count(call) <= 1)
            }),
            Property::always(NO_MISSED_CHANGE, |_, it: &State| {
                let (first, last) = (it.told_answers.first(), it.told_answers.last());
                first == last || it.told_events.first().copied() == first.map(|it| it + 1)
            }),
            Property::always(NO_FALSE_EVENT, |_, it: &State| !it.has_false_event),
            Property::sometimes("all is answered after a write was sent again", |_, it: &State| {
                it.doubt_until > 0 && usize::from(it.answered()) == CALLS.len()
            }),
        ]
    }
}
