//! A small sharded database, which must pass, and the usual ways to get its sharding wrong.
//!
//! `place_of` and `hash_in_key` see no `self`, so each command, key and query carries the flaw.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_layers::time::Timer;
use stratum_serving::{KeyRange, Listing, Query, Watchable};
use stratum_sim::kit::{DATASET, Kit, OTHER_DATASET, Sim};
use stratum_stack::{
    Abort, Addressed, Database, DatasetId, Failure, Fault, Place, Read, Sharded, Sharding, Txn,
    View,
};
use stratum_table_api::partition_hash;

use self::Flaw::*;

/// Numbers in cells, which are in groups. Each group is a partition.
pub struct Cells;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Flaw {
    Sound,
    PlaceOfTheCell,
    NoPlace,
    PlaceInAnotherDataset,
    TimerAtAnotherPlace,
    WritesAnotherGroup,
    ReadsAnotherGroup,
    NoKeyRecognised,
    TotalNotRecognised,
    TotalWithoutHash,
    WrongOffset,
    LittleEndian,
    DatasetAfterHash,
    QueryAtAnotherPlace,
    QueryWithoutPlace,
    ItemOfAnotherGroup,
    OddCellsNotRetained,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cell {
    flaw: Flaw,
    group: u8,
    name: u8,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    Add { cell: Cell, amount: u64, ttl_ms: Option<u64> },
    Clear(Cell),
    Expire(Cell),
}

const GROUPS: u8 = 6;
/// The second byte of a key, after the flaw.
const CELLS: u8 = 0;
const TOTALS: u8 = 1;
/// The count of all commands on a shard, which belongs to no partition.
const COMMANDS: &[u8] = b"\xff";

impl Cell {
    fn any(sim: &Sim, flaw: Flaw) -> Self {
        Self { flaw, group: sim.below(GROUPS.into()) as u8, name: sim.below(4) as u8 }
    }

    fn in_next_group(self) -> Self {
        Self { group: (self.group + 1) % GROUPS, ..self }
    }

    fn place(self) -> Place {
        let is_other = self.flaw == DatasetAfterHash && self.name % 2 == 1;
        let dataset = if is_other { OTHER_DATASET } else { DATASET };
        Place { dataset, hash: partition_hash(&[self.group]) }
    }

    fn key_in(self, space: u8) -> Vec<u8> {
        let hash = match self.flaw {
            LittleEndian => self.place().hash.to_le_bytes(),
            TotalWithoutHash if space == TOTALS => [self.group; 8],
            _ => self.place().hash.to_be_bytes(),
        };
        let name = if space == CELLS { self.name } else { self.name % 2 };
        [&[self.flaw as u8, space], &hash[..], &[name]].concat()
    }

    fn get(self, state: &impl Read) -> Result<u64, Fault> {
        Ok(state.get_value(&self.key_in(CELLS))?.unwrap_or(0))
    }
}

fn add(txn: &mut Txn, key: &[u8], amount: u64) -> Result<u64, Fault> {
    let sum = txn.get_value::<u64>(key)?.unwrap_or(0) + amount;
    txn.put_value(key, &sum);
    Ok(sum)
}

impl Database for Cells {
    const NAME: &'static str = "cells";
    const SHARDING: Sharding<Self::Command> = Sharding::of::<Self>();
    type Command = Command;
    type Reply = u64;
    type Rejection = ();
    type Event = ();

    fn apply(&self, txn: &mut Txn, command: Command, _: &mut Vec<()>) -> Result<u64, Abort<()>> {
        let count = add(txn, COMMANDS, 1)?;
        let (cell, amount, ttl_ms) = match command {
            Command::Add { cell, amount, ttl_ms } => (cell, amount, ttl_ms),
            Command::Clear(cell) | Command::Expire(cell) => {
                txn.delete(&cell.key_in(CELLS));
                return Ok(count);
            }
        };
        if let Some(ttl_ms) = ttl_ms {
            let command = Addressed::to::<Self>(&Command::Expire(cell));
            let at = txn.now() + Duration::from_millis(ttl_ms);
            txn.ask(Timer::Set { key: cell.key_in(CELLS).into(), at, command });
        }
        add(txn, &cell.key_in(TOTALS), amount)?;
        let sum = add(txn, &cell.key_in(CELLS), amount)?;
        Ok(match cell.flaw {
            WritesAnotherGroup => add(txn, &cell.in_next_group().key_in(CELLS), amount)?,
            ReadsAnotherGroup => sum + cell.in_next_group().get(txn)?,
            _ => sum,
        })
    }

    fn retention_of(key: &[u8]) -> Option<Duration> {
        let is_left_out =
            key[0] == OddCellsNotRetained as u8 && key.get(10).is_some_and(|it| it % 2 == 1);
        (key.get(1) == Some(&CELLS) && !is_left_out).then_some(Duration::from_secs(600))
    }
}

impl Sharded for Cells {
    fn place_of(command: &Command) -> Option<Place> {
        let (Command::Add { cell, .. } | Command::Clear(cell) | Command::Expire(cell)) = *command;
        match (cell.flaw, command) {
            (PlaceOfTheCell, _) => {
                Some(Place { hash: partition_hash(&[cell.name]), ..cell.place() })
            }
            (NoPlace, Command::Clear(_)) => None,
            (PlaceInAnotherDataset, _) => Some(Place { dataset: OTHER_DATASET, ..cell.place() }),
            (TimerAtAnotherPlace, Command::Expire(_)) => Some(cell.in_next_group().place()),
            _ => Some(cell.place()),
        }
    }

