//! A gateway's stream: beats, renewals that pass calls, credit, and parting.
//!
//! One client makes calls and pings. Each is a sign of life with a number, and a later one's renewal
//! stands for all before it. Every answer is large, so the replica finishes it only against credit.
//! [`gateway`](crate::gateway) has what a move means for the calls themselves.

use stateright::{Model, Property, Representative};

use crate::{require, spend};

pub const OWED: &str = "an answered call's renewal has counted, or is still owed";
pub const PONG_HOLDS: &str = "a pong holds even if the gateway and the replica then fail";
pub const ANSWERED: &str = "a replica ends a parting only when all that it was sent is answered";
pub const NOT_STUCK: &str = "a replica waits for no credit that will never come";

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    /// The client's calls and pings together.
    #[arg(long, default_value_t = 2)]
    pub signs: u8,
    #[arg(long, default_value_t = 1)]
    pub beats: u8,
    /// Changes of replica.
    #[arg(long, default_value_t = 1)]
    pub moves: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// A renewal waits with its call, so a beat can pass it.
    RenewalInCall,
    /// A renewal is forgotten once it is sent.
    NoDebt,
    /// A stream that parts carries beats, and no renewals.
    PartingStopsRenewals,
    PartingStopsCredit,
    /// The word that the gateway is going passes its last calls.
    PartingPassesCalls,
    /// The word that the client has left passes its calls.
    LeavePassesCalls,
    /// A replica gives pongs however long its renewals have not counted.
    PongsWhileCutOff,
    /// It gives a session's first pong before the expiry leader knows that the session is there.
    FirstPongAtOnce,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Call,
    Ping,
    Leave,
    Beat,
    SendControl,
    SendCall,
    Receive,
    Part,
    /// The replica's steps.
    Take,
    Count,
    Pong,
    Close,
    /// Its renewals have not counted for longer than the expiry leader makes up for.
    FallOutOfTouch,
    Move,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Up {
    Renew(u8),
    Ping { sign: u8, is_first: bool },
    Beat(u8),
    Credit,
    Call(u8),
    Leave,
    Parting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Down {
    Confirmed(u8),
    Pong(u8),
    Piece,
    Answer(u8),
    End,
}

/// All that a move ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Stream {
    control: Vec<Up>,
    calls: Vec<Up>,
    up: Vec<Up>,
    down: Vec<Down>,
    beat: u8,
    is_parting: bool,
    has_ponged: bool,
    replica: Replica,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    /// The latest of each that it has taken.
    renewal: u8,
    beat: u8,
    /// The call whose answer waits for credit.
    call: Option<u8>,
    ping: Option<(u8, bool)>,
    /// The expiry leader has had the session's renewal from here, and so makes up for this one's loss.
    is_known: bool,
    is_out_of_touch: bool,
    has_heard_parting: bool,
    has_closed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    stream: Stream,
    sign: u8,
    /// Those that have no answer. The client makes one of each at a time.
    call: Option<u8>,
    ping: Option<u8>,
    is_call_sent: bool,
    has_left: bool,
    /// Each renewal, with the beat that will confirm it.
    debts: Vec<(u8, u8)>,
    counted: u8,
    /// The latest that the expiry leader would make up for.
    covered: u8,
    answered: u8,
    ponged: u8,
    has_lost_answer: bool,
    left: (u8, u8, u8),
}

impl Representative for State {
    fn representative(&self) -> Self {
        self.clone()
    }
}

fn take_first<T>(queue: &mut Vec<T>) -> Option<T> {
    (!queue.is_empty()).then(|| queue.remove(0))
}

