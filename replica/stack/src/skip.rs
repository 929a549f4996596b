//! Leaving out a command that no replica can apply.
//!
//! The log cannot change, so an operator's skips are kept beside it. The player folds them into the
//! entry before it applies that, and a backup holds the entry in this form, so a restore needs
//! nothing else. The store lists the skips that went into it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_types::{Position, wire};

use crate::state::PLAYER;
use crate::{Era, FailureKind, Fault, Outcome, Read, Txn, View};

/// In the player's keyspace.
const SKIPPED: &[u8] = b"skipped";
/// Begins an entry that has skips folded in. A ticket begins with the count of its few fields.
const PREFIX: &[u8] = &[0xff];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skip {
    pub era: Era,
    pub position: Position,
    /// Which of the entry's calls to a database, from zero. `None` leaves out the whole entry.
    pub command: Option<u32>,
}

/// The entry at `position`, together with those of `skips` that are for it.
pub(crate) fn fold(skips: &[Skip], position: Position, entry: Bytes) -> Bytes {
    let own = Vec::from_iter(skips.iter().filter(|skip| skip.position == position));
    if own.is_empty() { entry } else { [PREFIX, &wire::encode(&own), &entry].concat().into() }
}

/// Undoes [`fold`], and adds the skips to the store's list.
pub(crate) fn unfold<'a>(txn: &mut Txn, entry: &'a [u8]) -> Result<(Vec<Skip>, &'a [u8]), Fault> {
    wire::declare_stored::<Vec<Skip>>();
    let Some(folded) = entry.strip_prefix(PREFIX) else { return Ok((Vec::new(), entry)) };
    let (skips, entry): (Vec<Skip>, _) =
        wire::decode_prefix(folded).map_err(crate::entry::unreadable)?;
    let earlier: Vec<Skip> = txn.get_value(SKIPPED)?.unwrap_or_default();
    txn.put_value(SKIPPED, &[&earlier[..], &skips].concat());
    Ok((skips, entry))
}

pub(crate) fn stored(view: &View) -> Result<Vec<Skip>, Fault> {
    Ok(view.clone().of(PLAYER).get_value(SKIPPED)?.unwrap_or_default())
}

/// A replica that was away when an entry was skipped may have applied it, and must then rebuild.
pub(crate) fn check_obeyed(view: &View, skips: &[Skip]) -> Result<(), Fault> {
    for skip in skips.iter().filter(|skip| skip.position < view.position()) {
        if skip.era == view.era()? && !stored(view)?.contains(skip) {
            let why = format!("it applied entry {}, which an operator has skipped", skip.position);
            return Err(Fault::Diverged(why));
        }
    }
    Ok(())
}

pub(crate) fn refusal() -> Outcome {
    Err(FailureKind::Invalid.because("an operator skipped this, since no replica could apply it"))
}
