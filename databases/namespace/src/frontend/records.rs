//! What a gateway and a replica tell each other. Each record names a *channel*: one client's
//! connection, or one question.

use serde::{Deserialize, Serialize};
use stratum_serving::hub::Topic;
use stratum_serving::stream::{Broken, put_record};
use stratum_types::wire;

use super::backend::Freshness;
use super::claimant::Claimant;
use super::hub::NoticeName;
use crate::machine::Command;
use crate::model::acl::Credentials;
use crate::model::{ConnectionEpoch, SessionId, Zxid};
use crate::protocol::jute::{Encode, Garbled, Input};

/// From a gateway.
pub(super) mod up {
    /// A [`Call`](super::Call).
    pub const CALL: u8 = 0;
    /// A [`Renewal`](super::Renewal).
    pub const RENEW: u8 = 1;
    /// The connection has ended, or nobody waits for the answer to the question.
    pub const LEAVE: u8 = 2;
    /// So many bytes of [`METERED_OUTPUT`](super::down::METERED_OUTPUT) have been passed on, or else
    /// [nobody reads it](super::NO_READER).
    pub const CREDIT: u8 = 3;
    /// A [`Payer`](super::Payer) and a [`Question`](super::Question).
    pub const ASK: u8 = 4;
    /// A [`Remark`](super::Remark).
    pub const TELL: u8 = 5;
}

/// As credit, it says that a client has left calls behind which must still take effect.
pub(super) const NO_READER: usize = usize::MAX;

/// From a replica. A batch has every notice and dismissal up to the zxids of its output.
pub(super) mod down {
    /// Bytes for the client: its replies in order, and what its restored watches have missed.
    pub const OUTPUT: u8 = 0;
    /// The same, and more comes only against [credit](super::up::CREDIT).
    pub const METERED_OUTPUT: u8 = 1;
    /// The renewal of a ping has counted, or would be made up for. It is usually control.
    pub const PONG: u8 = 2;
    /// The connection must end, for this [reason](crate::frontend::hangup::Hangup).
    pub const HANG_UP: u8 = 3;
    pub const ANSWER: u8 = 4;
    /// A [notice](crate::frontend::hub::Posted) of some topic that the gateway subscribes to.
    pub const NOTICE: u8 = 5;
    /// The connection watches this topic, from just this place among the notices.
    pub const WATCHED: u8 = 6;
    /// Any session has ended or moved.
    pub const DISMISSAL: u8 = 7;
    /// All up to this zxid has been told.
    pub const PROGRESS: u8 = 8;
    /// The replica has forgotten some of what came after the gateway's last zxid.
    pub const GAP: u8 = 9;
    /// What later notices of the batch [refer to](crate::frontend::hub::NoticeWriter).
    pub const ACL: u8 = 10;
    pub const ANCESTOR: u8 = 11;
    /// The restrictions of the stream's oldest notice that came without them.
    pub const RESTRICTIONS: u8 = 12;
    /// This topic's notices outrun the link. No more of them come, so its watchers must be hung up on.
    pub const GIVEN_UP: u8 = 13;
}

pub(super) fn put(batch: &mut Vec<u8>, kind: u8, channel: u64, body: &impl Serialize) {
    put_record(batch, kind, channel, |batch| wire::encode_into(body, batch));
}

impl From<Garbled> for Broken {
    fn from(_: Garbled) -> Self {
        Self
    }
}

/// A stream's whole first batch.
#[derive(Serialize, Deserialize)]
pub(super) struct Opening {
    /// There is none if the gateway has no session.
    pub heard_until: Option<Zxid>,
    /// A [cover](super::hub::covers) and any prefixes, or none if it has no watch.
    pub topics: Vec<Topic>,
    /// The notices whose restrictions earlier streams have not brought, oldest first. This one brings those first.
    pub late: Vec<NoticeName>,
}

/// The client that is charged for what the replica holds.
#[derive(Serialize, Deserialize)]
pub(super) struct Payer {
    pub name: String,
    pub has_certificate: bool,
}

/// A question may be asked again of another replica.
#[derive(Serialize, Deserialize)]
pub(super) enum Question {
    Standing(Claimant, Freshness),
    Connect { command: Command, is_urgent: bool },
    IsHeld(ConnectionEpoch),
    Totals,
    DataBytes,
}