pub struct GatewayStream {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl GatewayStream {
    fn has(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn hear_client(&self, state: &mut State, is_call: bool) -> Option<u8> {
        require(!state.has_left)?;
        spend(&mut state.left.0)?;
        state.sign += 1;
        let stream = &mut state.stream;
        if is_call && self.has(Weakening::RenewalInCall) {
            stream.calls.push(Up::Renew(state.sign));
        } else if !(stream.is_parting && self.has(Weakening::PartingStopsRenewals)) {
            stream.control.push(Up::Renew(state.sign));
        }
        if !self.has(Weakening::NoDebt) {
            state.debts.push((state.sign, stream.beat + 1));
        }
        Some(state.sign)
    }

    fn send_call(state: &mut State) {
        state.is_call_sent = state.call.is_some() && !state.stream.is_parting;
        state.stream.calls.extend(state.call.filter(|_| state.is_call_sent).map(Up::Call));
    }

    fn send_ping(state: &mut State) {
        let is_first = !state.stream.has_ponged;
        state.stream.control.extend(state.ping.map(|sign| Up::Ping { sign, is_first }));
    }

    fn take(state: &mut State) -> Option<()> {
        let Stream { up, down, replica, .. } = &mut state.stream;
        require(!replica.has_closed)?;
        match take_first(up)? {
            Up::Renew(sign) => replica.renewal = replica.renewal.max(sign),
            Up::Ping { sign, is_first } => {
                (replica.renewal, replica.ping) =
                    (replica.renewal.max(sign), Some((sign, is_first)))
            }
            Up::Beat(beat) => replica.beat = beat,
            Up::Credit => down.extend(replica.call.take().map(Down::Answer)),
            Up::Call(sign) => {
                replica.call = Some(sign);
                down.push(Down::Piece);
            }
            Up::Leave => replica.call = None,
            Up::Parting => replica.has_heard_parting = true,
        }
        if replica.is_known && !replica.is_out_of_touch {
            state.covered = state.covered.max(replica.renewal);
        }
        Some(())
    }

    fn count(state: &mut State) -> Option<()> {
        let Stream { down, replica, .. } = &mut state.stream;
        require(!replica.is_out_of_touch && !replica.has_closed)?;
        state.counted = state.counted.max(replica.renewal);
        replica.is_known |= replica.renewal > 0;
        down.extend(
            Some(std::mem::take(&mut replica.beat)).filter(|&it| it > 0).map(Down::Confirmed),
        );
        Some(())
    }

    fn pong(&self, state: &mut State) -> Option<()> {
        let Stream { down, replica, .. } = &mut state.stream;
        let (sign, is_first) = replica.ping.take().filter(|_| !replica.has_closed)?;
        let is_made_up_for = (!is_first || self.has(Weakening::FirstPongAtOnce))
            && (!replica.is_out_of_touch || self.has(Weakening::PongsWhileCutOff));
        require((replica.is_known && sign <= state.counted) || is_made_up_for)?;
        down.push(Down::Pong(sign));
        Some(())
    }

    fn receive(&self, state: &mut State) -> Option<()> {
        let stream = &mut state.stream;
        match take_first(&mut stream.down)? {
            Down::Confirmed(beat) => state.debts.retain(|&(_, it)| it > beat),
            Down::End => state.has_lost_answer |= state.is_call_sent && !state.has_left,
            _ if state.has_left => {}
            Down::Pong(sign) => (state.ponged, state.ping, stream.has_ponged) = (sign, None, true),
            Down::Piece if stream.is_parting && self.has(Weakening::PartingStopsCredit) => {}
            Down::Piece => stream.control.push(Up::Credit),
            Down::Answer(sign) => {
                (state.answered, state.call, state.is_call_sent) = (sign, None, false)
            }
        }
        Some(())
    }

    fn move_on(state: &mut State) -> Option<()> {
        spend(&mut state.left.2)?;
        state.stream = Stream::default();
        for (sign, beat) in &mut state.debts {
            state.stream.control.push(Up::Renew(*sign));
            *beat = 1;
        }
        if !state.has_left {
            Self::send_call(state);
            Self::send_ping(state);
        }
        Some(())
    }

    /// Where a record goes that must follow the calls.
    fn behind_calls<'a>(&self, stream: &'a mut Stream, unless: Weakening) -> &'a mut Vec<Up> {
        if self.has(unless) { &mut stream.control } else { &mut stream.calls }
    }
}

impl Model for GatewayStream {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let Bounds { signs, beats, moves } = self.bounds;
        vec![State { left: (signs, beats, moves), ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Call, Ping, Leave, Beat, SendControl, SendCall, Receive, Part, Move]);
        steps.extend([Take, Count, Pong, Close, FallOutOfTouch]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let stream = &mut next.stream;
        match step {
            Step::Call => {
                require(next.call.is_none())?;
                next.call = Some(self.hear_client(&mut next, true)?);
                Self::send_call(&mut next);
            }
            Step::Ping => {
                require(next.ping.is_none())?;
                next.ping = Some(self.hear_client(&mut next, false)?);
                Self::send_ping(&mut next);
            }
            Step::Leave => {
                require(!std::mem::replace(&mut next.has_left, true))?;
                self.behind_calls(stream, Weakening::LeavePassesCalls).push(Up::Leave);
            }
            Step::Beat => {
                spend(&mut next.left.1)?;
                stream.beat += 1;
                stream.control.push(Up::Beat(stream.beat));
            }
            Step::SendControl => stream.up.push(take_first(&mut stream.control)?),
            Step::SendCall => stream.up.push(take_first(&mut stream.calls)?),
            Step::Receive => self.receive(&mut next)?,
            Step::Part => {
                require(!std::mem::replace(&mut stream.is_parting, true))?;
                self.behind_calls(stream, Weakening::PartingPassesCalls).push(Up::Parting);
            }
            Step::Take => Self::take(&mut next)?,
            Step::Count => Self::count(&mut next)?,
            Step::Pong => self.pong(&mut next)?,
            Step::Close => {
                let replica = &mut stream.replica;
                require(replica.has_heard_parting && replica.call.is_none())?;
                require(!std::mem::replace(&mut replica.has_closed, true))?;
                stream.down.push(Down::End);
            }
            Step::FallOutOfTouch => stream.replica.is_out_of_touch = true,
            Step::Move => Self::move_on(&mut next)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(OWED, |_, it: &State| {
                it.answered <= it.counted || it.debts.iter().any(|&(sign, _)| it.answered <= sign)
            }),
            Property::always(PONG_HOLDS, |_, it: &State| it.ponged <= it.counted.max(it.covered)),
            Property::always(ANSWERED, |_, it: &State| !it.has_lost_answer),
            Property::always(NOT_STUCK, |_, it: &State| {
                let Stream { control, calls, up, down, replica, .. } = &it.stream;
                replica.call.is_none() || control.len() + calls.len() + up.len() + down.len() > 0
            }),
            Property::sometimes("a call is answered while the stream parts", |_, it: &State| {
                it.answered > 0 && it.stream.replica.has_closed
            }),
            Property::sometimes("a pong comes before its renewal has counted", |_, it: &State| {
                it.ponged > it.counted
            }),
        ]
    }
}
