//! An etcd gateway that takes one watch and one write from replica to replica, unseen by their client.
//!
//! Every revision changes the watched key. A watcher that is *behind* asks for a page of history, which
//! comes down in parts. Otherwise it lives on the gateway's *news*, which follow one cursor for all
//! watchers. A write has a number, under which it is sent again to each new replica.

use stateright::{Model, Property, Representative};

use crate::{require, spend};

pub const EACH_EVENT_ONCE: &str = "a watcher gets each revision once, and in order";
pub const TRUE_PROGRESS: &str = "a notice of progress follows every event up to its revision";
pub const TRUE_COMPACTION: &str = "a watch is cancelled only if its next revision is compacted";
pub const ONCE: &str = "a write takes effect once at most";
pub const TRUE_REFUSAL: &str = "a write that is refused never takes effect";

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    /// Changes of replica.
    #[arg(long, default_value_t = 2)]
    pub moves: u8,
    /// Writes by another client.
    #[arg(long, default_value_t = 2)]
    pub changes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// The new replica tells only of changes from then on.
    NoReplay,
    /// It replays what it has, and does not say that the rest is compacted.
    SilentGap,
    /// A topic is subscribed as its watch is made, and not with each request for a page.
    SubscribesOnce,
    /// A page may end before what the watcher's stream has already passed over.
    PageBeforeHeard,
    /// The parts of a page that came down the last stream are kept.
    KeepsParts,
    /// A watcher that is behind is told of the gateway's progress.
    ProgressWhileBehind,
    /// A write that is sent again applies whatever its number.
    UnnumberedWrites,
    /// The refusal of a write that was sent again is passed on.
    RefusesInDoubt,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    OtherWrites,
    Compact,
    /// The replica of the open stream applies an entry.
    Apply,
    /// It sends the news.
    Tell,
    AnswerPage,
    Receive,
    Watch,
    AskForPage,
    /// The client's stream empties its mailbox.
    TakeMail,
    ReportProgress,
    SendWrite,
    /// Any copy of the write that has been sent reaches the log.
    Land,
    RefuseWrite,
    /// The opening is written, for a replica that has `applied` so many entries.
    Move {
        applied: u8,
    },
    /// The new stream takes calls.
    Resume,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Down {
    /// The revisions after `from` up to `until` concern the gateway, or else there is a gap.
    News {
        from: u8,
        until: u8,
        is_gap: bool,
    },
    Part(u8),
    PageEnd(u8),
    Compacted,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Stream {
    is_opening: bool,
    applied: u8,
    told: u8,
    /// The revision after which the replica's hub posts the topic's events.
    subscribed: Option<u8>,
    must_replay: bool,
    /// A page is asked for, which must reach this revision.
    floor: Option<u8>,
    has_write: bool,
    down: Vec<Down>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    revision: u8,
    /// The first revision that the history still has.
    earliest: u8,
    stream: Stream,
    /// How far the gateway's news have come.
    heard: u8,
    mailbox: Vec<u8>,
    /// The mailbox has nothing sure after this.
    lapse: Option<u8>,
    /// How far the mailbox has been emptied.
    taken: u8,
    /// The watcher's next revision, once there is one.
    next: Option<u8>,
    is_behind: bool,
    is_asking: bool,
    parts: Vec<u8>,
    told_events: Vec<u8>,
    has_false_progress: bool,
    is_cancelled: bool,
    copies_sent: u8,
    copies_in_flight: u8,
    times_applied: u8,
    is_refused: bool,
    moves: u8,
    changes: u8,
}

impl Representative for State {
    fn representative(&self) -> Self {
        self.clone()
    }
}

impl State {
    fn receive(&mut self) -> Option<()> {
        require(!self.stream.down.is_empty())?;
        match self.stream.down.remove(0) {
            Down::News { from, until, is_gap } => {
                if self.next.is_some() && self.lapse.is_none() {
                    match is_gap {
                        true => self.lapse = Some(self.heard),
                        false => self.mailbox.extend(from + 1..=until),
                    }
                }
                self.heard = self.heard.max(until);
            }
            Down::Part(revision) => self.parts.push(revision),
            Down::PageEnd(newest) => {
                self.told_events.append(&mut self.parts);
                self.next = self.next.max(Some(newest + 1));
                (self.is_behind, self.is_asking) = (false, false);
            }
            Down::Compacted => self.is_cancelled = true,
        }
        Some(())
    }

    fn take_mail(&mut self) -> Option<()> {
        let mut next = self.next.filter(|_| !self.is_asking)?;
        for revision in std::mem::take(&mut self.mailbox) {
            if !self.is_behind && revision >= next && revision > self.taken {
                self.told_events.push(revision);
                next = revision + 1;
            }
        }
        if let Some(whole) = self.lapse.take().filter(|_| !self.is_behind) {
            (next, self.is_behind) = (next.max(whole.max(self.taken) + 1), true);
        }
        (self.next, self.taken) = (Some(next), self.heard);
        Some(())
    }

    fn send_write(&mut self) {
        self.stream.has_write = true;
        self.copies_sent += 1;
        self.copies_in_flight += 1;
    }
}

pub struct EtcdGateway {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl EtcdGateway {
    fn has(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn tell(&self, state: &mut State) -> Option<()> {
        let Stream { applied: until, told, subscribed, must_replay, down, .. } = &mut state.stream;
        require(*told < *until)?;
        let is_replay = std::mem::take(must_replay);
        let first_kept = state.earliest.saturating_sub(1).min(*until);
        let from = if is_replay { first_kept } else { subscribed.unwrap_or(*until) }.max(*told);
        let is_gap = is_replay && from > *told && !self.has(Weakening::SilentGap);
        down.push(Down::News { from, until: *until, is_gap });
        *told = *until;
        Some(())
    }

    fn subscribe(state: &mut State) {
        let stream = &mut state.stream;
        stream.subscribed = stream.subscribed.or((!stream.is_opening).then_some(stream.applied));
    }

    fn send_request(&self, state: &mut State) {
        if !self.has(Weakening::SubscribesOnce) {
            Self::subscribe(state);
        }
        state.stream.floor = Some(state.taken.max(state.stream.applied));
    }

    /// The weakening reads a view from before the request, as a replica that was rebuilt could.
    fn answer_page(&self, state: &mut State) -> Option<()> {
        let (stream, next) = (&mut state.stream, state.next?);
        let floor = stream.floor.take().filter(|&floor| floor <= stream.applied)?;
        let newest = match self.has(Weakening::PageBeforeHeard) {
            true => floor.saturating_sub(1),
            false => stream.applied,
        };
        if next < state.earliest {
            stream.down.push(Down::Compacted);
        } else {
            stream.down.extend((next..=newest).map(Down::Part).chain([Down::PageEnd(newest)]));
        }
        Some(())
    }

    /// A replica takes a stream only after a barrier, so it has all that the gateway has heard of.
    fn move_to(&self, state: &mut State, applied: u8) -> Option<()> {
        spend(&mut state.moves)?;
        require(applied >= state.stream.applied)?;
        state.stream = Stream {
            is_opening: true,
            applied,
            told: state.heard,
            subscribed: state.next.map(|_| applied),
            must_replay: state.next.is_some() && !self.has(Weakening::NoReplay),
            ..Stream::default()
        };
        if !self.has(Weakening::KeepsParts) {
            state.parts.clear();
        }
        Some(())
    }

    fn land(&self, state: &mut State) -> Option<()> {
        spend(&mut state.copies_in_flight)?;
        state.stream.has_write = false;
        if state.times_applied == 0 || self.has(Weakening::UnnumberedWrites) {
            state.times_applied += 1;
            state.revision += 1;
        }
        Some(())
    }
}

impl Model for EtcdGateway {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let Bounds { moves, changes } = self.bounds;
        vec![State { moves, changes, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        if state.is_cancelled {
            return;
        }
        steps.extend([OtherWrites, Compact, Apply, Watch, TakeMail, ReportProgress, Land]);
        if state.stream.is_opening {
            return steps.push(Resume);
        }
        steps.extend([Tell, AnswerPage, Receive, AskForPage, SendWrite, RefuseWrite]);
        steps.extend((0..=state.revision).map(|applied| Move { applied }));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut it = state.clone();
        match step {
            Step::OtherWrites => spend(&mut it.changes).map(|()| it.revision += 1)?,
            Step::Compact => it.earliest = it.stream.applied,
            Step::Apply => {
                it.stream.applied = Some(it.stream.applied + 1).filter(|&to| to <= it.revision)?;
            }
            Step::Tell => self.tell(&mut it)?,
            Step::AnswerPage => self.answer_page(&mut it)?,
            Step::Receive => it.receive()?,
            Step::Watch => {
                require(it.next.is_none())?;
                (it.next, it.is_behind) = (Some(1), true);
                if self.has(Weakening::SubscribesOnce) {
                    Self::subscribe(&mut it);
                }
            }
            Step::AskForPage => {
                require(it.is_behind && !std::mem::replace(&mut it.is_asking, true))?;
                self.send_request(&mut it);
            }
            Step::TakeMail => it.take_mail()?,
            Step::ReportProgress => {
                require(!it.is_behind || self.has(Weakening::ProgressWhileBehind))?;
                it.has_false_progress |= usize::from(it.taken) > it.told_events.len();
            }
            Step::SendWrite => require(it.copies_sent == 0).map(|()| it.send_write())?,
            Step::Land => self.land(&mut it)?,
            Step::RefuseWrite => {
                require(std::mem::take(&mut it.stream.has_write))?;
                it.copies_in_flight -= 1;
                it.is_refused = it.copies_sent == 1 || self.has(Weakening::RefusesInDoubt);
            }
            Step::Move { applied } => self.move_to(&mut it, applied)?,
            Step::Resume => {
                it.stream.is_opening = false;
                if it.is_asking {
                    self.send_request(&mut it);
                }
                if it.copies_sent > 0 && !it.is_refused {
                    it.send_write();
                }
            }
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EACH_EVENT_ONCE, |_, it: &State| {
                it.told_events.iter().zip(1..).all(|(&told, due)| told == due)
            }),
            Property::always(TRUE_PROGRESS, |_, it: &State| !it.has_false_progress),
            Property::always(TRUE_COMPACTION, |_, it: &State| {
                !it.is_cancelled || it.told_events.len() + 1 < it.earliest.into()
            }),
            Property::always(ONCE, |_, it: &State| it.times_applied <= 1),
            Property::always(TRUE_REFUSAL, |_, it: &State| !it.is_refused || it.times_applied == 0),
            Property::sometimes("a watcher hears all, through every move", |_, it: &State| {
                it.moves == 0 && it.changes == 0 && it.told_events.len() as u8 == it.revision
            }),
            Property::sometimes("a gap sends a watcher to the history", |_, it: &State| {
                it.is_behind && !it.told_events.is_empty()
            }),
        ]
    }
}
