//! When a gateway leaves its replica, and how. It does no I/O: the uplink tells it of ticks, frames and
//! offers, and does what its [`Phase`] says.
//!
//! ```text
//! Opening ──► Serving
//!    ▲           ▲
//!    ▼           ▼
//!    └─ Seeking ─┘ ──► Parting ──► Abandoned, unless the replica closes the stream first
//! ```
//!
//! It leaves only for a replica that has just passed a barrier. If there is none, the shard is down or
//! overloaded, and moving would not help. Time is counted in ticks, so that a gateway which was itself
//! paused does not blame its replica.

use std::time::Duration;

use super::delay::SLOW;
use super::pipe::{Header, Parting, Signs};

pub const TICK: Duration = Duration::from_millis(100);
/// A replica that has sent nothing in so many is left, if the record of health agrees.
const TICKS_TO_MISS: u32 = 2;
/// If that does not, the stream alone may be blocked, which takes longer to be sure of.
const BLOCKED: Wait = Wait { ticks: 10, round_trips: 3 };
/// For a replica to answer what it was sent before the gateway said that it is going.
const PARTING: Wait = Wait { ticks: 10, round_trips: 4 };
/// How often a gateway asks the replicas that it would prefer.
const TICKS_TO_RETURN: u32 = 100;
/// And how often any others, while its own is slow.
const TICKS_TO_LEAVE_SLOW: u32 = 5;
/// A large opening may keep each replica busy for long, so each that was given up doubles the wait.
const DOUBLINGS_MAX: u32 = 5;

/// The work's time, and its round trips.
struct Wait {
    ticks: u32,
    round_trips: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// The replica has sent no batch yet. The stream takes calls all the same.
    Opening,
    Serving,
    /// It goes on serving, and looks for another replica.
    Seeking(Reason),
    /// It has found one, and waits for this one's last answers. It sends no more calls.
    Parting {
        ticks: u32,
    },
    /// It has found one, and goes at once.
    Abandoned,
}

/// Why a gateway looks for a replica. The greater is the more pressing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reason {
    /// It would rather have a nearer one, or share one.
    Preference,
    Slow,
    Busy,
    /// Its own says that the gateway must go.
    Unfit,
    /// It has none that it hears and that hears it.
    Lost,
}

/// What the rest of the node knows at a tick.
#[derive(Clone, Copy)]
pub(super) struct Hints {
    /// The replica's node is late with a pong, or down.
    pub is_missed: bool,
    /// See [`Peers::slowdown`](stratum_net::Peers::slowdown).
    pub slowdown: u32,
    pub round_trip: Duration,
}

pub(super) struct State {
    phase: Phase,
    hints: Hints,
    /// The replica's latest.
    header: Header,
    /// How many streams before this one were left while opening. There is none once it has opened.
    failed_openings: Option<u32>,
    /// Since the replica last sent a byte, and since it last read any.
    silent_ticks: u32,
    deaf_ticks: u32,
    /// Since it last looked for a replica: for any reason but a delay, and at all.
    ticks_unpreferred: u32,
    ticks_unasked: u32,
}

impl Hints {
    fn ticks(&self, Wait { ticks, round_trips }: Wait) -> u32 {
        ticks * self.slowdown + (self.round_trip * round_trips).div_duration_f32(TICK) as u32
    }
}

