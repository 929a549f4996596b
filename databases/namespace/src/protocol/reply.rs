//! What clients are told.

use std::sync::Arc;

use super::Shape;
use super::jute::{Encode, Input, frame};
use super::opcode::*;
use crate::machine::{Effect, Rejection, Reply};
use crate::model::acl::Grant;
use crate::model::{Change, Code, Data, Stat, Zxid};

const NOTIFICATION_XID: i32 = -1;
const PING_XID: i32 = -2;
const OK: i32 = 0;
/// The state of the connection, which every notification repeats.
const CONNECTED: i32 = 3;
const MULTI_END: (i32, bool, i32) = (-1, true, -1);

/// The reply to anything but a write.
#[derive(Debug)]
pub enum Found {
    Stat(Stat),
    Data(Data, Stat),
    Acl(Vec<Grant>, Stat),
    Children(Names, Option<Stat>),
    Number(i32),
    Path(String),
    Paths(Vec<String>),
    Users(Vec<(String, String)>),
    Multi(Vec<Result<Found, Code>>),
}

/// An encoded list. Clones share it.
#[derive(Clone, Debug)]
pub struct Names {
    count: i32,
    encoded: Arc<[u8]>,
}

impl Names {
    /// Those that `visit` passes to its argument, which are `expected` to be so many.
    pub fn gather<E>(
        expected: u32,
        visit: impl FnOnce(&mut dyn FnMut(&[u8])) -> Result<(), E>,
    ) -> Result<Self, E> {
        let (mut count, mut encoded) = (0, Vec::with_capacity(16 * expected.min(64) as usize));
        visit(&mut |name| {
            count += 1;
            name.encode(&mut encoded);
        })?;
        Ok(Self { count, encoded: encoded.into() })
    }

    pub fn bytes(&self) -> usize {
        self.encoded.len()
    }
}

impl Encode for Names {
    fn encode(&self, out: &mut Vec<u8>) {
        self.count.encode(out);
        out.extend_from_slice(&self.encoded);
    }
}

/// A client remembers the highest `zxid`, and takes it to mean that it has heard of every change
/// up to there. Zero says nothing.
pub fn reply(out: &mut Vec<u8>, xid: i32, zxid: Zxid, result: Result<impl Encode, Code>) {
    match result {
        Ok(body) => frame(out, &(xid, zxid, OK, body)),
        Err(code) => frame(out, &(xid, zxid, code as i32)),
    }
}

pub fn pong(out: &mut Vec<u8>) {
    reply(out, PING_XID, Zxid::default(), Ok(()));
}

pub fn notification_at(out: &mut Vec<u8>, zxid: Zxid, change: Change, path: &str) {
    reply(out, NOTIFICATION_XID, zxid, Ok((change as i32, CONNECTED, path)));
}

/// Only for a gateway: no later reply is older than `zxid`, so the notices up to there need not wait.
pub fn release(out: &mut Vec<u8>, zxid: Zxid) {
    frame(out, &zxid);
}

/// A frame that one of the functions here has made.
pub struct Told<'a> {
    pub xid: i32,
    pub zxid: Zxid,
    pub is_success: bool,
    /// See [`release`].
    pub is_release: bool,
    /// All of it, with its length.
    pub frame: &'a [u8],
    body: &'a [u8],
}

impl<'a> Told<'a> {
    /// Those that are whole.
    pub fn all(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let mut input = Input(Input(bytes).buffer().ok()??);
            let frame = bytes.split_off(..size_of::<i32>() + input.0.len())?;
            let is_release = input.0.len() == size_of::<Zxid>();
            let (xid, zxid, code): (_, _, i32) =
                if is_release { (0, input.read().ok()?, OK) } else { input.read().ok()? };
            Some(Self { xid, zxid, is_success: code == OK, is_release, frame, body: input.0 })
        })
    }

    pub fn notification(&self) -> Option<(Zxid, Change, String)> {
        (self.xid == NOTIFICATION_XID).then_some(())?;
        let (number, _state, path): (i32, i32, _) = Input(self.body).read().ok()?;
        let all = [Change::Created, Change::Deleted, Change::Data, Change::Children];
        Some((self.zxid, all.into_iter().find(|&it| it as i32 == number)?, path))
    }
}

/// A multi that fails is still a success on the outside, with an error for each step inside.
pub fn written(out: &mut Vec<u8>, xid: i32, shape: &Shape, answer: &Result<Reply, Rejection>) {
    match (shape, answer) {
        (Shape::Single(opcode), Ok(done)) => {
            reply(out, xid, done.zxid, Ok(Written(*opcode, done.effects.first())));
        }
        (Shape::Single(_), Err(failed)) => reply(out, xid, failed.zxid, Err::<(), _>(failed.code)),
        (Shape::Multi(opcodes), Ok(done)) => {
            reply(out, xid, done.zxid, Ok(Committed(opcodes, &done.effects)));
        }
        (Shape::Multi(opcodes), Err(failed)) => {
            reply(out, xid, failed.zxid, Ok(Aborted(opcodes.len(), failed)));
        }
    }
}

/// One step's effect, in the form that its opcode calls for.
struct Written<'a>(i32, Option<&'a Effect>);

impl Encode for Written<'_> {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self(CREATE, Some(Effect::Created(path, _))) => path.encode(out),
            Self(_, Some(Effect::Created(path, stat))) => (path, stat).encode(out),
            Self(_, Some(Effect::Updated(stat))) => stat.encode(out),
            Self(_, Some(Effect::Done) | None) => {}
        }
    }
}

struct Committed<'a>(&'a [i32], &'a [Effect]);

impl Encode for Committed<'_> {
    fn encode(&self, out: &mut Vec<u8>) {
        for (&opcode, effect) in self.0.iter().zip(self.1) {
            let opcode = match opcode {
                CREATE_CONTAINER | CREATE_TTL => CREATE2,
                other => other,
            };
            (opcode, false, OK, Written(opcode, Some(effect))).encode(out);
        }
        MULTI_END.encode(out);
    }
}

struct Aborted<'a>(usize, &'a Rejection);

impl Encode for Aborted<'_> {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self(steps, rejection) = self;
        for step in 0..*steps {
            let code = match step.cmp(&rejection.step) {
                std::cmp::Ordering::Less => OK,
                std::cmp::Ordering::Equal => rejection.code as i32,
                std::cmp::Ordering::Greater => Code::RuntimeInconsistency as i32,
            };
            failed_step(code, out);
        }
        MULTI_END.encode(out);
    }
}

fn failed_step(code: i32, out: &mut Vec<u8>) {
    (ERROR, false, code, code).encode(out);
}

impl Encode for Found {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Stat(stat) => stat.encode(out),
            Self::Data(data, stat) => (data, stat).encode(out),
            Self::Acl(grants, stat) => (grants, stat).encode(out),
            Self::Children(names, None) => names.encode(out),
            Self::Children(names, Some(stat)) => (names, stat).encode(out),
            Self::Number(number) => number.encode(out),
            Self::Path(path) => path.encode(out),
            Self::Paths(paths) => paths.encode(out),
            Self::Users(users) => users.encode(out),
            Self::Multi(parts) => {
                for part in parts {
                    match part {
                        Ok(data @ Self::Data(..)) => (GET_DATA, false, OK, data).encode(out),
                        Ok(children) => (GET_CHILDREN, false, OK, children).encode(out),
                        Err(code) => failed_step(*code as i32, out),
                    }
                }
                MULTI_END.encode(out);
            }
        }
    }
}
