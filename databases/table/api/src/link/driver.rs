//! The task behind a link: it opens streams, hands out replies, and watches for silence.

use std::convert::Infallible;
use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use prost::Message;
use tokio::time::{Instant, sleep, timeout};

use super::Shared;
use crate::failure::root_cause;
use crate::{Batch, Dial, shallow, stub};

/// How often deadlines are checked while calls are in flight. No call has a timer of its own.
const TICK: Duration = Duration::from_millis(25);
/// After this part of the silence that ends a stream, the node is avoided. The stream is kept, for
/// it may only be carrying something large over a slow network.
const QUIET_DIVISOR: u32 = 5;
const REDIAL_PAUSE: Duration = Duration::from_millis(50);
const IDLE_MAX: Duration = Duration::from_secs(60);

type Broken = Box<dyn Error + Send + Sync>;

pub(super) struct Driver<D> {
    pub shared: Arc<Shared>,
    pub address: String,
    pub dial: D,
    pub silence_max: Duration,
}

impl<D: Dial> Driver<D> {
    pub async fn run(self) {
        loop {
            self.shared.needed.notified().await;
            let heard = AtomicBool::new(false);
            let ended = tokio::select! {
                biased;
                Err(broken) = self.converse(&heard) => Err(broken),
                ended = self.watch(&heard) => ended,
            };
            if let Err(broken) = ended {
                self.shared.suspect.store(true, Relaxed);
                let why = root_cause(&*broken);
                self.shared.calls.lock().end_stream(why.into());
                sleep(REDIAL_PAUSE).await;
            }
        }
    }

    async fn converse(&self, heard: &AtomicBool) -> Result<Infallible, Broken> {
        let shared = self.shared.clone();
        let stream = shared.calls.lock().stream();
        shared.calls.lock().ping();
        let calls = futures::stream::poll_fn(move |cx| shared.calls.lock().poll_batch(stream, cx));
        let request = tonic::Request::new(calls);
        let mut stub = stub(&self.address, self.dial.clone());
        let mut replies = stub.pipeline(request).await?.into_inner();
        while let Some(batch) = replies.message().await? {
            heard.store(true, Relaxed);
            self.shared.suspect.store(false, Relaxed);
            self.hand_out(batch)?;
        }
        Err("the node ended the stream".into())
    }

    fn hand_out(&self, batch: Batch) -> Result<(), Broken> {
        let replies = batch.map(|reply| shallow::Reply::decode(reply?));
        let replies = replies.collect::<Result<Vec<_>, _>>()?;
        let mut calls = self.shared.calls.lock();
        for reply in replies {
            calls.answer(reply.tag, reply.response.ok_or("a reply was of an unknown kind")?);
        }
        Ok(())
    }

    /// Ends the stream once it has long been idle, and fails if the node falls silent.
    async fn watch(&self, heard: &AtomicBool) -> Result<(), Broken> {
        loop {
            self.watch_until_settled(heard).await?;
            let is_idle = timeout(IDLE_MAX, self.shared.needed.notified()).await.is_err();
            let mut calls = self.shared.calls.lock();
            if is_idle && calls.is_settled() {
                calls.end_stream("the link was idle".into());
                return Ok(());
            }
        }
    }

    async fn watch_until_settled(&self, heard: &AtomicBool) -> Result<(), Broken> {
        // Counted in ticks, so that a pause of this process is not taken for the node's silence.
        let mut silence = Duration::ZERO;
        loop {
            sleep(TICK).await;
            let mut calls = self.shared.calls.lock();
            silence = if heard.swap(false, Relaxed) { Duration::ZERO } else { silence + TICK };
            let is_quiet = silence >= self.silence_max / QUIET_DIVISOR;
            self.shared.suspect.fetch_or(is_quiet, Relaxed);
            calls.expire(Instant::now(), is_quiet);
            if silence >= self.silence_max {
                return Err(format!("the node said nothing for {silence:?}").into());
            }
            if calls.is_settled() && silence.is_zero() {
                return Ok(());
            }
            if !silence.is_zero() {
                calls.ping();
            }
        }
    }
}
