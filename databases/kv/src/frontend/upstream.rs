//! Serves gateways from this node's replica.
//!
//! Each question is answered in a task of its own, at its client's expense. Large answers go down in
//! parts and by turns, so that small ones and the [news](Follower) pass them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use stratum_access::{Account, Charge};
use stratum_host::{Instant, Task};
use stratum_serving::stream::{Broken, Payers, Record, Responder, Upstream, put_record, records};
use stratum_stack::Readiness;
use stratum_types::wire;
use tokio::sync::{mpsc, watch};

use super::local::Local;
use super::questions::{Answering, Numbered, encode_outcome};
use super::records::{Payer, down, up};
use super::watch::{Follower, History};
use super::{Frontend, Route, overloaded};

const PART_BYTES: usize = 64 << 10;
/// A batch takes no more of the large answers than this.
const PARTS_PER_BATCH: usize = 8;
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
            small: Vec::new(),
            large: VecDeque::new(),
        })
    }
}

struct Stream {
    all: Arc<Gateways>,
    follower: Follower,
    _senses_staleness: watch::Receiver<()>,
    /// The questions whose answers have not been sent whole, by channel.
    open: BTreeMap<u64, Task>,
    answer: mpsc::UnboundedSender<Answer>,
    answers: mpsc::UnboundedReceiver<Answer>,
    small: Vec<Answer>,
    large: VecDeque<Answer>,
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
        let Answering { is_read, encoded } = match kind {
            History::KIND => {
                Answering::new(self.follower.subscribe_for(wire::decode_message(body)?), local)
            }
            _ => Answering::of_record(kind, body, local)?,
        };
        let admission = account.try_hold(QUESTION_BYTES + QUESTION_COPIES * body.len());
        let (host, answer, payer) = (&self.all.local.host, self.answer.clone(), account.clone());
        let answering = async move {
            let made = match admission {
                Ok(_charge) => Some(encoded.await),
                Err(_) => None,
            };
            let made = made.filter(|it| !is_read || payer.check_room_for(it.len()).is_ok());
            let unsent = made.unwrap_or_else(|| encode_outcome::<()>(Err(overloaded())));
            let _charge = payer.hold(unsent.len());
            let _ = answer.send(Answer { channel, unsent: unsent.into(), _charge });
        };
        self.open.insert(channel, host.spawn(account.schedule(host, answering)));
        Ok(())
    }

    /// Gives the answer back if some of it is left.
    fn send_part(&mut self, mut answer: Answer, batch: &mut Vec<u8>) -> Option<Answer> {
        self.open.contains_key(&answer.channel).then_some(())?;
        let bytes = answer.unsent.len().min(PART_BYTES);
        let is_last = bytes == answer.unsent.len();
        put_record(batch, if is_last { down::ANSWER } else { down::PART }, answer.channel, |it| {
            if !is_last {
                it.put_u64_le(answer.unsent.len() as u64);
            }
            it.extend_from_slice(&answer.unsent[..bytes]);
        });
        if is_last {
            self.open.remove(&answer.channel);
            return None;
        }
        answer.unsent.advance(bytes);
        Some(answer)
    }
}

impl Responder for Stream {
    fn take(&mut self, batch: Bytes) -> Result<(), Broken> {
        for record in records(&batch) {
            match record.kind {
                up::WITHDRAW => drop(self.open.remove(&record.channel)),
                up::UNSUBSCRIBE => self.follower.unsubscribe(wire::decode_message(record.body)?),
                _ => self.begin(record)?,
            }
        }
        Ok(())
    }

    fn work(&mut self, context: &mut Context) -> Result<bool, Broken> {
        while let Poll::Ready(Some(answer)) = self.answers.poll_recv(context) {
            match answer.unsent.len() <= PART_BYTES {
                true => self.small.push(answer),
                false => self.large.push_back(answer),
            }
        }
        if !self.large.is_empty() {
            context.waker().wake_by_ref();
        }
        Ok(self.follower.has_news(context) || !(self.small.is_empty() && self.large.is_empty()))
    }

    fn seal(&mut self, batch: &mut Vec<u8>) -> Result<(), Broken> {
        self.follower.write_news(batch).map_err(|_| Broken)?;
        for answer in std::mem::take(&mut self.small) {
            self.send_part(answer, batch);
        }
        for _ in 0..PARTS_PER_BATCH {
            let rest = self.large.pop_front().and_then(|answer| self.send_part(answer, batch));
            self.large.extend(rest);
        }
        Ok(())
    }

    fn is_settled(&self) -> bool {
        self.open.is_empty()
    }
}
