//! A layer that only simulations have. It takes no replica's word that replicas agree.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_stack::{Context, Fault, Layer, Position, Roles, Tag, View};
use stratum_store::Store;
use stratum_types::{LogId, NodeId};

/// Reading a whole state is slow, so it is done at one position in this many.
const SAMPLE_GAP: u64 = 32;
/// The key of a row that no entry wrote, and that no client will read.
pub(super) const STRAY: [u8; 2] = Tag::of(Inspector::NAME).bytes();
/// With this value, that row cannot be read.
const BAD_BLOCK: &[u8] = b"bad block";

/// The first digest of each shard at each position, and whose it was.
pub type Digests = Arc<Mutex<BTreeMap<(LogId, Position), (NodeId, u64)>>>;

pub struct Inspector {
    pub context: Context<Self>,
    pub shard: LogId,
    pub digests: Digests,
    /// Until then the replica applies nothing, as if one entry took that long.
    pub stuck_until: Mutex<Instant>,
}

impl Inspector {
    /// Makes this replica differ from the others, as a bug or bad memory might.
    pub fn plant_stray_row(&self) {
        self.try_to_plant_stray_row().expect("it is only memory");
    }

    /// A store whose buffers are full drains one first, and that may meet a failure of its disk.
    pub fn try_to_plant_stray_row(&self) -> Result<(), stratum_store::StoreError> {
        let row = (&STRAY[..], Some(&[][..]));
        self.context.store().write(&mut [row].into_iter())?;
        self.context.host().mark("fault.divergence");
        Ok(())
    }

    /// Damage that nothing meets until the whole store is read.
    pub fn plant_bad_block(&self) {
        let (store, row) = (self.context.store(), (&STRAY[..], Some(BAD_BLOCK)));
        store
            .write(&mut [row].into_iter())
            .and_then(|()| store.flush())
            .expect("its disk is sound");
    }

    /// `None` unless the replica is playing.
    pub fn has_stray_row(&self) -> Option<bool> {
        self.context.view().ok()?;
        Some(self.context.store().snapshot().get(&STRAY).ok()?.is_some())
    }

    fn compare(&self, view: &View) {
        if has_bad_block(&*self.context.store()) {
            return;
        }
        let mut hasher = DefaultHasher::new();
        let rows = view.everything().flatten().filter(|(key, _)| *key != STRAY[..]);
        rows.for_each(|row| row.hash(&mut hasher));
        let (shard, position, mine) = (self.shard, view.position(), hasher.finish());
        let mut digests = self.digests.lock();
        let (other, theirs) =
            *digests.entry((shard, position)).or_insert((self.context.me(), mine));
        assert!(mine == theirs, "ReplicasAgree: {shard} at {position} is not what {other} had");
    }
}

pub(super) fn has_bad_block(store: &dyn Store) -> bool {
    store.snapshot().get(&STRAY).is_ok_and(|it| it.as_deref() == Some(BAD_BLOCK))
}

impl Layer for Inspector {
    const NAME: &'static str = "inspector";
    type Header = ();

    fn load(&self, view: &View) -> Result<(), Fault> {
        self.compare(view);
        Ok(())
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.holds_apply(Self::hold).follows_apply(Self::played);
    }
}

/// Its roles.
impl Inspector {
    fn hold(&self, _: Position) -> Option<Instant> {
        Some(*self.stuck_until.lock()).filter(|&until| self.context.host().now() < until)
    }

    fn played(&self, view: &View) {
        if view.position().0.is_multiple_of(SAMPLE_GAP) {
            self.compare(view);
        }
    }
}
