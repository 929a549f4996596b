//! The names of nodes and logs, and what tells one incarnation of a node from another.

use serde::{Deserialize, Serialize};

/// Text that is not an ID of the expected kind.
#[derive(Debug, thiserror::Error)]
#[error("{text:?} is not an ID; write it like {prefix}1")]
pub struct ParseIdError {
    text: String,
    prefix: &'static str,
}

/// Declares an ID that people read and write as a letter and a number.
macro_rules! lettered_id {
    ($(#[$doc:meta])* $name:ident, $prefix:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u32);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, concat!($prefix, "{}"), self.0)
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }

        impl std::str::FromStr for $name {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                let number = text.strip_prefix($prefix).and_then(|digits| digits.parse().ok());
                number.map(Self).ok_or_else(|| ParseIdError { text: text.into(), prefix: $prefix })
            }
        }

        impl Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { to.collect_str(self) } else { to.serialize_u32(self.0) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() {
                    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
                } else {
                    u32::deserialize(from).map(Self)
                }
            }
        }
    };
}

lettered_id! {
    /// One process's place in the cluster, such as `n3`. It outlives restarts and disks.
    NodeId, "n"
}

lettered_id! {
    /// A virtual log, and so also the shard that stands on it, such as `s1`.
    LogId, "s"
}

/// Drawn at random each time a node starts. Whatever the node knew only in memory, and whatever
/// its disk may have silently forgotten, belongs to an earlier boot.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BootId(pub u64);

impl BootId {
    const LINEAGE_BITS: u32 = 32;

    /// The part that a log server's boots share for as long as each proves that it lost nothing.
    pub fn lineage(self) -> u64 {
        self.0 % (1 << Self::LINEAGE_BITS)
    }

    /// Another ID, of the same lineage.
    pub fn successor(self, random: u64) -> Self {
        Self(self.0 ^ ((random >> Self::LINEAGE_BITS).max(1) << Self::LINEAGE_BITS))
    }
}

/// Drawn at random when a node finds its disk empty, or knows that the disk has lost something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId(pub u64);

impl DiskId {
    const ORIGIN_BITS: u32 = 48;

    /// The part that stays the same when the disk is found to be an older copy of itself.
    pub fn origin(self) -> u64 {
        self.0 % (1 << Self::ORIGIN_BITS)
    }

    /// Another ID, of the same origin.
    pub fn after_rollback(self, random: u64) -> Self {
        Self(self.0 ^ ((random >> Self::ORIGIN_BITS).max(1) << Self::ORIGIN_BITS))
    }
}

/// One start of a node, on one disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    pub disk: DiskId,
    pub boot: BootId,
}
