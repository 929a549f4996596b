//! What clients ask.

use std::borrow::Cow;

use super::jute::{Decode, Garbled, Input};
use super::opcode::*;
use crate::machine::{Create, Step};
use crate::model::{Code, Data, Zxid};

/// To copy or hash a longer path twice costs more than a cache miss.
const SHORT_BYTES_MAX: usize = 1024;

/// A request, and the number that its reply must carry.
#[derive(Debug)]
pub struct Tagged<'a> {
    pub xid: i32,
    pub request: Request<'a>,
}

#[derive(Debug)]
pub enum Request<'a> {
    Write(Vec<Step>, Shape),
    Close,
    /// With a watch on what it reads, if `watch`.
    Read {
        query: Query<'a>,
        watch: bool,
    },
    Watch(WatchRequest),
    Auth {
        scheme: String,
        secret: Data,
    },
    Sasl(Data),
    Refused(Code),
    /// Of no version of the protocol that we know. It ends the connection.
    Unknown,
}

/// Which opcodes the reply to a write must suit.
#[derive(Debug)]
pub enum Shape {
    Single(i32),
    Multi(Vec<i32>),
}

/// The usual ones borrow their paths from the frame.
#[derive(Debug, Clone)]
pub enum Query<'a> {
    Exists(Cow<'a, str>),
    Data(Cow<'a, str>),
    Acl(String),
    Children {
        path: Cow<'a, str>,
        with_stat: bool,
    },
    Descendants(String),
    Ephemerals {
        prefix: String,
    },
    /// Of data and children, all at one instant.
    Multi(Vec<Query<'static>>),
    Sync(String),
    WhoAmI,
}

#[derive(Debug)]
pub enum WatchRequest {
    Add(String, AddMode),
    Check(String, WatchKind),
    Remove(String, WatchKind),
    Restore(Box<SetWatches>),
}

#[derive(Clone, Copy, Debug)]
pub enum AddMode {
    Persistent,
    Recursive,
}

#[derive(Clone, Copy, Debug)]
pub enum WatchKind {
    Children,
    Data,
    Any,
    Lasting(AddMode),
}

/// The watches that a client had on its last connection.
#[derive(Debug)]
pub struct SetWatches {
    /// It has been told of every change up to this one.
    pub last_seen: Zxid,
    pub data: Vec<String>,
    pub absent: Vec<String>,
    pub children: Vec<String>,
    pub persistent: Vec<String>,
    pub recursive: Vec<String>,
}

impl WatchRequest {
    pub fn sets_lasting(&self) -> bool {
        match self {
            Self::Restore(it) => !(it.persistent.is_empty() && it.recursive.is_empty()),
            other => matches!(other, Self::Add(..)),
        }
    }
}

impl Query<'_> {
    /// Of the nodes that it reads.
    pub fn paths(&self) -> Vec<&str> {
        match self {
            Self::Exists(path) | Self::Data(path) | Self::Children { path, .. } => vec![path],
            Self::Acl(path) | Self::Descendants(path) => vec![path],
            Self::Multi(parts) => parts.iter().flat_map(Query::paths).collect(),
            Self::Ephemerals { .. } | Self::Sync(_) | Self::WhoAmI => Vec::new(),
        }
    }

    pub fn into_owned(self) -> Query<'static> {
        let own = |path: Cow<str>| Cow::Owned(path.into_owned());
        match self {
            Self::Exists(path) => Query::Exists(own(path)),
            Self::Data(path) => Query::Data(own(path)),
            Self::Acl(path) => Query::Acl(path),
            Self::Children { path, with_stat } => Query::Children { path: own(path), with_stat },
            Self::Descendants(path) => Query::Descendants(path),
            Self::Ephemerals { prefix } => Query::Ephemerals { prefix },
            Self::Multi(parts) => Query::Multi(parts),
            Self::Sync(path) => Query::Sync(path),
            Self::WhoAmI => Query::WhoAmI,
        }
    }
}

