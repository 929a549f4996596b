//! A small sharded database: numbered items, which can be listed by hash or by number.
//!
//! ```text
//! dataset 'h' hash         an item's number
//! dataset 'n' number hash  the same
//! dataset 's'              the settings
//! dataset 't' hash         a tally, which can be watched
//! dataset 't' hash "flag"  the same, until a timer deletes it
//! ```

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_layers::time::Timer;
use stratum_serving::{KeyRange, Listing, PAGE_BYTES_MAX, Query, Watchable};
use stratum_stack::{
    Abort, Addressed, Configurable, Database, DatasetId, Failure, Fault, Place, Read, Sharded,
    Sharding, Txn, View,
};
use stratum_types::wire;

pub struct Shelf;

pub const RETENTION: Duration = Duration::from_secs(5);
const FLAG_TIME: Duration = Duration::from_millis(300);
/// A count of this tally is made, and then rejected.
pub const REFUSED: u32 = 13;

/// Each client has a dial of its own, which it only ever turns up.
pub type Dials = BTreeMap<u8, u64>;

#[derive(Serialize, Deserialize)]
pub enum Command {
    Put(DatasetId, u32),
    Configure(DatasetId, Dials),
    Discard(DatasetId),
    Count(DatasetId, u32),
    Unflag(DatasetId, u32),
}

/// Numbers that are close lie on different shards.
pub fn hash_of(number: u32) -> u64 {
    u64::from(number).reverse_bits()
}

pub fn key(dataset: DatasetId, parts: &[&[u8]]) -> Vec<u8> {
    [&dataset.0.to_be_bytes()[..], &parts.concat()].concat()
}

pub fn tally_keys(dataset: DatasetId, number: u32) -> [Vec<u8>; 2] {
    [&b""[..], b"flag"].map(|end| key(dataset, &[b"t", &hash_of(number).to_be_bytes(), end]))
}

fn dials(state: &impl Read, dataset: DatasetId) -> Result<Dials, Fault> {
    Ok(state.get_value(&key(dataset, &[b"s"]))?.unwrap_or_default())
}

impl Database for Shelf {
    const NAME: &'static str = "shelf";
    const SHARDING: Sharding<Self::Command> = Sharding::of::<Self>();
    type Command = Command;
    type Reply = ();
    type Rejection = ();
    type Event = Infallible;

    fn apply(
        &self,
        txn: &mut Txn,
        command: Command,
        _: &mut Vec<Infallible>,
    ) -> Result<(), Abort<()>> {
        match command {
            Command::Put(dataset, number) => {
                let hash = hash_of(number).to_be_bytes();
                txn.put_value(&key(dataset, &[b"h", &hash]), &number);
                txn.put_value(&key(dataset, &[b"n", &number.to_be_bytes(), &hash]), &number);
            }
            Command::Count(dataset, number) => {
                let [tally, flag] = tally_keys(dataset, number);
                let count = txn.get_value::<u64>(&tally)?.unwrap_or(0) + 1;
                txn.put_value(&tally, &count);
                txn.put_value(&flag, &count);
                let command = Addressed::to::<Self>(&Command::Unflag(dataset, number));
                txn.ask(Timer::Set { key: flag.into(), at: txn.now() + FLAG_TIME, command });
                if number == REFUSED {
                    return Err(Abort::Rejected(()));
                }
            }
            Command::Unflag(dataset, number) => txn.delete(&tally_keys(dataset, number)[1]),
            Command::Configure(dataset, new) => {
                let old = dials(txn, dataset)?;
                let is_later = old.iter().all(|(dial, value)| new.get(dial) >= Some(value));
                assert!(is_later, "SettingsGoForward: {new:?} came after {old:?}");
                txn.put_value(&key(dataset, &[b"s"]), &new);
            }
            Command::Discard(dataset) => {
                let rows: Vec<_> = txn.with_prefix(&key(dataset, &[])).collect::<Result<_, _>>()?;
                rows.iter().for_each(|(key, _)| txn.delete(key));
            }
        }
        Ok(())
    }

    fn retention_of(key: &[u8]) -> Option<Duration> {
        (key.get(4) == Some(&b't')).then_some(RETENTION)
    }
}

impl Sharded for Shelf {
    fn place_of(command: &Command) -> Option<Place> {
        use Command::{Count, Put, Unflag};
        let &(Put(dataset, number) | Count(dataset, number) | Unflag(dataset, number)) = command
        else {
            return None;
        };
        Some(Place { dataset, hash: hash_of(number) })
    }

    fn hash_in_key(key: &[u8]) -> Option<(DatasetId, usize)> {
        let (&dataset, rest) = key.split_first_chunk()?;
        let offset = match rest.first()? {
            b'h' | b't' => 5,
            b'n' => 9,
            _ => return None,
        };
        Some((DatasetId(u32::from_be_bytes(dataset)), offset))
    }
}

impl Watchable for Shelf {}

impl Configurable for Shelf {
    type Settings = Dials;

    fn configure(dataset: DatasetId, dials: Dials) -> Command {
        Command::Configure(dataset, dials)
    }

    fn discard(dataset: DatasetId) -> Command {
        Command::Discard(dataset)
    }
}

/// Every item's number. Those that are multiples of `large_every` come with [`LARGE_BYTES`] more.
#[derive(Clone, Serialize, Deserialize)]
pub struct Items<const BY_HASH: bool> {
    pub large_every: Option<u32>,
}

pub const LARGE_BYTES: usize = PAGE_BYTES_MAX / 4;

impl<const BY_HASH: bool> Listing for Items<BY_HASH> {
    type Database = Shelf;
    const NAME: &'static str = if BY_HASH { "by_hash" } else { "by_number" };
    const IS_IN_HASH_ORDER: bool = BY_HASH;
    type Item = (u32, Bytes);

    fn keys(&self, _: &View, dataset: DatasetId) -> Result<KeyRange, Abort<Failure>> {
        Ok(KeyRange::with_prefix(key(dataset, &[if BY_HASH { b"h" } else { b"n" }])))
    }

    fn item(&self, _: &View, _: &[u8], value: Bytes) -> Result<Option<Self::Item>, Fault> {
        let number: u32 = wire::decode(&value)?;
        let is_large = self.large_every.is_some_and(|every| number.is_multiple_of(every));
        Ok(Some((number, vec![0; if is_large { LARGE_BYTES } else { 0 }].into())))
    }
}

/// The settings on the shard that has an item. It uses no fan-out, so it can check those that do.
#[derive(Clone, Serialize, Deserialize)]
pub struct DialsAt(pub DatasetId, pub u32);

impl Query for DialsAt {
    type Database = Shelf;
    const NAME: &'static str = "dials";
    type Answer = Dials;

    fn place(&self) -> Option<Place> {
        Some(Place { dataset: self.0, hash: hash_of(self.1) })
    }

    fn read(&self, view: &View) -> Result<Dials, Fault> {
        dials(view, self.0)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TallyAt(pub DatasetId, pub u32);

impl Query for TallyAt {
    type Database = Shelf;
    const NAME: &'static str = "tally";
    type Answer = Option<u64>;

    fn place(&self) -> Option<Place> {
        Some(Place { dataset: self.0, hash: hash_of(self.1) })
    }

    fn read(&self, view: &View) -> Result<Option<u64>, Fault> {
        view.get_value(&tally_keys(self.0, self.1)[0])
    }
}
