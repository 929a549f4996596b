//! Recent versions of the nodes that parked reads ask for.
//!
//! A view exists only at the end of an apply batch, but a parked read must be answered at a zxid
//! that may lie inside one. So it claims its node, and the hub records each later version of it.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;

use super::clients::acl_bytes;
use crate::frontend::hangup::Hangup;
use crate::machine::NodeImage;
use crate::model::{SessionId, Zxid, path};

/// Beyond this the oldest versions go, so a client that is stuck harms only itself.
const BYTES_MAX: usize = 32 << 20;
/// What a version takes besides its path, its data and a long ACL.
const VERSION_BYTES: usize = 256;
/// An old version this small stays until the next one is old too. Each claim pays for one.
pub(in crate::frontend) const CLAIM_BYTES: usize = 2 << 10;
const IDLE_CAPACITY: usize = 1024;
/// A node that has had so many is taken to have had all.
const OWNERS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Versions {
    claimed: HashMap<Arc<str>, Claimed>,
    /// What has been recorded, oldest first, with its size.
    recorded: VecDeque<(Arc<str>, Zxid, usize)>,
    bytes: usize,
}

struct Claimed {
    /// Its address tells this entry from an earlier one for the same path.
    path: Arc<str>,
    claims: usize,
    /// Oldest first. A deletion leaves no image.
    versions: VecDeque<(Zxid, Option<NodeImage>)>,
    /// Of the newest version that has been dropped.
    dropped: Zxid,
    /// The sessions that have made it or a child of it, as an ephemeral node, since it was claimed.
    owners: Vec<SessionId>,
    /// The last command that left one of those ended, and with some of its nodes.
    half_ended: Zxid,
}

/// Has a node's versions after `since` recorded, until it is released.
pub(in crate::frontend) struct Claim {
    path: Arc<str>,
    since: Zxid,
}

/// How a node differs from what it was when it was claimed.
pub(in crate::frontend) enum Difference {
    Unchanged,
    Deleted,
    Became(NodeImage),
}

impl Versions {
    /// `now` is the zxid of the last change that was offered to [`record`](Self::record).
    pub fn claim(&mut self, path: &str, now: Zxid) -> Claim {
        let claimed = self.claimed.entry(path.into()).or_insert_with_key(|path| {
            let (claims, versions, dropped, owners, half_ended) = Default::default();
            Claimed { path: path.clone(), claims, versions, dropped, owners, half_ended }
        });
        claimed.claims += 1;
        Claim { path: claimed.path.clone(), since: now }
    }

    /// Ends a claim, and says what the node was at `zxid`. It fails if that is no longer known.
    pub fn release(&mut self, claim: Claim, zxid: Zxid) -> Result<Difference, Hangup> {
        let claimed = self.entry_of(&claim.path).ok_or(Hangup::Gap)?;
        let count = claimed.versions.partition_point(|(made, _)| *made <= zxid);
        let difference = match count.checked_sub(1).map(|last| &claimed.versions[last]) {
            Some((made, Some(_))) if *made.min(&claimed.half_ended) > claim.since => {
                Err(Hangup::Unavailable)
            }
            Some((made, image)) if *made > claim.since => {
                Ok(image.clone().map_or(Difference::Deleted, Difference::Became))
            }
            None if claimed.dropped.min(zxid) > claim.since => Err(Hangup::TooSlow),
            _ => Ok(Difference::Unchanged),
        };
        claimed.claims -= 1;
        if claimed.claims == 0 {
            self.claimed.remove(&claim.path);
        }
        if self.claimed.is_empty() {
            self.clear();
        }
        difference
    }

    /// Voids every claim.
    pub fn clear(&mut self) {
        self.claimed.clear();
        self.claimed.shrink_to(IDLE_CAPACITY);
        self.recorded.clear();
        self.recorded.shrink_to(IDLE_CAPACITY);
        self.bytes = 0;
    }

    pub fn note_half_ended(&mut self, session: SessionId, zxid: Zxid) {
        for claimed in self.claimed.values_mut() {
            if claimed.owners.len() == OWNERS_MAX || claimed.owners.contains(&session) {
                claimed.half_ended = zxid;
            }
        }
    }

    fn note_owner(&mut self, path: &str, owner: SessionId) {
        for path in [path].into_iter().chain(path::split(path).map(|(parent, _)| parent)) {
            if let Some(Claimed { owners, .. }) = self.claimed.get_mut(path)
                && owners.len() < OWNERS_MAX
                && !owners.contains(&owner)
            {
                owners.push(owner);
            }
        }
    }

