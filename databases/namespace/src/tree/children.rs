//! A node's children, as a dense array of names.
//!
//! A parent of n children uses slots 0 to n − 1, and the last child moves into any slot that is
//! freed. So a listing never steps over deleted keys, however many locks came and went before.
//!
//! A node's row names its slot, so a move rewrites that row with its data. A multi that has rewritten much
//! notes each new slot in a row of its own instead. That lasts until the node next moves, or goes.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use stratum_stack::{Direction, Fault, Feature, Read, ReadAhead, Txn, View};

use super::{Key, Node, Totals, damaged, key, range_of_key, text};
use crate::model::path;

/// Single rows come from the cache, and a range must open every file.
const LOOKED_UP_MAX: u32 = 64;
/// The memory of a listing is metered in lots of this size.
const COUNTED_BYTES: usize = 16 << 10;
/// Nothing meters the keys that are prefetched, and each has its parent's path.
const PREFETCHED_BYTES_MAX: usize = 1024;
/// Reading ahead copies each name several times, and nothing meters that.
const NAME_BYTES_READ_AHEAD_MAX: usize = 1024;
/// Of the 32 MB that a command may write. It decides what an entry does, so a change needs a new format.
const MOVED_BYTES_MAX: usize = 12 << 20;

/// Both nodes must be saved afterwards.
pub fn add(txn: &mut Txn, parent_path: &str, parent: &mut Node, name: &str, child: &mut Node) {
    child.slot = parent.children;
    parent.children += 1;
    txn.put_joined(&slot_key(parent_path, child.slot), &[name.as_bytes()]);
}

/// The parent must be saved afterwards. `moved_bytes` counts the data that the command's moves have rewritten.
pub fn remove(
    txn: &mut Txn,
    (totals, moved_bytes): (&mut Totals, &mut usize),
    (parent_path, parent): (&str, &mut Node),
    (child_path, child): (&str, &Node),
) -> Result<(), Fault> {
    let freed = take_slot_apart(txn, totals, child_path)?.unwrap_or(child.slot);
    parent.children =
        parent.children.checked_sub(1).ok_or_else(|| damaged("a child is unlisted"))?;
    let last = slot_key(parent_path, parent.children);
    if freed != parent.children {
        let name = txn.get(&last)?.ok_or_else(empty_slot)?;
        let moved_path = path::join(parent_path, &text(name.clone())?);
        if txn.has(Feature::MovedSlotsAreSetApart) && *moved_bytes >= MOVED_BYTES_MAX {
            let apart = slot_apart_key(&moved_path);
            totals.slots_apart += u64::from(txn.get(&apart)?.is_none());
            txn.put_value(&apart, &freed);
        } else {
            take_slot_apart(txn, totals, &moved_path)?;
            let mut moved = Node::load_known(txn, &moved_path)?;
            *moved_bytes += moved.inline_bytes();
            moved.slot = freed;
            moved.save(txn, &moved_path);
        }
        txn.put(&slot_key(parent_path, freed), name);
    }
    txn.delete(&last);
    Ok(())
}

fn take_slot_apart(txn: &mut Txn, totals: &mut Totals, path: &str) -> Result<Option<u32>, Fault> {
    if totals.slots_apart == 0 {
        return Ok(None);
    }
    let slot = txn.get_value(&slot_apart_key(path))?;
    if slot.is_some() {
        txn.delete(&slot_apart_key(path));
        totals.slots_apart -= 1;
    }
    Ok(slot)
}

/// For when all of the parent's later children go too, and it is then replaced.
pub fn erase_slot(txn: &mut Txn, parent_path: &str, child: &Node) {
    txn.delete(&slot_key(parent_path, child.slot));
}

/// Reads what [`remove`] will, for a child of each of `parents` in turn: the last slot, and the node
/// that moves out of it.
pub fn read_ahead_for_removals<'a>(ahead: &ReadAhead, parents: impl Iterator<Item = &'a str>) {
    let mut children_left = BTreeMap::new();
    let last_slots = Vec::from_iter(parents.filter_map(|parent| {
        let count = || Node::peek(ahead, parent).map_or(0, |node| node.children);
        let left = children_left.entry(parent).or_insert_with(count);
        *left = left.checked_sub(1)?;
        Some((parent, slot_key(parent, *left)))
    }));
    ahead.read_further(last_slots.iter().map(|(_, slot)| range_of_key(slot)).collect());
    let moved = last_slots.iter().filter_map(|(parent, slot)| {
        let name = ahead.peek(slot).filter(|name| name.len() <= NAME_BYTES_READ_AHEAD_MAX)?;
        Some(Node::range_of_row(&path::join(parent, str::from_utf8(&name).ok()?)))
    });
    ahead.read_further(moved.collect());
}

/// In no useful order, as in ZooKeeper.
pub fn visit_names(
    view: &View,
    path: &str,
    node: &Node,
    mut visit: impl FnMut(&[u8]),
) -> Result<(), Fault> {
    let first = slot_key(path, 0);
    if node.children > LOOKED_UP_MAX {
        // Only the names are kept, end to end, and not their rows.
        let mut uncounted = 0;
        for row in view.skim(&first, Some(&slot_key(path, node.children))) {
            let (_, name) = row?;
            visit(&name);
            uncounted += size_of::<u32>() + name.len();
            if uncounted >= COUNTED_BYTES {
                view.keep(std::mem::take(&mut uncounted))?;
            }
        }
        return view.keep(uncounted);
    }
    let key_of = |slot: u32| {
        let mut key = Key::from_slice(&first);
        key[first.len() - size_of::<u32>()..].copy_from_slice(&slot.to_be_bytes());
        key
    };
    if path.len() <= PREFETCHED_BYTES_MAX {
        view.prefetch((0..node.children).map(key_of));
    }
    (0..node.children).try_for_each(|slot| {
        let mut visited = None;
        view.visit(&key_of(slot), |name| visited = name.map(&mut visit))?;
        visited.ok_or_else(empty_slot)
    })
}

/// It stops early once it has more than `bytes_max`.
pub fn names_in(
    store: &impl Read,
    path: &str,
    slots: Range<u32>,
    bytes_max: usize,
) -> Result<Vec<Bytes>, Fault> {
    let (first, end) = (slot_key(path, slots.start), slot_key(path, slots.end));
    let (mut names, mut bytes) = (Vec::new(), 0);
    for row in store.range(&first, Some(&end), Direction::Forward) {
        let name = row?.1;
        bytes += name.len();
        names.push(name);
        if bytes > bytes_max {
            break;
        }
    }
    Ok(names)
}

/// How many nodes are below one that is not the root. It reads a row for each.
pub fn count_descendants(store: &impl Read, path: &str, node: &Node) -> Result<u64, Fault> {
    let [from, until] = [b'/', b'/' + 1].map(|end| key(&[b"c", path.as_bytes(), &[end]]));
    let mut deeper = store.skim(&from, Some(&until));
    deeper.try_fold(node.children.into(), |count, row| row.map(|_| count + 1))
}

fn empty_slot() -> Fault {
    damaged("a child's slot is empty")
}

fn slot_apart_key(path: &str) -> Key {
    key(&[b"m", path.as_bytes()])
}

fn slot_key(parent: &str, slot: u32) -> Key {
    key(&[b"c", parent.as_bytes(), b"\0", &slot.to_be_bytes()])
}
