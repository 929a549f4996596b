//! The task behind a link: it opens streams, hands out replies, and watches for silence.

use std::convert::Infallible;
use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tokio::time::{Instant, sleep, timeout};

use super::Shared;
use super::progress::Observed;
use crate::failure::root_cause;
use crate::pb::{Code, Failure};
use crate::{Batch, ClusterName, Dial, shallow, stub};

/// How often deadlines are checked while calls are in flight. No call has a timer of its own.
const TICK: Duration = Duration::from_millis(25);
/// After this part of the silence that ends a stream, the node is avoided. The stream is kept, for
/// it may only be carrying something large over a slow network.
const QUIET_DIVISOR: u32 = 5;
const REDIAL_PAUSE: Duration = Duration::from_millis(50);
/// With no call to carry, the pause doubles after each failure, up to this.
const PROBE_PAUSE_MAX: Duration = Duration::from_secs(2);
/// A busy node may need longer to get to a new connection than it is given at first.
const SILENCE_DOUBLINGS_MAX: u32 = 2;
const IDLE_MAX: Duration = Duration::from_secs(60);

type Broken = Box<dyn Error + Send + Sync>;

pub(super) struct Driver<D> {
    pub shared: Arc<Shared>,
    pub address: String,
    pub dial: Observed<D>,
    pub silence_max: Duration,
}

impl<D: Dial> Driver<D> {
    pub async fn run(self) {
        // Of streams, since the node was last heard.
        let mut failures = 0;
        loop {
            self.until_wanted(failures).await;
            self.shared.is_open.store(true, Relaxed);
            let (heard, has_answered) = (AtomicBool::new(false), AtomicBool::new(false));
            let first_silence_max =
                self.silence_max.saturating_mul(1 << failures.min(SILENCE_DOUBLINGS_MAX));
            let ended = tokio::select! {
                biased;
                Err(broken) = self.converse(&heard, &has_answered) => Err(broken),
                ended = self.watch(&heard, first_silence_max) => ended,
            };
            self.shared.is_open.store(false, Relaxed);
            if has_answered.into_inner() {
                failures = 0;
            }
            if let Err(broken) = ended {
                if let Some(failure) = broken.downcast_ref().and_then(turned_away) {
                    self.dial.note_failure(&self.address, &failure.message);
                    self.shared.calls.lock().fail_all(&failure);
                }
                self.shared.suspect.store(true, Relaxed);
                let why = root_cause(&*broken);
                self.shared.calls.lock().end_stream(why.into());
                failures += 1;
                sleep(jitter(REDIAL_PAUSE)).await;
            }
        }
    }

    async fn until_wanted(&self, failures: u32) {
        let probe = async {
            let pause = REDIAL_PAUSE * ((1 << failures.min(8)) - 1);
            sleep(jitter(pause.min(PROBE_PAUSE_MAX))).await;
            self.shared.asked.notified().await;
        };
        tokio::select! {
            biased;
            () = self.shared.needed.notified() => {}
            () = probe, if failures > 0 => {}
        }
    }

    async fn converse(
        &self,
        heard: &AtomicBool,
        has_answered: &AtomicBool,
    ) -> Result<Infallible, Broken> {
        let shared = self.shared.clone();
        let stream = shared.calls.lock().stream();
        shared.calls.lock().ping();
        let calls = futures::stream::poll_fn(move |cx| shared.calls.lock().poll_batch(stream, cx));
        let request = tonic::Request::new(calls);
        let mut stub = stub(&self.address, self.dial.clone());
        let mut replies = stub.pipeline(request).await?.into_inner();
        while let Some(batch) = replies.message().await? {
            heard.store(true, Relaxed);
            has_answered.store(true, Relaxed);
            self.shared.was_heard.store(true, Relaxed);
            self.shared.suspect.store(false, Relaxed);
            self.hand_out(batch)?;
        }
        Err("the node ended the stream".into())
    }

    fn hand_out(&self, batch: Batch) -> Result<(), Broken> {
        let decode = |reply: Bytes| Ok((reply.len(), shallow::Reply::decode(reply)?));
        let replies = batch.map(|reply| reply.and_then(decode));
        let replies = replies.collect::<Result<Vec<_>, _>>()?;
        let mut calls = self.shared.calls.lock();
        for (bytes, reply) in replies {
            calls.answer(reply.tag, reply.response.ok_or("a reply was of an unknown kind")?, bytes);
        }
        if calls.is_clogged() {
            return Err("replies came too late for seconds; send less at once".into());
        }
        Ok(())
    }