impl State {
    pub fn new(hints: Hints, failed_openings: u32) -> Self {
        let (header, silent_ticks, deaf_ticks, ticks_unpreferred, ticks_unasked) =
            Default::default();
        Self {
            phase: Phase::Opening,
            hints,
            header,
            failed_openings: Some(failed_openings),
            silent_ticks,
            deaf_ticks,
            ticks_unpreferred,
            ticks_unasked,
        }
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    pub fn delay(&self) -> Duration {
        Duration::from_millis(self.header.delay_millis.into())
    }

    pub fn confirmed_beat(&self) -> u64 {
        self.header.beat
    }

    /// Whether a whole tick has brought nothing, so that the replica's node should be pinged.
    pub fn is_quiet(&self) -> bool {
        self.silent_ticks > 0
    }

    /// Whether the replica's node answers pings, and the stream is stuck all the same.
    pub fn is_blocked(&self) -> bool {
        self.is_lost() && !self.hints.is_missed
    }

    /// For the next stream.
    pub fn failed_openings(&self) -> u32 {
        self.failed_openings.filter(|_| self.is_blocked()).map_or(0, |it| DOUBLINGS_MAX.min(it + 1))
    }

    pub fn tick(&mut self, hints: Hints) {
        self.hints = hints;
        let Self { silent_ticks, deaf_ticks, ticks_unpreferred, ticks_unasked, .. } = self;
        for count in [silent_ticks, deaf_ticks, ticks_unpreferred, ticks_unasked] {
            *count = count.saturating_add(1);
        }
        if let Phase::Parting { ticks } = &mut self.phase {
            *ticks += 1;
        }
        self.advance();
    }

    pub fn hear_signs(&mut self, Signs { speaks, listens }: Signs) {
        self.silent_ticks *= u32::from(!speaks);
        self.deaf_ticks *= u32::from(!listens);
        self.advance();
    }

    pub fn hear_frame(&mut self, header: Header, ends_batch: bool) {
        let is_news = std::mem::replace(&mut self.header, header).parting != header.parting;
        self.failed_openings.take_if(|_| ends_batch);
        if is_news && header.parting == Parting::Wanted && self.phase == Phase::Serving {
            self.seek(Reason::Busy);
        }
        self.advance();
    }

    pub fn note_new_preference(&mut self) {
        self.ticks_unpreferred = TICKS_TO_RETURN;
    }

    /// A search has ended. One for a replica that it needs ends only with one.
    pub fn end_search(&mut self, has_found: bool) {
        let Phase::Seeking(reason) = self.phase else { panic!("no search while {:?}", self.phase) };
        assert!(has_found || reason < Reason::Unfit, "it gave up, though {reason:?}");
        self.phase = if has_found { Phase::Parting { ticks: 0 } } else { Phase::Serving };
        self.advance();
    }

    fn is_lost(&self) -> bool {
        let (hints, doublings) = (self.hints, self.failed_openings.unwrap_or(0));
        self.deaf_ticks > hints.ticks(BLOCKED) << doublings
            || (self.silent_ticks > TICKS_TO_MISS * hints.slowdown && hints.is_missed)
    }

    /// Why it cannot stay, if it cannot.
    pub fn need(&self) -> Option<Reason> {
        let is_unfit = matches!(self.header.parting, Parting::Needed | Parting::AtOnce);
        if self.is_lost() { Some(Reason::Lost) } else { is_unfit.then_some(Reason::Unfit) }
    }

    fn wish(&self) -> Option<Reason> {
        let is_slow = self.delay() >= SLOW && self.ticks_unasked >= TICKS_TO_LEAVE_SLOW;
        let is_due = self.ticks_unpreferred >= TICKS_TO_RETURN;
        if is_due { Some(Reason::Preference) } else { is_slow.then_some(Reason::Slow) }
    }

    fn seek(&mut self, reason: Reason) {
        (self.phase, self.ticks_unasked) = (Phase::Seeking(reason), 0);
        if reason != Reason::Slow {
            self.ticks_unpreferred = 0;
        }
    }

    fn advance(&mut self) {
        match (self.phase, self.need()) {
            (Phase::Abandoned, _) => {}
            (Phase::Parting { ticks }, need) => {
                let is_vain = need == Some(Reason::Lost) || self.header.parting == Parting::AtOnce;
                if is_vain || ticks >= self.hints.ticks(PARTING) {
                    self.phase = Phase::Abandoned;
                }
            }
            (_, Some(need)) => self.seek(need),
            (Phase::Seeking(reason), None) if reason < Reason::Unfit => {}
            (_, None) if self.failed_openings.is_some() => self.phase = Phase::Opening,
            (_, None) => match self.wish() {
                Some(wish) => self.seek(wish),
                None => self.phase = Phase::Serving,
            },
        }
        let is_staying = matches!(self.phase, Phase::Opening | Phase::Serving);
        assert!(!(is_staying && self.need().is_some()), "it stays, though {:?}", self.need());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEAR: Hints = Hints { is_missed: false, slowdown: 1, round_trip: Duration::ZERO };
    const ALIVE: Signs = Signs { speaks: true, listens: true };

    fn serving(parting: Parting) -> State {
        let mut state = State::new(NEAR, 0);
        state.hear_frame(Header::default(), true);
        state.hear_frame(Header { parting, ..Header::default() }, false);
        state
    }

    /// How many ticks it takes for the phase to change.
    fn ticks_in_phase(state: &mut State, hints: Hints, signs: Signs) -> u32 {
        let before = std::mem::discriminant(&state.phase());
        let has_changed = |_: &u32| {
            state.hear_signs(signs);
            state.tick(hints);
            std::mem::discriminant(&state.phase()) != before
        };
        (1..).find(has_changed).unwrap()
    }

    #[test]
    fn a_replica_that_speaks_and_reads_nothing_is_lost_and_later_if_it_is_far() {
        let (far, deaf) =
            (Hints { round_trip: 4 * TICK, ..NEAR }, Signs { listens: false, ..ALIVE });
        for (hints, ticks) in [(NEAR, 11), (far, 23)] {
            let mut state = serving(Parting::No);
            assert_eq!(ticks_in_phase(&mut state, hints, deaf), ticks);
            assert!(state.phase() == Phase::Seeking(Reason::Lost) && state.is_blocked());
            state.hear_signs(ALIVE);
            assert_eq!(state.phase(), Phase::Serving);
        }
    }

    #[test]
    fn a_need_replaces_a_wish() {
        let mut state = serving(Parting::Wanted);
        assert_eq!(state.phase(), Phase::Seeking(Reason::Busy));
        (0..3).for_each(|_| state.tick(Hints { is_missed: true, ..NEAR }));
        assert!(state.phase() == Phase::Seeking(Reason::Lost) && !state.is_blocked());
    }

    #[test]
    fn it_waits_only_for_a_replica_that_can_answer_and_only_for_a_while() {
        let [mut leaving, mut cut_off] = [Parting::Needed, Parting::AtOnce].map(serving);
        for state in [&mut leaving, &mut cut_off] {
            assert_eq!(state.phase(), Phase::Seeking(Reason::Unfit));
            state.end_search(true);
        }
        assert_eq!(cut_off.phase(), Phase::Abandoned);
        assert_eq!(ticks_in_phase(&mut leaving, NEAR, ALIVE), PARTING.ticks);
    }

    #[test]
    fn each_opening_that_is_given_up_doubles_the_wait_for_the_next() {
        let mut failed = 0;
        let waits = [(); 3].map(|()| {
            let mut state = State::new(NEAR, failed);
            let ticks = ticks_in_phase(&mut state, NEAR, Signs::default());
            failed = state.failed_openings();
            ticks
        });
        assert_eq!(waits, [11, 21, 41]);
    }
}