    pub fn record(&mut self, path: &str, zxid: Zxid, image: Option<&NodeImage>) {
        if let Some(image) = image.filter(|it| it.stat.ephemeral_owner != 0) {
            self.note_owner(path, SessionId(image.stat.ephemeral_owner));
        }
        let Some(claimed) = self.claimed.get_mut(path) else { return };
        let previous = claimed.versions.back().and_then(|(_, image)| image.as_ref());
        let image = image.map(|image| {
            let data = match &image.data {
                // Copied, since it may be a slice of a much larger buffer.
                Some(data) => Some(data.as_deref().map(Bytes::copy_from_slice)),
                None => previous.and_then(|it| it.data.clone()),
            };
            NodeImage { stat: image.stat, acl: image.acl.clone(), data }
        });
        let size_of = |it: &NodeImage| it.stat.data_length as usize + acl_bytes(&it.acl);
        let bytes = VERSION_BYTES + path.len() + image.as_ref().map_or(0, size_of);
        // No read can fall between two steps of a multi.
        claimed.versions.pop_back_if(|(made, _)| *made == zxid);
        claimed.versions.push_back((zxid, image));
        self.recorded.push_back((claimed.path.clone(), zxid, bytes));
        self.bytes += bytes;
        self.drop_oldest();
    }

    fn drop_oldest(&mut self) {
        while self.bytes > BYTES_MAX
            && let Some((path, zxid, bytes)) = self.recorded.pop_front()
        {
            self.bytes -= bytes;
            let Some(claimed) = self.entry_of(&path) else { continue };
            let first_kept = if bytes <= CLAIM_BYTES { zxid } else { Zxid(zxid.0 + 1) };
            while let Some((made, _)) = claimed.versions.pop_front_if(|it| it.0 < first_kept) {
                claimed.dropped = made;
            }
            claimed.versions.shrink_to(4 * claimed.versions.len().next_power_of_two());
        }
    }

    fn entry_of(&mut self, path: &Arc<str>) -> Option<&mut Claimed> {
        self.claimed.get_mut(path).filter(|it| Arc::ptr_eq(&it.path, path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::Stat;
    use crate::model::acl::Acl;

    fn set(versions: &mut Versions, path: &str, zxid: i64, data_length: i32) {
        let stat = Stat { mzxid: Zxid(zxid), data_length, ..Stat::default() };
        let image = NodeImage { stat, acl: Acl::Open.into(), data: None };
        versions.record(path, Zxid(zxid), Some(&image));
    }

    #[test]
    fn a_flood_drops_old_versions_and_a_read_that_needs_one_is_refused() {
        let mut versions = Versions::default();
        let [at_1, at_2, at_3, quiet, large] =
            ["/a", "/a", "/a", "/quiet", "/large"].map(|path| versions.claim(path, Zxid(1)));
        (2..=3).for_each(|zxid| set(&mut versions, "/a", zxid, 10));
        (4..100).for_each(|zxid| set(&mut versions, "/large", zxid, 1 << 20));

        assert!(versions.claimed["/large"].versions.len() <= BYTES_MAX >> 20);
        assert!(matches!(versions.release(at_1, Zxid(1)), Ok(Difference::Unchanged)));
        assert!(matches!(versions.release(at_2, Zxid(2)), Err(Hangup::TooSlow)));
        let newest = versions.release(at_3, Zxid(3));
        assert!(matches!(newest, Ok(Difference::Became(it)) if it.stat.mzxid == Zxid(3)));
        assert!(matches!(versions.release(quiet, Zxid(50)), Ok(Difference::Unchanged)));
        assert!(matches!(versions.release(large, Zxid(5)), Err(Hangup::TooSlow)));
        assert_eq!((versions.claimed.len(), versions.bytes), (0, 0));
    }

    #[test]
    fn a_claim_from_before_a_gap_is_void_even_if_its_node_is_claimed_again() {
        let mut versions = Versions::default();
        let old = versions.claim("/a", Zxid(1));
        versions.clear();
        let new = versions.claim("/a", Zxid(9));
        assert!(matches!(versions.release(old, Zxid(9)), Err(Hangup::Gap)));
        assert!(matches!(versions.release(new, Zxid(9)), Ok(Difference::Unchanged)));
    }
}