    fn hash_in_key(key: &[u8]) -> Option<(DatasetId, usize)> {
        let &[flaw, space, .., name] = key else { return None };
        let has = |it: Flaw| it as u8 == flaw;
        if has(NoKeyRecognised)
            || space == TOTALS && (has(TotalNotRecognised) || has(TotalWithoutHash))
        {
            return None;
        }
        let dataset = if has(DatasetAfterHash) && name % 2 == 1 { OTHER_DATASET } else { DATASET };
        Some((dataset, if has(WrongOffset) { 1 } else { 2 }))
    }
}

impl Watchable for Cells {}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Get(Cell);

impl Query for Get {
    type Database = Cells;
    const NAME: &'static str = "get";
    type Answer = u64;

    fn place(&self) -> Option<Place> {
        match self.0.flaw {
            QueryAtAnotherPlace => Some(self.0.in_next_group().place()),
            QueryWithoutPlace => None,
            _ => Some(self.0.place()),
        }
    }

    fn read(&self, view: &View) -> Result<u64, Fault> {
        self.0.get(view)
    }
}

/// Every cell. Pages of one that is not `IN_ORDER` are merged from all of the shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct All<const IN_ORDER: bool>(Flaw);

impl<const IN_ORDER: bool> Listing for All<IN_ORDER> {
    type Database = Cells;
    const NAME: &'static str = if IN_ORDER { "all_in_order" } else { "all" };
    const IS_IN_HASH_ORDER: bool = IN_ORDER;
    type Item = (Bytes, u64);

    fn keys(&self, _: &View, _: DatasetId) -> Result<KeyRange, Abort<Failure>> {
        Ok(KeyRange::with_prefix([self.0 as u8, CELLS]))
    }

    fn item(&self, view: &View, _: &[u8], value: Bytes) -> Result<Option<Self::Item>, Fault> {
        let others = if self.0 == ItemOfAnotherGroup { view.with_prefix(&[]).count() } else { 0 };
        Ok(Some((value, others as u64)))
    }
}

/// That of every cell, or of a group's.
fn prefix(sim: &Sim, flaw: Flaw) -> Vec<u8> {
    Cell::any(sim, flaw).key_in(CELLS)[..*sim.pick(&[2, 2, 10])].into()
}

fn command(sim: &Sim, flaw: Flaw) -> Command {
    let cell = Cell::any(sim, flaw);
    let (amount, ttl_ms) = (1 + sim.below(9), sim.chance(0.3).then(|| sim.below(2000)));
    if sim.chance(0.2) { Command::Clear(cell) } else { Command::Add { cell, amount, ttl_ms } }
}

macro_rules! kit {
    ($flaw:expr) => {
        Kit::new(|| Cells, |sim, _| command(sim, $flaw))
            .reading(|sim| Get(Cell::any(sim, $flaw)))
            .listing(|_| All::<true>($flaw))
            .listing(|_| All::<false>($flaw))
            .watching(|sim| prefix(sim, $flaw))
    };
}

#[test]
fn a_sound_one_passes() {
    kit!(Sound).with_layers(crate::layers::add).check(crate::seeds());
}

/// Most seeds must fail, and each with these words. One that is nearly idle may not.
#[track_caller]
fn assert_caught(kit: Kit<Cells>, words: &str) {
    let failures = kit.run(0..4).failures;
    assert!(failures.len() >= 3, "it was caught only in {failures:#?}");
    assert!(failures.values().all(|why| why.contains(words)), "{failures:#?}");
}

#[test]
fn a_wrong_place_of_is_caught() {
    assert_caught(kit!(PlaceOfTheCell), "Placement: `place_of` gives hash");
    assert_caught(kit!(NoPlace), "`place_of` gives no place for Clear");
    assert_caught(kit!(PlaceInAnotherDataset), "name different datasets");
    assert_caught(kit!(TimerAtAnotherPlace), "for Expire");
}

#[test]
fn a_wrong_hash_in_key_is_caught() {
    assert_caught(kit!(NoKeyRecognised), "`hash_in_key` does not recognise");
    assert_caught(kit!(TotalNotRecognised), "wrote with its hash at offset 2");
    assert_caught(kit!(TotalWithoutHash), "Put that hash in the key");
    assert_caught(kit!(WrongOffset), "`hash_in_key` gives offset 1");
    assert_caught(kit!(LittleEndian), "big-endian");
    assert_caught(kit!(DatasetAfterHash), "by the bytes before the hash");
}

#[test]
fn a_command_that_touches_two_partitions_is_caught() {
    assert_caught(kit!(WritesAnotherGroup), "writes two partitions");
    assert_caught(kit!(ReadsAnotherGroup), "reads a partition other than");
}

#[test]
fn a_query_with_a_wrong_place_is_caught() {
    assert_caught(kit!(QueryAtAnotherPlace), "`place` gives hash");
    assert_caught(kit!(QueryWithoutPlace), "`place` gives no place");
    assert_caught(kit!(ItemOfAnotherGroup), "`item` of All");
}

#[test]
fn a_watched_key_without_a_retention_is_caught() {
    assert_caught(kit!(OddCellsNotRetained), "`retention_of`");
}
