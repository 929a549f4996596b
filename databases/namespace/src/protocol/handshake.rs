//! The first frame each way.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::jute::{Decode, Garbled, Input, frame};
use crate::model::{Data, Password, SessionId, Zxid};

const PROTOCOL_VERSION: i32 = 0;

/// What a client opens with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub last_seen: Zxid,
    pub timeout: Duration,
    pub resume: Option<SessionId>,
    /// Missing unless it is as long as ours are.
    pub password: Option<Password>,
    /// Clients from before read-only servers end their hello sooner, and must be answered likewise.
    pub has_read_only_flag: bool,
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
            has_read_only_flag: !input.0.is_empty(),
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

    pub fn answer(&self, hello: &Hello, out: &mut Vec<u8>) {
        let (timeout, is_read_only) = (self.timeout.as_millis() as i32, false);
        let fields = (PROTOCOL_VERSION, timeout, self.session.0, &self.password[..]);
        match hello.has_read_only_flag {
            true => frame(out, &(fields, is_read_only)),
            false => frame(out, &fields),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_answer_has_the_read_only_flag_only_if_the_hello_had_it() {
        for (hello_bytes, answer_bytes) in [(28, 36), (29, 37)] {
            let (hello, mut answer) = (Input(&[0; 29][..hello_bytes]).read().unwrap(), Vec::new());
            Welcome::EXPIRED.answer(&hello, &mut answer);
            assert_eq!(answer.len(), 4 + answer_bytes);
        }
    }
}
