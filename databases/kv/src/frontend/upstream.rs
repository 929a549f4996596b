//! Serves gateways from this node's replica.
//!
//! Each question is answered in a task of its own, at its client's expense. Answers go down by turns, and
//! large ones in parts, so that others and the [news](Follower) pass them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use stratum_access::{Account, Charge};
use stratum_host::{Instant, Task};
use stratum_serving::stream::{
    BATCH_BYTES, Broken, ByTurns, Lane, Payers, Record, Responder, Upstream, put_record, records,
};
use stratum_stack::Readiness;
use stratum_types::wire;
use tokio::sync::{mpsc, watch};

use super::local::Local;
use super::questions::{Answering, Numbered, encode_outcome};
use super::records::{Payer, down, up};
use super::watch::{Follower, History};
use super::{Frontend, Route, overloaded};

const PART_BYTES: usize = BATCH_BYTES;
/// A batch has so much of the answers, or as much as of news if that is more.
const ANSWER_BYTES_FULL: usize = 2 * BATCH_BYTES;
/// What a question takes besides its bytes: its task, its account and its timer.
const QUESTION_BYTES: usize = 2 << 10;
/// A question is held as it was decoded, and again as a proposal or as a copy for another thread.
const QUESTION_COPIES: usize = 2;

struct Gateways {
    local: Local,
    payers: Payers,
    /// When the replica was last found to hear of changes.
    in_touch_at: Mutex<Instant>,
}

impl Frontend {
    /// Serves gateways from this frontend's replica, until it is dropped.
    pub async fn serve_gateways(&self, payers: Payers) {
        let Route::Direct(local) = &self.route else { return };
        let gateways = Gateways { local: local.clone(), payers, in_touch_at: Mutex::default() };
        local.served().serve_gateways(local.handle.clone(), Arc::new(gateways)).await;
    }
}

impl Upstream for Gateways {
    type Responder = Stream;

    fn payers(&self) -> &Payers {
        &self.payers
    }

    fn can_resume(&self, _: u64) -> bool {
        true
    }

    /// A renewal is answered only once it has counted. So this vouches for the news instead.
    fn confirmed(&self) -> Instant {
        let is_deaf = |it: &Readiness| it.watches.is_err() || it.views.is_err();
        let mut in_touch_at = self.in_touch_at.lock();
        if !self.local.handle.replica().was_found(is_deaf) {
            *in_touch_at = self.local.host.now();
        }
        *in_touch_at
    }

    fn open(self: Arc<Self>, opening: &[u8]) -> Result<Stream, Broken> {
        let (answer, answers) = mpsc::unbounded_channel();
        Ok(Stream {
            follower: Follower::open(self.local.clone(), wire::decode_message(opening)?),
            _senses_staleness: self.local.pinned.cut_offs(),
            all: self,
            open: BTreeMap::new(),
            answer,
            answers,
            control: Vec::new(),
            waiting: ByTurns::default(),
        })
    }
}

struct Stream {
    all: Arc<Gateways>,
    follower: Follower,
    _senses_staleness: watch::Receiver<()>,
    /// The questions whose answers have not been sent whole, by channel.
    open: BTreeMap<u64, Open>,
    answer: mpsc::UnboundedSender<Answer>,
    answers: mpsc::UnboundedReceiver<Answer>,
    control: Vec<Answer>,
    waiting: ByTurns<Answer>,
}

struct Open {
    is_read: bool,
    is_control: bool,
    lane: Lane,
    /// Whether some part of its answer has gone.
    has_begun: bool,
    _answering: Task,
}

struct Answer {
    channel: u64,
    unsent: Bytes,
    _charge: Charge,
}

