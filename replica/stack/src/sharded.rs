//! The contract of a database that is spread over shards.

use crate::{Database, DatasetId, Fault, Place, View};

/// Lets a database's datasets be spread over shards by hash, and split. The database must also say
/// `const SHARDING: Sharding<Self::Command> = Sharding::of::<Self>();`.
pub trait Sharded: Database {
    /// The partition that a command is for. Only the shard that owns it applies the command. One
    /// that names none is applied wherever it is sent, and its timers fire on both halves of a
    /// split.
    fn place_of(command: &Self::Command) -> Option<Place>;

    /// For a key that belongs to a partition: the dataset, and where in the key the hash lies,
    /// big-endian. The bytes before the hash must decide both. A split leaves all keys on both
    /// halves, and later deletes these from the half that does not own them.
    fn hash_in_key(key: &[u8]) -> Option<(DatasetId, usize)>;

    /// Whether no command has changed anything of a dataset on this shard. Without this, a restore to a
    /// moment may list an empty dataset that was created a few seconds after it.
    fn is_untouched(_view: &View, _dataset: DatasetId) -> Result<bool, Fault> {
        Ok(false)
    }
}

type HashInKey = fn(&[u8]) -> Option<(DatasetId, usize)>;

/// A database's [`Sharded`] methods, for code that takes any database.
pub struct Sharding<Command> {
    is_sharded: bool,
    place_of: fn(&Command) -> Option<Place>,
    hash_in_key: HashInKey,
    is_untouched: fn(&View, DatasetId) -> Result<bool, Fault>,
}

impl<Command> Sharding<Command> {
    /// All of the database is on one shard, and nothing of it has a place.
    pub const NONE: Self = Self {
        is_sharded: false,
        place_of: |_| None,
        hash_in_key: |_| None,
        is_untouched: |_, _| Ok(false),
    };

    pub const fn of<D: Sharded<Command = Command>>() -> Self {
        Self {
            is_sharded: true,
            place_of: D::place_of,
            hash_in_key: D::hash_in_key,
            is_untouched: D::is_untouched,
        }
    }

    pub const fn is_sharded(&self) -> bool {
        self.is_sharded
    }

    #[inline]
    pub fn place_of(&self, command: &Command) -> Option<Place> {
        (self.place_of)(command)
    }

    #[inline]
    pub fn hash_in_key(&self, key: &[u8]) -> Option<(DatasetId, usize)> {
        (self.hash_in_key)(key)
    }

    pub(crate) fn is_untouched(&self, view: &View, dataset: DatasetId) -> Result<bool, Fault> {
        (self.is_untouched)(view, dataset)
    }
}