impl Request<'_> {
    pub fn into_owned(self) -> Request<'static> {
        match self {
            Self::Write(steps, shape) => Request::Write(steps, shape),
            Self::Close => Request::Close,
            Self::Read { query, watch } => Request::Read { query: query.into_owned(), watch },
            Self::Watch(request) => Request::Watch(request),
            Self::Auth { scheme, secret } => Request::Auth { scheme, secret },
            Self::Sasl(token) => Request::Sasl(token),
            Self::Refused(code) => Request::Refused(code),
            Self::Unknown => Request::Unknown,
        }
    }

    /// How many things a read lists. One of a few bytes may take a hundred when it is decoded.
    /// A write is never kept so.
    pub fn items(&self) -> usize {
        match self {
            Self::Read { query: Query::Multi(parts), .. } => parts.len(),
            Self::Watch(WatchRequest::Restore(it)) => {
                [&it.data, &it.absent, &it.children, &it.persistent, &it.recursive]
                    .map(Vec::len)
                    .iter()
                    .sum()
            }
            _ => 1,
        }
    }
}

impl<'a> Tagged<'a> {
    /// Only a frame too short for a header is an error. Any other gets an answer. Unless the client
    /// `may_write`, a write is refused by its header, and the rest is not read.
    pub fn decode(frame: &'a [u8], may_write: bool) -> Result<Self, Garbled> {
        let input = &mut Input(frame);
        let (xid, opcode) = input.read()?;
        let request = match write(opcode) {
            Some(_) if !may_write => Ok(Request::Refused(Code::NoAuth)),
            Some(write) => write(opcode, input),
            None => request(opcode, input),
        };
        Ok(Self { xid, request: request.unwrap_or(Request::Refused(Code::MarshallingError)) })
    }
}

/// What a request's header says of the way in which it is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It is answered at once, out of turn.
    Ping,
    /// It goes through the log, so it needs no read barrier.
    Write,
    /// A read of one node, or of its children's names.
    Lookup,
    Other,
}

impl Kind {
    pub fn of(frame: &[u8]) -> Result<Self, Garbled> {
        let (_xid, opcode): (i32, i32) = Input(frame).read()?;
        Ok(match opcode {
            PING => Self::Ping,
            EXISTS | GET_DATA | GET_CHILDREN | GET_CHILDREN2 => Self::Lookup,
            _ if opcode == CLOSE_SESSION || write(opcode).is_some() => Self::Write,
            _ => Self::Other,
        })
    }
}

pub fn is_close(frame: &[u8]) -> bool {
    matches!(Input(frame).read::<(i32, i32)>(), Ok((_, CLOSE_SESSION)))
}

/// The path that a [lookup](Kind::Lookup) names, unchecked, if it is worth reading ahead for.
pub fn looked_up(frame: &[u8]) -> Option<&[u8]> {
    let mut body = Input(frame.get(size_of::<(i32, i32)>()..)?);
    let is_short_lookup = frame.len() <= SHORT_BYTES_MAX && Kind::of(frame) == Ok(Kind::Lookup);
    body.buffer().ok().filter(|_| is_short_lookup)?
}

type Decoder = fn(i32, &mut Input) -> Result<Request<'static>, Garbled>;

/// How to decode the request, if it is a write.
fn write(opcode: i32) -> Option<Decoder> {
    Some(match opcode {
        CREATE | CREATE2 | CREATE_CONTAINER | CREATE_TTL | DELETE | SET_DATA => {
            |opcode, input| Ok(Request::Write(vec![step(opcode, input)?], Shape::Single(opcode)))
        }
        SET_ACL => |opcode, input| {
            let (path, acl, version) = input.read()?;
            Ok(Request::Write(vec![Step::SetAcl { path, acl, version }], Shape::Single(opcode)))
        },
        MULTI => |_, input| {
            let (opcodes, steps) = multi(input, step)?;
            Ok(Request::Write(steps, Shape::Multi(opcodes)))
        },
        _ => return None,
    })
}

