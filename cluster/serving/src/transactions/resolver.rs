//! Ends what coordinators have left, on the shards that this node leads. So no partition stays held after
//! a client or a node has died, while the shards serve.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::FutureExt;
use stratum_host::FutureSet;
use stratum_layers::transactions::{Attempt, AttemptId, Ending, Header, Overdue, Record, Vote};
use stratum_stack::{Database, FailureKind, Handle, Tag};
use stratum_types::LogId;

use super::steps::{Finish, Resolve, send_first};
use super::{layer_of, leads};
use crate::Served;

/// These decide only when. A coordinator that is alive has usually finished long before.
const INTENT_AGE_MAX: Duration = Duration::from_millis(100);
const RECORD_AGE_MAX: Duration = Duration::from_secs(1);
const BUSY_INTERVAL: Duration = Duration::from_millis(50);
/// While none of this node's replicas has had an intent or a record.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);

/// What is being seen to, so that it is not begun twice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Chore {
    Intent(Vote),
    Record(AttemptId),
    Forget(LogId),
}

#[derive(Default)]
struct Chores {
    begun: BTreeSet<Chore>,
    running: FutureSet<Chore>,
}

impl Chores {
    fn begin<F: Future + Send + 'static>(&mut self, chore: Chore, work: impl FnOnce() -> F) {
        if self.begun.insert(chore) {
            self.running.push(work().map(move |_otherwise_it_is_begun_again| chore));
        }
    }
}

impl<D: Database> Served<D> {
    pub(super) async fn keep_resolving(self) {
        let (mut chores, mut interval) = (Chores::default(), IDLE_INTERVAL);
        loop {
            let mut tick = self.host().tick(interval);
            loop {
                tokio::select! {
                    biased;
                    () = &mut tick => break,
                    Some(chore) = chores.running.next() => { chores.begun.remove(&chore); }
                }
            }
            let mut replicas = self.shared.directory.replicas();
            replicas.retain(|it| it.read_stale().is_ok_and(|view| view.has_holds()));
            interval = if replicas.is_empty() { IDLE_INTERVAL } else { BUSY_INTERVAL };
            let is_wanted = |shard| replicas.iter().any(|it| it.replica().shard() == shard);
            self.shared.transactions.finished.lock().retain(|&shard, _| is_wanted(shard));
            replicas.iter().for_each(|replica| self.see_to(replica, &mut chores));
        }
    }

    fn see_to(&self, replica: &Handle<D>, chores: &mut Chores) {
        let shard = replica.replica().shard();
        let overdue = layer_of(replica).ok().filter(|_| leads(replica));
        let overdue =
            overdue.map(|it| it.overdue(Tag::of(D::NAME), [INTENT_AGE_MAX, RECORD_AGE_MAX]));
        let Overdue { intents, records, has_foreign } = overdue.unwrap_or_default();
        for (attempt, vote) in intents {
            chores.begin(Chore::Intent(vote), || {
                self.clone().resolve(replica.clone(), attempt, vote)
            });
        }
        let mut finished = self.shared.transactions.finished.lock();
        let known = BTreeSet::from_iter(
            finished.get(&shard).into_iter().flatten().filter(|_| !records.is_empty()),
        );
        for Record { attempt, votes, .. } in
            records.into_iter().filter(|it| !known.contains(&it.attempt.id))
        {
            let served = self.clone();
            chores.begin(Chore::Record(attempt.id), || async move {
                served.host().mark("transaction.record_driven");
                served.commit_parts(attempt.id, votes, shard).await;
            });
        }
        if has_foreign || finished.contains_key(&shard) {
            chores.begin(Chore::Forget(shard), || {
                let attempts = finished.remove(&shard).unwrap_or_default();
                send_first(replica, &Header::Forget { attempts })
            });
        }
    }

    /// The intent is finished at `replica`, and not by the map. A loss may have revived one whose dataset is dropped.
    async fn resolve(self, replica: Handle<D>, attempt: Attempt, vote: Vote) {
        let ending = match self.perform_at_leader(attempt.decider, &Resolve { attempt, vote }).await
        {
            Ok(Some(ending)) => ending,
            // A dataset is dropped only once it has no record, and takes no Decide from then on.
            Err(why) if why.kind == FailureKind::NoSuchDataset => {
                Ending::Abort(vote.place, Some(vote.position))
            }
            Ok(None) | Err(_) => return,
        };
        self.host().mark(match ending {
            Ending::Commit(_) => "transaction.resolved_to_commit",
            Ending::Abort(..) => "transaction.resolved_to_abort",
        });
        let (finish, place) = (Finish { attempt: attempt.id, ending }, Some(vote.place));
        let deadline = self.host().now() + self.patience();
        let _otherwise_it_is_begun_again =
            self.perform_until(&replica, place, &finish, deadline).await;
    }
}
