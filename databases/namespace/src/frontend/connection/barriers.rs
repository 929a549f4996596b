//! Which of a connection's requests are fresh: this replica has applied all that was committed before
//! they arrived. A read's barrier begins when the read arrives, so it never queues behind another's.

use std::task::Context;

use futures::FutureExt;
use futures::future::BoxFuture;
use smallvec::SmallVec;
use stratum_serving::Pinned;

use crate::Namespace;

/// Reads that arrive while this many are under way share the next.
const UNDER_WAY_MAX: usize = 8;

/// Requests are numbered from one, in the order of their arrival.
#[derive(Default)]
pub(super) struct Barriers {
    /// Oldest first, each with the last request that it is for.
    under_way: SmallVec<[(u64, BoxFuture<'static, ()>); 1]>,
    wanted_until: u64,
    begun_until: u64,
    passed_until: u64,
}

impl Barriers {
    pub fn want_for(&mut self, request: u64) {
        self.wanted_until = request;
    }

    /// For requests that come after their barrier.
    pub fn pass_until(&mut self, request: u64) {
        self.passed_until = request;
    }

    pub fn is_fresh(&self, request: u64) -> bool {
        request <= self.passed_until
    }

    /// Says whether more requests have become fresh. The task is woken when still more do.
    pub fn advance(&mut self, pinned: &Pinned<Namespace>, context: &mut Context) -> bool {
        let passed_before = self.passed_until;
        while let Some((_, oldest)) = self.under_way.first_mut()
            && oldest.poll_unpin(context).is_ready()
        {
            self.passed_until = self.under_way.remove(0).0;
        }
        if self.begun_until < self.wanted_until && self.under_way.len() < UNDER_WAY_MAX {
            self.begun_until = self.wanted_until;
            // Reads sit out a failover. If it is more, `isolation_check` ends the wait.
            if let Some(mut barrier) = pinned.barrier().map(FutureExt::boxed)
                && barrier.poll_unpin(context).is_pending()
            {
                self.under_way.push((self.begun_until, barrier));
            } else {
                self.passed_until = self.begun_until;
                self.under_way.clear();
            }
        }
        self.passed_until > passed_before
    }
}
