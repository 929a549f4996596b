//! For frontends whose protocol ties a connection to one replica, as ZooKeeper's does.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use stratum_access::Account;
use stratum_host::{Rounds, Task, Timing, Turns};
use stratum_stack::{BriefReader, Database, Failure, Fault, Handle, HeldView, Proposing, View};
use tokio::sync::watch;

use crate::executor::{Closure, Source};
use crate::limits::overloaded;
use crate::warming::ColdReads;
use crate::{Kind, Served};

/// Between tries of a barrier, and between looks at work that goes in steps.
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const ISOLATION_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A replica that can show no fresh view for this long is in more than a failover.
const STALE_FOR_MAX: Duration = Timing::CALL;
/// Paces a client's large answers to 500 MB a second.
const BYTE_TIME: Duration = Duration::from_nanos(1);
/// So many connections may stand in line for a thread in order to send a large answer.
const LARGE_ANSWERS_MAX: usize = 16;
/// So many connections send a write again in each pause, however many the disks have refused.
const RESENDS_MAX: usize = 256;
const DISK_ROOM_PAUSE: Duration = Duration::from_millis(100);

/// One of this node's replicas, as a frontend uses it. Nothing is forwarded, so a client sees its
/// own writes in the next view. Clones are cheap.
pub struct Pinned<D: Database> {
    served: Served<D>,
    shared: Arc<Shared<D>>,
}

struct Shared<D: Database> {
    replica: Handle<D>,
    /// Barriers that are tried again until they pass.
    retries: Rounds<()>,
    cut_off: watch::Receiver<()>,
    large_answers: Turns,
    resends: Turns,
}

impl<D: Database> Clone for Pinned<D> {
    fn clone(&self) -> Self {
        Self { served: self.served.clone(), shared: self.shared.clone() }
    }
}

impl<D: Database> Served<D> {
    /// Comes before making a large copy. A client has one turn, however many connections it has, and
    /// that lasts until the result is dropped.
    pub async fn take_turn_to_copy(&self) -> impl Send + use<D> {
        self.shared.costly_calls.large_copies.take(self.account.payer()).await
    }

    /// Ties calls to `replica`. The result works for as long as the task is kept.
    pub fn pin(&self, replica: Handle<D>) -> (Pinned<D>, Task) {
        let (cutting_off, cut_off) = watch::channel(());
        let [large_answers, resends] =
            [LARGE_ANSWERS_MAX, RESENDS_MAX].map(|all| Turns::new(all, all / 4));
        let shared = Arc::new(Shared {
            replica,
            large_answers,
            resends,
            retries: Rounds::default(),
            cut_off,
        });
        let pinned = Pinned { served: self.clone(), shared: shared.clone() };
        let task = pinned.replica().host().spawn(async move {
            futures::join!(
                shared.keep_retrying(),
                shared.keep_sensing_staleness(&cutting_off),
                shared.keep_sending_watchers_away(&cutting_off)
            );
        });
        (pinned, task)
    }
}

impl<D: Database> Pinned<D> {
    /// The same, for the calls of [one client](Served::by).
    pub fn by(&self, account: &Account) -> Self {
        Self { served: self.served.by(account), shared: self.shared.clone() }
    }

    /// For the same client's calls that any replica may do.
    pub fn served(&self) -> &Served<D> {
        &self.served
    }

    pub fn replica(&self) -> &Handle<D> {
        &self.shared.replica
    }