/// Any request but a write.
fn request<'a>(opcode: i32, input: &mut Input<'a>) -> Result<Request<'a>, Garbled> {
    let plain = |query| Request::Read { query, watch: false };
    Ok(match opcode {
        CLOSE_SESSION => Request::Close,

        EXISTS | GET_DATA | GET_CHILDREN | GET_CHILDREN2 => {
            let (query, watch) = watchable(opcode, input)?;
            Request::Read { query, watch }
        }
        MULTI_READ => {
            let part = |opcode, input: &mut Input| match opcode {
                GET_DATA | GET_CHILDREN => Ok(watchable(opcode, input)?.0.into_owned()),
                _ => Err(Garbled),
            };
            plain(Query::Multi(multi(input, part)?.1))
        }
        GET_ACL => plain(Query::Acl(input.read()?)),
        GET_ALL_CHILDREN_NUMBER => plain(Query::Descendants(input.read()?)),
        GET_EPHEMERALS => plain(Query::Ephemerals { prefix: input.read()? }),
        SYNC => plain(Query::Sync(input.read()?)),
        WHO_AM_I => plain(Query::WhoAmI),

        ADD_WATCH => Request::Watch(WatchRequest::Add(input.read()?, input.read()?)),
        CHECK_WATCHES => Request::Watch(WatchRequest::Check(input.read()?, input.read()?)),
        REMOVE_WATCHES => Request::Watch(WatchRequest::Remove(input.read()?, input.read()?)),
        SET_WATCHES | SET_WATCHES2 => {
            Request::Watch(WatchRequest::Restore(set_watches(opcode, input)?.into()))
        }

        AUTH => {
            let (_kind, scheme, secret): (i32, _, _) = input.read()?;
            Request::Auth { scheme, secret }
        }
        SASL => Request::Sasl(input.read()?),
        RECONFIG | CHECK => Request::Refused(Code::Unimplemented),
        _ => Request::Unknown,
    })
}

/// A write that may be part of a multi.
fn step(opcode: i32, input: &mut Input) -> Result<Step, Garbled> {
    Ok(match opcode {
        CREATE | CREATE2 | CREATE_CONTAINER | CREATE_TTL => {
            let (path, data, acl, flags) = input.read()?;
            let ttl = if opcode == CREATE_TTL { input.read()? } else { -1 };
            Step::Create(Create { path, data, acl, flags, ttl })
        }
        DELETE => Step::Delete { path: input.read()?, version: input.read()? },
        SET_DATA => {
            Step::SetData { path: input.read()?, data: input.read()?, version: input.read()? }
        }
        CHECK => Step::Check { path: input.read()?, version: input.read()? },
        _ => return Err(Garbled),
    })
}

fn watchable<'a>(opcode: i32, input: &mut Input<'a>) -> Result<(Query<'a>, bool), Garbled> {
    let (path, watch) = (input.text()?, input.read()?);
    let query = match opcode {
        EXISTS => Query::Exists(path),
        GET_DATA => Query::Data(path),
        _ => Query::Children { path, with_stat: opcode == GET_CHILDREN2 },
    };
    Ok((query, watch))
}

/// The opcodes and the parts of a multi. Each has a header, and so has the end.
fn multi<T>(
    input: &mut Input,
    part: impl Fn(i32, &mut Input) -> Result<T, Garbled>,
) -> Result<(Vec<i32>, Vec<T>), Garbled> {
    let (mut opcodes, mut parts) = (Vec::new(), Vec::new());
    loop {
        let (opcode, is_end, _error): (i32, bool, i32) = input.read()?;
        if is_end {
            return Ok((opcodes, parts));
        }
        opcodes.push(opcode);
        parts.push(part(opcode, input)?);
    }
}

fn set_watches(opcode: i32, input: &mut Input) -> Result<SetWatches, Garbled> {
    let (last_seen, data, absent, children) = input.read()?;
    let (persistent, recursive) =
        if opcode == SET_WATCHES2 { input.read()? } else { Default::default() };
    Ok(SetWatches { last_seen, data, absent, children, persistent, recursive })
}

impl Decode for AddMode {
    fn decode(input: &mut Input) -> Result<Self, Garbled> {
        match input.read::<i32>()? {
            0 => Ok(Self::Persistent),
            1 => Ok(Self::Recursive),
            _ => Err(Garbled),
        }
    }
}

impl Decode for WatchKind {
    fn decode(input: &mut Input) -> Result<Self, Garbled> {
        match input.read::<i32>()? {
            1 => Ok(Self::Children),
            2 => Ok(Self::Data),
            3 => Ok(Self::Any),
            4 => Ok(Self::Lasting(AddMode::Persistent)),
            5 => Ok(Self::Lasting(AddMode::Recursive)),
            _ => Err(Garbled),
        }
    }
}
