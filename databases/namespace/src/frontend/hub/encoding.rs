//! Notices on their way to a gateway. Thousands may have the same ACL and the same ancestors, so a batch
//! has each of those once, in a record of its own. They are numbered in order, after those that every
//! batch begins with.

use std::sync::Arc;

use foldhash::HashMap;
use stratum_serving::stream::Broken;
use stratum_types::wire;

use super::ancestors::{Restricted, Restrictions};
use super::clients::Posted;
use crate::frontend::records::{down, put};
use crate::machine::Notice;
use crate::model::acl::Acl;

/// For one batch.
#[derive(Default)]
pub(in crate::frontend) struct NoticeWriter {
    acls: HashMap<Arc<Acl>, usize>,
    /// By address. Each is kept, so that no other can have that.
    ancestors: HashMap<usize, (usize, Arc<Restricted>)>,
}

impl NoticeWriter {
    pub fn put(&mut self, batch: &mut Vec<u8>, Posted { notice, restrictions }: &Posted) {
        let (acl, above) = (self.acl(batch, &notice.acl), self.restrictions(batch, restrictions));
        put(batch, down::NOTICE, 0, &(notice.zxid, notice.change, &notice.path, acl, above));
    }

    fn acl(&mut self, batch: &mut Vec<u8>, acl: &Arc<Acl>) -> usize {
        if **acl == Acl::Open {
            return 0;
        }
        let next = 1 + self.acls.len();
        *self.acls.entry(acl.clone()).or_insert_with(|| {
            put(batch, down::ACL, 0, acl);
            next
        })
    }

    fn restrictions(&mut self, batch: &mut Vec<u8>, restrictions: &Restrictions) -> usize {
        let nearest = match restrictions {
            Restrictions::None => return 0,
            Restrictions::Unknown => return 1,
            Restrictions::Some(nearest) => nearest,
        };
        let address = Arc::as_ptr(nearest).addr();
        if let Some(&(number, _)) = self.ancestors.get(&address) {
            return number;
        }
        let (acl, above) =
            (self.acl(batch, &nearest.acl), self.restrictions(batch, &nearest.above));
        put(batch, down::ANCESTOR, 0, &(nearest.path_length, acl, above));
        let number = 2 + self.ancestors.len();
        self.ancestors.insert(address, (number, nearest.clone()));
        number
    }
}

/// For one batch.
pub(in crate::frontend) struct NoticeReader {
    acls: Vec<Arc<Acl>>,
    restrictions: Vec<Restrictions>,
}

impl NoticeReader {
    pub fn new() -> Self {
        let restrictions = vec![Restrictions::None, Restrictions::Unknown];
        Self { acls: vec![Acl::Open.into()], restrictions }
    }

    pub fn take_acl(&mut self, body: &[u8]) -> Result<(), Broken> {
        self.acls.push(wire::decode_message(body)?);
        Ok(())
    }

    pub fn take_ancestor(&mut self, body: &[u8]) -> Result<(), Broken> {
        let (path_length, acl, above) = wire::decode_message(body)?;
        let (acl, above) = self.look_up(acl, above)?;
        self.restrictions.push(above.and(path_length, acl));
        Ok(())
    }

    pub fn notice(&self, body: &[u8]) -> Result<Posted, Broken> {
        let (zxid, change, path, acl, above) = wire::decode_message(body)?;
        let (acl, restrictions) = self.look_up(acl, above)?;
        Ok(Posted { notice: Notice { zxid, change, path, acl }.into(), restrictions })
    }

    fn look_up(&self, acl: usize, above: usize) -> Result<(Arc<Acl>, Restrictions), Broken> {
        self.acls.get(acl).cloned().zip(self.restrictions.get(above).cloned()).ok_or(Broken)
    }
}