impl Stream {
    fn begin(&mut self, Record { kind, channel, body }: Record) -> Result<(), Broken> {
        let (payer, body) = wire::decode_message_prefix::<Payer>(body)?;
        let account = match payer.name.is_empty() {
            true => Account::UNLIMITED,
            false => self.all.payers.open_account(&payer.name, payer.has_certificate),
        };
        let local = self.all.local.by(&account);
        let Answering { is_read, is_control, encoded } = match kind {
            History::KIND => {
                Answering::new(self.follower.subscribe_for(wire::decode_message(body)?), local)
            }
            _ => Answering::of_record(kind, body, local)?,
        };
        let admission = account.try_hold(QUESTION_BYTES + QUESTION_COPIES * body.len());
        let lane = Lane::new(&payer.name, channel);
        let (host, answer, payer) = (&self.all.local.host, self.answer.clone(), account.clone());
        let answering = async move {
            let send = |made: Option<Vec<u8>>| {
                let unsent = made.unwrap_or_else(|| encode_outcome::<()>(Err(overloaded())));
                let _charge = payer.hold(unsent.len());
                let _ = answer.send(Answer { channel, unsent: unsent.into(), _charge });
            };
            let making = async {
                let made = match admission {
                    Ok(_charge) => Some(encoded.await),
                    Err(_) => None,
                };
                send(made.filter(|it| !is_read || payer.check_room_for(it.len()).is_ok()));
                std::future::pending().await
            };
            // The refusal takes the place of an answer that still waits.
            tokio::select! {
                biased;
                () = making => {}
                () = payer.until_evicted(), if is_read => send(None),
            }
        };
        let _answering = host.spawn(account.schedule(host, answering));
        self.open.insert(channel, Open { is_read, is_control, lane, has_begun: false, _answering });
        Ok(())
    }

    fn take_answers(&mut self, context: &mut Context) {
        while let Poll::Ready(Some(answer)) = self.answers.poll_recv(context) {
            match self.open.get(&answer.channel).filter(|it| !it.has_begun) {
                Some(Open { is_control: true, .. }) => {
                    self.open.remove(&answer.channel);
                    self.control.push(answer);
                    context.waker().wake_by_ref();
                }
                Some(&Open { lane, .. }) => {
                    self.waiting.remove(answer.channel).for_each(drop);
                    self.waiting.push(lane, answer);
                }
                None => {}
            }
        }
    }

    fn send_part(&mut self, lane: Lane, mut answer: Answer, batch: &mut Vec<u8>) {
        let (bytes, before) = (answer.unsent.len().min(PART_BYTES), batch.len());
        let is_last = bytes == answer.unsent.len();
        put_record(batch, if is_last { down::ANSWER } else { down::PART }, answer.channel, |it| {
            if !is_last {
                it.put_u64_le(answer.unsent.len() as u64);
            }
            it.extend_from_slice(&answer.unsent[..bytes]);
        });
        self.waiting.spend(lane, batch.len() - before);
        if is_last {
            self.open.remove(&answer.channel);
        } else {
            self.open.get_mut(&answer.channel).expect("only an open one waits").has_begun = true;
            answer.unsent.advance(bytes);
            self.waiting.push(lane, answer);
        }
    }
}

impl Responder for Stream {
    fn take(&mut self, batch: Bytes) -> Result<(), Broken> {
        for record in records(&batch) {
            match record.kind {
                up::WITHDRAW => {
                    self.open.remove(&record.channel);
                    self.waiting.remove(record.channel).for_each(drop);
                }
                up::UNSUBSCRIBE => self.follower.unsubscribe(wire::decode_message(record.body)?),
                _ => self.begin(record)?,
            }
        }
        Ok(())
    }

    fn write_control(&mut self, control: &mut Vec<u8>, _: Instant) -> Result<(), Broken> {
        for Answer { channel, unsent, .. } in self.control.drain(..) {
            put_record(control, down::ANSWER, channel, |it| it.extend_from_slice(&unsent));
        }
        Ok(())
    }

    fn work(&mut self, context: &mut Context, _: bool) -> Result<bool, Broken> {
        self.take_answers(context);
        Ok(self.follower.has_news(context) || !self.waiting.is_empty())
    }

    fn seal(&mut self, batch: &mut Vec<u8>) -> Result<(), Broken> {
        self.follower.write_news(batch).map_err(|_| Broken)?;
        let full = batch.len() + batch.len().max(ANSWER_BYTES_FULL);
        while batch.len() < full
            && let Some((lane, answer)) = self.waiting.pop()
        {
            self.send_part(lane, answer, batch);
        }
        Ok(())
    }

    fn held_bytes(&self) -> usize {
        self.follower.held_bytes()
    }

    /// A write could be repeated too, but its first answer may be forgotten by then.
    fn is_settled(&self) -> bool {
        self.open.values().all(|it| it.is_read)
    }
}
