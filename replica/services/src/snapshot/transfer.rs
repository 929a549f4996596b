//! One transfer, at its receiver: a checkpoint, and then rounds of what the donor has written since.
//!
//! A round is quicker than the time that it covers, so the rounds shrink, and little of the log is
//! left to play. The store is whole after each, so the loss of the donor then wastes nothing.
//! The donor's audit and the new store's compaction go on beside them. Only the last rounds wait for those.
//! To flush a round takes the donor about as long as to fetch and check one, so large rounds overlap.

use std::time::Duration;

use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_net::{Health, Request};
use stratum_stack::{Claim, Feature, Position, TrimPin};
use stratum_store::{Incoming, StoreError};
use stratum_types::NodeId;
use tokio::sync::{Notify, OnceCell};

use super::Snapshot;
use super::messages::{BorrowIncrement, CheckpointHandleId, IsSound, Manifest, ReadChunk, Release};
use super::pace::Pace;
use super::receiver::{BORROW_WAIT, RETRY_PAUSE};

/// Enough to keep each connection of the bulk lane busy. All but one need room in the node's budget.
const CHUNKS_IN_FLIGHT_MAX: usize = 12;
const FINDING_PAUSE: Duration = Duration::from_millis(20);
/// Until the store may be installed, rounds are so far apart that each has about this many chunks. Each has
/// the donor flush, and a few dozen small files would stop its writes for a compaction.
const WAITING_ROUND_CHUNKS: usize = 256;
const WAITING_ROUND_MIN: Duration = Duration::from_secs(2);
const WAITING_ROUND_MAX: Duration = Duration::from_secs(60);
/// While a round of so many chunks is fetched, the donor flushes the next.
const OVERLAPPED_CHUNKS_MIN: u64 = 64;
/// It begins once so few are left, which take about as long as a write buffer's drain.
const OVERLAP_CHUNKS: usize = 512;
/// A replica that has not proved too slow for its log plays so many entries sooner than a round ends.
const ENTRIES_LEFT_MAX: u64 = 100;
/// Rounds also end once so many have not been shorter, by a tenth, than all before them. One may have
/// waited for a compaction.
const SETBACKS_MAX: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reason {
    /// The replica cannot play.
    NoStore,
    /// It plays, and does not gain on the log.
    Outrun,
}

impl Reason {
    /// After a round that took no longer, the replica is near enough to serve.
    fn last_round_max(self) -> Duration {
        match self {
            Self::NoStore => Duration::from_millis(300),
            Self::Outrun => Duration::from_millis(150),
        }
    }

    /// The log is played instead, if a round's files would take more than this share of the time in
    /// which they were written.
    fn round_share_max(self) -> f64 {
        match self {
            Self::NoStore => 0.5,
            Self::Outrun => 1.0,
        }
    }
}

struct Transfer<'a> {
    service: &'a Snapshot,
    donor: NodeId,
    handle: CheckpointHandleId,
    reason: Reason,
    pace: Mutex<Pace>,
    found_sound: OnceCell<()>,
}

/// Files that the donor has lent.
struct Round {
    manifest: Manifest,
    /// About when it cut them.
    cut: Instant,
}

/// What has come so far.
struct Received {
    /// `None` once the store has failed to take some.
    files: Option<Box<dyn Incoming>>,
    /// Keeps the log from where the files end.
    pin: TrimPin,
    /// About when the donor cut the last of them.
    cut: Instant,
    /// What came of asking for the next round, while the last was fetched.
    next: Option<Result<Round, String>>,
    /// That is done only so long after the last was cut.
    overlap_after: Duration,
    increments: u32,
    bytes: u64,
    fetching_time: Duration,
}

