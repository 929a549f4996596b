//! Makes retries safe, with [`WriteId`], and keeps a connection's writes in order, with
//! [`InOrder`]. Both are decided in log order, since a retry can race its original into the log.
//!
//! A full shard refuses nobody. It forgets the least recently used session of the client that has
//! most, and a forgotten session is refused for good, so a flood costs only its sender.

mod by_request;
mod eviction_order;
mod id;
mod ring;
mod session_table;
mod signature;
mod window;

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_stack::FailureKind::{DiskFull, Expired, Invalid};
use stratum_stack::{
    Applied, Attachment, Context, Entry, Fault, Feature, Format, Layer, LayerTxn, Outcome,
    Proposal, Roles, Rule, Txn, View, WallTime,
};

pub use self::id::SessionId;
use self::id::{Name, Once, Owner, digest_of};
use self::session_table::{Record, SessionTable, Turn};
use self::window::{Digests, differ};
use crate::batching::Batching;
use crate::time::Time;

/// For one command. Only a large answer among very many small sessions needs more.
const EVICTIONS_MAX: usize = 256;
const ANY_TIME: WallTime = WallTime(u64::MAX);
const NEEDS_TIME: &str = "a session that is never told the time never expires";
/// It goes with `Expired`, which makes a client open a new session.
const FOREIGN: &str = "another client has used or opened that session; open a new one";

/// Attached to a command: it takes effect at most once, and every try gets the first answer. Each
/// try must be the very same command, so put no time or random number of the frontend's in it.
#[derive(Clone, Copy, Debug)]
pub struct WriteId {
    pub session: SessionId,
    /// Requests may arrive in any order, and with gaps.
    pub request: u64,
    /// The client will never again ask about a request below this.
    pub settled_below: u64,
}

/// Attached to a command: it applies only if it is the next of the session's newest epoch.
/// Otherwise it fails as `Expired`, and the frontend should close the connection.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InOrder {
    pub session: u64,
    /// One connection. Take it from a counter that all sessions share, such as the log's position:
    /// once a session is forgotten, unknown sessions must have higher epochs than it had.
    pub epoch: u64,
    /// From zero, in each epoch. A command that the database rejects uses up its number, and so
    /// does one that a layer [rejects](stratum_stack::FailureKind::is_rejection) above this one.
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
    /// Of each kind. An ordered session that has not [`Ended`] goes only to make room.
    pub sessions_max: usize,
    /// For unsettled answers, each counted as 64 bytes more than it is, which caps their number.
    pub session_bytes_max: usize,
    /// The same for all sessions together.
    pub shard_bytes_max: usize,
    /// How many sessions and answers, together, one client may bring itself up to on full disks.
    pub items_max_when_full: usize,
    /// Whether a session serves only the [sender](Proposal::sender) that opened it. That is for
    /// names in certificates: an address may change between two tries.
    pub is_for_one_sender: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            idle_max: Duration::from_secs(6 * 3600),
            sessions_max: 250_000,
            session_bytes_max: 4 << 20,
            shard_bytes_max: 256 << 20,
            // 60,000 services under one name, each with two answers. That is some 10 MB of rows.
            items_max_when_full: 180_000,
            is_for_one_sender: false,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Header {
    Once(Once),
    InOrder(InOrder),
    /// What `wrap` makes of `Once`, from the second format on.
    Digested(Once, Digests),
}

impl Attachment for WriteId {
    type Layer = Sessions;

    fn into_header(self) -> Header {
        let Self { session, request, settled_below } = self;
        Header::Once(Once { name: session.name, request, settled_below })
    }
}

impl Attachment for InOrder {
    type Layer = Sessions;

    fn into_header(self) -> Header {
        Header::InOrder(self)
    }
}

pub struct Sessions {
    context: Context<Self>,
    settings: Settings,
    table: Mutex<SessionTable>,
}

impl Sessions {
    /// For a layer that rejects commands. A write that took effect and is sent again must hear so, and
    /// a rejected write must use up its number, or its connection is closed.
    pub const ANSWERS_RETRIES_FIRST: Rule = Rule::Above(
        Self::NAME,
        "a retry must get its first answer, even if it would be rejected by now",
    );

    pub fn new(context: Context<Self>) -> Self {
        Self::with(Settings::default())(context)
    }

    pub fn with(settings: Settings) -> impl FnOnce(Context<Self>) -> Self {
        move |context| Self { context, settings, table: Mutex::default() }
    }

