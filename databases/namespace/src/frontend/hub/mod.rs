//! Turns the database's feed into notices for this node's clients.
//!
//! Every view that a client is shown comes from here, under one lock, after the events up to that
//! view have been posted and before any later one has. So a notice precedes whatever shows its
//! change, and a watch fires for exactly the changes after the view that it was set on.

mod clients;
mod deletions;
mod fan_out;
mod watches;

use parking_lot::{Mutex, MutexGuard};
use stratum_stack::{Feed, Handle, Position, View};
use tokio::sync::Notify;

pub(super) use self::clients::{Client, Clients};
pub(super) use self::watches::Mode;
use super::Settings;
use super::hangup::Hangup;
use crate::Namespace;
use crate::machine::Event;
use crate::model::{ConnectionEpoch, Zxid};
use crate::tree::{Session, Totals};

/// The lock is let go after waking this many. With short turns, those who were told first read
/// again before the last are told.
const WAKES_PER_TURN: usize = 1024;

pub(super) struct Hub {
    handle: Handle<Namespace>,
    feed: Feed<Event>,
    state: Mutex<State>,
    /// Some clients are in line to be woken.
    line_formed: Notify,
}

struct State {
    clients: Clients,
    /// How far the feed has been followed.
    position: Position,
    zxid: Zxid,
}

/// The namespace at one instant.
pub(super) struct Moment {
    pub view: View,
    /// The last command in the view.
    pub zxid: Zxid,
}

impl Hub {
    pub fn new(handle: Handle<Namespace>, settings: Settings) -> Self {
        let clients = Clients::new(settings);
        let state = State { clients, position: Position::ZERO, zxid: Zxid::default() };
        Self { feed: handle.feed(), handle, state: Mutex::new(state), line_formed: Notify::new() }
    }

    /// The newest that this replica has. Every notice up to it is in its mailbox.
    pub fn moment(&self) -> Result<Moment, Hangup> {
        self.at_moment(|_, _| Ok(())).map(|(moment, ())| moment)
    }

    /// Like `moment`, and `work` may set watches at just that moment. It must be brief.
    pub fn at_moment<T>(
        &self,
        work: impl FnOnce(&View, &mut Clients) -> Result<T, Hangup>,
    ) -> Result<(Moment, T), Hangup> {
        let (mut state, view) = self.caught_up()?;
        let result = work(&view, &mut state.clients)?;
        Ok((Moment { view, zxid: state.zxid }, result))
    }

    /// Admits a client, unless it has lost its session since it got it.
    pub fn attach(&self, client: Client) -> Result<(), Hangup> {
        let (mut state, view) = self.caught_up()?;
        Session::check(&view, client.epoch).map_err(|_| Hangup::SessionMoved)?;
        // The last event may have been before the feed was opened, or in a gap.
        state.zxid = Totals::load(&view).map_err(|fault| self.handle.report(fault))?.zxid;
        state.clients.add(client);
        Ok(())
    }

    pub fn detach(&self, epoch: ConnectionEpoch) {
        self.state.lock().clients.forget(epoch);
        self.line_formed.notify_one();
    }

    pub fn dismiss(&self, why: Hangup, chosen: impl Fn(&Client) -> bool) {
        self.state.lock().clients.dismiss_all(why, chosen);
        self.line_formed.notify_one();
    }

    pub fn wake_all(&self) {
        self.state.lock().clients.line_up_all();
        self.line_formed.notify_one();
    }

    /// Follows the feed when no request does, and wakes the clients that have something new.
    pub async fn keep_notifying(&self) {
        loop {
            tokio::select! {
                biased;
                () = self.feed.ready() => self.follow_feed(&mut self.state.lock()),
                () = self.line_formed.notified() => {}
            }
            while self.wake_some() {
                stratum_host::yield_now().await;
                self.follow_feed(&mut self.state.lock());
            }
        }
    }

    /// Says whether more are in line.
    fn wake_some(&self) -> bool {
        self.state.lock().clients.wake(WAKES_PER_TURN)
    }

    fn caught_up(&self) -> Result<(MutexGuard<'_, State>, View), Hangup> {
        let mut state = self.state.lock();
        loop {
            let view = self.handle.read_stale()?;
            self.follow_feed(&mut state);
            // The feed is ahead only if a player on another thread is about to show a newer view.
            if state.position <= view.position() {
                return Ok((state, view));
            }
        }
    }

    fn follow_feed(&self, state: &mut State) {
        let runs = Vec::from_iter(std::iter::from_fn(|| self.feed.try_next()));
        for runs in runs.chunk_by(|_, next| !next.after_gap) {
            if runs[0].after_gap {
                // They connect again, and their watches are then compared with the tree.
                state.clients.dismiss_all(Hangup::Gap, |_| true);
                state.clients.deletions = Default::default();
            }
            let events = runs.iter().flat_map(|run| run.events.iter());
            state.clients.hear(events.inspect(|event| state.zxid = event.zxid()));
            state.position = runs[runs.len() - 1].view.position();
            if state.clients.has_line() {
                self.line_formed.notify_one();
            }
        }
    }
}
