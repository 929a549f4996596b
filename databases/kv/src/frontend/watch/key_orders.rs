//! A node reads the [`KeyOrder`] of a large revision once, for all of its watchers.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use stratum_access::Account;
use stratum_stack::View;

use crate::frontend::local::Local;
use crate::history::{KeyOrder, Revision};

/// Each takes four bytes for a change.
const KEPT_MAX: usize = 8;

#[derive(Default)]
pub struct KeyOrders(Mutex<VecDeque<(Revision, Reading)>>);

type Reading = Shared<BoxFuture<'static, Option<Arc<KeyOrder>>>>;

impl Local {
    /// There is none if it cannot be read just now.
    pub(super) fn key_order(&self, view: &View, revision: Revision) -> Reading {
        let mut kept = self.key_orders.0.lock();
        if let Some((_, reading)) = kept.iter().find(|(it, _)| *it == revision) {
            return reading.clone();
        }
        let (local, view) = (self.by(&Account::UNLIMITED), view.clone());
        let reading = async move {
            let read_part =
                |end| local.pinned.read(view.clone(), move |it| KeyOrder::part_before(it, end));
            let read = KeyOrder::read(revision, read_part).await;
            if read.is_err() {
                local.key_orders.0.lock().retain(|(it, _)| *it != revision);
            }
            read.ok().map(Arc::new)
        };
        let reading = reading.boxed().shared();
        kept.push_front((revision, reading.clone()));
        kept.truncate(KEPT_MAX);
        // So that it lets its view go, even if every watcher has left.
        self.host.spawn(reading.clone().map(drop)).detach();
        reading
    }
}