    /// Gives false for a write in another client's session. An ID that is not bound has only ten bits
    /// of its client's digest, so a window keeps all of that, to tell apart those who share them.
    fn try_wrap(&self, proposal: &mut Proposal, format: Format) -> bool {
        let Some(mut header) = proposal.detach::<Self>() else { return true };
        if let Header::Once(once) = header {
            let is_named = self.settings.is_for_one_sender && !proposal.sender().is_empty();
            let sender = if is_named { digest_of(proposal.sender()) } else { 0 };
            if is_named && Owner::of(sender) != once.name.owner() {
                return false;
            }
            if format.has(Feature::SessionsKeepDigests) {
                let command = proposal.digest().unwrap_or(0);
                header = Header::Digested(once, Digests { command, sender });
            }
        }
        proposal.wrap::<Self>(&header);
        true
    }

    /// The owner who has most of what the shard has too much of, if it has.
    fn overdrawn(&self, table: &SessionTable) -> Option<Owner> {
        let shares = table.totals.shares.iter();
        let largest = if table.totals.weight > self.settings.shard_bytes_max {
            shares.max_by_key(|(_, share)| share.weight)
        } else if table.windows.len() > self.settings.sessions_max {
            shares.max_by_key(|(_, share)| share.sessions)
        } else {
            None
        };
        largest.map(|(&owner, _)| owner)
    }

    /// Forgets an owner's least recently used session, unless that was used after `used_by`.
    fn forget_one(&self, table: &mut SessionTable, txn: &Txn, owner: Owner, used_by: WallTime) {
        if let Some(name) = table.windows.stalest(owner, used_by) {
            self.context.host().mark("sessions.forgot");
            table.record(txn, Record::ForgotWindow(name));
            // The floor has risen to just past it, and the next sessions must be issued above that.
            self.context.host().advance_logical_time(name.issued + Duration::from_millis(1));
        }
    }

    fn forget_one_if_idle(&self, table: &mut SessionTable, txn: &Txn, owner: Owner) {
        if let Some(since) = txn.now().0.checked_sub(self.settings.idle_max.as_millis() as u64) {
            self.forget_one(table, txn, owner, WallTime(since));
        }
    }

    fn refuse_if_forgotten(table: &SessionTable, name: Name) -> Option<Outcome> {
        let share = table.totals.shares.get(&name.owner())?;
        let why = "the session is too old, or this client has opened too many; open a new one";
        (name.issued < share.issue_floor).then(|| Err(Expired.because(why)))
    }

    /// The outcome of a request that must not be applied now.
    fn recall(
        table: &SessionTable,
        txn: &mut LayerTxn,
        once: Once,
        digests: Digests,
    ) -> Option<Outcome> {
        let Once { name, request, .. } = once;
        if request == u64::MAX {
            return Some(
                Err(Invalid.because("the request number is too high; open a new session")),
            );
        }
        match table.windows.get(name) {
            None => Self::refuse_if_forgotten(table, name),
            Some(window) if differ(window.sender, digests.sender) => {
                Some(Err(Expired.because(FOREIGN)))
            }
            Some(window) if request < window.closed_below => Some(Err(Expired.because(
                "the request was settled, or is too far behind; read to learn if it took effect",
            ))),
            Some(window) => {
                let answer = window.answer(request)?;
                if differ(answer.command, digests.command) {
                    let why = "another write had this session and request number; use each once";
                    return Some(Err(Invalid.because(why)));
                }
                let bytes = answer.bytes();
                Some(txn.admit_answer(bytes.len()).map(|()| Bytes::copy_from_slice(bytes)))
            }
        }
    }

    /// Full disks still take writes that only delete or check, but what is kept for those is new data.
    fn lacks_disk_for(&self, table: &SessionTable, txn: &Txn, once: Once) -> bool {
        let items = || table.items.get(&once.name.owner()).copied().unwrap_or(0);
        txn.is_disk_full()
            && txn.has(Feature::SessionsAreBounded)
            && items() >= self.settings.items_max_when_full
            && !table
                .windows
                .get(once.name)
                .is_some_and(|it| it.has_answer_below(once.settled_below))
    }