/// It has no answer.
#[derive(Serialize, Deserialize)]
pub(super) enum Remark {
    Hello {
        claimant: Claimant,
        client: String,
        is_unanswered: bool,
    },
    Backlog(Option<String>),
    /// No connection watches these, by the first so many `WATCHED` of this stream.
    Unwatch {
        watches_heard: u64,
        topics: Vec<Topic>,
    },
    /// A slice of the topics that the opening's cover stands for. An empty one is the last.
    Slice(Vec<Topic>),
}

/// One of a client's requests. The replica keeps nothing of a connection that has none under way, so
/// each brings all that it needs.
pub(super) struct Call<'a> {
    /// Whether it waits for a barrier, in order with the others that do.
    pub is_queued: bool,
    /// Only a gateway of 0.8.0 sets it. A beat could pass such a renewal.
    pub renews: bool,
    /// How many of the connection's writes come before it.
    pub writes_before: u64,
    /// An answer of more bytes is metered.
    pub room: usize,
    /// An encoded [`Caller`].
    pub caller: &'a [u8],
    pub frame: &'a [u8],
}

impl<'a> Call<'a> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let Self { is_queued, renews, writes_before, room, caller, frame } = *self;
        (is_queued, renews, writes_before.cast_signed(), room as i32, caller).encode(out);
        out.extend_from_slice(frame);
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(size_of::<Self>() + self.caller.len() + self.frame.len());
        self.encode(&mut out);
        out
    }

    pub fn decode(body: &'a [u8]) -> Result<Self, Garbled> {
        let mut input = Input(body);
        let (is_queued, renews, writes_before, room): (_, _, i64, i32) = input.read()?;
        let (caller, room) = (input.buffer()?.ok_or(Garbled)?, room as usize);
        let writes_before = writes_before.cast_unsigned();
        Ok(Self { is_queued, renews, writes_before, room, caller, frame: input.0 })
    }
}

pub(super) struct Caller<'a> {
    pub epoch: ConnectionEpoch,
    pub client: &'a str,
    pub has_certificate: bool,
    /// Most reads need none, so they are decoded only on demand.
    credentials: &'a [u8],
}

impl<'a> Caller<'a> {
    pub fn encode(
        epoch: ConnectionEpoch,
        client: &str,
        has_certificate: bool,
        credentials: &Credentials,
    ) -> Box<[u8]> {
        let mut out = Vec::new();
        (epoch.session.0, epoch.since, has_certificate, client).encode(&mut out);
        wire::encode_into(credentials, &mut out);
        out.into()
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, Garbled> {
        let mut input = Input(bytes);
        let (session, since, has_certificate) = input.read()?;
        let (epoch, client) =
            (ConnectionEpoch { session: SessionId(session), since }, name(&mut input)?);
        Ok(Self { epoch, client, has_certificate, credentials: input.0 })
    }

    pub fn credentials(&self) -> Result<Credentials, Broken> {
        Ok(wire::decode_message(self.credentials)?)
    }
}

pub(super) struct Renewal<'a> {
    pub session: SessionId,
    pub client: &'a str,
    pub pong: Option<Pong>,
}

/// Which a ping wants.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pong {
    /// The first since a move, when the expiry leader may not know where the session is.
    First,
    Later,
}

impl<'a> Renewal<'a> {
    pub fn put(&self, batch: &mut Vec<u8>, channel: u64) {
        let (wants_pong, is_first) = (self.pong.is_some(), self.pong == Some(Pong::First));
        let fields = (self.session.0, wants_pong, self.client, is_first);
        put_record(batch, up::RENEW, channel, |batch| fields.encode(batch));
    }

    /// A gateway of 0.8.0 leaves out the last field, and its replica ignores that.
    pub fn decode(body: &'a [u8]) -> Result<Self, Garbled> {
        let mut input = Input(body);
        let (session, wants_pong): (_, bool) = input.read()?;
        let (client, is_first) = (name(&mut input)?, input.read().unwrap_or(false));
        let pong = wants_pong.then_some(if is_first { Pong::First } else { Pong::Later });
        Ok(Self { session: SessionId(session), client, pong })
    }
}

fn name<'a>(input: &mut Input<'a>) -> Result<&'a str, Garbled> {
    str::from_utf8(input.buffer()?.ok_or(Garbled)?).map_err(|_| Garbled)
}
