//! Makes retries safe, with [`WriteId`], and keeps a connection's writes in order, with
//! [`InOrder`]. Both are decided in log order, since a retry can race its original into the log.

mod id;
mod ledger;
mod roster;
mod window;

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::Host;
use stratum_stack::FailureKind::{DiskFull, Expired, Invalid, Overloaded};
use stratum_stack::{
    Context, Entry, Failure, Fault, Layer, Outcome, Proposal, Txn, View, WallTime,
};

pub use self::id::SessionId;
use self::id::{Name, Once};
use self::ledger::{Ledger, Record, Turn};

/// Attached to a command: it takes effect at most once, and every try gets the first answer.
#[derive(Clone, Copy, Debug)]
pub struct WriteId {
    pub session: SessionId,
    /// Requests may arrive in any order, and with gaps.
    pub request: u64,
    /// The client will never again ask about a request below this.
    pub settled_below: u64,
}

/// Attached to a command: it applies only if it is the next of the session's newest epoch.
/// Otherwise it fails as `Expired`, and the door should close the connection.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InOrder {
    pub session: u64,
    /// One connection. Take it from a counter that all sessions share, such as the log's position:
    /// once a session is forgotten, unknown sessions must have higher epochs than it had.
    pub epoch: u64,
    /// From zero, in each epoch. A command that the database rejects uses up its number, and so
    /// does one that the disks have no room for.
    pub sequence: u64,
}

/// What a database may [ask](Txn::ask): drop this ordered session, since it will itself reject
/// whatever more comes from it.
#[derive(Clone, Copy, Debug)]
pub struct Ended(pub u64);

/// These decide what is applied, so they must be the same on every replica.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub idle_max: Duration,
    /// Even a full shard keeps a session for this long, so that the floor stays in the past.
    pub idle_min: Duration,
    /// Of each kind. An ordered session that has not [`Ended`] goes only to make room.
    pub sessions_max: usize,
    /// For unsettled answers, each counted as 64 bytes more than it is, which caps their number.
    pub session_bytes_max: usize,
    /// From half of this, each session gets only an equal share. At all of it, none may begin.
    pub shard_bytes_max: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            idle_max: Duration::from_secs(6 * 3600),
            idle_min: Duration::from_secs(600),
            sessions_max: 250_000,
            session_bytes_max: 4 << 20,
            shard_bytes_max: 256 << 20,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Header {
    Once(Once),
    InOrder(InOrder),
}

type Applied = Result<Outcome, Fault>;

pub struct Sessions {
    host: Host,
    settings: Settings,
    ledger: Mutex<Ledger>,
}

impl Sessions {
    pub fn new(context: Context<Self>) -> Self {
        Self::with(Settings::default())(context)
    }

    pub fn with(settings: Settings) -> impl FnOnce(Context<Self>) -> Self {
        move |context| Self { host: context.host().clone(), settings, ledger: Mutex::default() }
    }

    fn is_full(&self, ledger: &Ledger) -> bool {
        ledger.windows.len() >= self.settings.sessions_max
            || ledger.totals.weight >= self.settings.shard_bytes_max
    }

    /// One for each command keeps up, since each session was begun by a command.
    fn forget_one_if_idle(&self, ledger: &mut Ledger, txn: &Txn) {
        let idle =
            if self.is_full(ledger) { self.settings.idle_min } else { self.settings.idle_max };
        if let Some((used, stalest)) = ledger.windows.stalest()
            && used + idle <= txn.now()
        {
            self.host.mark("sessions.forgot");
            ledger.record(txn, Record::ForgotWindow(stalest));
        }
    }

    /// Says whether a session that is not known may begin.
    fn admit(&self, ledger: &Ledger, now: WallTime, name: Name) -> Result<(), Failure> {
        let Settings { idle_min, sessions_max, .. } = self.settings;
        if name.issued < ledger.totals.issue_floor {
            return Err(Expired.because("the session is too old; open a new one"));
        }
        // Those from a clock that is ahead stay for long, so they may take only half of the room.
        let is_early = name.issued > now + idle_min;
        if self.is_full(ledger) || (is_early && ledger.windows.len() >= sessions_max / 2) {
            return Err(Overloaded.because("there are too many sessions; share one, or back off"));
        }
        Ok(())
    }