    /// Ends the stream once it has long been idle, and fails if the node falls silent.
    async fn watch(&self, heard: &AtomicBool, mut silence_max: Duration) -> Result<(), Broken> {
        loop {
            self.watch_until_settled(heard, &mut silence_max).await?;
            let is_idle = timeout(IDLE_MAX, self.shared.needed.notified()).await.is_err();
            let mut calls = self.shared.calls.lock();
            if is_idle && calls.is_settled() {
                calls.end_stream("the link was idle".into());
                return Ok(());
            }
        }
    }

    async fn watch_until_settled(
        &self,
        heard: &AtomicBool,
        silence_max: &mut Duration,
    ) -> Result<(), Broken> {
        // Counted in ticks, so that a pause of this process is not taken for the node's silence.
        let mut silence = Duration::ZERO;
        // The part of it in which not even a piece of a message has moved.
        let mut stall = Duration::ZERO;
        loop {
            sleep(TICK).await;
            let mut calls = self.shared.calls.lock();
            silence = if heard.swap(false, Relaxed) { Duration::ZERO } else { silence + TICK };
            stall =
                if self.dial.take_progress() { Duration::ZERO } else { silence.min(stall + TICK) };
            let is_quiet = silence >= self.silence_max / QUIET_DIVISOR;
            self.shared.suspect.fetch_or(is_quiet, Relaxed);
            calls.expire(Instant::now(), is_quiet);
            if silence.is_zero() {
                *silence_max = self.silence_max;
            } else if stall >= *silence_max {
                return Err(format!("the node said nothing for {silence:?}").into());
            }
            if calls.is_settled() && silence.is_zero() {
                return Ok(());
            }
            // One is enough, since a stream loses nothing. More would only burden a slow node.
            if silence == TICK {
                calls.ping();
            }
        }
    }
}

fn turned_away(status: &tonic::Status) -> Option<Failure> {
    match status.code() {
        tonic::Code::PermissionDenied => Some(Code::Denied.because(status.message())),
        _ => ClusterName::in_refusal(status.message())
            .map(|_| Code::Refused.because(status.message())),
    }
}

/// So that clients which failed together do not come back together.
fn jitter(pause: Duration) -> Duration {
    rand::random_range(pause / 2..=pause)
}

#[cfg(test)]
mod tests {
    use std::io;

    use parking_lot::Mutex;
    use tokio::io::{DuplexStream, duplex};

    use super::*;
    use crate::Link;
    use crate::pb::call::Request;

    /// Notes when it is dialled. It refuses, or else takes the connection and says nothing.
    #[derive(Clone, Default)]
    struct Node {
        is_mute: bool,
        dials: Arc<Mutex<Vec<(Instant, DuplexStream)>>>,
    }

    impl Dial for Node {
        type Connection = DuplexStream;

        async fn dial(&self, _: &str) -> io::Result<DuplexStream> {
            let (ours, theirs) = duplex(1 << 20);
            self.dials.lock().push((Instant::now(), ours));
            if self.is_mute { Ok(theirs) } else { Err(io::ErrorKind::ConnectionRefused.into()) }
        }
    }

    const SECOND: Duration = Duration::from_secs(1);

    /// Makes one call, and then keeps asking whether the node is back.
    async fn ask_for_a_minute(node: &Node) -> Link {
        let link = Link::new("n1:1", node.clone(), SECOND);
        let get = Request::Get(Default::default());
        assert!(link.call(&get, Instant::now() + SECOND).await.is_err());
        for _ in 0..6000 {
            sleep(SECOND / 100).await;
            assert!(link.is_suspect());
        }
        link
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_down_is_probed_ever_more_seldom_but_a_call_does_not_wait_for_that() {
        let node = Node::default();
        let link = ask_for_a_minute(&node).await;
        let dials = node.dials.lock().len();
        assert!((30..70).contains(&dials), "{dials}");
        let (began, get) = (Instant::now(), Request::Get(Default::default()));
        assert!(link.call(&get, began + SECOND).await.is_err());
        assert!(began.elapsed() <= 2 * REDIAL_PAUSE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_slow_to_answer_a_new_connection_is_given_longer() {
        let node = Node { is_mute: true, ..Node::default() };
        ask_for_a_minute(&node).await;
        let dials = node.dials.lock();
        assert!(dials.len() > 5 && dials[2..].windows(2).all(|it| it[1].0 - it[0].0 >= 4 * SECOND));
    }
}
