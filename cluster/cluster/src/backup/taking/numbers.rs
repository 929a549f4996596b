//! Numbers points in the order of their instants, though two nodes may each believe that they are the taker.
//!
//! A taker reserves some numbers in the MetaStore before it begins a point, and uses one only if nobody else
//! has reserved any by the end of that point.

use std::ops::Range;

use stratum_log::{MetaStore, Swap, Versioned};
use stratum_services::backup::Vault;

use crate::Node;
use crate::backup::points::{Batch, Head};
use crate::map::{from_json, to_json};

/// The last number that is reserved. It lies outside the plan's prefix, which every node hears.
const KEY: &str = "restore-points";
const RESERVED_AT_ONCE: u64 = 1000;

#[derive(Clone, Copy)]
pub(super) struct Number {
    pub value: u64,
    /// The first of the run of numbers that this taker has had with no other in between.
    pub term: u64,
}

#[derive(Default)]
pub(super) struct Numbers(Option<Reserved>);

struct Reserved {
    term: u64,
    unused: Range<u64>,
    register: Versioned,
}

impl Numbers {
    /// Comes before a point begins.
    pub async fn reserve(&mut self, node: &Node, vault: &Vault) -> Result<(), String> {
        if self.0.as_ref().is_some_and(|it| !it.unused.is_empty()) {
            return Ok(());
        }
        let (term, register, used) = match self.0.take() {
            Some(Reserved { term, unused, register }) => (Some(term), register, unused.end - 1),
            None => {
                let register = node.meta().read(KEY).await.map_err(|why| why.to_string())?;
                // The MetaStore may have gone back, and some numbers that it has lost may be unstored yet.
                let (used, stored) =
                    (from_json(&register.value).unwrap_or(0), last_stored(vault).await?);
                (
                    None,
                    register,
                    if used >= stored {
                        used
                    } else {
                        stored.next_multiple_of(RESERVED_AT_ONCE) + RESERVED_AT_ONCE
                    },
                )
            }
        };
        let unused = used + 1..used + 1 + RESERVED_AT_ONCE;
        let swapping = node.meta().swap(KEY, register.version, to_json(&(unused.end - 1)));
        let Swap::Done(register) = swapping.await.map_err(|why| why.to_string())? else {
            return Err(overtaken());
        };
        self.0 = Some(Reserved { term: term.unwrap_or(unused.start), unused, register });
        Ok(())
    }

    /// Comes after the point's instant.
    pub async fn take(&mut self, node: &Node) -> Result<Number, String> {
        let register = node.meta().read(KEY).await.map_err(|why| why.to_string())?;
        self.0.take_if(|it| it.register != register);
        let reserved = self.0.as_mut().ok_or_else(overtaken)?;
        Ok(Number { value: reserved.unused.next().expect("one was reserved"), term: reserved.term })
    }
}

async fn last_stored(vault: &Vault) -> Result<u64, String> {
    let last = match Head::read(vault).await.map_err(|why| why.to_string())?.last() {
        Some(batch) => Some(batch),
        None => Batch::list(vault).await.map_err(|why| why.to_string())?.pop(),
    };
    Ok(last.map_or(0, |batch| batch.last))
}

fn overtaken() -> String {
    "another node has begun to take restore points".into()
}