    fn apply_once(
        &self,
        table: &mut SessionTable,
        txn: &mut LayerTxn,
        once: Once,
        digests: Digests,
        rest: Entry,
    ) -> Applied {
        for _ in 0..EVICTIONS_MAX {
            let Some(owner) = self.overdrawn(table) else { break };
            self.forget_one(table, txn, owner, ANY_TIME);
        }
        if let Some(outcome) = Self::recall(table, txn, once, digests) {
            return Ok(outcome);
        }
        if self.lacks_disk_for(table, txn, once) {
            let why = "the shard is out of disk space, and keeps no more answers for this client; \
                       settle an earlier request, or send this with no session";
            return rest.reject(txn, DiskFull.because(why));
        }
        let outcome = rest.apply(txn)?;
        if let Ok(answer) = &outcome {
            let (owner, sessions) = (once.name.owner(), table.windows.len());
            let has_room = self.overdrawn(table) != Some(owner);
            let room = if has_room { self.settings.session_bytes_max } else { 0 };
            table.record(txn, Record::Answered { once, room, answer: answer.into(), digests });
            if table.windows.len() > sessions {
                table.note_issue(txn, once.name.issued);
                self.forget_one_if_idle(table, txn, owner);
            }
        }
        Ok(outcome)
    }

    fn apply_in_order(
        &self,
        table: &mut SessionTable,
        txn: &mut LayerTxn,
        at: InOrder,
        rest: Entry,
    ) -> Applied {
        let InOrder { session, epoch, sequence } = at;
        let known = table.turns.get(session).copied();
        if epoch < known.map_or(table.totals.epoch_floor, |turn| turn.epoch) {
            return Ok(Err(Expired.because("this connection is too old; reconnect")));
        }
        if known.is_none()
            && table.turns.len() >= self.settings.sessions_max
            && let Some(stalest) = table.turns.stalest(Owner::default(), ANY_TIME)
        {
            table.record(txn, Record::ForgotTurn(stalest));
        }
        let mut turn =
            known.filter(|turn| turn.epoch == epoch).unwrap_or(Turn { epoch, sequence: 0 });
        let outcome = match sequence == turn.sequence {
            true => rest.apply(txn)?,
            false => Err(Expired.because("an earlier write of this connection failed; reconnect")),
        };
        turn.sequence += u64::from(outcome.as_ref().err().is_none_or(|it| it.kind.is_rejection()));
        if known != Some(turn) {
            table.record(txn, Record::Turned(session, turn));
        }
        Ok(outcome)
    }
}

impl Layer for Sessions {
    const NAME: &'static str = "sessions";
    const RULES: &'static [Rule] = &[
        Batching::SEES_EACH_COMMAND,
        Rule::Needs(Time::NAME, NEEDS_TIME),
        Rule::Above(Time::NAME, NEEDS_TIME),
    ];
    type Header = Header;

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        let format = self.context.format();
        for foreign in proposals.extract_if(.., |proposal| !self.try_wrap(proposal, format)) {
            foreign.into_reply_to().send(Err(Expired.because(FOREIGN)));
        }
    }

    fn apply(&self, txn: &mut LayerTxn, header: Header, rest: Entry) -> Applied {
        let table = &mut *self.table.lock();
        if table.should_fold() {
            self.context.host().mark("sessions.folded");
            table.fold(txn);
        }
        // Owners take turns, an entry each, so that the sessions of those who have gone go too.
        if !table.has_page(txn.position())
            && let Some(owner) = table.windows.next_owner(Owner::of(txn.position().0))
        {
            self.forget_one_if_idle(table, txn, owner);
        }
        match header {
            Header::Once(once) => self.apply_once(table, txn, once, Digests::default(), rest),
            Header::Digested(once, digests) => self.apply_once(table, txn, once, digests, rest),
            Header::InOrder(order) => self.apply_in_order(table, txn, order, rest),
        }
    }

    fn load(&self, view: &View) -> Result<(), Fault> {
        let table = SessionTable::load(view)?;
        let floors = table.totals.shares.values().map(|share| share.issue_floor);
        self.context.host().advance_logical_time(floors.max().unwrap_or_default());
        *self.table.lock() = table;
        Ok(())
    }

    fn save(&self, txn: &mut LayerTxn) {
        self.table.lock().save(txn);
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.takes_asks(Self::serve_asks);
    }
}

/// Its roles.
impl Sessions {
    fn serve_asks(&self, txn: &mut LayerTxn) -> Result<(), Fault> {
        for (_, Ended(session)) in txn.take_asks() {
            let table = &mut *self.table.lock();
            if table.turns.get(session).is_some() {
                table.record(txn, Record::Ended(session));
            }
        }
        Ok(())
    }
}
