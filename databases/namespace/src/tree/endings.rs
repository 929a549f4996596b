//! The latest deletions and replaced ACLs, in a ring of rows, for servers that did not hear of them.

use serde::{Deserialize, Serialize};
use stratum_stack::{Fault, Read, Txn};
use stratum_types::wire;

use super::{Totals, key};
use crate::model::Zxid;
use crate::model::acl::Acl;

/// These two decide what an entry writes, so changing them needs a new format.
type Slot = u16;
const ROW_BYTES_MAX: usize = 1024;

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
    /// There is none if it was too large.
    ending: Option<Ending>,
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

    pub fn add(&mut self, txn: &mut Txn, zxid: Zxid, ending: Ending) {
        let ending = Some(ending).filter(|it| wire::size(it) <= ROW_BYTES_MAX);
        txn.put_value(&key(&[b"r", &(self.count as Slot).to_be_bytes()]), &Row { zxid, ending });
        self.count += 1;
    }

    /// There is nothing before the fourth format. *Slow.*
    pub fn recall(store: &impl Read) -> Result<Option<Recalled>, Fault> {
        let Some(Self { begun_after, count }) = Totals::load(store)?.endings else {
            return Ok(None);
        };
        let rows = store.with_prefix(b"r").map(|row| Ok(wire::decode::<Row>(&row?.1)?));
        let mut rows = rows.collect::<Result<Vec<_>, Fault>>()?;
        let mut recalled = Recalled { horizon: begun_after, endings: Vec::new() };
        if rows.len() > Slot::MAX.into() {
            rows.rotate_left((count as Slot).into());
            recalled.horizon = rows[0].zxid;
        }
        for Row { zxid, ending } in rows {
            match ending {
                Some(ending) => recalled.endings.push((zxid, ending)),
                // Its ACL may have hidden the names before it.
                None => recalled = Recalled { horizon: zxid, endings: Vec::new() },
            }
        }
        Ok(Some(recalled))
    }
}
