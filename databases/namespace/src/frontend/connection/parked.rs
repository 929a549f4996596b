//! Reads that wait for their session's earlier writes, and let the requests after them go ahead.
//!
//! A read is parked once it has passed its barrier, with the answer that it has at that moment. It
//! takes effect at that moment or just after the write before it, whichever is later. Every write
//! after it is proposed after that moment and applied after that write, so the order sent holds.
//!
//! That may be between two steps of a session's end, and a parked read cannot wait for the last. So
//! no read is parked of a node that such an end could change.

use std::collections::VecDeque;

use stratum_stack::Abort;

use super::Connection;
use super::reads::Disk;
use crate::frontend::hangup::Hangup;
use crate::frontend::hub::{CLAIM_BYTES, Claim, Difference, Hub, Moment};
use crate::frontend::queries::weight;
use crate::machine::NodeImage;
use crate::model::acl::{Credentials, permission::READ};
use crate::model::{Code, SessionId, Stat, Zxid};
use crate::protocol::Query;
use crate::protocol::reply::Found;

const BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub(super) struct ParkedReads {
    reads: VecDeque<ParkedRead>,
    bytes: usize,
}

struct ParkedRead {
    xid: i32,
    /// How many of the connection's writes come before it.
    writes_before: u64,
    wants_data: bool,
    credentials: Credentials,
    /// The answer as of `zxid`. Both are final once the claim has been released.
    answer: Result<Found, Code>,
    zxid: Zxid,
    claim: Option<Claim>,
    bytes: usize,
}

impl ParkedReads {
    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether some read no longer waits for any write.
    pub fn is_due(&self, writes_answered: u64) -> bool {
        self.reads.front().is_some_and(|read| read.writes_before <= writes_answered)
    }

    /// For a connection that is ending.
    pub fn abandon(&mut self, hub: &Hub) {
        for claim in self.reads.drain(..).filter_map(|read| read.claim) {
            let _ = hub.release(claim, Zxid::default());
        }
    }
}

impl ParkedRead {
    /// Moves the answer on to `zxid`, if that is later.
    fn settle(&mut self, hub: &Hub, zxid: Zxid) -> Result<(), Hangup> {
        let Some(claim) = self.claim.take() else { return Ok(()) };
        self.zxid = self.zxid.max(zxid);
        self.answer = match hub.release(claim, self.zxid)? {
            Difference::Unchanged => return Ok(()),
            Difference::Deleted => Err(Code::NoNode),
            Difference::Became(image) if self.wants_data => self.data_of(image)?,
            Difference::Became(image) => {
                image.acl.check(&self.credentials, READ).map(|()| Found::Stat(image.stat))
            }
        };
        Ok(())
    }

    fn data_of(&self, image: NodeImage) -> Result<Result<Found, Code>, Hangup> {
        let NodeImage { stat, acl, data } = image;
        let data = match (data, &self.answer) {
            (Some(data), _) => data,
            (None, Ok(Found::Data(same, before))) if before.mzxid == stat.mzxid => same.clone(),
            // The version that set the data has been dropped.
            (None, _) => return Err(Hangup::TooSlow),
        };
        Ok(acl.check(&self.credentials, READ).map(|()| Found::Data(data, stat)))
    }
}

/// Whether the end of another session could change the node.
fn may_depend_on_others(stat: &Stat, reader: SessionId) -> bool {
    stat.num_children > 0 || ![0, reader.0].contains(&stat.ephemeral_owner)
}

impl Connection<'_> {
    /// Parks a read that is fresh and sets no watch. It declines unless that is of one node, which
    /// is in memory, and there is room.
    pub(super) fn try_park(&mut self, xid: i32, query: &Query) -> Result<bool, Hangup> {
        let (Query::Data(path) | Query::Exists(path)) = query else { return Ok(false) };
        if self.calls.writes.are_large() || !self.socket.has_room() {
            return Ok(false);
        }
        let hub = &self.frontend.hub;
        let (Moment { view, zxid, ending }, claim) = hub.claim(path)?;
        let credentials = self.credentials.clone();
        let answer = match Disk::Avoided.read(&view, |it| self.answer(it, query)) {
            _ if !ending.is_empty() => None,
            Ok(Ok(Found::Stat(stat) | Found::Data(_, stat)))
                if may_depend_on_others(&stat, self.epoch.session) =>
            {
                None
            }
            Ok(Ok(found)) => Some(Ok(found)),
            Ok(Err(Abort::Rejected(Code::NoNode))) => Some(Err(Code::NoNode)),
            _ => None,
        };
        let answer_bytes: usize = answer.iter().flatten().map(weight).sum();
        let bytes = CLAIM_BYTES + path.len() + credentials.bytes() + answer_bytes;
        let Some(answer) = answer.filter(|_| self.calls.parked.bytes + bytes <= BYTES_MAX) else {
            return hub.release(claim, zxid).map(|_| false);
        };
        self.frontend.host().mark("namespace.read_parked");
        self.calls.parked.bytes += bytes;
        self.calls.parked.reads.push_back(ParkedRead {
            xid,
            writes_before: self.calls.writes.begun(),
            wants_data: matches!(query, Query::Data(_)),
            credentials,
            answer,
            zxid,
            claim: Some(claim),
            bytes,
        });
        self.charge();
        Ok(true)
    }

    /// Replies to the reads that no unanswered write precedes, and says whether all of them are gone.
    /// One whose answer has outgrown its charge waits until the socket has room.
    pub(super) fn reply_to_parked(&mut self) -> Result<bool, Hangup> {
        while self.calls.parked.is_due(self.calls.writes.answered())
            && let Some(mut read) = self.calls.parked.reads.pop_front()
        {
            let zxid = self.calls.writes.last_zxid.max(self.last_notified);
            read.settle(&self.frontend.hub, zxid)?;
            if read.answer.as_ref().map_or(0, weight) > read.bytes && self.socket.is_congested() {
                self.calls.parked.reads.push_front(read);
                return Ok(false);
            }
            self.calls.parked.bytes -= read.bytes;
            self.reply(read.xid, read.zxid, read.answer)?;
        }
        if self.calls.parked.is_empty() {
            self.calls.parked.reads = VecDeque::new();
        }
        Ok(true)
    }
}
