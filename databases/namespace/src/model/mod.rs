//! ZooKeeper's data model.

pub mod acl;
mod code;
pub mod path;

pub(crate) use code::Checked;
pub use code::Code;
use serde::{Deserialize, Serialize};

/// A node's contents. ZooKeeper tells no data from empty data.
pub type Data = Option<bytes::Bytes>;

/// Numbers the commands that took effect, from one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Zxid(pub i64);

/// The zxid of the command that opened the session, so none is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub i64);

impl SessionId {
    /// As the layers know it.
    pub(crate) fn number(self) -> u64 {
        self.0.cast_unsigned()
    }

    /// ZooKeeper stores no session's password. Each server draws it from `java.util.Random`, seeded
    /// with the session's ID and a constant. So anyone can compute that of an imported session.
    pub fn password_in_zookeeper(self) -> Password {
        const MULTIPLIER: u64 = 0x5_deec_e66d;
        let (mut state, mut password) = (self.number() ^ 0xb341_5c00 ^ MULTIPLIER, [0; _]);
        for word in Password::as_mut_slice(&mut password).chunks_exact_mut(4) {
            state = state.wrapping_mul(MULTIPLIER).wrapping_add(11);
            word.copy_from_slice(&((state >> 16) as u32).to_le_bytes());
        }
        password
    }
}

pub type Password = [u8; 16];

/// One connection's hold on a session. Only the newest may act for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnectionEpoch {
    pub session: SessionId,
    /// The command that gave this connection the session.
    pub since: Zxid,
}

/// What clients are told about a node, under ZooKeeper's names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stat {
    pub czxid: Zxid,
    pub mzxid: Zxid,
    pub ctime: i64,
    pub mtime: i64,
    pub version: i32,
    pub cversion: i32,
    pub aversion: i32,
    pub ephemeral_owner: i64,
    pub data_length: i32,
    pub num_children: i32,
    pub pzxid: Zxid,
}

/// What can happen to a node, with the protocol's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    Created = 1,
    Deleted = 2,
    Data = 3,
    Children = 4,
}