    /// The outcome of a request that must not be applied now.
    fn recall(&self, ledger: &Ledger, now: WallTime, once: Once) -> Option<Outcome> {
        let Once { name, request, .. } = once;
        if request == u64::MAX {
            return Some(
                Err(Invalid.because("the request number is too high; open a new session")),
            );
        }
        match ledger.windows.get(name) {
            None => self.admit(ledger, now, name).err().map(Err),
            Some(window) if request < window.closed_below => Some(Err(Expired.because(
                "the request was settled, or is too far behind; read to learn if it took effect",
            ))),
            Some(window) => window.answer(request).map(Ok),
        }
    }

    /// How much a session's answers may weigh.
    fn room(&self, ledger: &Ledger) -> usize {
        let (half, most) = (self.settings.shard_bytes_max / 2, self.settings.session_bytes_max);
        if ledger.totals.weight < half { most } else { most.min(half / (ledger.windows.len() + 1)) }
    }

    fn apply_once(&self, ledger: &mut Ledger, txn: &mut Txn, once: Once, rest: Entry) -> Applied {
        if let Some(outcome) = self.recall(ledger, txn.now(), once) {
            return Ok(outcome);
        }
        let outcome = rest.apply(txn)?;
        if let Ok(answer) = &outcome {
            let (room, answer) = (self.room(ledger), answer.into());
            ledger.record(txn, Record::Answered { once, room, answer });
        }
        Ok(outcome)
    }

    fn apply_in_order(
        &self,
        ledger: &mut Ledger,
        txn: &mut Txn,
        at: InOrder,
        rest: Entry,
    ) -> Applied {
        let InOrder { session, epoch, sequence } = at;
        let known = ledger.turns.get(session).copied();
        if epoch < known.map_or(ledger.totals.epoch_floor, |turn| turn.epoch) {
            return Ok(Err(Expired.because("this connection is too old; reconnect")));
        }
        if known.is_none()
            && ledger.turns.len() >= self.settings.sessions_max
            && let Some((_, stalest)) = ledger.turns.stalest()
        {
            ledger.record(txn, Record::ForgotTurn(stalest));
        }
        let mut turn =
            known.filter(|turn| turn.epoch == epoch).unwrap_or(Turn { epoch, sequence: 0 });
        let outcome = match sequence == turn.sequence {
            true => rest.apply(txn)?,
            false => Err(Expired.because("an earlier write of this connection failed; reconnect")),
        };
        turn.sequence += u64::from(outcome.as_ref().err().is_none_or(|it| it.kind == DiskFull));
        if known != Some(turn) {
            ledger.record(txn, Record::Turned(session, turn));
        }
        Ok(outcome)
    }
}

impl Layer for Sessions {
    const NAME: &'static str = "sessions";
    type Header = Header;

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        for proposal in proposals {
            if let Some(WriteId { session, request, settled_below }) = proposal.detach() {
                let once = Once { name: session.name, request, settled_below };
                proposal.wrap::<Self>(&Header::Once(once));
            } else if let Some(order) = proposal.detach() {
                proposal.wrap::<Self>(&Header::InOrder(order));
            }
        }
    }

    fn apply(&self, txn: &mut Txn, header: Header, rest: Entry) -> Result<Outcome, Fault> {
        let ledger = &mut *self.ledger.lock();
        if ledger.should_fold() {
            self.host.mark("sessions.folded");
            ledger.fold(txn);
        }
        self.forget_one_if_idle(ledger, txn);
        match header {
            Header::Once(once) => self.apply_once(ledger, txn, once, rest),
            Header::InOrder(order) => self.apply_in_order(ledger, txn, order, rest),
        }
    }

    fn serve_asks(&self, txn: &mut Txn) -> Result<(), Fault> {
        for (_, Ended(session)) in txn.take_asks() {
            let ledger = &mut *self.ledger.lock();
            if ledger.turns.get(session).is_some() {
                ledger.record(txn, Record::Ended(session));
            }
        }
        Ok(())
    }

    fn load(&self, view: &View) -> Result<(), Fault> {
        *self.ledger.lock() = Ledger::load(view)?;
        Ok(())
    }

    fn save(&self, txn: &mut Txn) {
        self.ledger.lock().save(txn);
    }
}
