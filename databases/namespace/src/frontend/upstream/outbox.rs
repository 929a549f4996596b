//! What waits to go down one gateway's stream, and the tasks that add to it.
//!
//! Whoever needs both locks takes the hub's first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};
use stratum_host::Task;
use stratum_serving::hub::{self, Subscriptions, Topic};
use stratum_serving::stream::{Broken, ByTurns};

use super::channel::{Channel, METERED_BYTES_FULL};
use crate::frontend::hub::{
    GATEWAY_LABEL, Hub, NoticeWriter, Rules, Subscribed, covers, heaviest_topics,
};
use crate::frontend::mailbox::Outcome;
use crate::frontend::records::{NO_READER, down, put};
use crate::model::Zxid;

/// A gateway that has left so much unread loses its stream. A client whose watches bring megabytes at once
/// is hung up on long before that.
const UNREAD_BYTES_MAX: usize = 256 << 20;
/// No topic is given up for a burst of fewer bytes, however narrow the link is.
const FLOOD_BYTES_MIN: usize = 1 << 20;
/// Topics are given up until they account for this share of the notices, and so is each that has it alone.
const FLOOD_SHARE: f64 = 0.5;

pub(in crate::frontend) struct Outbox {
    /// It wakes the stream's task for all other news too.
    pub(super) notices: Arc<hub::Mailbox<Rules>>,
    contents: Mutex<Contents>,
    /// Of [lone writes](super::lone_writes), by channel.
    outcomes: Mutex<Vec<(u64, Outcome)>>,
    is_winding_down: AtomicBool,
}

#[derive(Default)]
pub(super) struct Contents {
    pub batch: Vec<u8>,
    pub writer: NoticeWriter,
    /// How much of the batch is notices, and how much was at the last look for floods.
    notice_bytes: usize,
    reviewed_bytes: usize,
    /// The batches that have been sealed have all up to here, and those before the last up to there.
    told_until: Zxid,
    pub sent_until: Zxid,
    /// How many `WATCHED` it has been sent, and the last for each topic, until it has heard that.
    watches_told: u64,
    unheard_watches: BTreeMap<Topic, u64>,
    pub delegates: BTreeMap<u64, (Arc<Channel>, Task)>,
    /// How many have ended.
    pub retirements: u64,
    pub questions: BTreeMap<u64, Task>,
    /// How much of the batch is metered output, or is kept for the channels that have been admitted.
    pub metered_bytes: usize,
    /// They wait for room in a batch, each with the bytes of its next piece.
    pub waiting: ByTurns<(Arc<Channel>, usize)>,
}

impl Contents {
    /// Drop it after the lock.
    pub fn remove_delegate(&mut self, channel: u64) -> Option<(Arc<Channel>, Task)> {
        self.waiting.remove(channel).for_each(drop);
        self.delegates.remove(&channel)
    }

    fn admit_waiting(&mut self) {
        self.metered_bytes = 0;
        while self.metered_bytes < METERED_BYTES_FULL
            && let Some((lane, (channel, bytes))) = self.waiting.pop()
        {
            self.waiting.spend(lane, bytes);
            self.metered_bytes += bytes;
            channel.admit();
        }
    }
}

impl Outbox {
    pub(super) fn new(
        Subscribed { notices, zxid, missed, owed }: Subscribed,
        since: Option<Zxid>,
    ) -> Self {
        let mut contents = Contents { told_until: zxid, ..Contents::default() };
        owed.into_iter().for_each(|it| contents.writer.owe(it));
        match missed {
            Some(missed) => {
                missed.iter().for_each(|it| contents.writer.put(&mut contents.batch, it));
                contents.told_until = since.unwrap_or(zxid);
            }
            None => put(&mut contents.batch, down::GAP, 0, &()),
        }
        contents.sent_until = contents.told_until;
        let (outcomes, is_winding_down) = Default::default();
        Self { notices, contents: Mutex::new(contents), outcomes, is_winding_down }
    }

    pub(super) fn add_outcome(&self, channel: u64, outcome: Outcome) {
        self.outcomes.lock().push((channel, outcome));
        self.notices.announce();
    }

    pub(super) fn take_outcomes(&self) -> Vec<(u64, Outcome)> {
        std::mem::take(&mut self.outcomes.lock())
    }

    pub(super) fn credit(&self, channel: u64, bytes: usize) {
        let contents = &mut *self.lock();
        if bytes == NO_READER {
            contents.waiting.remove(channel).for_each(drop);
        }
        contents.delegates.get(&channel).inspect(|it| it.0.credit(bytes));
    }

    /// The writes that have yet to go to the log are left for the gateway's next replica.
    pub(super) fn wind_down(&self) {
        self.is_winding_down.store(true, Relaxed);
        self.lock().delegates.values().for_each(|(channel, _)| channel.wake());
    }

    pub fn is_winding_down(&self) -> bool {
        self.is_winding_down.load(Relaxed)
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock()
    }

