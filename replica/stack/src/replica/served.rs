//! A database as a level of the stack. Its commands are metered, reviewed and taken back here.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_types::wire;

use super::levels::Machine;
use super::sweep::Finding;
use crate::change_log;
use crate::database::Response;
use crate::entry::unreadable;
use crate::feed::Feeds;
use crate::holds;
use crate::job_rows::JobFilter;
use crate::review::Review;
use crate::state::{Overrun, WantedRows, work};
use crate::testing::{Observed, Observer};
use crate::{
    Abort, Applied, Database, DatasetId, Effect, Entry, FailureKind, Fault, Feature, LayerTxn,
    Ownership, Place, Read, Tag, Txn, Upcoming, View, Work,
};

/// Short answers take turns in one buffer of this size, since most are dropped at once.
const ANSWERS_BYTES: usize = 1 << 10;
const SHORT_ANSWER_BYTES_MAX: usize = ANSWERS_BYTES / 4;

pub(crate) struct Served<D: Database> {
    database: D,
    observer: Option<Observer<D>>,
    output: Mutex<Output<D::Event>>,
    pub feeds: Arc<Feeds<D::Event>>,
}

/// That of the apply batch being applied.
struct Output<Event> {
    events: Vec<Event>,
    logged_keys: Vec<Bytes>,
    answers: BytesMut,
}

impl<Event> Default for Output<Event> {
    fn default() -> Self {
        let answers = BytesMut::with_capacity(ANSWERS_BYTES);
        Self { events: Vec::new(), logged_keys: Vec::new(), answers }
    }
}

type ResponseOf<D> = Response<<D as Database>::Reply, <D as Database>::Rejection>;
type Attempt<D> = Result<<D as Database>::Reply, Abort<<D as Database>::Rejection>>;

impl<D: Database> Served<D> {
    pub fn new(database: D, observer: Option<Observer<D>>) -> Self {
        Self { database, observer, output: Mutex::default(), feeds: Arc::new(Feeds::new()) }
    }
}

/// A command as the log has it, for [`Database::decode_and_apply`].
pub struct Encoded<'a, D: Database> {
    served: &'a Served<D>,
    txn: &'a mut LayerTxn,
    entry: Entry<'a>,
}

impl<'a, D: Database> Encoded<'a, D> {
    /// Decodes it as `C`, which must have the encoding of the database's `Command`, and may borrow.
    /// The two functions must do what [`Sharded::place_of`](crate::Sharded::place_of) and [`Database::apply`] would.
    pub fn apply_as<C: Deserialize<'a>>(
        self,
        place_of: impl Fn(&C) -> Option<Place>,
        apply: impl FnOnce(&mut Txn, C, &mut Vec<D::Event>) -> Attempt<D>,
    ) -> Applied {
        let Self { served, txn, entry } = self;
        let ((encoded, index), Entry { has_proposer, is_trial, review, .. }) =
            (entry.as_command(), entry);
        // Bytes that are left over are refused. They are a field that a newer build added, and to
        // ignore it would be to apply something else than that build does.
        let command = wire::decode_as::<D::Command, C>(encoded).map_err(unreadable)?;
        if !txn.ownership().admits::<D>(|| place_of(&command)) {
            let why = "this shard no longer has this, after a split or a drop; send it again";
            return Ok(Err(FailureKind::Moved.because(why)));
        }
        if has_proposer && txn.ownership().is_closed {
            let why = "this instance is being dropped, and takes no more writes";
            return Ok(Err(FailureKind::Unavailable.because(why)));
        }
        if let Err(refusal) = txn.check_not_outdated(|| place_of(&command)) {
            return Ok(Err(refusal));
        }
        if let Some(Err(rejection)) = review.filter(|_| !txn.is_promised).map(Review::admit) {
            return Ok(Err(rejection));
        }
        if txn.holds().is_some() && place_of(&command).is_some_and(|place| txn.is_held(place)) {
            return Ok(Err(holds::held()));
        }
        let Output { events, logged_keys, answers } = &mut *served.output.lock();
        let (mark, earlier_events) = (txn.mark(), events.len());
        txn.meter.begin_command(encoded.len(), has_proposer);
        let response =
            respond::<D>(txn, has_proposer, events, |txn, events| apply(txn, command, events))?;
        let response_bytes = wire::size(&response);
        let _ = txn.spend(work::of_bytes(encoded.len() + response_bytes));
        let overrun = txn.meter.end_command().err();
        let refusal = txn.refusal.take();
        let is_accepted = overrun.is_none() && matches!(response, Response::Replied(_));
        let is_rejected = overrun.is_none() && matches!(response, Response::Rejected(_));
        let lack_of_room = txn.lack_of_room.take().filter(|_| is_rejected);
        let effect = Effect {
            database: D::NAME,
            is_trial: is_trial && txn.has(Feature::ReviewsFollowCommits),
            tag: const { Tag::of(D::NAME) },
            txn,
            since: mark,
        };
        let veto = match lack_of_room {
            Some(why) => Some(FailureKind::DiskFull.because(why)),
            None if txn.is_promised => {
                review.inspect(|it| it.inform(&effect));
                None
            }
            None => review.filter(|_| is_accepted).and_then(|it| it.approve(&effect).err()),
        };
        let veto = refusal.or(veto);
        let is_accepted = is_accepted && veto.is_none();
        assert!(
            is_accepted || !txn.is_promised,
            "{} rejects a transaction's part that it accepted",
            D::NAME
        );
        if !is_accepted || is_trial {
            txn.roll_back(mark);
            events.truncate(earlier_events);
            txn.logged_keys.clear();
        }
        logged_keys.append(&mut txn.logged_keys);
        let outcome = match overrun {
            _ if let Some(veto) = veto => Err(veto),
            Some(Overrun::Postponed) => Err(FailureKind::Postponed.because("")),
            Some(Overrun::Rejected) => Ok(wire::encode(&ResponseOf::<D>::OverBudget)),
            None => Ok(encode_answer(&response, response_bytes, answers)),
        };
        if let Some(observe) = served.observer.as_ref().filter(|_| !is_trial) {
            let (outcome, events) = (&outcome, &events[earlier_events..]);
            observe(&Observed { command: encoded, index, outcome, events, txn, began: mark });
        }
        Ok(outcome)
    }
}

