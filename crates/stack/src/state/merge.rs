//! Lays a transaction's own writes over the store's rows.

use std::cmp::Ordering;

use bytes::Bytes;
use stratum_store::{Change, Direction, Rows};

/// Both inputs run in `direction`. Where they have the same key, the change wins.
pub(super) fn merge<'a>(
    stored: Rows<'a>,
    changes: impl Iterator<Item = Change<'a>> + 'a,
    direction: Direction,
) -> Rows<'a> {
    let (mut stored, mut changes) = (stored.peekable(), changes.peekable());
    Box::new(std::iter::from_fn(move || {
        loop {
            let stored_comes = match (stored.peek(), changes.peek()) {
                (Some(Err(_)), _) | (_, None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (Some(Ok((key, _))), Some((changed, _))) => match direction {
                    Direction::Forward => key[..].cmp(changed),
                    Direction::Backward => key[..].cmp(changed).reverse(),
                },
            };
            match stored_comes {
                Ordering::Less => return stored.next(),
                Ordering::Equal => drop(stored.next()),
                Ordering::Greater => {}
            }
            if let (key, Some(value)) = changes.next()? {
                return Some(Ok((Bytes::copy_from_slice(key), value.clone())));
            }
        }
    }))
}