    /// Sets a watch of the gateway's `channel`. The hub's lock is held, so it falls between the notices
    /// of the changes that its view shows, and those of later ones.
    pub fn watch(&self, subscriptions: &mut Subscriptions<Rules>, channel: u64, topic: Topic) {
        let contents = &mut *self.lock();
        // A lapse lasts, and so the batch will never be sealed.
        let _ = self.move_notices(contents);
        put(&mut contents.batch, down::WATCHED, channel, &topic);
        contents.watches_told += 1;
        contents.unheard_watches.insert(topic.clone(), contents.watches_told);
        let _has_no_limit = subscriptions.subscribe(&self.notices, GATEWAY_LABEL, topic);
    }

    /// A one-time topic may have fired on its way here. It then costs one more notice.
    pub(super) fn take_slice(&self, hub: &Hub, topics: Vec<Topic>) {
        hub.with_gateways(|_, _, subscriptions| {
            for cover in covers().into_iter().filter(|_| topics.is_empty()) {
                subscriptions.unsubscribe(&self.notices, GATEWAY_LABEL, cover);
            }
            for topic in topics {
                let _has_no_limit = subscriptions.subscribe(&self.notices, GATEWAY_LABEL, topic);
            }
        });
    }

    /// A topic stays if a watch on it is on its way to the gateway.
    pub(super) fn unwatch(&self, hub: &Hub, watches_heard: u64, topics: Vec<Topic>) {
        hub.with_gateways(|_, _, subscriptions| {
            let unheard = &mut self.lock().unheard_watches;
            unheard.retain(|_, number| *number > watches_heard);
            for topic in topics.into_iter().filter(|topic| !unheard.contains_key(topic)) {
                subscriptions.unsubscribe(&self.notices, GATEWAY_LABEL, topic);
            }
        });
    }

    /// Notices share their ACLs, so only a batch shows what they weigh together.
    pub(super) fn encode_notices(&self) -> Result<(), Broken> {
        let contents = &mut *self.lock();
        self.move_notices(contents)?;
        contents.writer.forget_addresses();
        (contents.batch.len() <= UNREAD_BYTES_MAX).then_some(()).ok_or(Broken)
    }

    /// Once more than `bytes_max` of notices wait, it ends the heaviest topics for each quarter more.
    /// Says whether it has ended any.
    pub(super) fn give_up_floods(&self, hub: &Hub, bytes_max: usize) -> Result<bool, Broken> {
        let (bytes_max, mut contents) = (bytes_max.max(FLOOD_BYTES_MIN), self.lock());
        if contents.notice_bytes <= bytes_max.max(contents.reviewed_bytes / 4 * 5) {
            return Ok(false);
        }
        let bytes = contents.notice_bytes;
        // What has come is sent in any case, so nothing is gained unless more keeps coming.
        if std::mem::replace(&mut contents.reviewed_bytes, bytes) == 0 {
            return Ok(false);
        }
        let heaviest = heaviest_topics(&contents.batch)?;
        drop(contents);
        hub.with_gateways(|_, _, subscriptions| {
            let (contents, mut given_up) = (&mut *self.lock(), 0.0);
            self.move_notices(contents)?;
            for (topic, share) in heaviest {
                if (given_up < FLOOD_SHARE || share >= FLOOD_SHARE)
                    && subscriptions.unsubscribe(&self.notices, GATEWAY_LABEL, topic.clone())
                {
                    put(&mut contents.batch, down::GIVEN_UP, 0, &topic);
                    given_up += share;
                }
            }
            Ok(given_up > 0.0)
        })
    }

    fn move_notices(&self, contents: &mut Contents) -> Result<(), Broken> {
        let before = contents.batch.len();
        while let Some((_, posted)) =
            self.notices.take_one(|_, _| true, |_| false).or(Err(Broken))?
        {
            contents.writer.put(&mut contents.batch, &posted);
        }
        contents.notice_bytes += contents.batch.len() - before;
        Ok(())
    }

    /// Completes the batch with all that its output may show, and swaps it for the `empty` one.
    pub(super) fn seal(&self, hub: &Hub, empty: &mut Vec<u8>) -> Result<(), Broken> {
        hub.with_gateways(|zxid, history, _| {
            let contents = &mut *self.lock();
            self.move_notices(contents)?;
            contents.writer.end_batch(&mut contents.batch, &self.notices);
            let Contents { batch, told_until, sent_until, .. } = contents;
            for dismissal in history.dismissals_after(*told_until).ok_or(Broken)? {
                put(batch, down::DISMISSAL, 0, dismissal);
            }
            *sent_until = std::mem::replace(told_until, zxid);
            put(batch, down::PROGRESS, 0, &zxid);
            std::mem::swap(batch, empty);
            (contents.notice_bytes, contents.reviewed_bytes) = (0, 0);
            contents.admit_waiting();
            Ok(())
        })
    }
}
