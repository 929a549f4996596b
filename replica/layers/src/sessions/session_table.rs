//! All sessions, in memory, and how they reach the store.
//!
//! A row for each session would cost as many keys as the commands themselves do. So each change
//! is a [`Record`], and one entry's records make one page. Now and then, at a point that the log
//! alone decides, the pages are folded into rows. Loading reads the rows and replays the pages.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use stratum_stack::{Fault, Feature, Position, Read, Txn, View, WallTime};
use stratum_types::wire::{self, Wire};

use super::eviction_order::{EvictionOrder, Key};
use super::id::{Name, Once, Owner};
use super::window::{Digests, Kept, Row, Window};

const TOTALS: &[u8] = b"t";
const WINDOW: u8 = b'w';
const TURN: u8 = b'o';
const PAGE: u8 = b'p';
const LAST_ISSUE: &[u8] = b"i";

/// Folding writes no more keys than this, and loading replays no more bytes than that.
const FOLD_AT_KEYS: usize = 2048;
const FOLD_AT_BYTES: usize = 4 << 20;
/// How much of large windows one fold may write again. It is more than can be added between two.
const REWRITTEN_BYTES_MAX: usize = 16 << 20;
/// A session that was issued further ahead of the log's time is from a wrong clock.
const ISSUE_AHEAD_MAX: Duration = Duration::from_secs(2);

type RowKey = SmallVec<[u8; 32]>;

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    Answered { once: Once, room: usize, answer: Kept, digests: Digests },
    Turned(u64, Turn),
    ForgotWindow(Name),
    ForgotTurn(u64),
    Ended(u64),
}

/// Whose turn it is in an ordered session.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Turn {
    pub epoch: u64,
    pub sequence: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Totals {
    pub shares: BTreeMap<Owner, Share>,
    /// The sum of the shares'.
    pub weight: usize,
    /// An unknown ordered session with an earlier epoch may be a forgotten one.
    pub epoch_floor: u64,
}

/// What one owner has.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Share {
    pub sessions: usize,
    pub weight: usize,
    /// An unknown session of this owner's that was issued before this may be a forgotten one.
    pub issue_floor: WallTime,
}

#[derive(Default)]
pub(super) struct SessionTable {
    pub windows: EvictionOrder<Name, Window>,
    pub turns: EvictionOrder<u64, Turn>,
    pub totals: Totals,
    /// Each owner's sessions and answers, counted together.
    pub items: BTreeMap<Owner, usize>,
    /// The windows that went since the last fold, each with the number of its rows.
    forgotten: Vec<(Name, u32)>,
    /// The entries that have a page, and the size of their records.
    pages: Vec<Position>,
    page_bytes: usize,
    /// The time of the uses in the last page.
    page_time: WallTime,
    /// An entry's time may be a second behind that of a new session. No later use counts as before this, or a
    /// flood of new sessions would push out one that is in use.
    last_issue: WallTime,
    /// The last pages, which are not in the store yet, end to end. Each is a time, then records.
    unsaved: Vec<u8>,
    unsaved_starts: Vec<(Position, usize)>,
}

impl SessionTable {
    pub fn record(&mut self, txn: &Txn, record: Record) {
        if !self.has_page(txn.position()) {
            self.pages.push(txn.position());
            self.unsaved_starts.push((txn.position(), self.unsaved.len()));
            self.page_time = txn.now().max(self.last_issue);
            wire::encode_into(&self.page_time, &mut self.unsaved);
        }
        let length = self.unsaved.len();
        wire::encode_into(&record, &mut self.unsaved);
        self.page_bytes += self.unsaved.len() - length;
        self.absorb(record, self.page_time);
    }

    pub fn note_issue(&mut self, txn: &mut Txn, issued: WallTime) {
        let is_credible = issued > txn.now() && issued - txn.now() <= ISSUE_AHEAD_MAX;
        if is_credible && issued > self.last_issue && txn.has(Feature::LifetimesAreDated) {
            self.last_issue = issued;
            txn.put_value(LAST_ISSUE, &issued);
        }
    }

    pub fn has_page(&self, entry: Position) -> bool {
        self.pages.last() == Some(&entry)
    }

    pub fn should_fold(&self) -> bool {
        let keys = self.pages.len() + self.windows.changed.len() + self.turns.changed.len();
        keys >= FOLD_AT_KEYS || self.page_bytes >= FOLD_AT_BYTES
    }