impl Snapshot {
    pub(super) async fn fetch(
        &self,
        donor: NodeId,
        manifest: Manifest,
        reason: Reason,
    ) -> Result<(), String> {
        let (host, _fetching) = (self.context.host(), self.fetching.lock().await);
        let pace = Mutex::new(Pace::new(self.settings.bytes_per_second_max, host.now()));
        let (handle, found_sound) = (manifest.checkpoint_handle, OnceCell::new());
        let transfer = Transfer { service: self, donor, handle, reason, pace, found_sound };
        let mut received = tokio::select! {
            biased;
            received = transfer.receive(manifest) => received?,
            Err(why) = transfer.until_sound() => return Err(why),
            never = self.keep_probing(donor, &transfer.pace) => match never {},
        };
        let is_rescue = reason == Reason::NoStore || self.is_behind_trim_point();
        if reason == Reason::Outrun && is_rescue {
            // Its own store has moved on since it asked, perhaps past the copy.
            self.context.log().check_store_may_go(donor).await?;
            if !transfer.can_play_on(&received) {
                return Err("the log was trimmed past its copy".into());
            }
        }
        drop(transfer);
        let files = received.files.take().ok_or("its later files could not be stored")?;
        match is_rescue {
            true => self.context.install(files).await.map_err(text)?,
            false => self.context.skip_ahead(files).await.map_err(text)?,
        }
        tracing::info!("installed the snapshot from {donor}");
        host.mark("snapshot.installed");
        self.context.metrics().counter("snapshots_installed", "Snapshots installed").inc();
        Ok(())
    }
}

