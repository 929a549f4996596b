//! Notices on their way to a gateway. Thousands may have the same ACL and the same ancestors, so a batch
//! has each of those once, in a record of its own. They are numbered in order, after those that every
//! batch begins with.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use stratum_serving::hub;
use stratum_serving::stream::Broken;
use stratum_types::wire;

use super::ancestors::{Restricted, Restrictions};
use super::clients::{Posted, Rules};
use super::unread::{NoticeName, Unread};
use crate::frontend::records::{down, put};
use crate::machine::Notice;
use crate::model::acl::Acl;

/// In place of the number of a notice's restrictions.
const LATE: usize = usize::MAX;

/// For one stream.
#[derive(Default)]
pub(in crate::frontend) struct NoticeWriter {
    /// Those that the gateway is owed, oldest first.
    late: VecDeque<Arc<Unread>>,
    /// Whether the stream is to be woken for the first of them.
    is_waiting: bool,
    acls: HashMap<Arc<Acl>, usize>,
    /// By their records.
    ancestors: HashMap<(usize, usize, usize), usize>,
    /// The same by address, which is quicker. Each is kept, so that no other can have that.
    addresses: HashMap<usize, (usize, Arc<Restricted>)>,
}

impl NoticeWriter {
    pub fn put(&mut self, batch: &mut Vec<u8>, Posted { notice, restrictions }: &Posted) {
        let (acl, above) = (self.acl(batch, &notice.acl), self.restrictions(batch, restrictions));
        put(batch, down::NOTICE, 0, &(notice.zxid, notice.change, &notice.path, acl, above));
    }

    /// For a notice that the gateway had from an earlier stream.
    pub fn owe(&mut self, restrictions: Restrictions) {
        self.late.push_back(match restrictions {
            Restrictions::Late(unread) => unread,
            found => {
                let unread = Arc::<Unread>::default();
                unread.resolve(found);
                unread
            }
        });
    }

    pub fn owes_restrictions(&self) -> bool {
        !self.late.is_empty()
    }

    /// Adds the restrictions that have come, and has the `stream` woken for the next.
    pub fn end_batch(&mut self, batch: &mut Vec<u8>, stream: &Arc<hub::Mailbox<Rules>>) {
        while let Some(found) = self.late.front().and_then(|it| it.found().cloned()) {
            let number = self.restrictions(batch, &found);
            put(batch, down::RESTRICTIONS, 0, &number);
            self.late.pop_front();
            self.is_waiting = false;
        }
        if let Some(next) = self.late.front()
            && !std::mem::replace(&mut self.is_waiting, true)
        {
            next.announce_to(stream);
        }
        (self.acls, self.ancestors, self.addresses) = Default::default();
    }

    /// For a batch that must wait. Each apply batch has its own copies of the same ancestors.
    pub fn forget_addresses(&mut self) {
        self.addresses.clear();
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
        let nearest = match restrictions.so_far() {
            Restrictions::None => return 0,
            Restrictions::Unknown => return 1,
            Restrictions::Late(unread) => {
                self.late.push_back(unread.clone());
                return LATE;
            }
            Restrictions::Some(nearest) => nearest,
        };
        let address = Arc::as_ptr(nearest).addr();
        if let Some(&(number, _)) = self.addresses.get(&address) {
            return number;
        }
        let (acl, above) =
            (self.acl(batch, &nearest.acl), self.restrictions(batch, &nearest.above));
        let (record, next) = ((nearest.path_length, acl, above), 2 + self.ancestors.len());
        let number = *self.ancestors.entry(record).or_insert_with(|| {
            put(batch, down::ANCESTOR, 0, &record);
            next
        });
        self.addresses.insert(address, (number, nearest.clone()));
        number
    }
}

/// For one batch.
pub(in crate::frontend) struct NoticeReader<'a> {
    /// The gateway's, oldest first.
    late: &'a mut VecDeque<(NoticeName, Arc<Unread>)>,
    acls: Vec<Arc<Acl>>,
    restrictions: Vec<Restrictions>,
}

impl<'a> NoticeReader<'a> {
    pub fn new(late: &'a mut VecDeque<(NoticeName, Arc<Unread>)>) -> Self {
        let restrictions = vec![Restrictions::None, Restrictions::Unknown];
        Self { late, acls: vec![Acl::Open.into()], restrictions }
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

    pub fn take_restrictions(&mut self, body: &[u8]) -> Result<(), Broken> {
        let (_, found) = self.look_up(0, wire::decode_message(body)?)?;
        self.late.pop_front().map(|(_, it)| it.resolve(found)).ok_or(Broken)
    }

    pub fn notice(&mut self, body: &[u8]) -> Result<Posted, Broken> {
        let (zxid, change, path, acl, above) = wire::decode_message(body)?;
        let (acl, mut restrictions) = self.look_up(acl, if above == LATE { 0 } else { above })?;
        let notice = Arc::new(Notice { zxid, change, path, acl });
        if above == LATE {
            let unread = Arc::<Unread>::default();
            self.late.push_back((NoticeName::of(&notice), unread.clone()));
            restrictions = Restrictions::Late(unread);
        }
        Ok(Posted { notice, restrictions })
    }

    fn look_up(&self, acl: usize, above: usize) -> Result<(Arc<Acl>, Restrictions), Broken> {
        self.acls.get(acl).cloned().zip(self.restrictions.get(above).cloned()).ok_or(Broken)
    }
}
