//! The reads that a stream's own task answers, many from one view: of one node, in memory, and small.

use stratum_serving::stream::{Broken, put_record};
use stratum_stack::{Abort, View};

use super::Stream;
use crate::frontend::connection::Disk;
use crate::frontend::hub::Moment;
use crate::frontend::listings::Listings;
use crate::frontend::queries::{Reader, watch_set_by, weight};
use crate::frontend::records::{Call, Caller, down};
use crate::model::{Code, SessionId, Zxid};
use crate::protocol::jute::Encode;
use crate::protocol::reply::{self, Found};
use crate::protocol::{Kind, Query, Request, Tagged};
use crate::tree::Node;

impl Stream {
    /// Gives the bytes of its answer, if it has answered. A read that sets a watch moves the `moment` on to the newest.
    pub(super) fn try_lookup(
        &self,
        (moment, listings): (&mut Moment, &Listings),
        channel: u64,
        call: &Call,
    ) -> Result<Option<usize>, Broken> {
        if Kind::of(call.frame)? != Kind::Lookup || !moment.ending.is_empty() {
            return Ok(None);
        }
        let Tagged { xid, request: Request::Read { query, watch } } =
            Tagged::decode(call.frame, false)?
        else {
            return Ok(None);
        };
        if let (Query::Data(path), false) = (&query, watch) {
            let mut replied = None;
            let is_plain = Node::lend_if_plain(&moment.view, path, |data, stat| {
                let reply = || self.reply(channel, xid, moment.zxid, Ok((data, stat)));
                replied = (data.len() <= call.room).then(reply);
            });
            if is_plain {
                return Ok(replied);
            }
        }
        let caller = Caller::decode(call.caller)?;
        let (session, who) = (caller.epoch.session, &caller.credentials()?);
        let read = |view: &View, ending: &[SessionId]| -> Option<Result<Found, Code>> {
            let answer = |view: &View| Reader { view, session, who, listings }.answer(&query);
            match ending.is_empty().then(|| Disk::Avoided.read(view, answer))?.ok()? {
                Ok(found) => (weight(&found) <= call.room).then_some(Ok(found)),
                Err(Abort::Rejected(code)) => Some(Err(code)),
                Err(Abort::Fault(_)) => None,
            }
        };
        let answer = if watch {
            let looked = self.frontend.hub.at_moment(|view, clients| {
                let answer = read(view, clients.ending);
                let outcome =
                    answer.as_ref().map(|it| it.as_ref().map(drop).map_err(|&it| Some(it)));
                if let Some((mode, path)) = outcome.and_then(|it| watch_set_by(&query, |_| it)) {
                    clients.watch_for_gateway(&self.outbox, channel, mode, path);
                }
                Ok(answer)
            });
            let answer;
            (*moment, answer) = looked?;
            answer
        } else {
            read(&moment.view, &moment.ending)
        };
        Ok(answer.map(|answer| self.reply(channel, xid, moment.zxid, answer)))
    }

    fn reply(
        &self,
        channel: u64,
        xid: i32,
        zxid: Zxid,
        result: Result<impl Encode, Code>,
    ) -> usize {
        let write = |batch: &mut Vec<u8>| reply::reply(batch, xid, zxid, result);
        let batch = &mut self.outbox.lock().batch;
        let before = batch.len();
        put_record(batch, down::OUTPUT, channel, write);
        batch.len() - before
    }
}