impl Transfer<'_> {
    async fn receive(&self, manifest: Manifest) -> Result<Received, String> {
        let (context, donor, size) = (&self.service.context, self.donor, manifest.bytes());
        let (host, store, began) = (context.host(), context.store(), context.host().now());
        // Until now the log was kept where it is. What the checkpoint covers may go, and then this
        // node need not backfill it either.
        let pin = context.pin(manifest.position);
        let mut room = self.service.make_room(size, self.reason, self.until_sound()).await?;
        tracing::info!("fetching a snapshot of {size} bytes from {donor}");
        host.mark("snapshot.transfer_begun");
        let files = Some(host.unblock(move || store.receive()).await.map_err(text)?);
        let (next, increments, bytes, fetching_time) = Default::default();
        let (cut, overlap_after) = (began, WAITING_ROUND_MIN);
        let mut received =
            Received { files, pin, cut, next, overlap_after, increments, bytes, fetching_time };
        self.fetch_round(manifest, &mut received, &mut room).await?;
        if let Err(why) = self.fetch_increments(&mut received).await {
            tracing::info!("the rest comes from the log, and not from {donor}: {why}");
            host.mark("snapshot.increments_ended_early");
        }
        self.until_sound().await?;
        Ok(received)
    }

    async fn fetch_increments(&self, received: &mut Received) -> Result<(), String> {
        self.keep_up_until_ready(received).await?;
        let (mut shortest, mut setbacks) = (Duration::MAX, 0);
        loop {
            let covered = self.service.context.host().now() - received.cut;
            setbacks += u32::from(covered > shortest - shortest / 10);
            shortest = shortest.min(covered);
            let is_short = covered <= self.reason.last_round_max() && self.can_play_on(received);
            let may_end = is_short || self.is_near(received) || setbacks >= SETBACKS_MAX;
            if may_end && received.next.is_none() {
                return Ok(());
            }
            received.overlap_after = if may_end { Duration::MAX } else { Duration::ZERO };
            self.fetch_increment(received).await?;
        }
    }

    /// Ends once the donor is found sound, and the new store has merged its files or has had its time.
    async fn keep_up_until_ready(&self, received: &mut Received) -> Result<(), String> {
        let (host, patience) = (self.service.context.host(), self.service.settings.patience);
        let mut sound_since = None;
        loop {
            if self.found_sound.initialized() {
                let waited = host.now() - *sound_since.get_or_insert(host.now());
                if waited > patience || !self.use_files(received, |it| Ok(it.is_merging())).await? {
                    return Ok(());
                }
            }
            let may_wait =
                host.now() - received.cut < self.waiting_round(received) || self.is_near(received);
            match may_wait && received.next.is_none() {
                true => host.sleep(FINDING_PAUSE).await,
                false => self.fetch_increment(received).await?,
            }
        }
    }

    fn waiting_round(&self, received: &Received) -> Duration {
        // The first lets the donor free its checkpoint.
        if received.increments == 0 {
            return WAITING_ROUND_MIN;
        }
        let time =
            self.pace.lock().time_to_log(WAITING_ROUND_CHUNKS * self.service.settings.chunk_bytes);
        time.clamp(WAITING_ROUND_MIN, WAITING_ROUND_MAX)
    }

    /// A pin does not hold while a move has dropped its replica.
    fn can_play_on(&self, received: &Received) -> bool {
        self.service.context.log().trimmed() <= received.pin.position()
    }

    fn is_near(&self, received: &Received) -> bool {
        self.has_little_after(received.pin.position()) && self.can_play_on(received)
    }

    fn has_little_after(&self, position: Position) -> bool {
        self.reason == Reason::NoStore
            && self.service.context.log().committed() <= position + ENTRIES_LEFT_MAX
    }

    async fn borrow_increment(&self, borrowed: u32) -> Result<Round, String> {
        let (context, cut) = (&self.service.context, self.service.context.host().now());
        let borrow = BorrowIncrement { checkpoint_handle: self.handle, borrowed };
        let manifest = tokio::select! {
            biased;
            lent = context.peers().call(self.donor, &borrow, BORROW_WAIT) => lent.map_err(text)??,
            why = self.keep_handle() => return Err(why),
        };
        Ok(Round { manifest, cut })
    }

    async fn fetch_increment(&self, received: &mut Received) -> Result<(), String> {
        let context = &self.service.context;
        let Round { manifest, cut } = match received.next.take() {
            Some(lent) => lent?,
            None => self.borrow_increment(received.increments).await?,
        };
        received.increments += 1;
        let covered = cut - std::mem::replace(&mut received.cut, cut);
        let (bytes, position) = (manifest.bytes(), manifest.position);
        let expected = received.fetching_time.mul_f64(bytes as f64 / received.bytes.max(1) as f64);
        if self.can_play_on(received) && expected > covered.mul_f64(self.reason.round_share_max()) {
            return Err("its files come too slowly".into());
        }
        tracing::info!("fetching {bytes} bytes more, which were written in {covered:.1?}");
        if self.found_sound.initialized() {
            self.service.keep_room(self.reason).await?;
        }
        let mut room = context.quota().budget().claim_store(bytes).await.map_err(text)?;
        self.fetch_round(manifest, received, &mut room).await?;
        received.pin = context.pin(position);
        context.host().mark("snapshot.increment_absorbed");
        Ok(())
    }

    async fn fetch_round(
        &self,
        manifest: Manifest,
        received: &mut Received,
        room: &mut Claim,
    ) -> Result<(), String> {
        let Snapshot { context, settings, .. } = self.service;
        let may_overlap = context.log().cluster_format().has(Feature::RoundsOverlap)
            && manifest.bytes() / OVERLAPPED_CHUNKS_MIN >= settings.chunk_bytes as u64;
        let Received { cut, overlap_after, increments, .. } = *received;
        let (position, nearly_fetched) = (manifest.position, Notify::new());
        let borrowing_next = async {
            may_overlap.then(|| nearly_fetched.notified())?.await;
            if context.host().now() - cut < overlap_after || self.has_little_after(position) {
                return None;
            }
            context.host().mark("snapshot.rounds_overlapped");
            Some(self.borrow_increment(increments).await)
        };
        let taking = self.take_files(manifest, received, room, &nearly_fetched);
        let ((), next) = futures::try_join!(taking, borrowing_next.map(Ok))?;
        received.next = next;
        Ok(())
    }

    async fn take_files(
        &self,
        manifest: Manifest,
        received: &mut Received,
        room: &mut Claim,
        nearly_fetched: &Notify,
    ) -> Result<(), String> {
        tokio::select! {
            biased;
            fetched = self.fetch_files(manifest, received, room, nearly_fetched) => fetched?,
            why = self.keep_handle() => return Err(why),
        }
        // The files may be of use, though the donor is lost meanwhile.
        let keeping_handle = async {
            self.keep_handle().await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            absorbed = self.use_files(received, |files| files.absorb()) => absorbed,
            never = keeping_handle => never,
        }
    }

    async fn until_sound(&self) -> Result<(), String> {
        let asking = async || {
            while !self.ask(&IsSound(self.handle)).await? {
                self.service.context.host().sleep(FINDING_PAUSE).await;
            }
            tracing::info!("{} has passed its audit", self.donor);
            Ok(())
        };
        self.found_sound.get_or_try_init(asking).await.copied()
    }

    /// A handle that goes unused lapses, and one chunk may take long to write. Ends if it is
    /// refused.
    async fn keep_handle(&self) -> String {
        loop {
            self.service.context.host().sleep(self.service.settings.patience / 3).await;
            if let Err(why) = self.ask(&IsSound(self.handle)).await {
                return why;
            }
        }
    }

    async fn fetch_files(
        &self,
        manifest: Manifest,
        received: &mut Received,
        room: &mut Claim,
        nearly_fetched: &Notify,
    ) -> Result<(), String> {
        let host = self.service.context.host();
        let (began, bytes, chunks) = (host.now(), manifest.bytes(), self.chunks_of(manifest));
        let mut chunks_left = chunks.len();
        let (mut unasked, mut in_flight) = (chunks.into_iter().peekable(), FuturesOrdered::new());
        loop {
            while in_flight.len() < CHUNKS_IN_FLIGHT_MAX
                && let Some(next) = unasked.peek()
                && let reservation = host.catch_up_budget().try_reserve(next.length as usize)
                && let Some(chunk) =
                    unasked.next_if(|_| reservation.is_some() || in_flight.is_empty())
            {
                in_flight.push_back(async move {
                    self.ask(&chunk).await.map(|bytes| (chunk.file, bytes, reservation))
                });
            }
            let Some(fetched) = in_flight.next().await else { break };
            let ((file, bytes, _reservation), clock) = (fetched?, host.clone());
            let length = bytes.len();
            host.mark("snapshot.chunk_received");
            room.release(length as u64);
            chunks_left -= 1;
            if chunks_left <= OVERLAP_CHUNKS {
                nearly_fetched.notify_one();
            }
            let appending = self.use_files(received, move |files| {
                let began = clock.now();
                files.append(&file, &bytes).map(|()| clock.now() - began)
            });
            let writing_time = appending.await?;
            let due = self.pace.lock().charge(length, writing_time, host.now());
            if due > host.now() {
                host.sleep_until(due).await;
            }
        }
        received.bytes += bytes;
        received.fetching_time += host.now() - began;
        Ok(())
    }

    /// If `work` fails, or is not waited for, the files are discarded.
    async fn use_files<T: Send + 'static>(
        &self,
        received: &mut Received,
        work: impl FnOnce(&mut dyn Incoming) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, String> {
        let mut files = received.files.take().expect("a transfer ends at its first failure");
        let working = move || work(&mut *files).map(|result| (result, Some(files)));
        let result;
        (result, received.files) =
            self.service.context.host().unblock(working).await.map_err(text)?;
        Ok(result)
    }

    /// An empty file is one empty chunk.
    fn chunks_of(&self, Manifest { checkpoint_handle, files, .. }: Manifest) -> Vec<ReadChunk> {
        let step = self.service.settings.chunk_bytes;
        let chunks_of_file = |(file, size): (String, u64)| {
            (0..size.max(1)).step_by(step).map(move |offset| {
                let length = (size - offset).min(step as u64) as u32;
                ReadChunk { checkpoint_handle, file: file.clone(), offset, length }
            })
        };
        files.into_iter().flat_map(chunks_of_file).collect()
    }

    /// Rides out a broken connection or a short pause, so that the transfer resumes where it was.
    async fn ask<T>(&self, request: &impl Request<Reply = Result<T, String>>) -> Result<T, String> {
        let (Snapshot { context, settings, .. }, donor) = (self.service, self.donor);
        let (host, peers, patience) = (context.host(), context.peers(), settings.patience);
        let deadline = host.now() + patience;
        loop {
            match peers.call(donor, request, settings.answer_wait()).await {
                Ok(reply) => return reply,
                Err(error) if host.now() > deadline || peers.health(donor) == Health::Gone => {
                    return Err(text(error));
                }
                Err(_) => host.mark("snapshot.resumed"),
            }
            host.sleep(RETRY_PAUSE).await;
        }
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.service.context.peers().send(self.donor, &Release(self.handle));
    }
}

fn text(error: impl ToString) -> String {
    error.to_string()
}
