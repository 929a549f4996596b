//! The latest deletions and replaced ACLs, in a ring of rows, for servers that did not hear of them.

use serde::{Deserialize, Serialize};
use stratum_stack::{Fault, Read, Txn};
use stratum_types::wire;

use super::{Totals, key};
use crate::model::Zxid;
use crate::model::acl::Acl;

/// These two decide what an entry writes, so changing them needs a new format.
type Slot = u16;
const SLOT_BYTES: usize = 1024;

/// The end of a node, or only of its ACL.
#[derive(Serialize, Deserialize)]
pub struct Ending {
    pub path: String,
    pub acl: Acl,
    pub is_deletion: bool,
}

#[derive(Serialize, Deserialize)]
struct Row {
    zxid: Zxid,
    number: u64,
    ending: Ending,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Endings {
    begun_after: Zxid,
    count: u64,
}

/// Every ending after `horizon`, oldest first.
pub struct Recalled {
    pub horizon: Zxid,
    pub endings: Vec<(Zxid, Ending)>,
}

impl Endings {
    pub fn after(zxid: Zxid) -> Self {
        Self { begun_after: zxid, count: 0 }
    }

    /// A large one empties more slots, so that the ring's bytes are bounded too.
    pub fn add(&mut self, txn: &mut Txn, zxid: Zxid, ending: Ending) {
        let slot = |number: u64| key(&[b"r", &(number as Slot).to_be_bytes()]);
        let number = self.count + (wire::size(&ending) / SLOT_BYTES) as u64;
        (self.count..number).for_each(|emptied| txn.delete(&slot(emptied)));
        txn.put_value(&slot(number), &Row { zxid, number, ending });
        self.count = number + 1;
    }

    /// There is nothing before the fourth format. *Slow.*
    pub fn recall(store: &impl Read) -> Result<Option<Recalled>, Fault> {
        let Some(Self { begun_after, count }) = Totals::load(store)?.endings else {
            return Ok(None);
        };
        let rows = store.with_prefix(b"r").map(|row| Ok(wire::decode::<Row>(&row?.1)?));
        let mut rows = rows.collect::<Result<Vec<_>, Fault>>()?;
        rows.sort_unstable_by_key(|row| row.number);
        let oldest = rows.first().filter(|_| count > Slot::MAX.into());
        Ok(Some(Recalled {
            horizon: oldest.map_or(begun_after, |row| row.zxid),
            endings: rows.into_iter().map(|row| (row.zxid, row.ending)).collect(),
        }))
    }
}
