//! The smallest useful database: one on which applying a command twice shows.

use serde::{Deserialize, Serialize};

use crate::{Abort, Database, Fault, Read, Txn};

pub struct Counters;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Add {
    pub counter: u64,
    pub amount: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overflow;

impl Counters {
    pub fn get(state: &impl Read, counter: u64) -> Result<u64, Fault> {
        Ok(state.get_value(&counter.to_be_bytes())?.unwrap_or(0))
    }
}

impl Database for Counters {
    const NAME: &'static str = "counters";
    type Command = Add;
    /// The new count.
    type Reply = u64;
    type Rejection = Overflow;
    type Event = Add;

    fn apply(
        &self,
        txn: &mut Txn,
        add: Add,
        events: &mut Vec<Add>,
    ) -> Result<u64, Abort<Overflow>> {
        let (count, overflowed) = Self::get(txn, add.counter)?.overflowing_add(add.amount);
        // Written before the check, so that tests see a rejection take them back.
        txn.put_value(&add.counter.to_be_bytes(), &count);
        events.push(add);
        if overflowed { Err(Abort::Rejected(Overflow)) } else { Ok(count) }
    }
}
