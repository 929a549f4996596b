//! One transfer, at its receiver: a checkpoint, and then rounds of what the donor has written since.
//!
//! A round is quicker than the time that it covers, so the rounds shrink, and little of the log is
//! left to play. The store is whole after each, so the loss of the donor then wastes nothing.

use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_net::{Health, Request};
use stratum_stack::{Claim, TrimPin};
use stratum_store::{Incoming, StoreError};
use stratum_types::NodeId;
use tokio::sync::OnceCell;

use super::Snapshot;
use super::messages::{BorrowIncrement, CheckpointHandleId, IsSound, Manifest, ReadChunk, Release};
use super::pace::Pace;
use super::receiver::RETRY_PAUSE;

/// Enough to keep each connection of the bulk lane busy.
const CHUNKS_IN_FLIGHT: usize = 12;
const FINDING_PAUSE: Duration = Duration::from_millis(20);
/// After a round that took no longer, the replica is near enough to serve.
const LAST_ROUND_MAX: Duration = Duration::from_millis(300);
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

/// What has come so far.
struct Received {
    /// `None` once the store has failed to take some.
    files: Option<Box<dyn Incoming>>,
    /// Keeps the log from where the files end.
    pin: TrimPin,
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
            never = self.keep_probing(donor, &transfer.pace) => match never {},
        };
        drop(transfer);
        let files = received.files.take().ok_or("its later files could not be stored")?;
        match reason {
            Reason::NoStore => self.context.install(files).await.map_err(text)?,
            Reason::Outrun => self.context.skip_ahead(files).await.map_err(text)?,
        }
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
        let mut received = Received { files, pin, bytes: 0, fetching_time: Duration::ZERO };
        self.fetch_round(manifest, &mut received, &mut room).await?;
        if let Err(why) = self.fetch_increments(&mut received, began).await {
            tracing::info!("the rest comes from the log, and not from {donor}: {why}");
            host.mark("snapshot.increments_ended_early");
        }
        Ok(received)
    }

    /// `cut` is about when the donor made its checkpoint.
    async fn fetch_increments(
        &self,
        received: &mut Received,
        mut cut: Instant,
    ) -> Result<(), String> {
        let (context, checkpoint_handle) = (&self.service.context, self.handle);
        let (mut shortest, mut setbacks) = (Duration::MAX, 0);
        for absorbed in 0.. {
            let now = context.host().now();
            let covered = now - std::mem::replace(&mut cut, now);
            setbacks += u32::from(covered > shortest - shortest / 10);
            shortest = shortest.min(covered);
            let is_near = self.reason == Reason::NoStore
                && context.log().committed() <= received.pin.position() + ENTRIES_LEFT_MAX;
            // A pin does not hold while a move has dropped its replica.
            let can_play_on = context.log().trimmed() <= received.pin.position();
            if can_play_on && (is_near || covered <= LAST_ROUND_MAX) || setbacks == SETBACKS_MAX {
                break;
            }
            let borrow = BorrowIncrement { checkpoint_handle, absorbed };
            let asking =
                context.peers().call(self.donor, &borrow, self.service.settings.patience / 2);
            let manifest = asking.await.map_err(text)??;
            let (bytes, position) = (manifest.bytes(), manifest.position);
            let expected =
                received.fetching_time.mul_f64(bytes as f64 / received.bytes.max(1) as f64);
            if can_play_on && expected > covered.mul_f64(self.reason.round_share_max()) {
                return Err("its files come too slowly".into());
            }
            tracing::info!("fetching {bytes} bytes more, which were written in {covered:.1?}");
            let mut room = context.quota().budget().claim_store(bytes).await.map_err(text)?;
            self.fetch_round(manifest, received, &mut room).await?;
            received.pin = context.pin(position);
            context.host().mark("snapshot.increment_absorbed");
        }
        Ok(())
    }

    async fn fetch_round(
        &self,
        manifest: Manifest,
        received: &mut Received,
        room: &mut Claim,
    ) -> Result<(), String> {
        tokio::select! {
            biased;
            fetched = self.fetch_files(manifest, received, room) => fetched?,
            why = self.keep_handle() => return Err(why),
        }
        self.service.checkpoint_arrived.notify_waiters();
        // Nothing more is needed of a donor that has been found sound.
        let keeping_handle = async {
            self.keep_handle().await;
            std::future::pending().await
        };
        let absorbing = self.use_files(received, |files| files.absorb());
        tokio::select! {
            biased;
            both = futures::future::try_join(self.until_sound(), absorbing) => both.map(drop),
            never = keeping_handle => never,
        }
    }

    async fn until_sound(&self) -> Result<(), String> {
        let asking = async || {
            while !self.ask(&IsSound(self.handle)).await? {
                self.service.context.host().sleep(FINDING_PAUSE).await;
            }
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
    ) -> Result<(), String> {
        let host = self.service.context.host();
        let (began, bytes) = (host.now(), manifest.bytes());
        let mut chunks = futures::stream::iter(self.chunks_of(manifest))
            .map(async |chunk| self.ask(&chunk).await.map(|bytes| (chunk.file, bytes)))
            .buffered(CHUNKS_IN_FLIGHT);
        while let Some(fetched) = chunks.next().await {
            let ((file, bytes), clock) = (fetched?, host.clone());
            let length = bytes.len();
            host.mark("snapshot.chunk_received");
            room.release(length as u64);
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
            match peers.call(donor, request, patience / 2).await {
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
