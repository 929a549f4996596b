//! Lays newer changes over a store's rows.

use std::cmp::Ordering;

use bytes::Bytes;

use crate::{Direction, Rows, StoreError};

/// Both inputs run in `direction`. Where they have the same key, the change wins, and a change to
/// `None` hides the row.
pub fn merge<'a>(
    stored: Rows<'a>,
    changes: impl Iterator<Item = (Bytes, Option<Bytes>)> + 'a,
    direction: Direction,
) -> Rows<'a> {
    merge_passing(usize::MAX, stored, changes, direction)
}

/// The same, but it gives up where more than `passed_max` deletions come one after another.
pub(crate) fn merge_passing<'a>(
    passed_max: usize,
    stored: Rows<'a>,
    changes: impl Iterator<Item = (Bytes, Option<Bytes>)> + 'a,
    direction: Direction,
) -> Rows<'a> {
    let mut changes = changes.peekable();
    if changes.peek().is_none() {
        return stored;
    }
    let mut stored = stored.peekable();
    Box::new(std::iter::from_fn(move || {
        for _ in 0..passed_max {
            let stored_comes = match (stored.peek(), changes.peek()) {
                (Some(Err(_)), _) | (_, None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (Some(Ok((key, _))), Some((changed, _))) => match direction {
                    Direction::Forward => key.cmp(changed),
                    Direction::Backward => key.cmp(changed).reverse(),
                },
            };
            match stored_comes {
                Ordering::Less => return stored.next(),
                Ordering::Equal => drop(stored.next()),
                Ordering::Greater => {}
            }
            if let (key, Some(value)) = changes.next()? {
                return Some(Ok((key, value)));
            }
        }
        Some(Err(StoreError::Slow))
    }))
}
