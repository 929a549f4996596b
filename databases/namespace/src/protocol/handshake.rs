//! The first frame each way.

use std::time::Duration;

use super::jute::{Decode, Encode, Garbled, Input};
use crate::model::{Data, Password, SessionId, Zxid};

const PROTOCOL_VERSION: i32 = 0;

/// What a client opens with.
#[derive(Debug)]
pub struct Hello {
    pub last_seen: Zxid,
    pub timeout: Duration,
    pub resume: Option<SessionId>,
    /// Missing unless it is as long as ours are.
    pub password: Option<Password>,
}

/// Newer clients add whether they would accept a read-only server, which this never is.
impl Decode for Hello {
    fn decode(input: &mut Input) -> Result<Self, Garbled> {
        let (_version, last_seen, timeout, session, password): (i32, _, i32, _, Data) =
            input.read()?;
        Ok(Self {
            last_seen,
            timeout: Duration::from_millis(timeout.try_into().unwrap_or(0)),
            resume: (session != 0).then_some(SessionId(session)),
            password: password.and_then(|password| password[..].try_into().ok()),
        })
    }
}

pub struct Welcome {
    pub session: SessionId,
    pub password: Password,
    pub timeout: Duration,
}

impl Welcome {
    /// For a session that is over, and for a wrong password too.
    pub const EXPIRED: Self =
        Self { session: SessionId(0), password: [0; _], timeout: Duration::ZERO };
}

impl Encode for Welcome {
    fn encode(&self, out: &mut Vec<u8>) {
        let (timeout, is_read_only) = (self.timeout.as_millis() as i32, false);
        (PROTOCOL_VERSION, timeout, self.session.0, &self.password[..], is_read_only).encode(out);
    }
}