fn respond<D: Database>(
    txn: &mut Txn,
    has_proposer: bool,
    events: &mut Vec<D::Event>,
    apply: impl FnOnce(&mut Txn, &mut Vec<D::Event>) -> Attempt<D>,
) -> Result<ResponseOf<D>, Fault> {
    let (mark, earlier_events) = (txn.mark(), events.len());
    // One that has no budget at all is not begun.
    let applied = match txn.spend(1) {
        Ok(()) => apply(txn, events),
        Err(fault) => Err(fault.into()),
    };
    let applied = applied.and_then(|reply| {
        change_log::capture::<D>(txn, mark, !has_proposer && !txn.is_promised)?;
        Ok(reply)
    });
    let _ = txn.spend(work::EVENT * events.len().saturating_sub(earlier_events) as Work);
    match applied {
        Ok(reply) => Ok(Response::Replied(reply)),
        Err(Abort::Rejected(rejection)) => Ok(Response::Rejected(rejection)),
        Err(Abort::Fault(Fault::OverBudget)) => Ok(Response::OverBudget),
        Err(Abort::Fault(fault)) => Err(fault),
    }
}

fn encode_answer(answer: &impl Serialize, size: usize, answers: &mut BytesMut) -> Bytes {
    if size > SHORT_ANSWER_BYTES_MAX {
        return wire::encode(answer);
    }
    answers.resize(size, 0);
    wire::encode_at(answer, answers);
    answers.split().freeze()
}

impl<D: Database> Machine for Served<D> {
    fn apply(&self, txn: &mut LayerTxn, entry: Entry) -> Applied {
        self.database.decode_and_apply(Encoded { served: self, txn, entry })
    }

    fn load(&self, view: &View) -> Result<(), Fault> {
        wire::declare_stored::<D::Command>();
        wire::declare_stored::<ResponseOf<D>>();
        *self.output.lock() = Output::default();
        self.announce_gap(view);
        Ok(())
    }

    fn look_ahead<'a>(&self, command: &'a [u8], wanted: &mut WantedRows) -> Option<&'a [u8]> {
        if D::PREFETCHES_ROWS || !wanted.is_for_prefetch {
            D::look_ahead(Upcoming::new(command, wanted));
        }
        None
    }

    fn is_database(&self) -> bool {
        true
    }

    fn judge_key(&self, ownership: &Ownership, key: &[u8]) -> Finding {
        Finding::of::<D>(ownership, key)
    }

    fn data_prefixes(&self, dataset: Option<DatasetId>) -> Vec<Vec<u8>> {
        D::SHARDING.data_prefixes(dataset)
    }

    fn bytes_held(&self, view: &View) -> Result<Option<u64>, Fault> {
        D::SHARDING.bytes_held(view)
    }

    fn job_filter(&self, step: &[u8]) -> Result<JobFilter, Fault> {
        let step = wire::decode_as::<D::Command, D::Command>(step).map_err(unreadable)?;
        Ok(Box::new(move |key, value| D::job_wants(&step, key, value)))
    }

    fn is_untouched(&self, view: &View, dataset: DatasetId) -> Result<bool, Fault> {
        D::SHARDING.is_untouched(view, dataset)
    }

    fn on_loss(&self, txn: &mut LayerTxn, floor: u64, datasets: &[DatasetId]) -> Result<(), Fault> {
        if txn.ownership().hosts::<D>() { D::on_loss(txn, floor, datasets) } else { Ok(()) }
    }

    fn has_events(&self) -> bool {
        let output = self.output.lock();
        !(output.events.is_empty() && output.logged_keys.is_empty()) && self.feeds.are_awaited()
    }

    fn announce(&self, view: &View) {
        let Output { events, logged_keys: keys, .. } = &mut *self.output.lock();
        if !events.is_empty() || !keys.is_empty() {
            self.feeds.publish(view, events.drain(..).collect(), keys.drain(..).collect(), false);
        }
    }

    fn set_muted(&self, is_muted: bool) {
        self.feeds.is_muted.store(is_muted, SeqCst);
    }

    fn announce_gap(&self, view: &View) {
        self.feeds.publish(view, Arc::default(), Arc::default(), true);
    }
}