    /// Prepares a command in this client's turn. Commands enter the log in the order sent, and have
    /// no deadline.
    pub fn propose(&self, command: &D::Command) -> Proposing<'_, D> {
        self.replica()
            .propose(command)
            .by(self.served.client)
            .sent_by(self.served.account().client_name())
    }

    /// `None` if the replica has applied every write that anyone was told of, or saw, before this
    /// call. Otherwise the future ends once it has, and sits out any outage. All who wait share one
    /// barrier, and one retry of it.
    pub fn barrier(&self) -> Option<impl Future<Output = ()> + Send + use<D>> {
        let shared = self.replica().try_read().is_none().then(|| self.shared.clone())?;
        Some(async move {
            // The replica's rounds overlap, and a retry would first wait for the last one to end.
            if shared.replica.read().await.is_err() && shared.retries.join().await.is_none() {
                std::future::pending().await
            }
        })
    }

    /// Changes whenever the replica is found to be cut off from its shard, and closes with the
    /// task. To a watcher such a replica looks like a quiet one, so send it to another.
    pub fn cut_offs(&self) -> watch::Receiver<()> {
        let mut cut_offs = self.shared.cut_off.clone();
        cut_offs.mark_unchanged();
        cut_offs
    }

    /// Runs `read` on a view that the caller has chosen. It leaves the thread if it is cold or long.
    pub async fn read<T: Send + 'static>(
        &self,
        view: View,
        read: impl Fn(&View) -> Result<T, Fault> + Send + Sync + 'static,
    ) -> Result<T, Failure> {
        self.served.read_view(self.replica(), view, read).await
    }

    /// The same on whatever the replica has applied, which may be old.
    pub async fn read_stale<T: Send + 'static>(
        &self,
        read: impl Fn(&View) -> Result<T, Fault> + Send + Sync + 'static,
    ) -> Result<T, Failure> {
        self.read(self.replica().read_stale()?, read).await
    }

    /// Reads again and again until `read` finds something, such as the end of work that goes in
    /// steps. It fails if the replica stops following its shard meanwhile.
    pub async fn read_until<T: Send + 'static>(
        &self,
        read: impl Fn(&View) -> Result<Option<T>, Fault> + Clone + Send + Sync + 'static,
    ) -> Result<T, Failure> {
        loop {
            if let Some(found) = self.read_stale(read.clone()).await? {
                return Ok(found);
            }
            self.served.host().sleep(RETRY_PAUSE).await;
            if let Some(barrier) = self.barrier() {
                self.served.patiently(barrier.map(Ok)).await?;
            }
        }
    }

    /// Brings the rows that `read` gets into memory, however long the disk takes. It is for a read
    /// that was [cold](stratum_stack::Slow::Cold), and must be done on its own thread, as under a lock.
    pub async fn warm(&self, view: HeldView, read: impl Fn(&View) + Send + Sync + 'static) {
        let warming = move || _ = view.view().map(|view| BriefReader::new(view).warm(read));
        let arrived = self.served.host().now();
        let reads = ColdReads { kind: Kind::Read, count: 1, arrived, must_wait: true };
        self.served.warm(reads, warming).await;
    }

    /// Waits for the client's turn to make a large answer. They are made at a limited rate, so that
    /// a crowd which asks for the same can read them before they fill its budget.
    pub async fn pace_answer(&self, bytes: usize) {
        self.served.account.pace(self.served.host(), BYTE_TIME * bytes as u32).await;
    }

    /// Comes just before sending a large answer. Most of a herd waits here, and not for a thread, so
    /// that small calls need not wait behind it.
    pub async fn until_turn_to_send(&self) {
        let _turn = self.shared.large_answers.take(self.served.account.payer()).await;
        stratum_host::yield_now().await;
    }

    /// Waits for a turn to send again a [waiting](Proposing::waiting) command that was refused as
    /// overload. Only disks that are nearly full refuse one so.
    pub fn until_disks_may_have_room(&self) -> impl Future<Output = ()> + Send + use<D> {
        let Self { served, shared } = self.clone();
        async move {
            let _turn = shared.resends.take(served.account.payer()).await;
            served.host().sleep(served.host().jitter(DISK_ROOM_PAUSE)).await;
        }
    }

    /// Comes before making a large copy that a [read](Self::read_large) needs.
    pub async fn take_turn(&self) -> impl Send + use<D> {
        self.served.take_turn_to_copy().await
    }

    /// Runs a read of any size, with no deadline. Its answer is charged to the client until the
    /// caller gets it, and it fails as `Overloaded` if there is no room for that, or it has lost its view.
    pub async fn read_large<T: Send + 'static>(
        &self,
        view: HeldView,
        read: impl Fn(&View) -> T + Send + Sync + 'static,
        bytes_of: fn(&T) -> usize,
    ) -> Result<T, Failure> {
        let read = Arc::new(move |view: &View| Ok(read(view)));
        let work = Closure { read, bytes_of: Some(bytes_of), must_wait: true };
        let (served, source) = (&self.served, Source::Exactly(view));
        let found = served.execute(self.replica(), source, work).await.ok_or_else(overloaded)??;
        served.check_room_for(bytes_of(&found)).map(|()| found)
    }
}

impl<D: Database> Shared<D> {
    async fn keep_retrying(&self) {
        let host = self.replica.host();
        loop {
            let announce = self.retries.begin().await;
            while !announce.is_closed() && self.replica.read().await.is_err() {
                host.mark("serving.barrier_retried");
                host.sleep(host.jitter(RETRY_PAUSE)).await;
            }
            let _ = announce.send(());
        }
    }

    /// The sensor of [staleness](stratum_stack::ReplicaSymptoms::is_stale). It works while anyone watches.
    async fn keep_sensing_staleness(&self, cut_off: &watch::Sender<()>) {
        let (host, replica) = (self.replica.host(), self.replica.replica());
        loop {
            host.tick(ISOLATION_CHECK_INTERVAL).await;
            // One receiver is only for making others.
            if cut_off.receiver_count() > 1
                && host.timeout(STALE_FOR_MAX, self.retries.join()).await.is_err()
            {
                let _until_fresh = Task::stopped_by({
                    let replica = replica.clone();
                    move || replica.set_stale(false)
                });
                replica.set_stale(true);
                self.retries.join().await;
            }
        }
    }

    async fn keep_sending_watchers_away(&self, cut_off: &watch::Sender<()>) {
        let (host, replica) = (self.replica.host(), self.replica.replica());
        loop {
            replica.until_found(|it| it.watches.is_err()).await;
            // Without a cut the whole shard may be down, so those who come back may stay for a while.
            loop {
                host.mark("serving.cut_off");
                cut_off.send_replace(());
                if host.timeout(STALE_FOR_MAX, replica.until_cut_off()).await.is_err() {
                    break;
                }
            }
        }
    }
}
