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

    /// What the keys of a dataset's data begin with, in order. Leave out what its users cannot delete. With
    /// none, the dataset's size is 0, and a quota of space does not hold for it.
    fn data_prefixes(_dataset: DatasetId) -> Vec<Vec<u8>> {
        Vec::new()
    }
}

type BytesHeld = fn(&View) -> Result<u64, Fault>;
type HashInKey = fn(&[u8]) -> Option<(DatasetId, usize)>;

/// A database's [`Sharded`] methods, for code that takes any database.
pub struct Sharding<Command> {
    is_sharded: bool,
    place_of: fn(&Command) -> Option<Place>,
    hash_in_key: HashInKey,
    is_untouched: fn(&View, DatasetId) -> Result<bool, Fault>,
    data_prefixes: fn(DatasetId) -> Vec<Vec<u8>>,
    /// The same, for a database that has no datasets.
    own_prefixes: &'static [&'static [u8]],
    bytes_held: Option<BytesHeld>,
}

impl<Command> Sharding<Command> {
    /// All of the database is on one shard, and nothing of it has a place.
    pub const NONE: Self = Self {
        is_sharded: false,
        place_of: |_| None,
        hash_in_key: |_| None,
        is_untouched: |_, _| Ok(false),
        data_prefixes: |_| Vec::new(),
        own_prefixes: &[b""],
        bytes_held: None,
    };

    pub const fn of<D: Sharded<Command = Command>>() -> Self {
        Self {
            is_sharded: true,
            place_of: D::place_of,
            hash_in_key: D::hash_in_key,
            is_untouched: D::is_untouched,
            data_prefixes: D::data_prefixes,
            own_prefixes: &[],
            bytes_held: None,
        }
    }

    /// Like [`NONE`](Self::NONE), for a database that keeps track of what counts against a quota of
    /// space. The rows of any other are read and added up.
    pub const fn none_with_size(bytes_held: BytesHeld) -> Self {
        Self { bytes_held: Some(bytes_held), ..Self::NONE }
    }

    /// Like [`NONE`](Self::NONE), for a database that also keeps rows which its users cannot delete. Only
    /// the keys that begin with one of these, which are in order, count against a quota of space.
    pub const fn none_with_data_under(own_prefixes: &'static [&'static [u8]]) -> Self {
        Self { own_prefixes, ..Self::NONE }
    }

    pub(crate) fn bytes_held(&self, view: &View) -> Result<Option<u64>, Fault> {
        self.bytes_held.map(|it| it(view)).transpose()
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

    pub(crate) fn data_prefixes(&self, dataset: Option<DatasetId>) -> Vec<Vec<u8>> {
        let own = || self.own_prefixes.iter().map(|it| it.to_vec()).collect();
        dataset.map_or_else(own, self.data_prefixes)
    }

    pub(crate) fn is_untouched(&self, view: &View, dataset: DatasetId) -> Result<bool, Fault> {
        (self.is_untouched)(view, dataset)
    }
}
