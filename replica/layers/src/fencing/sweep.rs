//! Deletes the locks of datasets that were dropped. No write can be let in by that, since none is
//! taken under such a lock.

use std::time::Duration;

use bytes::Bytes;
use stratum_stack::{
    Applied, Context, DatasetId, Direction, Entry, FailureKind, Fault, Freed, LayerTxn, Position,
    Read, Txn, View, after_prefix,
};

use super::{Fence, Fencing, rows};

/// What one entry deletes, so that the commands behind it wait a millisecond or two.
const LOCKS_MAX: usize = 1024;
const BYTES_MAX: usize = 512 << 10;
const CHECK: Duration = Duration::from_secs(1);
/// A deletion takes as much room as its lock until the store compacts, which needs all the room that
/// a full disk has left. So few must come meanwhile.
const PAUSE_WHILE_SHORT: Duration = Duration::from_millis(150);

pub(super) fn is_of_dropped_dataset(txn: &Txn, lock: &[u8]) -> bool {
    let dataset = lock.first_chunk().map(|&id| DatasetId(u32::from_be_bytes(id)));
    dataset.is_some_and(|dataset| txn.ownership().has_dropped(dataset))
}

/// For a lock of a dropped dataset. An entry with no command is a step of the sweep, from that lock on.
pub(super) fn apply(txn: &mut LayerTxn, lock: &[u8], rest: Entry) -> Applied {
    if !rest.bytes().is_empty() {
        let why = "the lock's name begins with the ID of a dropped dataset; use another name";
        return rest.reject(txn, FailureKind::Invalid.because(why));
    }
    let until = after_prefix(&lock[..size_of::<DatasetId>()]);
    let (mut locks, mut bytes) = (Vec::new(), 0);
    for row in txn.range(lock, until.as_deref(), Direction::Forward).take(LOCKS_MAX) {
        let (lock, _) = row?;
        bytes += lock.len();
        locks.push(lock);
        if bytes >= BYTES_MAX {
            break;
        }
    }
    locks.iter().for_each(|lock| txn.delete(lock));
    txn.ask(Freed(bytes as u64));
    rest.apply(txn)
}

/// The leader looks at its start and after each drop. So it also finds what an earlier build left.
pub(super) async fn keep_sweeping(context: Context<Fencing>) {
    let (mut swept, mut uncounted_at) = (Vec::new(), None);
    loop {
        context.host().tick(CHECK).await;
        if context.log().members().leader != context.me() {
            continue;
        }
        if context.quota().refused().is_none() {
            count_anew(&context, &mut uncounted_at).await;
        }
        let Ok(dropped) = context.view().map(|it| Vec::from_iter(it.ownership().dropped())) else {
            continue;
        };
        if dropped != swept && sweep(&context).await.is_some() {
            swept = dropped;
        }
    }
}

/// Has the locks that full disks take counted anew, if any were. None were at `uncounted_at`.
async fn count_anew(context: &Context<Fencing>, uncounted_at: &mut Option<Position>) -> Option<()> {
    let view = context.view().ok().filter(|view| Some(view.position()) != *uncounted_at)?;
    let position = view.position();
    let counted = context.host().unblock(move || rows::bytes_on_full_disks(&view)).await;
    match counted.map_err(|fault| context.report(fault)).ok()? {
        0 => *uncounted_at = Some(position),
        _ => drop(context.propose(&Fence { lock: Bytes::new(), token: 0 }).await),
    }
    Some(())
}

/// Gives `None` if it must be tried again.
async fn sweep(context: &Context<Fencing>) -> Option<()> {
    let (host, mut from) = (context.host(), Bytes::new());
    loop {
        let (view, began) = (context.view().ok()?, host.now());
        let found = host.unblock(move || first_to_delete(&view, &from)).await;
        let Some(lock) = found.map_err(|fault| context.report(fault)).ok()? else {
            return Some(());
        };
        context.propose(&Fence { lock: lock.clone(), token: 0 }).await.ok()?;
        from = lock;
        // It gives way on a busy shard.
        host.sleep((host.now() - began).min(CHECK)).await;
        if context.quota().is_any_short() {
            host.sleep(PAUSE_WHILE_SHORT).await;
        }
    }
}

fn first_to_delete(view: &View, from: &[u8]) -> Result<Option<Bytes>, Fault> {
    for (DatasetId(first), DatasetId(last)) in view.ownership().dropped() {
        let (first, until) = (first.to_be_bytes(), after_prefix(&last.to_be_bytes()));
        for row in view.range(from.max(&first), until.as_deref(), Direction::Forward) {
            // A shorter name may lie between two IDs, and is no dataset's.
            let (lock, _) = row?;
            if lock.len() >= size_of::<DatasetId>() {
                return Ok(Some(lock));
            }
        }
    }
    Ok(None)
}