    fn absorb(&mut self, record: Record, now: WallTime) {
        let totals = &mut self.totals;
        match record {
            Record::Answered { once: once @ Once { name, .. }, room, answer, digests } => {
                // A session from the future ages only once its time has come. Otherwise
                // forgetting it would raise the floor over every honest one.
                let sessions = self.windows.len();
                let window = self.windows.touch(name, now.max(name.issued));
                let (items_before, weight_before) = (window.items(), window.weight);
                window.keep(once, digests, answer, room);
                let (items, weight) = (window.items(), window.weight);
                let opened = self.windows.len() - sessions;
                let owners_items = self.items.entry(name.owner()).or_default();
                *owners_items = *owners_items + opened + items - items_before;
                let share = totals.shares.entry(name.owner()).or_default();
                share.weight = share.weight + weight - weight_before;
                totals.weight = totals.weight + weight - weight_before;
                share.sessions += opened;
            }
            Record::Turned(session, turn) => *self.turns.touch(session, now) = turn,
            Record::ForgotWindow(name) => {
                let window @ Window { weight, rows, .. } = self.windows.remove(name);
                *self.items.entry(name.owner()).or_default() -= window.items();
                self.forgotten.push((name, rows));
                let share = totals.shares.entry(name.owner()).or_default();
                share.sessions -= 1;
                share.weight -= weight;
                totals.weight -= weight;
                share.issue_floor.0 = share.issue_floor.0.max(name.issued.0.saturating_add(1));
            }
            Record::Ended(session) => _ = self.turns.remove(session),
            Record::ForgotTurn(session) => {
                let epoch = self.turns.remove(session).epoch;
                totals.epoch_floor = totals.epoch_floor.max(epoch.saturating_add(1));
            }
        }
    }

    pub fn fold(&mut self, txn: &mut Txn) {
        self.fold_windows(txn);
        for session in self.turns.take_changed() {
            let key = row_key(&(TURN, session));
            match self.turns.with_use(session) {
                Some(row) => txn.put_value(&key, &row),
                None => txn.delete(&key),
            }
        }
        txn.put_value(TOTALS, &self.totals);
        self.pages.drain(..).for_each(|position| txn.delete(&page_key(position)));
        self.unsaved.clear();
        self.unsaved_starts.clear();
        self.page_bytes = 0;
    }

    fn fold_windows(&mut self, txn: &mut Txn) {
        let (mut changed, may_add) =
            (self.windows.take_changed(), txn.has(Feature::SessionsAreBounded));
        if may_add {
            changed.sort_by_cached_key(|&name| Reverse(self.windows.get(name).map(Window::waste)));
        }
        let mut rewritten = 0;
        for name in changed {
            let Some((used, window)) = self.windows.with_use(name) else {
                txn.delete(&window_key(name, 0));
                continue;
            };
            if !may_add || window.is_mostly_new() {
                delete_additions(txn, name, window.forget_rows());
            } else if window.waste() >= window.weight && rewritten < REWRITTEN_BYTES_MAX {
                rewritten += window.weight;
                delete_additions(txn, name, window.forget_rows());
            }
            txn.put_value(&window_key(name, window.rows), &(used, window.next_row()));
        }
        self.forgotten.drain(..).for_each(|(name, rows)| delete_additions(txn, name, rows));
    }

    pub fn save(&mut self, txn: &mut Txn) {
        while let Some((position, start)) = self.unsaved_starts.pop() {
            txn.put_joined(&page_key(position), &[&self.unsaved[start..]]);
            self.unsaved.truncate(start);
        }
    }

    pub fn load(view: &View) -> Result<Self, Fault> {
        let mut table = Self {
            windows: read_rows::<_, _, Row>(view, WINDOW, Window::absorb)?,
            turns: read_rows(view, TURN, |turn, row| *turn = row)?,
            totals: view.get_value(TOTALS)?.unwrap_or_default(),
            last_issue: view.get_value(LAST_ISSUE)?.unwrap_or_default(),
            ..Self::default()
        };
        for (name, window) in table.windows.iter() {
            *table.items.entry(name.owner()).or_default() += window.items();
        }
        for row in view.with_prefix(&[PAGE]) {
            let (key, page) = row?;
            let (now, mut records) = wire::decode_prefix(&page)?;
            table.pages.push(Position(u64::from_be_bytes(wire::decode(&key[1..])?)));
            table.page_bytes += records.len();
            while !records.is_empty() {
                let (record, rest) = wire::decode_prefix(records)?;
                table.absorb(record, now);
                records = rest;
            }
        }
        Ok(table)
    }
}

fn read_rows<K: Key + Wire, V: Default, R: Wire>(
    view: &View,
    prefix: u8,
    absorb: fn(&mut V, R),
) -> Result<EvictionOrder<K, V>, Fault> {
    wire::declare_stored::<K>();
    wire::declare_stored::<(WallTime, R)>();
    let mut sessions = EvictionOrder::default();
    for row in view.with_prefix(&[prefix]) {
        let (key, value) = row?;
        let ((key, _index), (used, row)) = (wire::decode_prefix(&key[1..])?, wire::decode(&value)?);
        absorb(sessions.touch(key, used), row);
    }
    sessions.take_changed();
    Ok(sessions)
}

/// A window's further rows follow its first.
fn window_key(name: Name, index: u32) -> RowKey {
    match index {
        0 => row_key(&(WINDOW, name)),
        _ => row_key(&(WINDOW, name, index.to_be_bytes())),
    }
}

fn delete_additions(txn: &mut Txn, name: Name, rows: u32) {
    (1..rows).for_each(|index| txn.delete(&window_key(name, index)));
}

fn page_key(position: Position) -> RowKey {
    row_key(&(PAGE, position.0.to_be_bytes()))
}

fn row_key(parts: &impl Serialize) -> RowKey {
    let mut key = RowKey::from_elem(0, wire::size(parts));
    wire::encode_at(parts, &mut key);
    key
}
